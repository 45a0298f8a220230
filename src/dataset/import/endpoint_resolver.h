// Maps the endpoints of an edge table's rows to nodes. It looks up many IDs at once, because each lookup in
// a large dictionary misses the cache.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "dataset/import/node_dictionary.h"
#include "dataset/import/table.h"

namespace halograph {

struct EndpointBatch {
  // The source and the destination of each resolved row.
  std::vector<InputNodeId> nodes;

  // Two keys per pending row. Their texts are stored in pending_texts until they are resolved.
  std::vector<NodeKey> pending_keys;
  std::vector<size_t> pending_text_ends;
  std::string pending_texts;
  std::vector<uint64_t> pending_line_numbers;
};

// The nodes among which an endpoint's IDs are looked up.
struct EndpointNodes {
  const NodeDictionary& dictionary;
  // Says in messages what defines them.
  std::string source;
};

// Thread-safe.
class EndpointResolver {
 public:
  // The references must outlive the resolver.
  EndpointResolver(const Table& table, std::array<size_t, 2> columns,
                   const std::array<EndpointNodes, 2>& nodes)
      : table_(table), columns_(columns), nodes_(nodes) {}

  // May leave the row pending. Throws kInvalidArgument for an unknown ID in this row or an earlier one.
  void add_row(const Row& row, EndpointBatch& batch) const;

  // Must follow the last add_row.
  void resolve_pending_rows(EndpointBatch& batch) const;

  // Resolves the row at once, in a batch without pending rows. Returns false for an unknown ID.
  bool add_row_if_known(const Row& row, EndpointBatch& batch) const;

 private:
  NodeKey parse_key(const Row& row, size_t endpoint) const {
    return nodes_[endpoint].dictionary.parse_key(row, columns_[endpoint]);
  }
  // `keys` alternate between the endpoints.
  void find_nodes(std::span<const NodeKey> keys, std::span<InputNodeId> nodes) const;

  const Table& table_;
  std::array<size_t, 2> columns_;
  const std::array<EndpointNodes, 2>& nodes_;
};

}  // namespace halograph
