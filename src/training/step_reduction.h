// The one all-reduce of a step.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "exchange/staleness_effects.h"
#include "net/transport.h"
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

  // Holds this partition's share before reduce_step and the sum after it.
  std::span<float> get_gradient() { return std::span(values_).first(weight_count_); }

  // Sets the number of the optimizer's statistics in the next reduction. It invalidates earlier spans.
  void set_statistic_count(size_t count) { values_.resize(statistics_offset_ + count); }
  // As get_gradient.
  std::span<float> get_statistics() { return std::span(values_).subspan(statistics_offset_); }

  // A collective call. `weights_digest` is that of the weights that produced the gradient. Throws kInternal
  // if it differs between partitions.
  StepTotals reduce_step(Transport& transport, const StepTotals& share, ByteView weights_digest);

 private:
  size_t weight_count_;
  size_t point_count_;
  size_t statistics_offset_;
  std::vector<float> values_;
};

}  // namespace halograph
