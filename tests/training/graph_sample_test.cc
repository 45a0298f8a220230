#include "training/graph_sample.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>

#include "common/random.h"
#include "model/automatic_modes.h"
#include "training/resource_estimate.h"
#include "training/trainer.h"

namespace halograph {
namespace {

constexpr uint32_t kSampledGraphNodeCount = 1 << 21;
constexpr uint32_t kSampledPartitionCount = 32;
constexpr uint32_t kPartitionNodeCount = kSampledGraphNodeCount / kSampledPartitionCount;
constexpr uint32_t kSampledDegree = 16;

struct ComputedGraphOptions {
  uint64_t seed = 0;
  uint32_t shard_node_count = 512;
  uint32_t feature_count = 32;
  // Otherwise each node reads the nearest ones on a ring.
  bool has_random_sources = false;
  std::function<double(GlobalNodeId)> get_training_probability = [](GlobalNodeId) { return 0.2; };
};

// Computes the shards that are read.
class ComputedDataset final : public Dataset {
 public:
  explicit ComputedDataset(ComputedGraphOptions options) : options_(std::move(options)) {
    info_.node_count = kSampledGraphNodeCount;
    info_.edge_count = uint64_t{kSampledGraphNodeCount} * kSampledDegree;
    info_.feature_count = options_.feature_count;
    info_.output_count = 16;
    info_.is_symmetric = !options_.has_random_sources;
    for (GlobalNodeId node = 0; node < kSampledGraphNodeCount; ++node) {
      training_counts[node / kPartitionNodeCount] += is_training_node(node) ? 1 : 0;
      info_.train_count += is_training_node(node) ? 1 : 0;
      if (node % options_.shard_node_count == 0) {
        info_.shard_offsets.push_back(node);
      }
    }
    info_.shard_offsets.push_back(kSampledGraphNodeCount);
  }

  const DatasetInfo& get_info() const override { return info_; }

  ShardData read_shards(std::span<const ShardId> shards, ThreadPool& /*pool*/) const override {
    ShardData data = {.edge_offsets = {0}};
    for (const ShardId shard : shards) {
      for (GlobalNodeId node = info_.shard_offsets[shard]; node < info_.shard_offsets[shard + 1]; ++node) {
        for (uint32_t index = 0; index < kSampledDegree; ++index) {
          const uint32_t ring_source =
              node - kSampledDegree / 2 + index + (index >= kSampledDegree / 2 ? 1 : 0);
          data.edge_sources.push_back(
              (options_.has_random_sources ? hash_keys(options_.seed, node, index) : ring_source) %
              kSampledGraphNodeCount);
        }
        data.edge_offsets.push_back(data.edge_sources.size());
        data.targets.splits.push_back(is_training_node(node) ? Split::kTrain : Split::kNone);
      }
    }
    return data;
  }

  std::string read_auxiliary_file(const std::string& /*name*/) const override { return {}; }
  std::string read_auxiliary_block(const std::string& /*name*/, uint64_t /*block_index*/) const override {
    return {};
  }

  std::array<uint32_t, kSampledPartitionCount> training_counts = {};

 private:
  bool is_training_node(GlobalNodeId node) const {
    return convert_to_unit_interval(hash_keys(options_.seed, node)) < options_.get_training_probability(node);
  }

