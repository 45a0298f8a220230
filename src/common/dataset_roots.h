// Confines paths to the cluster's dataset_roots, whatever symbolic links they contain.
#pragma once

#include <span>
#include <string>

#include "common/files.h"

namespace halograph {

// Whether `location` is `root` or below it, by their text alone.
bool is_below_root(const std::string& location, std::string root);

// Returns `real_path`, which is `path` with its links resolved, as a path that starts with one of `roots`.
// A root may be a link on this machine only. Throws kPermissionDenied if no root contains it.
std::filesystem::path require_path_below_roots(const std::filesystem::path& path,
                                               const std::filesystem::path& real_path,
                                               std::span<const std::string> roots);

// A path to the open `file` that no later renaming or link changes.
std::filesystem::path get_descriptor_path(const File& file);

// Where the open `file` is, without links.
std::filesystem::path read_real_path(const File& file);

}  // namespace halograph
