// Builds the dictionary of node IDs from the columns that define the nodes.
#pragma once

#include <span>
#include <string>

#include "dataset/import/node_dictionary.h"
#include "dataset/import/table.h"

namespace halograph {

class NodeCollector {
 public:
  // `context` must outlive the collector.
  NodeCollector(bool has_text_ids, ImportContext& context)
      : dictionary_(has_text_ids), has_text_ids_(has_text_ids), context_(context) {}

  // Adds the IDs in `columns`, or the row indices if there are no columns. Returns the table's row count.
  // Throws kResourceExhausted if the dictionary exceeds the memory limit.
  uint64_t add_ids(const Table& table, std::span<const size_t> columns);

  uint64_t get_node_count() const { return dictionary_.get_node_count(); }

  // Throws kInvalidArgument if a few text IDs are among integers, as a total or a typing error is.
  NodeDictionary finish_dictionary() &&;

 private:
  void check_text_id(const Row& row, size_t column) const;
  void check_memory_limit(const Table& table) const;

  NodeDictionary dictionary_;
  bool has_text_ids_;
  ImportContext& context_;
  // The file, line and value of the first text ID.
  std::string first_text_id_;
};

}  // namespace halograph
