// The training, validation and test nodes from text tables.
#pragma once

#include <vector>

#include "dataset/import/node_table.h"

namespace halograph {

// Throws kInvalidArgument, naming the line, for a node in two splits or without a label.
class SplitImporter {
 public:
  // `nodes` and `context` must outlive the importer. `is_labeled` has one entry per node.
  SplitImporter(const NodeSet& nodes, std::vector<bool> is_labeled, ImportContext& context);

  // Reads a table with a split column or mask columns.
  void read_split_table(const NodeTable& table);

  // Assigns every node of a table from open_id_list to `split`.
  void read_id_list(const NodeTable& list, Split split);

  // Writes the index file of each split, unless nothing was read.
  void write_index_files() const;

 private:
  template <typename Parse>
  void read_splits(const NodeTable& table, const Parse& parse_split);

  const NodeSet& nodes_;
  std::vector<bool> is_labeled_;
  ImportContext& context_;
  std::vector<Split> splits_;
  std::filesystem::path last_path_;
};

}  // namespace halograph
