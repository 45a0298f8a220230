#include "model/score_intervals.h"

#include <algorithm>
#include <vector>

namespace halograph {
namespace {

constexpr int kBitsPerRound = 2;
constexpr uint32_t kPartCount = 1U << kBitsPerRound;
// Bounds the memory and the messages: ROC-AUC divides at most 1,000 intervals per curve and round.
constexpr size_t kCurvesPerBatch = 96;

// With this partition's keys.
struct LocalInterval : ScoreInterval {
  std::span<uint32_t> negatives;
  std::span<uint32_t> positives;
};

void count_keys(std::span<LocalInterval> intervals, const SumOverPartitions& sum_over_partitions) {
  std::vector<double> counts;
  for (const LocalInterval& interval : intervals) {
    counts.push_back(static_cast<double>(interval.negatives.size()));
    counts.push_back(static_cast<double>(interval.positives.size()));
  }
  sum_over_partitions(counts);
  for (size_t index = 0; index < intervals.size(); ++index) {
    intervals[index].counts = {counts[2 * index], counts[2 * index + 1]};
  }
}

// Removes the keys that have `digit` at `shift` from `keys`, and returns them.
std::span<uint32_t> extract_keys(std::span<uint32_t>& keys, int shift, uint32_t digit) {
  const auto others =
      std::ranges::partition(keys, [&](uint32_t key) { return (key >> shift) % kPartCount == digit; });
  const std::span extracted = keys.first(keys.size() - others.size());
  keys = keys.last(others.size());
  return extracted;
}

// Returns kPartCount parts for each interval, from its highest scores to its lowest.
std::vector<LocalInterval> divide_intervals(std::span<const LocalInterval> intervals, int shift,
                                            const SumOverPartitions& sum_over_partitions) {
  std::vector<LocalInterval> parts;
  for (LocalInterval interval : intervals) {
    for (uint32_t digit = kPartCount; digit-- > 0;) {
      LocalInterval& part = parts.emplace_back(interval);
      part.negatives = extract_keys(interval.negatives, shift, digit);
      part.positives = extract_keys(interval.positives, shift, digit);
    }
  }
  count_keys(parts, sum_over_partitions);
  for (size_t index = 0; index < parts.size(); ++index) {
    if (index % kPartCount > 0) {
      const LocalInterval& higher_part = parts[index - 1];
      parts[index].higher_negative_count = higher_part.higher_negative_count + higher_part.counts.negatives;
    }
  }
  return parts;
}

}  // namespace

void visit_score_intervals(std::span<const std::span<uint32_t>> keys,
                           const SumOverPartitions& sum_over_partitions,
                           const std::function<bool(const ScoreInterval&)>& needs_division,
                           const std::function<void(const ScoreInterval&)>& visit_interval) {
  std::vector<LocalInterval> curves(keys.size() / 2);
  for (size_t index = 0; index < curves.size(); ++index) {
    curves[index] = {{.curve_index = index}, keys[2 * index], keys[2 * index + 1]};
  }
  count_keys(curves, sum_over_partitions);
  for (size_t begin = 0; begin < curves.size(); begin += kCurvesPerBatch) {
    std::vector<LocalInterval> intervals;
    for (size_t index = begin; index < std::min(begin + kCurvesPerBatch, curves.size()); ++index) {
      if (const LabelCounts counts = curves[index].counts; counts.negatives > 0 && counts.positives > 0) {
        intervals.emplace_back(curves[index]).curve_counts = counts;
      }
    }
    for (int shift = 32 - kBitsPerRound; !intervals.empty(); shift -= kBitsPerRound) {
      const std::vector<LocalInterval> parts = divide_intervals(intervals, shift, sum_over_partitions);
      intervals.clear();
      for (const LocalInterval& part : parts) {
        shift > 0 && needs_division(part) ? intervals.push_back(part) : visit_interval(part);
      }
    }
  }
}

}  // namespace halograph
