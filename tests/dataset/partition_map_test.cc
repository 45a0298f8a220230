#include "dataset/partition/partition_map.h"

#include <gmock/gmock.h>

#include <future>

#include "dataset/partition/partition_statistics.h"
#include "tests/dataset/prepared_graph.h"

namespace halograph {
namespace {

// More nodes than a graph with one node per shard has.
constexpr uint32_t kSide = 200;
constexpr uint32_t kNodeCount = kSide * kSide;

std::vector<PartitionSize> measure_sizes(const Dataset& dataset, const PartitionMap& map) {
  ThreadPool pool(2);
  return measure_partitions(dataset, map, pool).partitions;
}

uint64_t count_cut_edges(const Dataset& dataset, const PartitionMap& map) {
  uint64_t cut_edge_count = 0;
  for (const PartitionSize& size : measure_sizes(dataset, map)) {
    cut_edge_count += size.cut_edge_count;
  }
  return cut_edge_count;
}

// The longest time of a partition over the time at perfect balance.
double measure_imbalance(const Dataset& dataset, const PartitionMap& map, std::vector<double> speeds = {}) {
  speeds.resize(map.partition_count, 1);
  const std::vector<PartitionSize> sizes = measure_sizes(dataset, map);
  double total_load = 0;
  double max_time = 0;
  for (size_t partition = 0; partition < sizes.size(); ++partition) {
    total_load += sizes[partition].load;
    max_time = std::max(max_time, sizes[partition].load / speeds[partition]);
  }
  return max_time * std::reduce(speeds.begin(), speeds.end()) / total_load;
}

class PartitionMapTest : public testing::Test {
 protected:
  // Partition i continues previous partition i.
  static std::vector<PartitionTarget> make_targets(uint32_t count) {
    std::vector<PartitionTarget> targets(count);
    for (uint32_t partition = 0; partition < count; ++partition) {
      targets[partition].previous_partition = partition;
    }
    return targets;
  }

  double compute_moved_share(const PartitionMap& previous, const PartitionMap& map) const {
    const std::vector<GlobalNodeId>& offsets = dataset_->get_info().shard_offsets;
    double moved_count = 0;
    for (ShardId shard = 0; shard < map.shard_partitions.size(); ++shard) {
      if (map.shard_partitions[shard] != previous.shard_partitions[shard]) {
        moved_count += offsets[shard + 1] - offsets[shard];
      }
    }
    return moved_count / kNodeCount;
  }

