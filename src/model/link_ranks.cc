#include "model/link_ranks.h"

#include <fmt/format.h>

#include <array>

namespace halograph {
namespace {

// JobConfig::metric accepts each.
constexpr std::array kHitRanks = {1, 10, 20, 50, 100};

bool has_imprecise_ranks(const ScoreInterval& interval) {
  return interval.counts.positives > 0 &&
         interval.counts.negatives * kHitRanks.back() > interval.higher_negative_count;
}

struct RankSums {
  double link_count = 0;
  double reciprocal_rank_sum = 0;
  std::array<double, kHitRanks.size()> hit_counts = {};
};

}  // namespace

void add_link_metrics(std::span<const std::span<uint32_t>> keys, const SumOverPartitions& sum_over_partitions,
                      Metrics& metrics) {
  std::map<size_t, RankSums> split_sums;
  visit_score_intervals(keys, sum_over_partitions, has_imprecise_ranks, [&](const ScoreInterval& interval) {
    const auto [tie_count, link_count] = interval.counts;
    RankSums& sums = split_sums[interval.curve_index];
    sums.link_count += link_count;
    sums.reciprocal_rank_sum += link_count / (1 + interval.higher_negative_count + tie_count / 2);
    for (size_t index = 0; index < kHitRanks.size(); ++index) {
      sums.hit_counts[index] +=
          interval.higher_negative_count + tie_count < kHitRanks[index] ? link_count : 0;
    }
  });
  for (const auto& [split_index, sums] : split_sums) {
    const char* prefix = kSplitPrefixes.at(split_index).second;
    metrics[fmt::format("{}mrr", prefix)] = sums.reciprocal_rank_sum / sums.link_count;
    for (size_t index = 0; index < kHitRanks.size(); ++index) {
      metrics[fmt::format("{}hits_at_{}", prefix, kHitRanks[index])] =
          sums.hit_counts[index] / sums.link_count;
    }
  }
}

}  // namespace halograph
