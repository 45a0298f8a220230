// Reads a dataset's manifest without its shard table.
#pragma once

#include <string>

#include "dataset/byte_source.h"

namespace halograph {

// Throws kNotFound if `location` has no manifest, or its server answers with another page.
Bytes read_manifest_text(const ByteSource& source, const std::string& location);

// Returns the checksum of the dataset at an HTTP(S) `location`, and tests that its server honors a range. It
// transfers little more than the manifest, and throws as open_dataset does.
std::string probe_remote_dataset(const std::string& location);

}  // namespace halograph
