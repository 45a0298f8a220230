// Writes a float32 .npy matrix with one row per node, from rows or entries in any order. An external sort
// keeps the I/O sequential.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "common/ids.h"
#include "dataset/external/record_spool.h"
#include "dataset/import/import.h"

namespace halograph {

class NodeRowWriter {
 public:
  // A node without a row gets NaN. Throws kResourceExhausted if the disk cannot hold the matrix.
  NodeRowWriter(const std::filesystem::path& path, uint64_t node_count, uint64_t column_count,
                const ImportContext& context);

  // Each node may be added once. `values` has column_count elements.
  void add_row(InputNodeId node, std::span<const float> values);

  // Must follow the last add_row.
  void finish_file();

 private:
  uint64_t get_offset(uint64_t node) const;
  void flush_ordered_rows();
  void create_spool();

  File file_;
  uint64_t node_count_;
  uint64_t column_count_;
  Workspace workspace_;
  // The first rows bypass the sort while they are those of the nodes 0, 1, 2 and so on.
  uint64_t ordered_row_count_ = 0;
  std::vector<float> ordered_values_;
  // Its node 0 is the node ordered_row_count_.
  std::optional<RecordSpool> spool_;
};

struct MatrixEntry {
  uint32_t row = 0;
  uint32_t column = 0;
  float value = 1;
};

class NodeEntryWriter {
 public:
  // Returns an element's new value. Runs on many threads.
  using MergeEntry = std::function<float(const MatrixEntry& entry, uint64_t position, float old_value)>;

  // Node i has at most entry_counts[i] entries. Throws kResourceExhausted if the disk cannot hold the matrix.
  NodeEntryWriter(const std::filesystem::path& path, std::span<const uint32_t> entry_counts,
                  uint64_t column_count, const ImportContext& context);

  // `position` is the entry's unique position in the input.
  void add_entry(const MatrixEntry& entry, uint64_t position);

  // Each element starts as 0, and its entries are merged in the order of their positions.
  void finish_file(const MergeEntry& merge_entry);

 private:
  File file_;
  uint64_t column_count_;
  Workspace workspace_;
  RecordSpool spool_;
};

}  // namespace halograph
