#include "model/metric_sums.h"

namespace halograph {
namespace {

// Every evaluation all-reduces the histograms, so more labels than this have them only on request.
constexpr uint32_t kMaxDefaultRankingCount = 128;
constexpr uint32_t kTotalBinCount = 1 << 15;
constexpr uint32_t kMinBinCount = 256;
constexpr uint32_t kMaxBinCount = 4096;

uint32_t count_rankings(const ModelSpec& spec) {
  if (spec.task == Task::kRegression) {
    return 0;
  }
  if (spec.task == Task::kMulticlass && spec.output_count <= 2) {
    return spec.output_count - 1;
  }
  const bool is_default = spec.task == Task::kMultilabel && spec.output_count <= kMaxDefaultRankingCount;
  return is_default || spec.config.metric == "roc_auc" ? spec.output_count : 0;
}

}  // namespace

MetricLayout::MetricLayout(const ModelSpec& spec)
    : class_count_(spec.task == Task::kRegression ? 0 : spec.output_count),
      ranking_count_(count_rankings(spec)),
      bin_count_(std::clamp(kTotalBinCount / std::max(ranking_count_, 1U), kMinBinCount, kMaxBinCount)),
      sums_per_split_(spec.task == Task::kRegression
                          ? get_target_offset(spec.output_count)
                          : get_histogram_offset(ranking_count_, /*is_positive=*/false)) {}

}  // namespace halograph
