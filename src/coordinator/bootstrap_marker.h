// The file in the credentials that lets a cluster begin on an empty store, once.
//
// Nodes whose directories were lost have the same state as new ones, so the evidence that a cluster is new
// must be outside those directories. See docs/design/metadata.md.
#pragma once

#include <filesystem>

namespace halograph {

void create_bootstrap_marker(const std::filesystem::path& credentials_directory);

// False if this process could not remove the marker, which would then be valid for a second history.
bool has_bootstrap_marker(const std::filesystem::path& credentials_directory);

// Does nothing unless has_bootstrap_marker. `credentials_directory` is empty for an ordinary user.
void remove_bootstrap_marker(const std::filesystem::path& credentials_directory);

}  // namespace halograph
