// The training, validation and test nodes from text tables.
#pragma once

#include <vector>

#include "dataset/import/node_table.h"

namespace halograph {

// Throws kInvalidArgument, naming the line, for a node in two splits or without a label.
class SplitImporter {
 public:
  // `nodes` and `context` must outlive the importer. `is_labeled` has one entry per node, or none to skip
  // that check.
  SplitImporter(const NodeSet& nodes, std::vector<bool> is_labeled, ImportContext& context);

  // Reads the split columns, or assigns every node of the table to `list_split`.
  void read_table(const NodeTable& table, std::optional<Split> list_split = std::nullopt);

  // Writes the index file of each split, unless nothing was read.
  void write_index_files() const;

 private:
  const NodeSet& nodes_;
  std::vector<bool> is_labeled_;
  ImportContext& context_;
  std::vector<Split> splits_;
  std::filesystem::path last_path_;
};

}  // namespace halograph
