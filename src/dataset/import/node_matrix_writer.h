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
#include "dataset/npy.h"

namespace halograph {

// Appends rows through a buffer.
class RowAppender {
 public:
  // Throws kResourceExhausted if the disk cannot hold the matrix.
  RowAppender(const std::filesystem::path& path, uint64_t node_count, uint64_t column_count);

  const File& get_file() const { return file_; }
  void append_row(std::span<const float> values);
  // Returns the file offset of the next row.
  uint64_t flush_rows();

 private:
  File file_;
  uint64_t offset_ = kNpyHeaderBytes;
  std::vector<float> values_;
};

// Keeps the rows in their order, and writes the node of each to `nodes_path`. Every node needs one row.
class UnsortedRowWriter {
 public:
  UnsortedRowWriter(const std::filesystem::path& path, std::filesystem::path nodes_path, uint64_t node_count,
                    uint64_t column_count);

  void add_row(InputNodeId node, std::span<const float> values);
  void finish_file();

 private:
  RowAppender rows_;
  std::filesystem::path nodes_path_;
  LargeVector<InputNodeId> nodes_;
};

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
  void create_spool();

  RowAppender ordered_rows_;
  uint64_t node_count_;
  uint64_t column_count_;
  Workspace workspace_;
  // The first rows bypass the sort while they are those of the nodes 0, 1, 2 and so on.
  uint64_t ordered_row_count_ = 0;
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
