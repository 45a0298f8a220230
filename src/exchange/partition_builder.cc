#include "exchange/partition_builder.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <ranges>
#include <span>

#include "common/checksum.h"
#include "dataset/job_view.h"
#include "dataset/partition/load_model.h"
#include "exchange/hub_splitter.h"
#include "exchange/node_requests.h"
#include "exchange/node_set.h"
#include "exchange/pair_endpoints.h"
#include "exchange/row_order.h"
#include "exchange/static_exchange.h"
#include "exchange/training_ranks.h"
#include "model/architecture.h"

namespace halograph {
namespace {

// Up to this many owners of a partition's halo, each has rows in every phase. Among more, the rows of one
// phase come from about this many, which bounds the messages of a stale step.
constexpr size_t kOwnersPerPhase = 16;

// The order of the rows is that of the gradient's sums, and unstable training amplifies their rounding. Halo
// rows are therefore ordered by the phases of the default bound in every job, so that fresh passes have the
// bits of --staleness 0.
uint32_t get_row_phase_count() { return static_cast<uint32_t>(JobConfig().staleness); }

// The node IDs that one partition reads from another, by phase.
using PhaseLists = NodeLists;

// Overwrites `lists` with the concatenation of `ordered_lists`, which has as many nodes in total.
void copy_node_order(const PhaseLists& ordered_lists, PhaseLists& lists) {
  auto nodes = lists | std::views::join;
  std::ranges::copy(ordered_lists | std::views::join, nodes.begin());
}

// Maps the i-th index of each neighbor in `source_groups` to its i-th index in `destination_groups`.
RangeMap map_groups(const SlotGroups& source_groups, const SlotGroups& destination_groups) {
  std::vector<RangeMap::Entry> entries;
  for (uint32_t neighbor = 0; neighbor < source_groups.neighbor_count; ++neighbor) {
    uint32_t next_destination_phase = 0;
    RowRange destinations;
    for (uint32_t phase = 0; phase < source_groups.phase_count; ++phase) {
      for (RowRange sources = source_groups.get_group_slots(phase, neighbor); sources.begin < sources.end;) {
        while (destinations.begin == destinations.end) {
          destinations = destination_groups.get_group_slots(next_destination_phase++, neighbor);
        }
        entries.push_back({sources.begin, destinations.begin});
        const uint32_t index_count = std::min(sources.get_row_count(), destinations.get_row_count());
        sources.begin += index_count;
        destinations.begin += index_count;
      }
    }
  }
  return RangeMap(std::move(entries));
}

// Returns the node of every slot. `lists` is indexed by partition, and is empty for one without rows.
std::vector<GlobalNodeId> list_slot_nodes(const std::vector<PhaseLists>& lists, uint32_t phase_count) {
  std::vector<GlobalNodeId> slot_nodes;
  for (uint32_t phase = 0; phase < phase_count; ++phase) {
    for (const PhaseLists& partition_lists : lists) {
      if (!partition_lists.empty()) {
        slot_nodes.insert(slot_nodes.end(), partition_lists[phase].begin(), partition_lists[phase].end());
      }
    }
  }
  return slot_nodes;
}

// The groups of those slots. `neighbors` includes every partition that has rows.
SlotGroups group_slots(const std::vector<PhaseLists>& lists, std::span<const PartitionId> neighbors,
                       uint32_t phase_count) {
  SlotGroups groups = {.phase_count = phase_count, .neighbor_count = static_cast<uint32_t>(neighbors.size())};
  for (uint32_t phase = 0; phase < phase_count; ++phase) {
    for (const PartitionId neighbor : neighbors) {
      groups.offsets.push_back(groups.offsets.back() +
                               (lists[neighbor].empty() ? 0 : lists[neighbor][phase].size()));
    }
  }
  return groups;
}

class PartitionBuilder {
 public:
  PartitionBuilder(const DatasetInfo& dataset, const PartitionMap& map, ShardData shards,
                   BlockCollective& collective, ThreadPool& pool)
      : dataset_(dataset),
        map_(map),
        collective_(collective),
        pool_(pool),
        shards_(std::move(shards.shards)),
        hub_splitter_(dataset, map, collective.get_block()) {
    check_invariant(std::ranges::count(map.shard_partitions, collective.get_block()) == std::ssize(shards_),
                    "shards holds every shard of this partition");
    for (const ShardId shard : shards_) {
      check_invariant(map.shard_partitions.at(shard) == collective.get_block(), "this partition owns shard");
      shard_rows_.push_back(shard_rows_.back() + dataset.shard_offsets[shard + 1] -
                            dataset.shard_offsets[shard]);
    }
    check_invariant(shard_rows_.back() == shards.input_node_ids.size(),
                    "shards holds the nodes of its shards");
    graph_.owned_count = graph_.interior_begin = layout_.owned_count = shard_rows_.back();
    graph_.input_node_ids = std::move(shards.input_node_ids);
    graph_.edge_offsets = std::move(shards.edge_offsets);
    graph_.edge_offsets.resize(graph_.owned_count + 1, 0);
    graph_.edge_sources = std::move(shards.edge_sources);
    graph_.edge_weights = std::move(shards.edge_weights);
    graph_.edge_features = std::move(shards.edge_features);
    graph_.feature_count = dataset.feature_count;
    graph_.series = std::move(shards.series);
    graph_.features = std::move(shards.features);
    graph_.targets = std::move(shards.targets);
    graph_.edge_relations = std::move(shards.edge_relations);
    graph_.type_features = std::move(shards.type_features);
  }

