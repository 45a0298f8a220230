#include "dataset/partition_map.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "dataset/partition/load_model.h"
#include "dataset/partition/metis.h"
#include "dataset/partition/refinement.h"
#include "dataset/partition/shard_graph.h"

namespace halograph {
namespace {

// METIS runs on groups of shards, with a sample of the edges between them, to bound its time.
constexpr uint64_t kMaxMetisEdgeCount = 250'000;
constexpr uint32_t kMinGroupCount = 4096;
constexpr uint32_t kGroupsPerPartition = 16;
// A range of the shard order ends at the highest split of the bisection within this share of its weight.
constexpr double kRangeEndTolerance = 0.02;

constexpr double kMaxFillWhileRefining = 1.03;
constexpr int kRefinementPassCount = 8;
constexpr double kMaxFill = 1.003;
constexpr double kAcceptedImbalance = 1.01;
constexpr int kMaxBalancingRoundCount = 4;
// How far a large or small halo may shift a partition's share of the nodes and edges.
constexpr double kMaxHaloFactor = 1.3;

class PartitionMapper {
 public:
  explicit PartitionMapper(const Dataset& dataset)
      : shard_table_(read_shard_table(dataset)),
        shard_graph_(read_shard_graph(dataset, shard_table_)),
        graph_(shard_graph_.graph) {}

  PartitionMap compute_map(uint32_t partition_count) const {
    const bool has_region_per_partition = std::ranges::max(shard_graph_.regions) + 1 == partition_count;
    if (has_region_per_partition && shard_graph_.has_user_regions) {
      return {partition_count, shard_graph_.regions};
    }
    std::vector<uint32_t> parts = refine_parts(
        has_region_per_partition ? shard_graph_.regions : split_order(partition_count), partition_count);
    if (!has_region_per_partition) {
      std::vector<uint32_t> metis_parts = partition_groups(partition_count);
      if (!metis_parts.empty() &&
          compute_cut_weight(graph_, metis_parts) < compute_cut_weight(graph_, parts)) {
        parts = std::move(metis_parts);
      }
    }
    return balance_loads(std::move(parts), std::vector<double>(partition_count, 1), true);
  }

  // Balances the loads, halo rows included, in proportion to `speeds`. An entry of `parts` equal to
  // speeds.size() means no partition. `may_refine` allows moves that only reduce the cut.
  PartitionMap balance_loads(std::vector<uint32_t> parts, const std::vector<double>& speeds,
                             bool may_refine) const {
    const uint32_t partition_count = speeds.size();
    PartitionRefiner refiner(graph_, std::move(parts), partition_count);
    if (refiner.get_part_weight(partition_count) > 0) {
      refiner.set_target_shares(speeds);
      refiner.balance_parts(kMaxFill);
    }
    PartitionMap best_map;
    double best_imbalance = INFINITY;
    for (int round = 0;; ++round) {
      PartitionMap map{partition_count, refiner.get_parts()};
      const std::vector<PartitionSize> sizes = estimate_sizes(map);
      if (const double imbalance = compute_imbalance(sizes, speeds); imbalance < best_imbalance) {
        best_map = std::move(map);
        best_imbalance = imbalance;
      }
      if (best_imbalance <= kAcceptedImbalance || round == kMaxBalancingRoundCount) {
        return best_map;
      }
      refiner.set_target_shares(compute_target_shares(sizes, speeds));
      refiner.balance_parts(kMaxFill);
      refiner.reduce_cut(kMaxFill, may_refine ? 2 : 0);
    }
  }

  std::vector<PartitionSize> estimate_sizes(const PartitionMap& map) const {
    const std::vector<PartitionId>& parts = map.shard_partitions;
    check_invariant(parts.size() == shard_table_.size() && std::ranges::max(parts) < map.partition_count,
                    "the partition map fits the dataset");
    std::vector<PartitionSize> sizes(map.partition_count);
    for (ShardId shard = 0; shard < parts.size(); ++shard) {
      sizes[parts[shard]].node_count += shard_table_[shard].node_count;
      sizes[parts[shard]].edge_count += shard_table_[shard].edge_count;
    }
    const HaloSample& sample = shard_graph_.halo_sample;
    std::vector<size_t> last_read_nodes(map.partition_count, SIZE_MAX);
    for (size_t node = 0; node < sample.owner_shards.size(); ++node) {
      for (uint32_t index = sample.reader_offsets[node]; index < sample.reader_offsets[node + 1]; ++index) {
        const PartitionId reader = parts[sample.readers[index].neighbor];
        if (reader != parts[sample.owner_shards[node]]) {
          sizes[reader].cut_edge_count += sample.readers[index].weight;
          sizes[reader].halo_row_count += std::exchange(last_read_nodes[reader], node) != node ? 1 : 0;
        }
      }
    }
    for (PartitionSize& size : sizes) {
      size.cut_edge_count = std::min<uint64_t>(size.cut_edge_count / sample.sample_rate, size.edge_count);
      size.halo_row_count = std::min<uint64_t>(size.halo_row_count / sample.sample_rate, size.cut_edge_count);
      size.load = compute_partition_load(size);
    }
    return sizes;
  }

