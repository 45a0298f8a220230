#include "exchange/partition_builder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "collective/block_router.h"
#include "exchange/static_exchange.h"
#include "net/memory_transport.h"
#include "tests/support/memory_graph.h"

namespace halograph {
namespace {

std::vector<Partition> build_partitions(const MemoryGraph& graph, uint32_t partition_count,
                                        int64_t staleness) {
  const PartitionMap map = graph.make_partition_map(partition_count);
  std::vector<Partition> partitions(partition_count);
  run_partitions_in_memory(partition_count, [&](Transport& transport) {
    ThreadPool pool(2);
    ShardData shards = graph.read_partition(map, transport.get_partition());
    for (const GlobalNodeId source : shards.edge_sources) {
      shards.edge_weights.push_back(static_cast<float>(source));
    }
    partitions[transport.get_partition()] =
        build_partition({.exchange = "background", .staleness = staleness}, graph.get_info(), map,
                        std::move(shards), BlockRouter(transport).get_collective(), pool);
  });
  return partitions;
}

class PartitionBuilderTest : public testing::TestWithParam<std::tuple<uint32_t, int64_t>> {
 protected:
  // get_input_node_id is its own inverse.
  GlobalNodeId get_node(const Partition& partition, LocalRowId row) const {
    return graph_.get_input_node_id(partition.graph.input_node_ids.at(row));
  }

  const MemoryGraph graph_ = make_memory_graph(205, 4);
  const int64_t staleness_ = std::get<1>(GetParam());
  const std::vector<Partition> partitions_ = build_partitions(graph_, std::get<0>(GetParam()), staleness_);
};

TEST_P(PartitionBuilderTest, StaticRowsArriveInAnyNumberOfRounds) {
  for (const size_t max_round_bytes : {3, 50, 1'000'000}) {
    run_partitions_in_memory(partitions_.size(), [&](Transport& transport) {
      const auto& [graph, layout] = partitions_[transport.get_partition()];
      const std::span<const InputNodeId> node_ids = graph.input_node_ids;
      std::vector<InputNodeId> halo_ids(graph.halo_count);
      ThreadPool pool(1);
      BlockStaticExchange(layout, BlockRouter(transport).get_collective(), pool, max_round_bytes)
          .fetch_halo_rows(std::as_bytes(node_ids.first(graph.owned_count)),
                           std::as_writable_bytes(std::span(halo_ids)), sizeof(InputNodeId));
      EXPECT_TRUE(std::ranges::equal(halo_ids, node_ids.last(graph.halo_count)));
    });
  }
}

TEST_P(PartitionBuilderTest, PaddingOfStaticRowsIsNotTransferred) {
  using PaddedRow = std::array<InputNodeId, 2>;
  run_partitions_in_memory(partitions_.size(), [&](Transport& transport) {
    const auto& [graph, layout] = partitions_[transport.get_partition()];
    std::vector<PaddedRow> expected_rows;
    for (const InputNodeId node_id : graph.input_node_ids) {
      expected_rows.push_back({node_id, transport.get_partition()});
    }
    std::vector<PaddedRow> rows = expected_rows;
    const std::span halo_rows = std::span(rows).last(graph.halo_count);
    std::ranges::fill(halo_rows, PaddedRow{0, transport.get_partition()});
    ThreadPool pool(3);
    BlockStaticExchange(layout, BlockRouter(transport).get_collective(), pool, /*max_round_bytes=*/50)
        .transfer_rows({.owned_rows = std::as_bytes(std::span(rows).first(graph.owned_count)),
                        .halo_rows = std::as_writable_bytes(halo_rows),
                        .row_bytes = sizeof(InputNodeId),
                        .stride_bytes = sizeof(PaddedRow)});
    EXPECT_EQ(rows, expected_rows);
  });
}

TEST_P(PartitionBuilderTest, LocalGraphsHoldEveryNodeWithItsEdgesAndValues) {
  std::set<GlobalNodeId> owned_nodes;
  for (const Partition& partition : partitions_) {
    const LocalGraph& local = partition.graph;
    std::set<LocalRowId> halo_rows;
    for (LocalRowId row = 0; row < local.owned_count; ++row) {
      const GlobalNodeId node = get_node(partition, row);
      EXPECT_TRUE(owned_nodes.insert(node).second);
      std::vector<GlobalNodeId> sources;
      for (EdgeIndex edge = local.edge_offsets[row]; edge < local.edge_offsets[row + 1]; ++edge) {
        sources.push_back(get_node(partition, local.edge_sources[edge]));
        EXPECT_EQ(local.edge_weights[edge], sources.back());
        if (local.edge_sources[edge] >= local.owned_count) {
          halo_rows.insert(local.edge_sources[edge]);
        }
      }
      EXPECT_THAT(sources, testing::UnorderedElementsAreArray(graph_.sources[node]));
      EXPECT_EQ(local.targets.classes[row], graph_.classes[node]);
      EXPECT_EQ(local.targets.splits[row], graph_.splits[node]);
      EXPECT_EQ(local.get_features(row)[3], graph_.features[node * local.feature_count + 3]);
    }
    EXPECT_EQ(halo_rows.size(), local.halo_count);
    EXPECT_EQ(std::set(local.input_node_ids.begin(), local.input_node_ids.end()).size(),
              local.owned_count + local.halo_count);
  }
  EXPECT_EQ(owned_nodes.size(), graph_.get_node_count());
}

TEST_P(PartitionBuilderTest, BoundaryRowsComeFirst) {
  for (const auto& [local, layout] : partitions_) {
    const std::set rows(layout.boundary_rows.begin(), layout.boundary_rows.end());
    EXPECT_EQ(local.interior_begin, rows.size());
    EXPECT_THAT(rows, testing::Each(testing::Lt(local.interior_begin)));
  }
}

TEST_P(PartitionBuilderTest, PhasesOfOneOwnerDifferByAtMostOneRow) {
  for (const Partition& partition : partitions_) {
    const SlotGroups& groups = partition.layout.halo_groups;
    EXPECT_EQ(groups.phase_count, 8);
    for (uint32_t neighbor = 0; neighbor < groups.neighbor_count; ++neighbor) {
      const size_t minimum =
          groups.count_neighbor_slots({0, groups.phase_count}, neighbor) / groups.phase_count;
      for (uint32_t phase = 0; phase < groups.phase_count; ++phase) {
        EXPECT_THAT(groups.get_group_slots(phase, neighbor).get_row_count(),
                    testing::AnyOf(minimum, minimum + 1));
      }
    }
  }
}

// 24 partitions are more than the graph has shards.
INSTANTIATE_TEST_SUITE_P(Layouts, PartitionBuilderTest,
                         testing::Combine(testing::Values(1, 3, 24), testing::Values(0, 8)));

}  // namespace
}  // namespace halograph
