// Each round divides intervals of scores and sums their counts. A positive and a negative node that end in
// the same interval count as a tie, so only intervals with many such pairs are divided again.
#include "model/roc_auc.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

namespace halograph {
namespace {

constexpr int kBitsPerRound = 2;
constexpr uint32_t kPartCount = 1U << kBitsPerRound;
// Bounds the memory and the messages: a curve divides at most 0.5 / kMaxRocAucError intervals per round.
constexpr size_t kCurvesPerBatch = 96;

// The negatives and the positives of each split. A row without a label has this value as its group.
constexpr uint8_t kGroupCount = 2 * kSplitPrefixes.size();

using SumOverPartitions = std::function<void(std::span<double>)>;

// One ranking within one split, over all partitions.
struct Curve {
  double negative_count = 0;
  double positive_count = 0;
  double ordered_pair_count = 0;
};

// This partition's keys of a curve that share their leading bits.
struct Interval {
  Curve* curve = nullptr;
  std::span<uint32_t> negatives;
  std::span<uint32_t> positives;
};

// Removes the keys that have `digit` at `shift` from `keys`, and returns them.
std::span<uint32_t> extract_keys(std::span<uint32_t>& keys, int shift, uint32_t digit) {
  const auto others =
      std::ranges::partition(keys, [&](uint32_t key) { return (key >> shift) % kPartCount == digit; });
  const std::span extracted = keys.first(keys.size() - others.size());
  keys = keys.last(others.size());
  return extracted;
}

// Adds the pairs of different parts to the curves, and returns the parts that need another round.
std::vector<Interval> divide_intervals(const std::vector<Interval>& intervals, int shift,
                                       const SumOverPartitions& sum_over_partitions) {
  std::vector<Interval> parts;
  std::vector<double> counts;
  for (Interval interval : intervals) {
    for (uint32_t digit = 0; digit < kPartCount; ++digit) {
      parts.push_back({interval.curve, extract_keys(interval.negatives, shift, digit),
                       extract_keys(interval.positives, shift, digit)});
      counts.push_back(static_cast<double>(parts.back().negatives.size()));
      counts.push_back(static_cast<double>(parts.back().positives.size()));
    }
  }
  sum_over_partitions(counts);
  std::vector<Interval> unresolved_parts;
  double lower_negative_count = 0;
  for (size_t index = 0; index < parts.size(); ++index) {
    Curve& curve = *parts[index].curve;
    const double negative_count = counts[2 * index];
    const double positive_count = counts[2 * index + 1];
    lower_negative_count = index % kPartCount == 0 ? 0 : lower_negative_count + counts[2 * index - 2];
    curve.ordered_pair_count += positive_count * lower_negative_count;
    // Ties err by at most half the product of the shares, and the shares of all parts add up to 2.
    const double negative_share = negative_count / curve.negative_count;
    const double positive_share = positive_count / curve.positive_count;
    if (shift > 0 && negative_share * positive_share > kMaxRocAucError * (negative_share + positive_share)) {
      unresolved_parts.push_back(parts[index]);
    } else {
      curve.ordered_pair_count += positive_count * negative_count / 2;
    }
  }
  return unresolved_parts;
}

// `keys` has the negatives and then the positives of each curve.
std::vector<Curve> compute_curves(const std::vector<std::span<uint32_t>>& keys,
                                  const SumOverPartitions& sum_over_partitions) {
  std::vector<double> counts(keys.size());
  std::ranges::transform(keys, counts.begin(),
                         [](const auto& list) { return static_cast<double>(list.size()); });
  sum_over_partitions(counts);
  std::vector<Curve> curves(keys.size() / 2);
  for (size_t begin = 0; begin < curves.size(); begin += kCurvesPerBatch) {
    std::vector<Interval> intervals;
    for (size_t index = begin; index < std::min(begin + kCurvesPerBatch, curves.size()); ++index) {
      curves[index] = {counts[2 * index], counts[2 * index + 1]};
      if (curves[index].negative_count > 0 && curves[index].positive_count > 0) {
        intervals.push_back({&curves[index], keys[2 * index], keys[2 * index + 1]});
      }
    }
    for (int shift = 32 - kBitsPerRound; !intervals.empty(); shift -= kBitsPerRound) {
      intervals = divide_intervals(intervals, shift, sum_over_partitions);
    }
  }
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

void RankedScores::refine_metrics(const SumOverPartitions& sum_over_partitions, Metrics& metrics) {
  if (ranking_count_ == 0) {
    return;
  }
  const std::vector<Curve> curves = compute_curves(group_keys(), sum_over_partitions);
  for (const auto& [split, prefix] : kSplitPrefixes) {
    double sum = 0;
    double defined_count = 0;
    for (size_t index = static_cast<size_t>(split) - 1; index < curves.size();
         index += kSplitPrefixes.size()) {
      if (const double pair_count = curves[index].negative_count * curves[index].positive_count;
          pair_count > 0) {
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
