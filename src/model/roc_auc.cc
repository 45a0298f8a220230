#include "model/roc_auc.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "model/link_ranks.h"

namespace halograph {
namespace {

// The negatives and the positives of each split. A row without a label has this value as its group.
constexpr uint8_t kGroupCount = 2 * kSplitPrefixes.size();

// A positive and a negative that end in the same interval count as a tie. Ties err by at most half the
// product of the interval's shares, and the shares of all intervals add up to 2.
bool has_many_ties(const ScoreInterval& interval) {
  const double negative_share = interval.counts.negatives / interval.curve_counts.negatives;
  const double positive_share = interval.counts.positives / interval.curve_counts.positives;
  return negative_share * positive_share > kMaxRocAucError * (negative_share + positive_share);
}

struct Curve {
  double pair_count = 0;
  double ordered_pair_count = 0;
};

std::vector<Curve> compute_curves(const std::vector<std::span<uint32_t>>& keys,
                                  const SumOverPartitions& sum_over_partitions) {
  std::vector<Curve> curves(keys.size() / 2);
  visit_score_intervals(keys, sum_over_partitions, has_many_ties, [&](const ScoreInterval& interval) {
    Curve& curve = curves[interval.curve_index];
    curve.pair_count = interval.curve_counts.negatives * interval.curve_counts.positives;
    curve.ordered_pair_count +=
        interval.counts.positives *
        (interval.curve_counts.negatives - interval.higher_negative_count - interval.counts.negatives / 2);
  });
  return curves;
}

}  // namespace

RankedScores::RankedScores(size_t row_count, size_t ranking_count)
    : row_count_(row_count),
      ranking_count_(ranking_count),
      keys_(row_count * ranking_count),
      groups_(keys_.size(), kGroupCount) {}

// NaN is the lowest score.
void RankedScores::add_score(size_t row, Split split, size_t ranking, bool is_positive, float score) {
  constexpr uint32_t kZeroKey = 1U << 31;
  const auto magnitude = std::bit_cast<uint32_t>(std::abs(score));
  const uint32_t key = score < 0 ? kZeroKey - magnitude : kZeroKey + magnitude;
  keys_[ranking * row_count_ + row] = std::isnan(score) ? 0 : key;
  groups_[ranking * row_count_ + row] = 2 * (static_cast<uint8_t>(split) - 1) + (is_positive ? 1 : 0);
}

std::vector<std::span<uint32_t>> RankedScores::group_keys() {
  std::vector<std::span<uint32_t>> parts;
  std::array<LargeVector<uint32_t>, kGroupCount> buffers;
  for (size_t ranking = 0; ranking < ranking_count_; ++ranking) {
    size_t offset = ranking * row_count_;
    for (size_t index = offset; index < offset + row_count_; ++index) {
      if (groups_[index] < kGroupCount) {
        buffers.at(groups_[index]).push_back(keys_[index]);
      }
    }
    for (LargeVector<uint32_t>& buffer : buffers) {
      parts.push_back(std::span(keys_).subspan(offset, buffer.size()));
      std::ranges::copy(buffer, parts.back().begin());
      offset += buffer.size();
      buffer.clear();
    }
  }
  return parts;
}

void RankedScores::refine_metrics(const SumOverPartitions& sum_over_partitions, Metrics& metrics,
                                  bool ranks_links) {
  if (ranking_count_ == 0) {
    return;
  }
  const std::vector<std::span<uint32_t>> keys = group_keys();
  if (ranks_links) {
    add_link_metrics(keys, sum_over_partitions, metrics);
  }
  const std::vector<Curve> curves = compute_curves(keys, sum_over_partitions);
  for (const auto& [split, prefix] : kSplitPrefixes) {
    double sum = 0;
    double defined_count = 0;
    for (size_t index = static_cast<size_t>(split) - 1; index < curves.size();
         index += kSplitPrefixes.size()) {
      if (const double pair_count = curves[index].pair_count; pair_count > 0) {
        sum += curves[index].ordered_pair_count / pair_count;
        defined_count += 1;
      }
    }
    if (defined_count > 0) {
      metrics[std::string(prefix) + "roc_auc"] = sum / defined_count;
    }
  }
}

}  // namespace halograph