  Partition build_partition(const JobConfig& config, std::optional<PairEndpoints> endpoints) && {
    const uint32_t phase_count = has_stale_schedule(config) ? get_phase_count(config) : get_row_phase_count();
    if (is_linear_in_neighbors(config) && !dataset_.schema.is_typed()) {
      detach_hub_edges(config);
    }
    // It has a bit for each node of the graph, so it is freed before the worker's next block runs.
    std::optional<NodeSet> foreign_sources(dataset_.node_count);
    const std::vector<GlobalNodeId> sources = collect_foreign_sources(*foreign_sources);
    const std::vector<std::vector<GlobalNodeId>> owner_nodes = list_halo_nodes(sources);
    const std::vector<PhaseLists> row_lists = assign_phases(owner_nodes, get_row_phase_count());
    const std::vector<GlobalNodeId> halo_nodes = list_slot_nodes(row_lists, get_row_phase_count());
    relabel_sources(*foreign_sources, sources, halo_nodes);
    foreign_sources.reset();
    std::vector<PhaseLists> halo_lists = assign_phases(owner_nodes, phase_count);
    for (PartitionId owner = 0; owner < map_.partition_count; ++owner) {
      copy_node_order(row_lists[owner], halo_lists[owner]);
    }
    const std::vector<PhaseLists> boundary_lists = exchange_requests(halo_lists, phase_count);
    for (PartitionId partition = 0; partition < map_.partition_count; ++partition) {
      if (!halo_lists[partition].empty() || !boundary_lists[partition].empty() ||
          (are_all_neighbors() && partition != collective_.get_block()) ||
          (endpoints && endpoints->is_neighbor(partition))) {
        layout_.neighbors.push_back(partition);
      }
    }
    const SlotGroups row_groups = group_slots(row_lists, layout_.neighbors, get_row_phase_count());
    layout_.halo_groups = group_slots(halo_lists, layout_.neighbors, phase_count);
    layout_.halo_rows_to_slots = map_groups(row_groups, layout_.halo_groups);
    layout_.halo_slots_to_rows = map_groups(layout_.halo_groups, row_groups);
    layout_.boundary_groups = group_slots(boundary_lists, layout_.neighbors, phase_count);
    const std::vector<GlobalNodeId> boundary_nodes = list_slot_nodes(boundary_lists, phase_count);
    for (const ByteView bytes :
         {view_bytes(halo_nodes), view_bytes(boundary_nodes), view_bytes(layout_.neighbors),
          view_bytes(layout_.halo_groups.offsets), view_bytes(layout_.boundary_groups.offsets)}) {
      layout_.fingerprint = compute_hash(bytes, layout_.fingerprint);
    }
    graph_.halo_count = halo_nodes.size();
    hub_splitter_.attach_edges(halo_nodes, graph_);
    layout_.mean_halo_rows = graph_.mean_halo_rows;
    find_boundary_rows(boundary_nodes);
    graph_.dataset_positions.insert(graph_.dataset_positions.end(), halo_nodes.begin(), halo_nodes.end());
    index_boundary_rows();
    list_neighbor_rows(row_groups);
    fetch_halo_node_ids();
    if (endpoints) {
      std::move(*endpoints)
          .attach_pairs(layout_.neighbors, std::bind_front(&PartitionBuilder::find_owned_rows, this), graph_);
    }
    return {std::move(graph_), std::move(layout_)};
  }

