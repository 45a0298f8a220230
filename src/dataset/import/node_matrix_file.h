// A float32 .npy matrix with one row per node, written in any row order.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <vector>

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

  // Replaces the element of each entry with merge_value(index of the entry, old value).
  void merge_entries(std::span<const MatrixEntry> entries,
                     const std::function<float(size_t, float)>& merge_value) const;

  uint64_t get_column_count() const { return column_count_; }
  void read_values(uint64_t node, uint64_t first_column, std::span<float> values) const;
  void write_values(uint64_t node, uint64_t first_column, std::span<const float> values) const;

 private:
  uint64_t get_offset(uint64_t node, uint64_t column) const;

  File file_;
  uint64_t node_count_;
  uint64_t column_count_;
};

// Collects rows and writes them in node order, because one system call per shuffled row takes several times
// as long as parsing it.
class NodeRowWriter {
 public:
  // `file` must outlive the writer, which uses a small part of `memory_limit_bytes`.
  NodeRowWriter(const NodeMatrixFile& file, uint64_t memory_limit_bytes);

  // `values` has column_count elements for each of `rows`.
  void add_rows(std::span<const NodeRow> rows, std::span<const float> values);

  // Must follow the last add_rows.
  void flush_rows();

 private:
  const NodeMatrixFile& file_;
  size_t max_row_count_;
  // Each is a node in the upper half, and its row of values_ in the lower.
  std::vector<uint64_t> keys_;
  std::vector<float> values_;
};

}  // namespace halograph
