// What happens to the files and arrays of an input that have no role.
#pragma once

#include <filesystem>
#include <span>

#include "dataset/import/import.h"

namespace halograph {

// Whether the name is that of data, as opposed to code, documentation or logs.
bool is_data_file(const std::filesystem::path& path);

// Lists findings.other_names in a note, or in a warning if a name suggests a role.
void report_unused_names(const std::filesystem::path& input, ImportFindings& findings);

// Writes or replaces features.npy in `directory`: the constant 1, and log(1 + degree).
void write_degree_features(std::span<const uint32_t> degrees, const std::filesystem::path& directory);

// Unless features.npy exists, writes it from edge_index.npy, with the sums of in-degree and
// out-degree. Unless context.selects_features, throws kInvalidArgument if an unused name suggests real
// features.
void write_default_features(uint64_t node_count, ImportContext& context);

}  // namespace halograph