 private:
  // Calls visit(source, first_node, first_row, row_count) for every edge, with the extent of its
  // destination's shard. Most sources are in that shard and need no lookup.
  template <typename Visitor>
  void visit_edges(const Visitor& visit) {
    pool_.run_tasks(shards_.size(), [&](size_t index, int /*thread_index*/) {
      const LocalRowId first_row = shard_rows_[index];
      const LocalRowId row_count = shard_rows_[index + 1] - first_row;
      const GlobalNodeId first_node = dataset_.shard_offsets[shards_[index]];
      const std::span sources(graph_.edge_sources.data() + graph_.edge_offsets[first_row],
                              graph_.edge_sources.data() + graph_.edge_offsets[first_row + row_count]);
      for (uint32_t& source : sources) {
        visit(source, first_node, first_row, row_count);
      }
    });
  }

  void detach_hub_edges(const JobConfig& config) {
    const uint64_t min_degree = get_min_hub_degree(dataset_.node_count, map_.partition_count);
    for (size_t index = 0; index < shards_.size(); ++index) {
      for (LocalRowId row = shard_rows_[index]; row < shard_rows_[index + 1]; ++row) {
        if (graph_.edge_offsets[row + 1] - graph_.edge_offsets[row] >= min_degree) {
          hub_splitter_.detach_edges(dataset_.shard_offsets[shards_[index]] + row - shard_rows_[index], row,
                                     config.edge_weights && !graph_.edge_weights.empty(), graph_);
        }
      }
    }
  }

  // The sources outside their destination's shard, ascending.
  std::vector<GlobalNodeId> collect_foreign_sources(NodeSet& foreign_sources) {
    visit_edges([&](GlobalNodeId source, GlobalNodeId first_node, LocalRowId, LocalRowId row_count) {
      if (source - first_node >= row_count) {
        check_invariant(source < dataset_.node_count, "edge source < node_count");
        foreign_sources.insert_node(source);
      }
    });
    return foreign_sources.rank_members();
  }

  NodeLists list_halo_nodes(std::span<const GlobalNodeId> sources) const {
    NodeLists owner_nodes = group_by_owner(dataset_, map_, sources);
    owner_nodes[collective_.get_block()] = std::vector<GlobalNodeId>();
    for (PartitionId owner = 0; owner < map_.partition_count; ++owner) {
      std::ranges::copy(hub_splitter_.get_request(owner).mean_nodes, std::back_inserter(owner_nodes[owner]));
    }
    return owner_nodes;
  }

  // Consecutive rows of an owner take different phases, so a node's neighbors have mixed ages. Among many
  // owners, one with a small share of the rows uses fewer phases, and ages mix across owners instead.
  std::vector<PhaseLists> assign_phases(const std::vector<std::vector<GlobalNodeId>>& owner_nodes,
                                        uint32_t phase_count) const {
    size_t owner_count = 0;
    size_t halo_count = 0;
    for (const std::vector<GlobalNodeId>& nodes : owner_nodes) {
      owner_count += nodes.empty() ? 0 : 1;
      halo_count += nodes.size();
    }
    std::vector<PhaseLists> lists(map_.partition_count);
    for (PartitionId owner = 0; owner < map_.partition_count; ++owner) {
      const std::vector<GlobalNodeId>& nodes = owner_nodes[owner];
      if (nodes.empty()) {
        continue;
      }
      const size_t used_phase_count =
          owner_count <= kOwnersPerPhase
              ? phase_count
              : std::clamp<size_t>(nodes.size() * kOwnersPerPhase * phase_count / halo_count, 1, phase_count);
      // Spreads both the owners of a reader and the readers of an owner evenly over the phases. The Pairing
      // of a stale round relies on this sum.
      const size_t first_phase = owner + collective_.get_block();
      lists[owner].resize(phase_count);
      for (size_t index = 0; index < nodes.size(); ++index) {
        const size_t phase = first_phase + index % used_phase_count * phase_count / used_phase_count;
        lists[owner][phase % phase_count].push_back(nodes[index]);
      }
    }
    return lists;
  }

