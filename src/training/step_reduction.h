// The values that the partitions sum in a step.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "exchange/staleness_effects.h"
#include "training/quorum/group_estimator.h"
#include "training/quorum/participation.h"
#include "training/trainer.h"

namespace halograph {

// One partition's share before the reduction, and the whole job's values after it.
struct StepTotals {
  double loss = 0;
  int64_t max_staleness = 0;
  StepRequests requests;
  StalenessEffects effects;
  double prediction_error = 0;  // see PredictionErrorMonitor
  // Of totals only: the update's part of the late passes' losses minus their predictions.
  double loss_settlement = 0;
};

class StepReduction {
 public:
  StepReduction(size_t weight_count, const JobConfig& config, uint32_t partition_count);

  ValueSegments get_segments() const;

  // Holds this partition's share before encode_share, and the sum after decode_totals.
  std::span<float> get_gradient() { return std::span(values_).first(weight_count_); }

  // Sets the number of the optimizer's statistics in the next reduction. It invalidates earlier spans.
  void set_statistic_count(size_t count) { values_.resize(statistics_offset_ + count); }
  // As get_gradient. The sum omits late partitions.
  std::span<float> get_statistics() { return std::span(values_).subspan(statistics_offset_); }

  // Returns all values. `weights_digest` is that of the weights that produced the gradient.
  std::span<const float> encode_share(const StepTotals& share, ByteView weights_digest);

  // Takes the sums of `update`, which invalidates earlier spans. Throws kInternal unless every partition on
  // time had `weights_digest`.
  StepTotals decode_totals(ReducedUpdate update, ByteView weights_digest);

 private:
  std::span<float> get_fields() {
    return std::span(values_).first(get_segments().deferred_end).subspan(weight_count_);
  }
  std::span<float> get_current_fields() { return std::span(values_).subspan(get_segments().deferred_end); }

  size_t weight_count_;
  size_t point_count_;
  uint32_t partition_count_;
  size_t statistics_offset_;
  std::vector<float> values_;
};

}  // namespace halograph
