// Recognizes the text tables in a directory by their file names.
#pragma once

#include <filesystem>

#include "dataset/import/import.h"

namespace halograph {

// Sets each empty file of `options` for which `directory` has a file with a usual name. Throws
// kInvalidArgument if it has several.
void discover_table_files(const std::filesystem::path& directory, TableOptions& options,
                          ImportContext& context);

}  // namespace halograph
