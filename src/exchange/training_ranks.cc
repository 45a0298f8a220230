#include "exchange/training_ranks.h"

#include <algorithm>
#include <numeric>

namespace halograph {

std::vector<RankRange> rank_training_rows(const DatasetInfo& dataset, const ShardData& shards,
                                          BlockCollective& collective) {
  const bool has_pairs = dataset.pair_count > 0;
  const std::span<const Split> splits = (has_pairs ? shards.pairs.targets : shards.targets).splits;
  const LargeVector<uint32_t>& destinations = shards.pairs.destinations;
  // At first, entry i + 1 is the count of shard i.
  std::vector<double> first_ranks(dataset.shard_offsets.size());
  size_t begin = 0;
  for (const ShardId shard : shards.shards) {
    const size_t end_node = dataset.shard_offsets[shard + 1];
    const size_t end = has_pairs ? std::ranges::lower_bound(destinations, end_node) - destinations.begin()
                                 : begin + end_node - dataset.shard_offsets[shard];
    first_ranks[shard + 1] =
        static_cast<double>(std::ranges::count(splits.subspan(begin, end - begin), Split::kTrain));
    begin = end;
  }
  collective.sum_over_blocks(first_ranks, TrafficClass::kSetup);
  std::partial_sum(first_ranks.begin(), first_ranks.end(), first_ranks.begin());
  std::vector<RankRange> ranks;
  ranks.reserve(shards.shards.size());
  for (const ShardId shard : shards.shards) {
    ranks.push_back(
        {static_cast<uint64_t>(first_ranks[shard]), static_cast<uint64_t>(first_ranks[shard + 1])});
  }
  return ranks;
}

}  // namespace halograph
