#include "cli/plan/sample_partition.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <unordered_map>

#include "common/random.h"
#include "dataset/partition/partition_statistics.h"

namespace halograph {
namespace {

// Generated edges stay within blocks of this many nodes.
constexpr uint32_t kBlockNodeCount = 64;
// A prime above any sample's node count, so that multiplying by it permutes the nodes.
constexpr uint64_t kPermutationFactor = 2'654'435'761;

// The targets affect no time, and a dataset may have none, so only `is_training` is kept.
template <typename IsTraining>
NodeTargets make_targets(const DatasetInfo& info, uint32_t node_count, const IsTraining& is_training) {
  NodeTargets targets;
  for (uint32_t node = 0; node < node_count; ++node) {
    targets.splits.push_back(node == 0 || is_training(node) ? Split::kTrain : Split::kValidation);
    if (info.task == Task::kMulticlass) {
      targets.classes.push_back(static_cast<int32_t>(node % info.output_count));
    }
  }
  targets.values.resize(info.task == Task::kMulticlass ? 0 : size_t{node_count} * info.output_count);
  return targets;
}

// The training nodes of a sample are its sensors. Which readings they have affects no time.
class SampleSeries final : public SeriesReader {
 public:
  SampleSeries(const ShardData& data, uint32_t channel_count) : channel_count_(channel_count) {
    for (size_t row = 0; row < data.input_node_ids.size(); ++row) {
      if (data.targets.splits[row] == Split::kTrain) {
        sensors_.push_back({data.input_node_ids[row]});
      }
    }
  }

  std::span<const Sensor> get_sensors() const override { return sensors_; }

  void read_readings(TimeRange range, LargeVector<float>& readings) override {
    readings.assign(sensors_.size() * range.get_step_count() * channel_count_, 1);
  }

