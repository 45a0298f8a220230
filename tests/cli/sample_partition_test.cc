#include "cli/plan/sample_partition.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/support/memory_dataset.h"

namespace halograph {
namespace {

// The size of partition 1 in a graph of `copy_count` copies.
PartitionSize measure_copy(const SamplePartition& sample, uint32_t copy_count) {
  const ShardData data = make_partition_copy(sample, 1, copy_count);
  PartitionSize size{data.input_node_ids.size(), data.edge_sources.size()};
  std::set<GlobalNodeId> halo_nodes;
  for (const GlobalNodeId source : data.edge_sources) {
    EXPECT_LT(source, copy_count * size.node_count);
    if (source / size.node_count != 1) {
      ++size.cut_edge_count;
      halo_nodes.insert(source);
    }
  }
  size.halo_row_count = halo_nodes.size();
  return size;
}

TEST(SamplePartitionTest, AGeneratedSampleKeepsTheProportionsOfItsPartition) {
  const DatasetInfo info{
      .node_count = 1'000'000, .feature_count = 3, .output_count = 2, .train_count = 100'000};
  const SamplePartition sample =
      generate_sample_partition(info, {500'000, 10'000'000, 900'000, 175'000}, 5'000);
  for (const uint32_t copy_count : {2, 16}) {
    const PartitionSize size = measure_copy(sample, copy_count);
    EXPECT_EQ(size.edge_count, 100'000);
    EXPECT_EQ(size.cut_edge_count, 9'000);
    EXPECT_EQ(size.halo_row_count, 1'750);
  }
  EXPECT_NEAR(std::ranges::count(sample.data.targets.splits, Split::kTrain), 500, 75);
}

TEST(SamplePartitionTest, ASampleOfADatasetHasTheRealHaloOfItsNodes) {
  const MemoryGraph graph = make_memory_graph(4'000);
  const PartitionMap map = graph.make_partition_map(3);
  const ShardData data = graph.read_partition(map, 1);
  std::set<GlobalNodeId> halo_nodes;
  for (const GlobalNodeId source : data.edge_sources) {
    if (map.shard_partitions[source / MemoryGraph::kShardNodes] != 1) {
      halo_nodes.insert(source);
    }
  }
  const PartitionSize whole = measure_copy(read_sample_partition(MemoryDataset(graph), map, 1, 4'000), 16);
  EXPECT_EQ(whole.node_count, data.input_node_ids.size());
  EXPECT_EQ(whole.edge_count, data.edge_sources.size());
  EXPECT_EQ(whole.halo_row_count, halo_nodes.size());

  const SamplePartition sample = read_sample_partition(MemoryDataset(graph), map, 1, 333);
  const PartitionSize part = measure_copy(sample, 16);
  EXPECT_EQ(part.node_count, 333);
  EXPECT_EQ(part.cut_edge_count, sample.cut_edge_count);
  EXPECT_EQ(part.halo_row_count, sample.halo_row_count);
}

TEST(SamplePartitionTest, TheSourcesOfEachNodeOfACopyAscend) {
  const MemoryGraph graph = make_memory_graph(4'000);
  const ShardData data = make_partition_copy(
      read_sample_partition(MemoryDataset(graph), graph.make_partition_map(3), 1, 333), 5, 16);
  for (size_t node = 0; node < data.input_node_ids.size(); ++node) {
    ASSERT_TRUE(std::is_sorted(data.edge_sources.begin() + data.edge_offsets[node],
                               data.edge_sources.begin() + data.edge_offsets[node + 1]));
  }
}

}  // namespace
}  // namespace halograph
