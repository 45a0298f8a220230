#include "dataset/partition/pair_counts.h"

#include <algorithm>
#include <map>

#include "dataset/format.h"
#include "dataset/partition/sampled_sum.h"

namespace halograph {
namespace {

// The nodes and pairs of the sampled shards, unless that would be too few shards.
constexpr uint64_t kSampledRowCount = 1 << 21;
constexpr uint64_t kMinSampleCount = 32;
constexpr uint64_t kMaxSampleCount = 512;

struct SampledEndpoints {
  SampledSum cut_pairs;
  SampledSum sent_sources;
};

// Returns the share of the shard's pairs that are cut. It adds them to the sum of the shard's partition, and
// their distinct sources to those of the owners. The shard stands for `represented_pair_count` pairs.
double measure_cut_pairs(const Dataset& dataset, const PartitionMap& map, ShardId shard,
                         double represented_pair_count, std::span<SampledEndpoints> sums) {
  ThreadPool pool(1);
  auto sources = dataset.read_shard_targets({&shard, 1}, pool).pairs.sources;
  std::ranges::sort(sources);
  double cut_count = 0;
  std::map<PartitionId, double> source_counts;
  for (size_t index = 0; index < sources.size(); ++index) {
    const PartitionId owner = map.shard_partitions[find_shard(dataset.get_info(), sources[index])];
    if (owner != map.shard_partitions[shard]) {
      ++cut_count;
      source_counts[owner] += index == 0 || sources[index] != sources[index - 1] ? 1 : 0;
    }
  }
  const auto pair_count = static_cast<double>(sources.size());
  for (const auto& [owner, source_count] : source_counts) {
    sums[owner].sent_sources.add_term(source_count, represented_pair_count / pair_count);
  }
  sums[map.shard_partitions[shard]].cut_pairs.add_term(cut_count,
                                                       std::max(represented_pair_count / pair_count, 1.0));
  return cut_count / pair_count;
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
  std::vector<SampledEndpoints> sums(partitions.size());
  uint64_t first_pair = 0;
  for (ShardId shard = 0; shard < map.shard_partitions.size(); ++shard) {
    const uint64_t pair_count = dataset.count_shard_pairs(shard);
    partitions[map.shard_partitions[shard]].pair_count += pair_count;
    if (const uint64_t weight = count_samples(first_pair + pair_count) - count_samples(first_pair);
        weight > 0 && partitions.size() > 1) {
      const double share = static_cast<double>(weight) / static_cast<double>(sample_count);
      cut_share +=
          share * measure_cut_pairs(dataset, map, shard, share * static_cast<double>(info.pair_count), sums);
    }
    first_pair += pair_count;
  }
  for (size_t index = 0; index < partitions.size(); ++index) {
    PartitionSize& partition = partitions[index];
    partition.sent_endpoint_count =
        std::min<uint64_t>(static_cast<uint64_t>(sums[index].sent_sources.estimate_sum()),
                           partition.node_count * (partitions.size() - 1));
    // A partition may have too few samples of its own.
    const auto pair_count = static_cast<double>(partition.pair_count);
    partition.cut_pair_count = static_cast<uint64_t>(
        std::min(std::max(sums[index].cut_pairs.estimate_sum(), cut_share * pair_count), pair_count));
  }
}

}  // namespace halograph
