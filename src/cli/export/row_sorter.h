// Writes a .npy file from rows that arrive in any order, in bounded memory.
#pragma once

#include <atomic>
#include <filesystem>
#include <span>
#include <vector>

#include "common/files.h"
#include "dataset/npy.h"

namespace halograph {

// A two-pass distribution sort. The first pass appends each row to the region of the file that holds its
// range of indexes, and the second orders one region at a time. Writing each row at its final offset would
// instead rewrite every page of a file larger than memory many times.
class RowSorter {
 public:
  static constexpr uint64_t kDefaultRegionBytes = uint64_t{64} << 20;

  // The first dimension of `header.shape` counts the rows.
  RowSorter(const std::filesystem::path& path, NpyHeader header, uint64_t region_bytes = kDefaultRegionBytes);

  uint64_t get_row_bytes() const { return row_bytes_; }

  // `rows` holds one row per index. Thread-safe. Throws kCorruption for an index out of range.
  void add_rows(std::span<const uint64_t> row_indexes, ByteView rows);

  // Orders the rows and syncs the file. Throws kCorruption unless every row was added exactly once.
  void finish_file();

 private:
  uint64_t get_region_row_count(size_t region_index) const;
  void sort_region(size_t region_index) const;

  NpyHeader header_;
  uint64_t row_count_;
  uint64_t row_bytes_;
  uint64_t rows_per_region_;
  File file_;
  // The index of each row of `file_` after the first pass. It has no name in the file system.
  File index_file_;
  std::vector<std::atomic<uint64_t>> added_row_counts_;
};

}  // namespace halograph
