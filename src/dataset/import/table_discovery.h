// Recognizes the text tables in a directory by their file names.
#pragma once

#include <filesystem>
#include <vector>

#include "dataset/import/import.h"

namespace halograph {

// Sets each empty file of `options`: from the file names if `input` is a directory of tables, or else the
// edges to `input`. Throws kInvalidArgument if a role has several files, or if there are no edges.
void select_table_files(const std::filesystem::path& input, TableOptions& options, ImportContext& context);

// `path` or, if it is a directory, its files in natural order, without markers such as _SUCCESS.
std::vector<std::filesystem::path> list_part_files(const std::filesystem::path& path);

// Those of one directory's `paths` that are named like a backup, or unlike a part-0.csv beside them.
std::vector<std::filesystem::path> list_foreign_files(std::vector<std::filesystem::path> paths);

}  // namespace halograph