  ComputedGraphOptions options_;
  DatasetInfo info_;
};

ResourceEstimate estimate_whole_graph(const Dataset& dataset, const std::optional<GraphSample>& sample) {
  const DatasetInfo& info = dataset.get_info();
  const JobConfig config =
      resolve_automatic_modes(make_model_spec(resolve_job_config({.hidden = 32}, 1), info));
  const ModelSpec spec = make_model_spec(config, info);
  const std::vector sizes(1,
                          PartitionSize{.node_count = kSampledGraphNodeCount, .edge_count = info.edge_count});
  const std::vector<PartitionId> block_partitions = {0};
  return estimate_partition_resources(ModelCosts(spec), info, {sizes}, {sizes}, block_partitions, sample)[0];
}

TEST(GraphSampleTest, CountsTheSourcesOfARingAndOfRandomEdges) {
  for (const uint32_t shard_node_count : {1U, 300U, 20'000U}) {
    const GraphSample ring = sample_graph(ComputedDataset({.shard_node_count = shard_node_count})).value();
    EXPECT_DOUBLE_EQ(ring.source_ratios[0].mean, 1 + kSampledDegree / 2048.0);
    EXPECT_DOUBLE_EQ(ring.source_ratios[1].mean, 1 + kSampledDegree / 4096.0);
    EXPECT_NEAR(ring.source_ratios[1].deviation, 0, 1e-6);
    // A node is reached unless it and all of its readers have no label.
    EXPECT_NEAR(ring.min_reached_share, 1 - std::pow(0.8, kSampledDegree + 1), 0.03);
  }
  const GraphSample random = sample_graph(ComputedDataset({.has_random_sources = true})).value();
  const double distinct_count =
      (kSampledGraphNodeCount - 4096) * -std::expm1(-4096.0 * kSampledDegree / kSampledGraphNodeCount);
  EXPECT_NEAR(random.source_ratios[1].mean, 1 + distinct_count / 4096, 0.02);
}

// A background of training nodes, and a range with at least as many more.
TEST(GraphSampleTest, BoundsTheTrainingShareOfEveryPartition) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const double background_share = std::array{0.0, 0.002, 0.01}[seed % 3];
    const uint32_t range_size = kPartitionNodeCount / 2 + random() % (kSampledGraphNodeCount >> (seed % 6));
    const uint32_t range_begin = random() % kSampledGraphNodeCount;
    const ComputedDataset dataset({.seed = seed, .get_training_probability = [&](GlobalNodeId node) {
                                     return (node - range_begin) % kSampledGraphNodeCount < range_size
                                                ? 0.8
                                                : background_share;
                                   }});
    EXPECT_GE(sample_graph(dataset).value().bound_training_share(kPartitionNodeCount) * kPartitionNodeCount,
              std::ranges::max(dataset.training_counts));
  }
}

TEST(GraphSampleTest, BoundIsCloseToTheShareOfEvenlySpreadTrainingNodes) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    const ComputedDataset dataset({.seed = seed});
    const double bound = sample_graph(dataset).value().bound_training_share(kPartitionNodeCount);
    EXPECT_GE(bound * kPartitionNodeCount, std::ranges::max(dataset.training_counts));
    EXPECT_LE(bound, 0.26);
  }
}

TEST(GraphSampleTest, DoesNotReadTheSplitBesideTooManyFeatures) {
  const GraphSample sample = sample_graph(ComputedDataset({.feature_count = 4096})).value();
  EXPECT_EQ(sample.bound_training_share(kPartitionNodeCount), 1);
}

TEST(GraphSampleTest, LowersTheReservationOfAGraphWithLocalityAndRaisesTheEstimateOfOneWithout) {
  const ComputedDataset ring({});
  const ResourceEstimate unsampled = estimate_whole_graph(ring, std::nullopt);
  const ResourceEstimate sampled = estimate_whole_graph(ring, sample_graph(ring));
  EXPECT_GT(unsampled.reserved_memory_bytes, 2.0 * unsampled.memory_bytes);
  EXPECT_GT(sampled.reserved_memory_bytes, 1.1 * sampled.memory_bytes);
  EXPECT_LT(sampled.reserved_memory_bytes, 1.5 * sampled.memory_bytes);

  const ComputedDataset random({.has_random_sources = true});
  EXPECT_GT(estimate_whole_graph(random, sample_graph(random)).memory_bytes, 1.15 * unsampled.memory_bytes);
}

}  // namespace
}  // namespace halograph
