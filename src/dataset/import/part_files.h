// Lists the part files of a table, and checks that they are one finished write.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <vector>

namespace halograph {

// `path` or, if it is a directory, its entries in natural order, without those that start with '.' or '_'.
std::vector<std::filesystem::path> list_part_files(const std::filesystem::path& path);

// Throws kInvalidArgument if an entry of `directory` may mark an unfinished or replaced write.
void check_no_write_marker(const std::filesystem::path& directory);

// Calls check_no_write_marker for each directory and, above a partition such as year=2024, for its parent.
void check_no_write_markers(std::span<const std::filesystem::path> directories);

// Calls check_no_write_markers. Then throws kInvalidArgument if a name states another part count, or if two
// files of one directory for which `has_rows` holds are links to one file, or have names that differ in more
// than their counters and UUIDs.
void check_part_files(std::span<const std::filesystem::path> directories,
                      const std::function<bool(const std::filesystem::path&)>& has_rows);

}  // namespace halograph
