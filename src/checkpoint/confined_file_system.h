// The operating system's files below the cluster's dataset_roots, where users can create links at any time.
#pragma once

#include "checkpoint/file_system.h"

namespace halograph {

// An operation that would read or change anything outside `roots` throws kPermissionDenied.
std::unique_ptr<FileSystem> make_confined_file_system(std::vector<std::string> roots);

}  // namespace halograph
