#include "cli/plan/planned_graph.h"

#include <algorithm>
#include <cmath>

#include "common/arithmetic.h"
#include "dataset/partition/block_placement.h"
#include "dataset/partition/load_model.h"
#include "dataset/partition/pair_counts.h"
#include "dataset/partition/partition_statistics.h"
#include "model/architecture.h"
#include "training/automatic_blocks.h"
#include "training/job_map.h"
#include "training/trainer.h"

namespace halograph {
namespace {

// The node count of the road-sensor graph over its largest degree.
constexpr uint64_t kNodesPerHubNeighbor = 360;
// Counting the rows of more edges would take minutes, and gigabytes for each thread.
constexpr uint64_t kMaxMeasuredEdgeCount = 1'000'000'000;

// The one with the median load among those that have nodes.
PartitionId find_typical_partition(std::span<const PartitionSize> sizes) {
  std::vector<PartitionId> partitions;
  for (PartitionId partition = 0; partition < sizes.size(); ++partition) {
    if (sizes[partition].node_count > 0) {
      partitions.push_back(partition);
    }
  }
  std::ranges::sort(partitions, {}, [&](PartitionId partition) { return sizes[partition].load; });
  return partitions.at(partitions.size() / 2);
}

// Assumes that halo rows come in small groups from random owners, as in the road-sensor graph.
uint32_t estimate_neighbor_count(uint64_t halo_row_count, int worker_count) {
  constexpr double kRowsPerGroup = 5;
  const double other_count = worker_count - 1;
  return std::lround(other_count *
                     -std::expm1(-static_cast<double>(halo_row_count) / kRowsPerGroup / other_count));
}

// The partition of the node with the most neighbors, which lie anywhere in the graph. Other nodes fill the
// partition up to the load of `typical`.
PartitionSize estimate_hub_partition(const PartitionSize& typical, uint64_t degree, uint32_t worker_count,
                                     bool splits_hubs) {
  const uint64_t cut_edge_count = degree * (worker_count - 1) / worker_count;
  const bool is_split =
      splits_hubs && degree >= get_min_hub_degree(typical.node_count * worker_count, worker_count);
  const uint64_t halo_row_count = is_split ? worker_count - 1 : cut_edge_count;
  const double hub_load = compute_partition_load({1, degree, cut_edge_count, halo_row_count});
  const double other_share = std::max(1 - hub_load / typical.load, 0.0);
  PartitionSize size = scale_partition_size(typical, static_cast<uint64_t>(other_share * typical.node_count));
  const auto reader_count = static_cast<uint32_t>(std::min<uint64_t>(halo_row_count, worker_count - 1));
  size.boundary_slot_count = size.halo_row_count + reader_count;
  size.neighbor_count = std::max(typical.neighbor_count, reader_count);
  size.node_count += 1;
  size.edge_count += degree;
  size.cut_edge_count += cut_edge_count;
  size.halo_row_count += halo_row_count;
  size.load = compute_partition_load(size);
  return size;
}

// In a symmetric graph, the destinations of a partition's cut edges are the rows that it sends.
ExchangeCounts estimate_symmetric_counts(const PartitionSize& partition, double training_share) {
  ExchangeCounts counts = bound_exchange_counts(partition, training_share);
  const double row_count = std::min(counts.received.all, counts.sent.all);
  for (RowCounts* direction : {&counts.received, &counts.sent}) {
    direction->condensed = row_count;
    direction->condensed_loss = training_share * row_count;
  }
  return counts;
}

PartitionStatistics estimate_statistics(const Dataset& dataset, const PartitionMap& map, bool splits_hubs) {
  const DatasetInfo& info = dataset.get_info();
  PartitionStatistics statistics{estimate_partition_sizes(dataset, map, splits_hubs)};
  for (const PartitionSize& size : statistics.partitions) {
    statistics.exchange_counts.push_back(has_reverse_edges(info)
                                             ? estimate_symmetric_counts(size, get_training_share(info))
                                             : bound_exchange_counts(size, get_training_share(info)));
  }
  return statistics;
}

}  // namespace

PlannedGraph measure_dataset(const std::string& location, const JobConfig& requested_config, int worker_count,
                             const std::filesystem::path& assignment_directory) {
  const std::shared_ptr<Dataset> dataset = open_dataset(location);
  // A series makes the model a program, whose hubs are not split.
  JobConfig config = dataset->get_info().series
                         ? make_model_spec(requested_config, dataset->get_info()).config
                         : requested_config;
  if (config.blocks == 0) {
    config.blocks = choose_automatic_blocks(
        dataset->get_info(), resolve_job_config(config, 1), worker_count,
        [&](uint32_t count) { return estimate_halo_row_count(*dataset, config, count); });
  }
  const PartitionMap map = compute_job_map(*dataset, config, worker_count);
  const PartitionMap block_map = get_block_map(map);
  ThreadPool pool(get_core_count());
  if (!assignment_directory.empty()) {
    write_assignment_files(*dataset, map, assignment_directory, pool);
  }
  const bool reads_all_edges = dataset->get_info().edge_count <= kMaxMeasuredEdgeCount;
  const auto measure_map = [&](const PartitionMap& measured_map) {
    PartitionStatistics statistics =
        reads_all_edges ? measure_partitions(*dataset, measured_map, pool, is_linear_in_neighbors(config))
                        : estimate_statistics(*dataset, measured_map, is_linear_in_neighbors(config));
    add_pair_counts(*dataset, measured_map, statistics.partitions);
    return statistics;
  };
  const PartitionStatistics statistics = measure_map(map);
  const PartitionStatistics blocks = block_map == map ? statistics : measure_map(block_map);
  const PartitionId typical_index = find_typical_partition(blocks.partitions);
  return {dataset->get_info(),
          statistics.partitions,
          statistics.exchange_counts,
          blocks.partitions,
          blocks.exchange_counts,
          get_block_partitions(map),
          reads_all_edges ? std::optional(statistics.boundary_node_count) : std::nullopt,
          [=](uint32_t node_count) {
            return read_sample_partition(*dataset, block_map, typical_index, node_count);
          },
          typical_index,
          sample_graph(*dataset),
          dataset};
}

namespace {

// With one block per worker.
PlannedGraph divide_evenly(const GraphSizes& sizes, int worker_count, bool splits_hubs) {
  PartitionSize size{divide_rounding_up(sizes.info.node_count, worker_count),
                     sizes.info.edge_count / worker_count};
  if (worker_count > 1) {
    size.cut_edge_count = static_cast<uint64_t>(sizes.cut_edge_share * size.edge_count);
    size.halo_row_count = static_cast<uint64_t>(sizes.halo_rows_per_node * size.node_count);
    size.neighbor_count = estimate_neighbor_count(size.halo_row_count, worker_count);
  }
  size.load = compute_partition_load(size);
  DatasetInfo info = sizes.info;
  info.train_count = static_cast<uint64_t>(sizes.training_share * info.node_count);
  std::vector partitions(worker_count, size);
  const uint64_t max_degree =
      std::min(sizes.max_degree.value_or(info.node_count / kNodesPerHubNeighbor), info.edge_count);
  if (worker_count > 1 && max_degree > 0) {
    partitions.back() = estimate_hub_partition(size, max_degree, worker_count, splits_hubs);
  }
  std::vector<ExchangeCounts> counts(worker_count);
  std::ranges::transform(partitions, counts.begin(), [&](const PartitionSize& partition) {
    return estimate_symmetric_counts(partition, sizes.training_share);
  });
  return {
      info,         partitions,
      counts,       partitions,
      counts,       {},
      std::nullopt, [=](uint32_t node_count) { return generate_sample_partition(info, size, node_count); }};
}

}  // namespace

PlannedGraph divide_sizes(const GraphSizes& sizes, JobConfig config, int worker_count) {
  if (sizes.info.node_count == 0) {
    throw_error(ErrorCode::kInvalidArgument, "plan needs a dataset, or --nodes and --edges");
  }
  if (config.blocks == 0) {
    config.blocks = choose_automatic_blocks(
        sizes.info, resolve_job_config(config, 1), worker_count, [&](uint32_t /*block_count*/) {
          return sizes.halo_rows_per_node * static_cast<double>(sizes.info.node_count);
        });
  }
  const bool splits_hubs = is_linear_in_neighbors(config);
  PlannedGraph graph =
      divide_evenly(sizes, static_cast<int>(choose_block_count(config, worker_count)), splits_hubs);
  PlannedGraph workers = divide_evenly(sizes, worker_count, splits_hubs);
  graph.partitions = std::move(workers.partitions);
  graph.exchange_counts = std::move(workers.exchange_counts);
  graph.block_partitions = assign_blocks(std::vector<double>(graph.blocks.size(), 1), worker_count);
  return graph;
}

}  // namespace halograph