 private:
  // Cuts the shard order into ranges of about equal weight.
  std::vector<uint32_t> split_order(uint32_t partition_count) const {
    std::vector<double> start_weights(graph_.get_node_count() + 1);
    std::partial_sum(graph_.node_weights.begin(), graph_.node_weights.end(), start_weights.begin() + 1);
    const double range_weight = start_weights.back() / partition_count;
    const auto find_shard = [&](double range_count) -> size_t {
      return std::lower_bound(start_weights.begin(), start_weights.end() - 1, range_count * range_weight) -
             start_weights.begin();
    };
    std::vector<uint32_t> parts;
    const auto split_shares = shard_graph_.split_shares.begin();
    for (uint32_t part = 0; part + 1 < partition_count; ++part) {
      const auto end = std::max_element(split_shares + find_shard(part + 1 - kRangeEndTolerance),
                                        split_shares + find_shard(part + 1 + kRangeEndTolerance));
      parts.resize(end - split_shares, part);
    }
    parts.resize(graph_.get_node_count(), partition_count - 1);
    return parts;
  }

  // Runs METIS on subtrees of the bisection and refines the result. Empty if there are too few subtrees.
  std::vector<uint32_t> partition_groups(uint32_t partition_count) const {
    const double max_group_share =
        graph_.edges.size() <= kMaxMetisEdgeCount
            ? 0
            : 1.5 / std::max(kMinGroupCount, kGroupsPerPartition * partition_count);
    std::vector<uint32_t> shards(graph_.get_node_count());
    std::iota(shards.begin(), shards.end(), 0);
    std::vector<uint32_t> group_offsets;
    std::ranges::copy_if(shards, std::back_inserter(group_offsets), [&](ShardId shard) {
      return shard == 0 || shard_graph_.split_shares[shard] > max_group_share;
    });
    if (partition_count < 2 || group_offsets.size() / kMinMetisNodesPerPart < partition_count) {
      return {};
    }
    group_offsets.push_back(shards.size());
    const WeightedGraph group_graph = GraphContractor(graph_).contract_groups(shards, group_offsets);
    const std::vector<uint32_t> group_parts =
        partition_with_metis(sample_edges(group_graph, kMaxMetisEdgeCount), partition_count, 0);
    std::vector<uint32_t> parts;
    for (uint32_t group = 0; group < group_parts.size(); ++group) {
      parts.resize(group_offsets[group + 1], group_parts[group]);
    }
    return refine_parts(std::move(parts), partition_count);
  }

  std::vector<uint32_t> refine_parts(std::vector<uint32_t> parts, uint32_t partition_count) const {
    PartitionRefiner refiner(graph_, std::move(parts), partition_count);
    refiner.balance_parts(kMaxFillWhileRefining);
    refiner.reduce_cut(kMaxFillWhileRefining, kRefinementPassCount);
    return refiner.get_parts();
  }

  // The longest time of a partition over the time at perfect balance.
  static double compute_imbalance(const std::vector<PartitionSize>& sizes,
                                  const std::vector<double>& speeds) {
    double total_load = 0;
    double max_time = 0;
    for (size_t partition = 0; partition < sizes.size(); ++partition) {
      total_load += sizes[partition].load;
      max_time = std::max(max_time, sizes[partition].load / speeds[partition]);
    }
    return max_time * std::accumulate(speeds.begin(), speeds.end(), 0.0) / total_load;
  }

  // The shares of the owned load that balance the total load if each halo keeps its proportion.
  static std::vector<double> compute_target_shares(const std::vector<PartitionSize>& sizes,
                                                   std::vector<double> speeds) {
    double total_load = 0;
    double total_owned_load = 0;
    for (const PartitionSize& size : sizes) {
      total_load += size.load;
      total_owned_load += compute_owned_load(size.node_count, size.edge_count);
    }
    for (size_t partition = 0; partition < sizes.size(); ++partition) {
      const PartitionSize& size = sizes[partition];
      if (size.load > 0) {
        const double owned_share = compute_owned_load(size.node_count, size.edge_count) / size.load;
        speeds[partition] *=
            std::clamp(owned_share * total_load / total_owned_load, 1 / kMaxHaloFactor, kMaxHaloFactor);
      }
    }
    return speeds;
  }

  std::vector<ShardEntry> shard_table_;
  ShardGraph shard_graph_;
  const WeightedGraph& graph_;
};

}  // namespace

double compute_partition_load(const PartitionSize& size) {
  return compute_owned_load(size.node_count, size.edge_count) + kHaloRowLoad * size.halo_row_count;
}

PartitionMap compute_partition_map(const Dataset& dataset, uint32_t partition_count) {
  check_invariant(partition_count >= 1, "partition_count >= 1");
  return PartitionMapper(dataset).compute_map(partition_count);
}

PartitionMap rebalance_partition_map(const Dataset& dataset, const PartitionMap& previous,
                                     std::span<const PartitionTarget> targets) {
  const uint32_t partition_count = targets.size();
  check_invariant(partition_count >= 1, "there is at least one target");
  check_invariant(previous.shard_partitions.size() + 1 == dataset.get_info().shard_offsets.size(),
                  "the previous partition map fits the dataset");
  std::vector<uint32_t> successors(previous.partition_count, partition_count);
  std::vector<double> speeds;
  for (const PartitionTarget& target : targets) {
    check_invariant(target.relative_speed > 0 && std::isfinite(target.relative_speed), "relative_speed > 0");
    if (target.previous_partition >= 0) {
      successors.at(target.previous_partition) = speeds.size();
    }
    speeds.push_back(target.relative_speed);
  }
  std::vector<uint32_t> parts(previous.shard_partitions.size());
  std::ranges::transform(previous.shard_partitions, parts.begin(),
                         [&](PartitionId partition) { return successors.at(partition); });
  return PartitionMapper(dataset).balance_loads(std::move(parts), speeds, false);
}

std::vector<PartitionSize> estimate_partition_sizes(const Dataset& dataset, const PartitionMap& map) {
  return PartitionMapper(dataset).estimate_sizes(map);
}

}  // namespace halograph
