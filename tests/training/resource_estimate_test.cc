#include "training/resource_estimate.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/training/training_job.h"

namespace halograph {
namespace {

double measure_second_step_bytes(Trainer& trainer, const Transport& transport) {
  const auto get_boundary_bytes = [&] {
    return static_cast<double>(
        transport.get_sent_byte_counts()[static_cast<size_t>(TrafficClass::kBoundary)]);
  };
  trainer.run_step({});
  const double previous_bytes = get_boundary_bytes();
  trainer.run_step({});
  return get_boundary_bytes() - previous_bytes;
}

// The halo is large, so that frame headers and the predictor's samples are a small part of the bytes.
TEST(ResourceEstimateTest, PredictsTheBytesOfAStepAndOfACheckpoint) {
  const MemoryGraph graph = make_memory_graph(40'000);
  const PartitionMap map = graph.make_partition_map(2);
  std::set<GlobalNodeId> halo_nodes;
  uint64_t cut_edge_count = 0;
  for (const GlobalNodeId source : graph.read_partition(map, 0).edge_sources) {
    if (map.shard_partitions[source / MemoryGraph::kShardNodes] != 0) {
      halo_nodes.insert(source);
      ++cut_edge_count;
    }
  }
  for (const auto& [staleness, wire_bits] : {std::pair{0, 32}, {1, 4}, {8, 4}, {8, 32}}) {
    const JobConfig config = resolve_job_config({.hidden = 48,
                                                 .steps = 3,
                                                 .staleness = staleness,
                                                 .wire_bits = wire_bits,
                                                 .guard = false,
                                                 .evaluation_interval = 1},
                                                1);
    const ResourceEstimate estimate = estimate_resources(
        make_model_spec(config, graph.get_info()),
        {.node_count = 20'000, .cut_edge_count = cut_edge_count, .halo_row_count = halo_nodes.size()},
        {.partition_count = 2, .training_share = get_training_share(graph.get_info())});
    run_job(graph, config, map, [&](Trainer& trainer, Transport& transport) {
      EXPECT_NEAR(measure_second_step_bytes(trainer, transport) / estimate.boundary_bytes_per_step, 1, 0.05);
      const Snapshot snapshot = trainer.take_snapshot();
      const auto snapshot_bytes =
          static_cast<double>(snapshot.model_state.size() + snapshot.cache_state.size());
      EXPECT_NEAR(snapshot_bytes / estimate.checkpoint_bytes, 1, 0.1);
    });
    JobConfig guarded_config = config;
    guarded_config.guard = true;
    run_job(graph, guarded_config, map, [&](Trainer& trainer, Transport& transport) {
      EXPECT_NEAR(measure_second_step_bytes(trainer, transport) / estimate.boundary_bytes_per_fresh_step, 1,
                  0.05);
    });
  }
}

TEST(ResourceEstimateTest, StaleJobHasMemoryForTheFramesOfItsStartUpPasses) {
  const auto estimate_job = [](int64_t staleness) {
    const ModelSpec spec = {.config = resolve_job_config({.hidden = 32, .staleness = staleness}, 1),
                            .feature_count = 32,
                            .output_count = 32};
    return estimate_resources(spec, {.node_count = 100'000, .halo_row_count = 300'000},
                              {.partition_count = 4, .training_share = 1});
  };
  const ResourceEstimate stale = estimate_job(64);
  // A start-up pass is a synchronous one, beside the senders' references and the last snapshot.
  EXPECT_GE(stale.memory_bytes, estimate_job(0).memory_bytes + 2 * stale.checkpoint_bytes);
}

}  // namespace
}  // namespace halograph
