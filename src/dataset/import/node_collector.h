// Builds the dictionary of node IDs from the columns that define the nodes.
#pragma once

#include <span>
#include <string>

#include "dataset/import/node_dictionary.h"
#include "dataset/import/table.h"

namespace halograph {

// Where the IDs come from. Each origin adds to the checks of the previous one.
enum class IdOrigin {
  // A table that lists every node.
  kNodeList,
  // Tables of labels or sparse features. Two spellings of one ID are refused, as is -1 as the only negative
  // ID.
  kNodeTables,
  // The edges, for at least one ID. Text is refused, because a second header would be a valid edge.
  kEdges,
};

class NodeCollector {
 public:
  // `context` must outlive the collector.
  NodeCollector(bool has_text_ids, ImportContext& context)
      : dictionary_(has_text_ids), has_text_ids_(has_text_ids), context_(context) {}

  // Adds the IDs in `columns`, or the row indices if there are no columns. Returns the table's row count.
  // Throws kResourceExhausted if the dictionary exceeds the memory limit.
  uint64_t add_ids(const Table& table, std::span<const size_t> columns);

  uint64_t get_node_count() const { return dictionary_.get_node_count(); }

  // Unless `has_text_ids`, throws kInvalidArgument for text IDs that are probably mistakes: a few among
  // integers, formatted numbers beside integers, and those that `origin` names. `source` names the files in
  // messages.
  NodeDictionary finish_dictionary(const std::string& source, IdOrigin origin) &&;

 private:
  void add_text_id(const Table& table, const std::string& text, uint64_t line_number);
  void check_spellings(const std::string& source) const;
  // The counts are of the IDs that are about to be added.
  void check_memory_limit(const Table& table, uint64_t integer_count, uint64_t text_count) const;

  NodeDictionary dictionary_;
  bool has_text_ids_;
  ImportContext& context_;
  // The file, line and value of the first text ID.
  std::string first_text_id_;
  // The same for the first one that looks like a formatted number, such as 6.194.
  std::string first_formatted_number_;
};

}  // namespace halograph
