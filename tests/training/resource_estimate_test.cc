#include "training/resource_estimate.h"

#include <gtest/gtest.h>

#include "model/architecture.h"
#include "tests/training/training_job.h"

namespace halograph {
namespace {

// Serves `graph`, which must outlive it.
class MemoryDataset final : public Dataset {
 public:
  MemoryDataset(const MemoryGraph& graph, DatasetInfo info) : graph_(graph), info_(std::move(info)) {}

  const DatasetInfo& get_info() const override { return info_; }

  ShardData read_shards(std::span<const ShardId> shards, ThreadPool& /*pool*/) const override {
    PartitionMap map = graph_.make_partition_map(1);
    for (const ShardId shard : shards) {
      map.shard_partitions[shard] = 1;
    }
    return graph_.read_partition(map, 1);
  }

  std::string read_auxiliary_file(const std::string& /*name*/) const override { return {}; }
  std::string read_auxiliary_block(const std::string& /*name*/, uint64_t /*block_index*/) const override {
    return {};
  }

 private:
  const MemoryGraph& graph_;
  DatasetInfo info_;
};

// Half of the nodes also read node 0, which is a hub that reads a third of them.
MemoryGraph make_graph_with_hub() {
  MemoryGraph graph = make_memory_graph(30'000);
  for (GlobalNodeId node = 1; node < graph.get_node_count(); ++node) {
    if (node % 2 == 0) {
      graph.sources[node].push_back(0);
    }
    if (node % 3 == 0) {
      graph.sources[0].push_back(node);
    }
  }
  return graph;
}

// The second step is stale in a job with cached rows, and an evaluation follows it.
void expect_estimated_bytes(const MemoryGraph& graph, JobConfig config) {
  config.hidden = 40;
  config.steps = 3;
  config.evaluation_interval = 1;
  config = resolve_job_config(config, 1);
  const DatasetInfo info = graph.get_info();
  const PartitionMap map = graph.make_partition_map(3);
  ThreadPool pool(1);
  const PartitionStatistics statistics =
      measure_partitions(MemoryDataset(graph, info), map, pool, is_linear_in_neighbors(config));
  const JobLayout layout = make_job_layout(info, statistics.partitions, statistics.exchange_counts);
  run_job(graph, config, map, [&](Trainer& trainer, Transport& transport) {
    const PartitionId partition = transport.get_partition();
    const ResourceEstimate estimate =
        estimate_resources(make_model_spec(config, info), statistics.partitions[partition], layout,
                           statistics.exchange_counts[partition]);
    trainer.run_step({});
    const auto previous_counts = transport.get_sent_byte_counts();
    trainer.run_step({});
    const auto get_sent_bytes = [&](TrafficClass traffic) {
      const auto index = static_cast<size_t>(traffic);
      return static_cast<double>(transport.get_sent_byte_counts()[index] - previous_counts[index]);
    };
    // The size of corrections depends on the values.
    EXPECT_NEAR(get_sent_bytes(TrafficClass::kBoundary) / estimate.boundary_bytes_per_step, 1,
                config.exchange == "corrected" ? 0.4 : 0.05);
    EXPECT_NEAR(get_sent_bytes(TrafficClass::kEvaluation) / estimate.boundary_bytes_per_evaluation, 1, 0.05);
    const Snapshot snapshot = trainer.take_snapshot();
    const auto snapshot_bytes =
        static_cast<double>(snapshot.model_state.size() + snapshot.cache_states[0].size());
    // The estimate omits the history and its block map, which exceed a tenth of the smallest models.
    EXPECT_NEAR(snapshot_bytes, estimate.checkpoint_bytes, std::max(0.1 * estimate.checkpoint_bytes, 4096.0));
  });
}

// The halo is large, so that frame headers and the predictor's samples are a small part of the bytes.
TEST(ResourceEstimateTest, PredictsTheBytesOfAStepAnEvaluationAndACheckpoint) {
  const MemoryGraph graph = make_graph_with_hub();
  const std::vector<JobConfig> configs = {{.staleness = 0},
                                          {.staleness = 1, .wire_bits = 4, .guard = false},
                                          {.wire_bits = 4, .guard = false},
                                          {.wire_bits = 4},
                                          {.guard = false},
                                          {.dropout = 0.1, .exchange = "corrected"},
                                          {.model = "gat", .dropout = 0.1, .exchange = "corrected"},
                                          {.layers = 2},
                                          {.layers = 5, .guard = false, .precision = "int16"},
                                          {.model = "gcn", .layers = 5},
                                          {.model = "gin"},
                                          {.model = "gat"},
                                          {.input_projection = true},
                                          {.optimizer = "whitened", .staleness = 0}};
  for (size_t index = 0; index < configs.size(); ++index) {
    SCOPED_TRACE(index);
    expect_estimated_bytes(graph, configs[index]);
    ASSERT_FALSE(HasFailure());
  }
}

TEST(ResourceEstimateTest, DrawsTheSplitOfADatasetWithTooManyFeaturesToRead) {
  const MemoryGraph graph = make_memory_graph(30'000);
  const auto count_loss_rows = [&](uint32_t feature_count) {
    DatasetInfo info = graph.get_info();
    info.feature_count = feature_count;
    ThreadPool pool(1);
    return measure_partitions(MemoryDataset(graph, info), graph.make_partition_map(2), pool)
        .exchange_counts[0]
        .received.loss;
  };
  const double ratio = count_loss_rows(1 << 20) / count_loss_rows(MemoryGraph::kFeatureCount);
  EXPECT_NE(ratio, 1);
  EXPECT_NEAR(ratio, 1, 0.05);
}

TEST(ResourceEstimateTest, StaleJobHasMemoryForTheFramesOfItsStartUpPasses) {
  const auto estimate_job = [](int64_t staleness) {
    const ModelSpec spec = {
        .config = resolve_job_config({.hidden = 32, .exchange = "background", .staleness = staleness}, 1),
        .feature_count = 32,
        .output_count = 32};
    const std::vector partitions(4, PartitionSize{.node_count = 100'000, .halo_row_count = 300'000});
    return estimate_resources(spec, partitions[0],
                              make_job_layout({.node_count = 400'000, .train_count = 400'000}, partitions));
  };
  const ResourceEstimate stale = estimate_job(64);
  // A start-up pass is a synchronous one, beside the senders' references and the last snapshot.
  EXPECT_GE(stale.memory_bytes, estimate_job(0).memory_bytes + 2 * stale.checkpoint_bytes);
}

// Of a graph with 32 features, whose partitions have the mean neighbor count of `typical`.
ResourceEstimate estimate_among_partitions(const PartitionSize& partition, const PartitionSize& typical) {
  const std::vector partitions(1000, typical);
  const uint64_t node_count = typical.node_count * partitions.size();
  const ModelSpec spec = {
      .config = resolve_job_config({.hidden = 32}, 1), .feature_count = 32, .output_count = 4};
  return estimate_resources(
      spec, partition,
      make_job_layout({.node_count = node_count, .train_count = node_count / 5}, partitions));
}

// Rows are not relayed while the mean partition has few neighbors.
TEST(ResourceEstimateTest, OwnerOfAHubHasMemoryForAConnectionToEveryNeighbor) {
  const PartitionSize typical = {.node_count = 500, .halo_row_count = 10, .neighbor_count = 3};
  PartitionSize hub_owner = typical;
  hub_owner.neighbor_count = 999;
  const uint64_t connection_count = estimate_among_partitions(hub_owner, typical).connection_count;
  EXPECT_GE(connection_count, hub_owner.neighbor_count);
}

}  // namespace
}  // namespace halograph
