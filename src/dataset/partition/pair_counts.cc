#include "dataset/partition/pair_counts.h"

#include <algorithm>

#include "dataset/format.h"

namespace halograph {
namespace {

// The nodes and pairs of the sampled shards, unless that would be too few shards.
constexpr uint64_t kSampledRowCount = 1 << 21;
constexpr uint64_t kMinSampleCount = 32;
constexpr uint64_t kMaxSampleCount = 512;

double measure_cut_share(const Dataset& dataset, const PartitionMap& map, ShardId shard) {
  ThreadPool pool(1);
  const PairData pairs = dataset.read_shard_targets({&shard, 1}, pool).pairs;
  const auto is_cut = [&](GlobalNodeId source) {
    return map.shard_partitions[find_shard(dataset.get_info(), source)] != map.shard_partitions[shard];
  };
  return static_cast<double>(std::ranges::count_if(pairs.sources, is_cut)) /
         static_cast<double>(pairs.sources.size());
}

}  // namespace

void add_pair_counts(const Dataset& dataset, const PartitionMap& map, std::span<PartitionSize> partitions) {
  const DatasetInfo& info = dataset.get_info();
  if (info.pair_count == 0) {
    return;
  }
  const uint64_t sample_count =
      std::clamp(kSampledRowCount * map.shard_partitions.size() / (info.node_count + info.pair_count),
                 kMinSampleCount, kMaxSampleCount);
  // A shard represents those of sample_count evenly spaced pairs that it holds.
  const auto count_samples = [&](uint64_t pair_count) { return pair_count * sample_count / info.pair_count; };
  double cut_share = 0;
  uint64_t first_pair = 0;
  for (ShardId shard = 0; shard < map.shard_partitions.size(); ++shard) {
    const uint64_t pair_count = dataset.count_shard_pairs(shard);
    partitions[map.shard_partitions[shard]].pair_count += pair_count;
    if (const uint64_t weight = count_samples(first_pair + pair_count) - count_samples(first_pair);
        weight > 0 && partitions.size() > 1) {
      cut_share += measure_cut_share(dataset, map, shard) * static_cast<double>(weight) /
                   static_cast<double>(sample_count);
    }
    first_pair += pair_count;
  }
  for (PartitionSize& partition : partitions) {
    partition.cut_pair_count = static_cast<uint64_t>(cut_share * static_cast<double>(partition.pair_count));
  }
}

}  // namespace halograph
