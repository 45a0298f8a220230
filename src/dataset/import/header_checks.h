// Compares a table's header and rows with the node IDs, so that neither is taken for the other.
#pragma once

#include <span>

#include "dataset/import/edge_table.h"
#include "dataset/import/node_dictionary.h"

namespace halograph {

// Throws kInvalidArgument if only its types made the first row a header, and `min_id_count` of its
// `id_columns` are node IDs.
void check_header_is_no_row(const Table& table, std::span<const size_t> id_columns, size_t min_id_count,
                            const NodeDictionary& dictionary);

// Follows the import of `edges`. Throws kInvalidArgument if a number is an ID in both columns, and either
// names such as user_id and item_id or the ranges of the IDs suggest two kinds of nodes. `are_nodes_listed`
// is false if the nodes are the IDs of the edges.
void check_endpoint_ids_are_shared(const EdgeTable& edges, const NodeDictionary& dictionary,
                                   bool are_nodes_listed, const TableOptions& options,
                                   ImportContext& context);

// Finds a later header with other names, below which the endpoints may have another order.
class LaterHeaderCheck {
 public:
  // `edges` must outlive the object.
  explicit LaterHeaderCheck(const EdgeTable& edges);

  // For a row whose endpoints are both unknown. Throws kInvalidArgument if it may be a header. Thread-safe.
  void check_skipped_row(const Row& row) const;

  // For a graph whose nodes are the IDs of the edges in `edge_index_path`. Throws kInvalidArgument if an edge
  // that shares no node with any other may be a header.
  void check_isolated_edges(const std::filesystem::path& edge_index_path,
                            const NodeDictionary& dictionary) const;

 private:
  bool may_be_names(std::string_view source, std::string_view destination) const;

  const EdgeTable& edges_;
  // Whether nearly all sampled IDs have a digit.
  bool has_numbered_ids_ = false;
};

}  // namespace halograph