  bool are_all_neighbors() const { return 2 * dense_partition_count_ > map_.partition_count; }

  // A dense partition says so to all others.
  std::vector<PhaseLists> exchange_requests(const std::vector<PhaseLists>& halo_lists, uint32_t phase_count) {
    const size_t owner_count =
        std::ranges::count_if(halo_lists, [](const PhaseLists& lists) { return !lists.empty(); });
    const bool is_dense =
        static_cast<double>(owner_count) >= kDenseNeighborShare * (map_.partition_count - 1);
    std::vector<Bytes> requests(halo_lists.size());
    for (PartitionId owner = 0; owner < requests.size(); ++owner) {
      if (is_dense || !halo_lists[owner].empty()) {
        ByteWriter(requests[owner]).write_value<uint8_t>(is_dense ? 1 : 0);
        requests[owner] += encode_request(halo_lists[owner]) + hub_splitter_.get_request(owner).terms;
      }
    }
    std::vector<PhaseLists> boundary_lists;
    for (const Bytes& request : collective_.exchange_with_all(std::move(requests), TrafficClass::kSetup)) {
      ByteReader reader(request, "halo request");
      dense_partition_count_ += request.empty() ? 0 : reader.read_value<uint8_t>();
      boundary_lists.push_back(decode_request(reader, phase_count));
      hub_splitter_.accept_request(boundary_lists.size() - 1, reader, graph_);
    }
    return boundary_lists;
  }

  // Throws kCorruption for a node of another partition.
  std::vector<LocalRowId> find_owned_rows(std::span<const GlobalNodeId> nodes) const {
    std::vector<LocalRowId> rows;
    rows.reserve(nodes.size());
    GlobalNodeId first_node = 0;
    RowRange shard_rows;
    for (const GlobalNodeId node : nodes) {
      if (node - first_node >= shard_rows.get_row_count()) {
        const ShardId shard = find_shard(dataset_, node);
        const size_t index = std::ranges::lower_bound(shards_, shard) - shards_.begin();
        if (index == shards_.size() || shards_[index] != shard) {
          throw_error(ErrorCode::kCorruption, "halo request names node={}, which partition={} does not own",
                      node, collective_.get_block());
        }
        first_node = dataset_.shard_offsets[shard];
        shard_rows = {shard_rows_[index], shard_rows_[index + 1]};
      }
      rows.push_back(shard_rows.begin + (node - first_node));
    }
    return rows;
  }

  void relabel_sources(const NodeSet& foreign_sources, std::span<const GlobalNodeId> sources,
                       std::span<const GlobalNodeId> halo_nodes) {
    std::vector<LocalRowId> source_rows(sources.size());
    for (size_t index = 0; index < shards_.size(); ++index) {
      const GlobalNodeId first_node = dataset_.shard_offsets[shards_[index]];
      const uint32_t end_rank = foreign_sources.get_rank(dataset_.shard_offsets[shards_[index] + 1]);
      for (uint32_t rank = foreign_sources.get_rank(first_node); rank < end_rank; ++rank) {
        source_rows[rank] = shard_rows_[index] + (sources[rank] - first_node);
      }
    }
    for (SlotId slot = 0; slot < halo_nodes.size(); ++slot) {
      if (!hub_splitter_.is_partial_mean(halo_nodes[slot])) {
        source_rows[foreign_sources.get_rank(halo_nodes[slot])] = graph_.owned_count + slot;
      }
    }
    visit_edges([&](uint32_t& source, GlobalNodeId first_node, LocalRowId first_row, LocalRowId row_count) {
      const uint32_t offset = source - first_node;
      source = offset < row_count ? first_row + offset : source_rows[foreign_sources.get_rank(source)];
    });
  }

