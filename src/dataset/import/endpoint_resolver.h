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

// Thread-safe.
class EndpointResolver {
 public:
  // `node_source` says in messages what defines the nodes. The references must outlive the resolver.
  EndpointResolver(const Table& table, std::array<size_t, 2> columns, const NodeDictionary& dictionary,
                   const std::string& node_source)
      : table_(table), columns_(columns), dictionary_(dictionary), node_source_(node_source) {}

  // May leave the row pending. Throws kInvalidArgument for an unknown ID in this row or an earlier one.
  void add_row(const Row& row, EndpointBatch& batch) const;

  // Must follow the last add_row.
  void resolve_pending_rows(EndpointBatch& batch) const;

  // Resolves the row at once, in a batch without pending rows. Returns false for an unknown ID.
  bool add_row_if_known(const Row& row, EndpointBatch& batch) const;

 private:
  const Table& table_;
  std::array<size_t, 2> columns_;
  const NodeDictionary& dictionary_;
  const std::string& node_source_;
};

}  // namespace halograph
