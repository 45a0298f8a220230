// A float32 .npy matrix with one row per node, written in any row order.
#pragma once

#include <filesystem>
#include <functional>
#include <span>

#include "common/files.h"
#include "dataset/import/node_table.h"

namespace halograph {

struct MatrixEntry {
  uint32_t row = 0;
  uint32_t column = 0;
  float value = 1;
};

class NodeMatrixFile {
 public:
  // Creates the file with every element 0. Throws kResourceExhausted if the disk cannot hold it.
  NodeMatrixFile(const std::filesystem::path& path, uint64_t node_count, uint64_t column_count);

  void fill_values(float value) const;

  // `values` has column_count elements for each of `rows`.
  void write_rows(std::span<const NodeRow> rows, std::span<const float> values) const;

  // Replaces the element of each entry with merge_value(index of the entry, old value).
  void merge_entries(std::span<const MatrixEntry> entries,
                     const std::function<float(size_t, float)>& merge_value) const;

  void write_values(uint64_t node, uint64_t first_column, std::span<const float> values) const;

 private:
  uint64_t get_offset(uint64_t node, uint64_t column) const;

  File file_;
  uint64_t node_count_;
  uint64_t column_count_;
};

}  // namespace halograph
