// The training, validation and test nodes from text tables.
#pragma once

#include <vector>

#include "dataset/import/node_table.h"

namespace halograph {

std::optional<Split> parse_split_name(std::string_view text);
std::optional<bool> parse_mask_value(std::string_view text);

// Throws kInvalidArgument, naming the line, for a node in two splits or without a label.
class SplitImporter {
 public:
  // `nodes` and `context` must outlive the importer. `is_labeled` has one entry per node, or none to skip
  // that check.
  SplitImporter(const NodeSet& nodes, std::vector<bool> is_labeled, ImportContext& context);

  // Reads the table's split column and mask columns, if it has any.
  void read_split_columns(const NodeTable& table);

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