  // Converts the nodes of the boundary slots and of the partial means' terms to rows.
  void find_boundary_rows(std::span<const GlobalNodeId> boundary_nodes) {
    std::vector<GlobalNodeId> nodes;
    std::ranges::copy_if(boundary_nodes, std::back_inserter(nodes),
                         [&](GlobalNodeId node) { return !hub_splitter_.is_partial_mean(node); });
    std::ranges::transform(graph_.mean_terms, std::back_inserter(nodes), &MeanTerm::row);
    std::vector<LocalRowId> rows = find_owned_rows(nodes);
    move_boundary_rows_first(graph_, rows, pool_);
    auto next_row = rows.begin();
    layout_.boundary_rows.reserve(boundary_nodes.size());
    for (const GlobalNodeId node : boundary_nodes) {
      layout_.boundary_rows.push_back(hub_splitter_.is_partial_mean(node)
                                          ? graph_.owned_count + hub_splitter_.get_mean_index(node)
                                          : *next_row++);
    }
    for (MeanTerm& term : graph_.mean_terms) {
      term.row = *next_row++;
    }
    layout_.source_row_count = graph_.owned_count + graph_.mean_count;
  }

  void index_boundary_rows() {
    const std::span<const LocalRowId> rows = layout_.boundary_rows;
    layout_.boundary_index = SlotIndex(rows, 0, layout_.source_row_count);
    for (uint32_t phase = 0; phase < layout_.boundary_groups.phase_count; ++phase) {
      const RowRange slots = layout_.boundary_groups.get_phase_slots({phase, phase + 1});
      layout_.phase_indices.emplace_back(rows.subspan(slots.begin, slots.get_row_count()), slots.begin,
                                         layout_.source_row_count);
    }
  }

  void list_neighbor_rows(const SlotGroups& row_groups) {
    graph_.neighbor_ids = layout_.neighbors;
    graph_.neighbors.resize(layout_.neighbors.size());
    for (uint32_t neighbor = 0; neighbor < graph_.neighbors.size(); ++neighbor) {
      NeighborRows& rows = graph_.neighbors[neighbor];
      for (uint32_t phase = 0; phase < row_groups.phase_count; ++phase) {
        const RowRange halo_rows = row_groups.get_group_slots(phase, neighbor);
        for (LocalRowId row = halo_rows.begin; row < halo_rows.end; ++row) {
          rows.halo_rows.push_back(graph_.owned_count + row);
        }
      }
      for (uint32_t phase = 0; phase < layout_.boundary_groups.phase_count; ++phase) {
        const RowRange slots = layout_.boundary_groups.get_group_slots(phase, neighbor);
        rows.boundary_rows.insert(rows.boundary_rows.end(), layout_.boundary_rows.begin() + slots.begin,
                                  layout_.boundary_rows.begin() + slots.end);
      }
    }
  }

  void fetch_halo_node_ids() {
    graph_.input_node_ids.resize(graph_.owned_count + graph_.halo_count);
    BlockStaticExchange(layout_, collective_, pool_)
        .fetch_halo_rows(std::as_bytes(std::span(graph_.input_node_ids).first(graph_.owned_count)),
                         std::as_writable_bytes(std::span(graph_.input_node_ids).last(graph_.halo_count)),
                         sizeof(InputNodeId));
  }

  const DatasetInfo& dataset_;
  const PartitionMap& map_;
  BlockCollective& collective_;
  ThreadPool& pool_;
  std::vector<ShardId> shards_;
  std::vector<LocalRowId> shard_rows_ = {0};  // the first row of each of shards_, then owned_count
  uint32_t dense_partition_count_ = 0;
  HubSplitter hub_splitter_;
  LocalGraph graph_;
  HaloLayout layout_;
};

}  // namespace

Partition build_partition(const JobConfig& config, const DatasetInfo& dataset, const PartitionMap& map,
                          ShardData shards, BlockCollective& collective, ThreadPool& pool,
                          std::span<const GlobalNodeId> negative_candidates) {
  check_invariant(map.partition_count == collective.get_block_count() &&
                      map.shard_partitions.size() + 1 == dataset.shard_offsets.size(),
                  "the block map matches the blocks and the dataset");
  adapt_shards(config, dataset, shards, pool);
  std::vector<RankRange> training_ranks;
  if (config.batch_size > 0 && config.steps != 0 && !dataset.series) {
    training_ranks = rank_training_rows(dataset, shards, collective);
  }
  std::optional<PairEndpoints> endpoints;
  if (dataset.pair_count > 0) {
    endpoints.emplace(dataset, map, std::move(shards.pairs), negative_candidates, collective, pool);
  }
  Partition partition = PartitionBuilder(dataset, map, std::move(shards), collective, pool)
                            .build_partition(config, std::move(endpoints));
  partition.graph.training_ranks = std::move(training_ranks);
  return partition;
}

}  // namespace halograph
