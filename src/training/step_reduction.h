// The values that the partitions sum in a step.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "exchange/staleness_effects.h"
#include "training/trainer.h"

namespace halograph {

// One partition's share before the reduction, and the whole job's values after it.
struct StepTotals {
  double loss = 0;
  int64_t max_staleness = 0;
  StepRequests requests;
  StalenessEffects effects;
};

class StepReduction {
 public:
  StepReduction(size_t weight_count, const JobConfig& config);

  // Holds this partition's share before reduce_share, and the sum after it.
  std::span<float> get_gradient() { return std::span(values_).first(weight_count_); }

  // Sets the number of the optimizer's statistics in the next reduction. It invalidates earlier spans.
  void set_statistic_count(size_t count) { values_.resize(statistics_offset_ + count); }
  // As get_gradient.
  std::span<float> get_statistics() { return std::span(values_).subspan(statistics_offset_); }

  // A collective call. `weights_digest` is that of the weights that produced the gradient. Throws kInternal
  // unless every partition has the same.
  StepTotals reduce_share(const StepTotals& share, ByteView weights_digest, Transport& transport);

 private:
  std::span<float> get_fields() {
    return std::span(values_).first(statistics_offset_).subspan(weight_count_);
  }
  void encode_share(const StepTotals& share, ByteView weights_digest);
  StepTotals decode_totals(ByteView weights_digest, uint32_t partition_count);

  size_t weight_count_;
  size_t point_count_;
  size_t statistics_offset_;
  std::vector<float> values_;
};

}  // namespace halograph