 private:
  uint32_t channel_count_;
  std::vector<Sensor> sensors_;
};

std::vector<ShardId> choose_shards(const DatasetInfo& info, std::span<const ShardId> shards,
                                   uint32_t node_count) {
  size_t begin = shards.size() / 2;
  size_t end = begin;
  for (uint64_t chosen_count = 0; chosen_count < node_count && end - begin < shards.size();) {
    const ShardId shard = end < shards.size() ? shards[end++] : shards[--begin];
    chosen_count += info.shard_offsets[shard + 1] - info.shard_offsets[shard];
  }
  return {shards.begin() + begin, shards.begin() + end};
}

}  // namespace

PartitionSize SamplePartition::get_size() const {
  return {.node_count = get_node_count(),
          .edge_count = data.edge_sources.size(),
          .cut_edge_count = cut_edge_count,
          .halo_row_count = halo_row_count,
          .pair_count = data.pairs.sources.size()};
}

SamplePartition read_sample_partition(const Dataset& dataset, const PartitionMap& map, PartitionId partition,
                                      uint32_t node_count) {
  const DatasetInfo& info = dataset.get_info();
  ThreadPool pool(1);
  SamplePartition sample{
      dataset.read_shards(choose_shards(info, get_partition_shards(map, partition), node_count), pool)};
  sample.channel_count = info.series ? info.series->channel_count : 0;
  ShardData& data = sample.data;
  node_count = std::min(node_count, sample.get_node_count());
  data.edge_offsets.resize(node_count + 1);
  data.edge_sources.resize(data.edge_offsets.back());
  data.edge_weights.resize(std::min(data.edge_weights.size(), data.edge_sources.size()));
  data.edge_features.resize(data.edge_sources.size() * info.edge_feature_count, 1);
  data.features.resize(size_t{node_count} * info.feature_count);
  data.targets = make_targets(info, node_count,
                              [&](uint32_t node) { return data.targets.splits[node] == Split::kTrain; });

  std::vector<uint32_t> first_rows(map.shard_partitions.size(), node_count);
  for (uint32_t row = 0; const ShardId shard : data.shards) {
    first_rows[shard] = row;
    row += info.shard_offsets[shard + 1] - info.shard_offsets[shard];
  }
  const auto find_sample_row = [&](GlobalNodeId node) {
    const ShardId shard = find_shard(info, node);
    const uint32_t row = first_rows[shard] + (node - info.shard_offsets[shard]);
    return row < node_count ? row : convert_to_index(mix_bits(node), node_count);
  };
  PairData& pairs = data.pairs;
  std::ranges::transform(pairs.sources, pairs.sources.begin(), find_sample_row);
  std::ranges::transform(pairs.destinations, pairs.destinations.begin(), find_sample_row);
  std::unordered_map<GlobalNodeId, uint32_t> halo_indices;
  for (GlobalNodeId& source : data.edge_sources) {
    const ShardId shard = find_shard(info, source);
    if (map.shard_partitions[shard] != partition) {
      ++sample.cut_edge_count;
      source = node_count + halo_indices.try_emplace(source, halo_indices.size()).first->second;
    } else {
      source = find_sample_row(source);
    }
  }
  sample.halo_row_count = halo_indices.size();
  return sample;
}

PartitionSize scale_partition_size(const PartitionSize& size, uint64_t node_count) {
  const double scale = static_cast<double>(node_count) / static_cast<double>(size.node_count);
  const auto scale_count = [&](uint64_t count) {
    return static_cast<uint64_t>(std::llround(scale * static_cast<double>(count)));
  };
  return {.node_count = node_count,
          .edge_count = scale_count(size.edge_count),
          .cut_edge_count = scale_count(size.cut_edge_count),
          .halo_row_count = scale_count(size.halo_row_count),
          .pair_count = scale_count(size.pair_count)};
}

SamplePartition generate_sample_partition(const DatasetInfo& info, const PartitionSize& size,
                                          uint32_t node_count) {
  const PartitionSize scaled_size = scale_partition_size(size, node_count);
  const uint64_t edge_count = scaled_size.edge_count;
  SamplePartition sample;
  sample.cut_edge_count = scaled_size.cut_edge_count;
  sample.halo_row_count = std::min(scaled_size.halo_row_count, sample.cut_edge_count);
  ShardData& data = sample.data;
  data.edge_offsets = {0};
  for (uint64_t node = 0; node < node_count; ++node) {
    data.edge_offsets.push_back((node + 1) * edge_count / node_count);
    const uint64_t first_node = node / kBlockNodeCount * kBlockNodeCount;
    for (uint64_t edge = data.edge_offsets[node]; edge < data.edge_offsets.back(); ++edge) {
      const bool is_cut =
          sample.halo_row_count > 0 && edge * sample.cut_edge_count % edge_count < sample.cut_edge_count;
      data.edge_sources.push_back(is_cut ? node_count + edge * sample.halo_row_count / edge_count
                                         : (first_node + convert_to_index(mix_bits(edge), kBlockNodeCount)) %
                                               node_count);
    }
  }
  data.edge_features.resize(data.edge_sources.size() * info.edge_feature_count, 1);
  data.features.resize(size_t{node_count} * info.feature_count);
  for (size_t index = 0; index < data.features.size(); ++index) {
    data.features[index] = convert_to_unit_interval(mix_bits(index)) - 0.5F;
  }
  data.targets = make_targets(info, node_count, [&](uint32_t node) {
    return convert_to_unit_interval(hash_keys(1, node)) < get_training_share(info);
  });
  return sample;
}

ShardData make_partition_copy(const SamplePartition& sample, PartitionId partition,
                              uint32_t partition_count) {
  const uint32_t node_count = sample.get_node_count();
  ShardData data = sample.data;
  data.shards = {partition};
  data.input_node_ids.resize(node_count);
  std::iota(data.input_node_ids.begin(), data.input_node_ids.end(), partition * node_count);
  if (sample.channel_count > 0) {
    data.series = std::make_shared<SampleSeries>(data, sample.channel_count);
  }
  const uint32_t owner_count = std::max(partition_count - 1, 1U);
  for (GlobalNodeId& source : data.edge_sources) {
    if (source < node_count) {
      source += partition * node_count;
    } else {
      const uint64_t index = source - node_count;
      const PartitionId owner = (partition + 1 + index % owner_count) % partition_count;
      source = owner * node_count +
               (index / owner_count * kPermutationFactor + mix_bits(owner) % node_count) % node_count;
    }
  }
  // ShardData requires this order. Which value belongs to which edge affects no time.
  for (uint32_t node = 0; node < node_count; ++node) {
    std::sort(data.edge_sources.begin() + data.edge_offsets[node],
              data.edge_sources.begin() + data.edge_offsets[node + 1]);
  }
  return data;
}

}  // namespace halograph