  PreparedGraph graph_{kNodeCount, make_grid_endpoints(kSide)};
  std::unique_ptr<Dataset> dataset_ = open_dataset(graph_.get_path());
};

TEST(HubMapTest, BalancesAGraphWithAHubOnlyIfTheHubIsSplit) {
  constexpr uint32_t kPartitionCount = 16;
  std::vector<uint32_t> endpoints = make_grid_endpoints(kSide);
  for (uint32_t node = 1; node < kNodeCount; node += 2) {
    endpoints.insert(endpoints.end(), {node, 0, 0, node});
  }
  const PreparedGraph graph(kNodeCount, endpoints);
  const std::unique_ptr<Dataset> dataset = open_dataset(graph.get_path());
  EXPECT_GT(measure_imbalance(*dataset, compute_partition_map(*dataset, kPartitionCount)), 3);

  const PartitionMap map = compute_partition_map(*dataset, kPartitionCount, /*splits_hubs=*/true);
  ThreadPool pool(2);
  for (const auto& sizes : {measure_partitions(*dataset, map, pool, /*splits_hubs=*/true).partitions,
                            estimate_partition_sizes(*dataset, map, /*splits_hubs=*/true)}) {
    const auto [smallest, largest] = std::ranges::minmax(sizes, {}, &PartitionSize::load);
    EXPECT_LT(largest.load / smallest.load, 1.15);
  }
}

TEST_F(PartitionMapTest, CutOfAGridIsNearThatOfSquares) {
  for (const uint32_t squares_per_side : {2, 3, 8, 10}) {
    const PartitionMap map = compute_partition_map(*dataset_, squares_per_side * squares_per_side);
    EXPECT_LE(count_cut_edges(*dataset_, map), 1.35 * 4 * kSide * (squares_per_side - 1)) << squares_per_side;
    EXPECT_LE(measure_imbalance(*dataset_, map), 1.02) << squares_per_side;
  }
}

TEST_F(PartitionMapTest, ConcurrentCallsGiveTheSameMap) {
  const auto compute_map = [&] { return compute_partition_map(*dataset_, 12); };
  auto first_map = std::async(std::launch::async, compute_map);
  auto second_map = std::async(std::launch::async, compute_map);
  const PartitionMap map = first_map.get();
  EXPECT_EQ(second_map.get(), map);
  EXPECT_EQ(compute_map(), map);
}

TEST_F(PartitionMapTest, EstimatesOfASmallGraphAreExact) {
  const PartitionMap map = compute_partition_map(*dataset_, 7);
  const std::vector<PartitionSize> estimates = estimate_partition_sizes(*dataset_, map);
  const std::vector<PartitionSize> sizes = measure_sizes(*dataset_, map);
  for (PartitionId partition = 0; partition < map.partition_count; ++partition) {
    EXPECT_EQ(estimates[partition].cut_edge_count, sizes[partition].cut_edge_count);
    EXPECT_EQ(estimates[partition].boundary_slot_count, sizes[partition].boundary_slot_count);
    EXPECT_EQ(estimates[partition].load, sizes[partition].load);
    EXPECT_EQ(estimates[partition].neighbor_count, sizes[partition].neighbor_count);
  }
}

TEST_F(PartitionMapTest, RebalancingMovesLittleMoreThanItMust) {
  const PartitionMap previous = compute_partition_map(*dataset_, 16);
  std::vector<PartitionTarget> targets = make_targets(16);
  EXPECT_EQ(rebalance_partition_map(*dataset_, previous, targets), previous);

  targets[0].relative_speed = 1.0 / 3;
  const PartitionMap slow_map = rebalance_partition_map(*dataset_, previous, targets);
  EXPECT_LE(measure_imbalance(*dataset_, slow_map, {1.0 / 3}), 1.02);
  EXPECT_LE(compute_moved_share(previous, slow_map), 1.5 * (2.0 / 3) / 16);

  const PartitionMap recovered_map = rebalance_partition_map(*dataset_, slow_map, make_targets(16));
  EXPECT_LE(measure_imbalance(*dataset_, recovered_map), 1.02);
  EXPECT_LE(compute_moved_share(slow_map, recovered_map), 1.5 * (2.0 / 3) / 16);

  const PartitionMap smaller_map = rebalance_partition_map(*dataset_, previous, make_targets(15));
  EXPECT_LE(measure_imbalance(*dataset_, smaller_map), 1.02);
  EXPECT_LE(compute_moved_share(previous, smaller_map), 1.5 / 16);

  targets = make_targets(16);
  targets.emplace_back();
  const PartitionMap larger_map = rebalance_partition_map(*dataset_, previous, targets);
  EXPECT_LE(measure_imbalance(*dataset_, larger_map), 1.02);
  EXPECT_LE(compute_moved_share(previous, larger_map), 1.5 / 17);
  EXPECT_LE(count_cut_edges(*dataset_, larger_map), 1.6 * count_cut_edges(*dataset_, previous));
}

TEST(DegenerateGraphTest, AnyPartitionCountWorksOnATinyGraph) {
  for (const uint32_t side : {1, 2, 10}) {
    const PreparedGraph graph(side * side, make_grid_endpoints(side));
    const auto dataset = open_dataset(graph.get_path());
    for (const uint32_t partition_count : {1, 2, 3, 16, 25, 1000}) {
      const PartitionMap map = compute_partition_map(*dataset, partition_count);
      const std::vector<PartitionSize> sizes = estimate_partition_sizes(*dataset, map);
      EXPECT_EQ(std::ranges::count_if(sizes, &PartitionSize::node_count),
                std::min(side * side, partition_count));
      EXPECT_THAT(rebalance_partition_map(*dataset, map, std::vector<PartitionTarget>(2)).shard_partitions,
                  testing::Each(testing::Lt(2)));
    }
  }
}

TEST(DegenerateGraphTest, IsolatedNodesAndComponentsAreBalancedWithoutACut) {
  constexpr uint32_t kLargeNodeCount = 300'000;
  std::vector<uint32_t> endpoints;
  for (uint32_t node = 0; node < kLargeNodeCount / 2; node += 3) {
    endpoints.insert(endpoints.end(), {node, node + 1, node + 1, node + 2, node + 2, node});
  }
  const PreparedGraph graph(kLargeNodeCount, endpoints);
  const auto dataset = open_dataset(graph.get_path());
  EXPECT_LE(dataset->get_info().shard_offsets.size(), 65'536);
  const PartitionMap map = compute_partition_map(*dataset, 10);
  EXPECT_EQ(count_cut_edges(*dataset, map), 0);
  EXPECT_LE(measure_imbalance(*dataset, map), 1.02);
}

TEST(DegenerateGraphTest, TheLeavesOfAStarAreGroupedAndBalanced) {
  constexpr uint32_t kLargeNodeCount = 200'000;
  std::vector<uint32_t> endpoints;
  for (uint32_t leaf = 1; leaf < kLargeNodeCount; ++leaf) {
    endpoints.insert(endpoints.end(), {0, leaf});
  }
  const PreparedGraph graph(kLargeNodeCount, endpoints);
  const auto dataset = open_dataset(graph.get_path());
  EXPECT_LE(dataset->get_info().shard_offsets.size(), 65'536);
  EXPECT_LE(measure_imbalance(*dataset, compute_partition_map(*dataset, 10)), 1.02);
}

}  // namespace
}  // namespace halograph
