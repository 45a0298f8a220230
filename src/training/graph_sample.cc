#include "training/graph_sample.h"

#include <algorithm>
#include <bitset>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <numeric>

#include "model/subgraph_rows.h"

namespace halograph {
namespace {

constexpr uint64_t kSampledRunCount = 16;
constexpr uint32_t kRunNodeCount = 4 * kDefaultSubgraphRowCount;
constexpr double kMaxSampleBytes = 256 << 20;

struct SampledRuns {
  std::vector<ShardId> shards;
  uint64_t node_count = 0;  // of `shards`
  std::vector<GlobalNodeId> first_nodes;
  std::vector<size_t> first_rows;  // in the ShardData of `shards`
};

// Each run starts with a shard, and the runs are spread evenly over the nodes.
SampledRuns choose_runs(const DatasetInfo& info) {
  SampledRuns runs;
  for (uint64_t run = 0; run < kSampledRunCount; ++run) {
    ShardId shard = find_shard(info, (2 * run + 1) * info.node_count / (2 * kSampledRunCount));
    shard = runs.shards.empty() ? shard : std::max(shard, runs.shards.back() + 1);
    const uint64_t first_node = info.shard_offsets[shard];
    if (first_node + kRunNodeCount > info.node_count) {
      break;
    }
    runs.first_nodes.push_back(first_node);
    runs.first_rows.push_back(runs.node_count);
    for (; info.shard_offsets[shard] < first_node + kRunNodeCount; ++shard) {
      runs.shards.push_back(shard);
    }
    runs.node_count += info.shard_offsets[shard] - first_node;
  }
  return runs;
}

GraphSample::SourceRatio measure_source_ratio(const SampledRuns& runs, const ShardData& data,
                                              uint32_t row_count) {
  double sum = 0;
  double square_sum = 0;
  for (size_t run = 0; run < runs.first_rows.size(); ++run) {
    boost::unordered_flat_set<GlobalNodeId> other_sources;
    for (EdgeIndex edge = data.edge_offsets[runs.first_rows[run]];
         edge < data.edge_offsets[runs.first_rows[run] + row_count]; ++edge) {
      if (data.edge_sources[edge] - runs.first_nodes[run] >= row_count) {
        other_sources.insert(data.edge_sources[edge]);
      }
    }
    const double ratio = 1 + static_cast<double>(other_sources.size()) / row_count;
    sum += ratio;
    square_sum += ratio * ratio;
  }
  const auto run_count = static_cast<double>(runs.first_rows.size());
  const double mean = sum / run_count;
  return {mean, std::sqrt(std::max(square_sum / run_count - mean * mean, 0.0))};
}

void measure_training_shares(const DatasetInfo& info, const SampledRuns& runs, std::span<const Split> splits,
                             GraphSample& sample) {
  std::vector<double> shares;
  for (const size_t first_row : runs.first_rows) {
    const auto count = std::ranges::count(splits.subspan(first_row, kRunNodeCount), Split::kTrain);
    shares.push_back(static_cast<double>(count) / kRunNodeCount);
  }
  const auto [min_share, max_share] = std::ranges::minmax(shares);
  sample.max_training_share = max_share + (max_share - min_share);
  const auto run_count = static_cast<double>(shares.size());
  const double share = static_cast<double>(info.train_count) / static_cast<double>(info.node_count);
  const double standard_error = std::sqrt(share * (1 - share) / (run_count * kRunNodeCount));
  const double missing_share = share - std::reduce(shares.begin(), shares.end()) / run_count;
  sample.clustered_training_count =
      missing_share > 4 * standard_error ? missing_share * static_cast<double>(info.node_count) : 0;
}

// It sees only the readers within each run.
double bound_reached_share(const SampledRuns& runs, const ShardData& data, std::span<const Split> splits) {
  size_t min_count = kRunNodeCount;
  for (size_t run = 0; run < runs.first_rows.size(); ++run) {
    std::bitset<kRunNodeCount> is_reached;
    for (uint32_t index = 0; index < kRunNodeCount; ++index) {
      const size_t row = runs.first_rows[run] + index;
      if (splits[row] != Split::kTrain) {
        continue;
      }
      is_reached.set(index);
      for (EdgeIndex edge = data.edge_offsets[row]; edge < data.edge_offsets[row + 1]; ++edge) {
        if (const uint32_t source = data.edge_sources[edge] - runs.first_nodes[run]; source < kRunNodeCount) {
          is_reached.set(source);
        }
      }
    }
    min_count = std::min(min_count, is_reached.count());
  }
  return static_cast<double>(min_count) / kRunNodeCount;
}

}  // namespace

double GraphSample::bound_training_share(double node_count) const {
  return std::min(max_training_share + clustered_training_count / std::max(node_count, 1.0), 1.0);
}

std::optional<GraphSample> sample_graph(const Dataset& dataset) {
  const DatasetInfo& info = dataset.get_info();
  const SampledRuns runs = choose_runs(info);
  const double edges_per_node = static_cast<double>(info.edge_count) / static_cast<double>(info.node_count);
  const auto fits_in_sample = [&](double words_per_node) {
    return sizeof(uint32_t) * words_per_node * static_cast<double>(runs.node_count) <= kMaxSampleBytes;
  };
  const double edge_word_count = edges_per_node * (2 + info.edge_feature_count);
  if (runs.shards.empty() || !fits_in_sample(edge_word_count)) {
    return std::nullopt;
  }
  ThreadPool pool(1);
  const ShardData data = dataset.read_shard_edges(runs.shards, pool);
  GraphSample sample = {
      {measure_source_ratio(runs, data, kRunNodeCount / 2), measure_source_ratio(runs, data, kRunNodeCount)}};
  sample.has_reverse_edges = has_reverse_edges(info);
  // The split is stored with the features and the targets.
  if (info.pair_count == 0 && !info.series &&
      fits_in_sample(edge_word_count + info.feature_count + info.output_count)) {
    const std::vector<Split> splits = dataset.read_shard_targets(runs.shards, pool).targets.splits;
    measure_training_shares(info, runs, splits, sample);
    sample.min_reached_share = bound_reached_share(runs, data, splits);
  }
  return sample;
}

}  // namespace halograph
