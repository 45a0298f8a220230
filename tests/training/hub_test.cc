#include <gmock/gmock.h>

#include "collective/block_router.h"
#include "exchange/partition_builder.h"
#include "tests/training/hub_graph.h"
#include "tests/training/training_job.h"

namespace halograph {
namespace {

constexpr uint32_t kHubPartitionCount = 4;

LocalRowId count_halo_rows(const MemoryGraph& graph, const JobConfig& config) {
  const PartitionMap map = graph.make_partition_map(kHubPartitionCount);
  std::array<LocalRowId, kHubPartitionCount> halo_counts{};
  run_partitions_in_memory(kHubPartitionCount, [&](Transport& transport) {
    const PartitionId partition = transport.get_partition();
    ThreadPool pool(1);
    halo_counts[partition] =
        build_partition(config, graph.get_info(), map, graph.read_partition(map, partition),
                        BlockRouter(transport).get_collective(), pool)
            .graph.halo_count;
  });
  return halo_counts[0];
}

TEST(HubTest, HaloHasOneRowPerHubAndOwnerUnlessTheModelUsesAttention) {
  const MemoryGraph graph = make_hub_graph(/*max_degree=*/0);
  // The other nodes of partition 0 read the third hub.
  EXPECT_EQ(count_halo_rows(graph, {.model = "sage"}), 2 * (kHubPartitionCount - 1) + 1);
  EXPECT_GT(count_halo_rows(graph, {.model = "gat"}), 150);
}

TEST(HubTest, SynchronousLossesEqualThoseOfOnePartition) {
  for (const char* model : {"sage", "gcn", "gin"}) {
    for (const bool has_edge_weights : {false, true}) {
      SCOPED_TRACE(fmt::format("model={} has_edge_weights={}", model, has_edge_weights));
      const MemoryGraph graph = make_hub_graph(/*max_degree=*/2, has_edge_weights);
      JobConfig config = {.model = model, .hidden = 24, .dropout = 0.3, .steps = 6, .staleness = 0};
      config.layer_norm = config.model == "gin";
      const std::vector<double> expected = run_job(graph, config, 1).get_losses();
      config.threads = has_edge_weights ? 1 : 2;
      EXPECT_THAT(run_job(graph, config, kHubPartitionCount).get_losses(),
                  testing::Pointwise(testing::DoubleNear(2e-5), expected));
    }
  }
}

TEST(HubTest, CorrectionRemovesTheDropoutNoiseOfRowsWithAndWithoutHubs) {
  for (const bool has_hubs : {false, true}) {
    const MemoryGraph graph = has_hubs ? make_hub_graph(/*max_degree=*/4) : make_memory_graph(600);
    JobConfig config = {.hidden = 24, .dropout = 0.5, .steps = 20, .learning_rate = 1e-5, .guard = false};
    const auto measure_row_error = [&] {
      return run_job(graph, config, kHubPartitionCount)
          .state.history()
          .rbegin()
          ->cache_error_after_correction();
    };
    // A partial mean keeps the noise of its masks, divided by the square root of their count.
    EXPECT_LT(measure_row_error(), has_hubs ? 0.05 : 0.02);
    config.correction = false;
    EXPECT_GT(measure_row_error(), 0.5);
  }
}

TEST(HubTest, AnInputProjectionReadsTheFeaturesOfEveryNeighbor) {
  const MemoryGraph graph = make_hub_graph(/*max_degree=*/2);
  const JobConfig config = {
      .hidden = 24, .dropout = 0.3, .input_projection = true, .steps = 4, .staleness = 0};
  EXPECT_THAT(run_job(graph, config, kHubPartitionCount).get_losses(),
              testing::Pointwise(testing::DoubleNear(2e-5), run_job(graph, config, 1).get_losses()));
}

TEST(HubTest, StaleJobFollowsTheSynchronousOneWithinTheBound) {
  const MemoryGraph graph = make_hub_graph(/*max_degree=*/2);
  JobConfig config = {.hidden = 32, .dropout = 0.1, .steps = 60, .staleness = 0, .guard = false};
  const double expected_loss = run_job(graph, config, 1).get_losses().back();
  config.staleness = 8;
  for (const char* precision : {"fp32", "bf16", "int8"}) {
    config.precision = precision;
    const JobOutcome outcome = run_job(graph, config, kHubPartitionCount);
    EXPECT_NEAR(outcome.get_losses().back(), expected_loss, 0.1) << precision;
    EXPECT_EQ(outcome.state.history().rbegin()->max_staleness(), config.staleness);
  }
}

}  // namespace
}  // namespace halograph
