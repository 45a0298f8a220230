#include "exchange/pair_endpoints.h"

#include <algorithm>

#include "common/arithmetic.h"

namespace halograph {

template <typename Visitor>
void PairEndpoints::visit_pairs(const Visitor& visit_pair) {
  constexpr size_t kPairsPerTask = 1 << 16;
  const size_t pair_count = pairs_.sources.size();
  pool_.run_tasks(divide_rounding_up(pair_count, kPairsPerTask), [&](size_t task, int /*thread_index*/) {
    for (size_t pair = task * kPairsPerTask; pair < std::min(pair_count, (task + 1) * kPairsPerTask);
         ++pair) {
      visit_pair(pair);
    }
  });
}

PairEndpoints::PairEndpoints(const DatasetInfo& dataset, const PartitionMap& map, PairData pairs,
                             std::span<const GlobalNodeId> candidates, BlockCollective& collective,
                             ThreadPool& pool)
    : partition_(collective.get_block()),
      pool_(pool),
      pairs_{std::move(pairs), {candidates.begin(), candidates.end()}},
      endpoints_(dataset.node_count),
      read_nodes_(map.partition_count) {
  if (const auto& [sources, destinations] = pairs_.typed_candidates;
      !candidates.empty() && !sources.empty()) {
    pairs_.candidate_rows = sources;
    std::ranges::copy(destinations, std::back_inserter(pairs_.candidate_rows));
    candidates = pairs_.candidate_rows;
    pairs_.candidate_sides.resize(sources.size(), false);
    pairs_.candidate_sides.resize(candidates.size(), true);
    pairs_.destination_sides.resize(pairs_.destinations.size(), !destinations.empty());
  }
  if (const std::vector<bool> sides = std::move(pairs_.node_sides); !sides.empty()) {
    const auto get_side = [&](GlobalNodeId node) { return sides.at(node); };
    std::ranges::transform(pairs_.sources, std::back_inserter(pairs_.source_sides), get_side);
    std::ranges::transform(pairs_.destinations, std::back_inserter(pairs_.destination_sides), get_side);
    std::ranges::transform(candidates, std::back_inserter(pairs_.candidate_sides), get_side);
  }
  NodeSet training_endpoints(dataset.node_count);
  const auto insert_endpoint = [&](GlobalNodeId node, Split split) {
    check_invariant(node < dataset.node_count, "pair endpoint < node_count");
    endpoints_.insert_node(node);
    if (split == Split::kTrain) {
      training_endpoints.insert_node(node);
    }
  };
  visit_pairs([&](size_t pair) {
    insert_endpoint(pairs_.sources[pair], pairs_.targets.splits[pair]);
    insert_endpoint(pairs_.destinations[pair], pairs_.targets.splits[pair]);
  });
  for (const GlobalNodeId node : candidates) {
    insert_endpoint(node, Split::kTrain);
  }
  NodeLists training_nodes = group_by_owner(dataset, map, training_endpoints.rank_members());
  NodeLists all_nodes = group_by_owner(dataset, map, endpoints_.rank_members());
  std::vector<Bytes> requests(map.partition_count);
  for (PartitionId owner = 0; owner < map.partition_count; ++owner) {
    if (!all_nodes[owner].empty()) {
      endpoint_count_ += all_nodes[owner].size();
      read_nodes_[owner].push_back(std::move(training_nodes[owner]));
      read_nodes_[owner].push_back(std::move(all_nodes[owner]));
    }
    requests[owner] = owner == partition_ ? Bytes() : encode_request(read_nodes_[owner]);
  }
  for (const Bytes& request : collective.exchange_with_all(std::move(requests), TrafficClass::kSetup)) {
    ByteReader reader(request, "endpoint request");
    requested_nodes_.push_back(decode_request(reader, kPurposeCount));
  }
}

bool PairEndpoints::is_neighbor(PartitionId partition) const {
  return partition != partition_ && !(read_nodes_[partition].empty() && requested_nodes_[partition].empty());
}

void PairEndpoints::attach_pairs(std::span<const PartitionId> neighbors, const FindPositions& find_positions,
                                 LocalGraph& graph) && {
  std::vector<LocalRowId> position_rows(graph.owned_count);
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    position_rows[graph.dataset_positions[row]] = row;
  }
  const auto list_nodes = [](const NodeLists& lists, Purpose purpose) {
    return lists.empty() ? std::span<const GlobalNodeId>() : lists[purpose];
  };
  const auto find_owned_rows = [&](std::span<const GlobalNodeId> nodes) {
    std::vector<LocalRowId> rows = find_positions(nodes);
    std::ranges::transform(rows, rows.begin(), [&](LocalRowId position) { return position_rows[position]; });
    return rows;
  };
  const auto mark_training_rows = [&](std::span<const LocalRowId> rows) {
    std::ranges::for_each(rows, [&](LocalRowId row) { graph.targets.splits[row] = Split::kTrain; });
  };

  std::vector<LocalRowId> endpoint_rows(endpoint_count_);
  const auto get_row = [&](GlobalNodeId node) -> LocalRowId& {
    return endpoint_rows[endpoints_.get_rank(node)];
  };
  const std::span own_nodes = list_nodes(read_nodes_[partition_], kEvaluation);
  for (size_t index = 0; const LocalRowId row : find_owned_rows(own_nodes)) {
    get_row(own_nodes[index++]) = row;
  }
  mark_training_rows(find_owned_rows(list_nodes(read_nodes_[partition_], kTraining)));
  for (const PartitionId neighbor : neighbors) {
    for (const GlobalNodeId node : list_nodes(read_nodes_[neighbor], kEvaluation)) {
      get_row(node) = graph.owned_count + pairs_.halo_count++;
    }
    for (const Purpose purpose : {kTraining, kEvaluation}) {
      NeighborRows& rows =
          (purpose == kTraining ? pairs_.training_neighbors : pairs_.neighbors).emplace_back();
      std::ranges::transform(list_nodes(read_nodes_[neighbor], purpose), std::back_inserter(rows.halo_rows),
                             get_row);
      rows.boundary_rows = find_owned_rows(list_nodes(requested_nodes_[neighbor], purpose));
    }
    mark_training_rows(pairs_.training_neighbors.back().boundary_rows);
  }
  visit_pairs([&](size_t pair) {
    pairs_.sources[pair] = get_row(pairs_.sources[pair]);
    pairs_.destinations[pair] = get_row(pairs_.destinations[pair]);
  });
  std::ranges::transform(pairs_.candidate_rows, pairs_.candidate_rows.begin(), get_row);
  graph.pairs = std::move(pairs_);
}

}  // namespace halograph
