// Recognizes the text tables in a directory by their file names.
#pragma once

#include <filesystem>

#include "dataset/import/import.h"

namespace halograph {

// Sets each empty file of `options`: from the file names if `input` is a directory of tables, or else the
// edges to `input`. Throws kInvalidArgument if a role has several files, or if there are no edges.
void select_table_files(const std::filesystem::path& input, TableOptions& options, ImportContext& context);

}  // namespace halograph
