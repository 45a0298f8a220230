// An external grouping of edges and pairs by their two nodes, in either order.
#pragma once

#include <algorithm>
#include <functional>
#include <span>

#include "common/ids.h"
#include "dataset/input/edge_input.h"

namespace halograph {

enum class LinkOrigin : uint8_t { kEdge, kPair, kNegativeCandidate };

// Row `row` of the list that `origin` names.
struct LinkRecord {
  static LinkRecord make_record(const InputEdge& edge, LinkOrigin origin, uint64_t row) {
    return {std::min(edge.source, edge.destination), std::max(edge.source, edge.destination), row,
            edge.source > edge.destination, origin};
  }

  InputNodeId lower_node;
  InputNodeId upper_node;
  uint64_t row : 48;
  // Whether the source is upper_node.
  bool is_descending;
  LinkOrigin origin;
};

using VisitLinkRecords = std::function<void(std::span<const LinkRecord> records, int thread_index)>;

// Calls `visit_group` on many threads, for all records of two nodes in ascending order of origin and row.
// `scan_records` is called twice, and passes the same `record_count` records to its argument each time.
// Reports one unit of progress per record.
void group_link_records(uint64_t record_count,
                        const std::function<void(const VisitLinkRecords&)>& scan_records,
                        const std::function<void(std::span<const LinkRecord>)>& visit_group,
                        Workspace& workspace);

}  // namespace halograph
