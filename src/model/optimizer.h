// The update rule of a job.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/ids.h"
#include "common/parallel.h"
#include "model/model_spec.h"

namespace halograph {

// All that an optimizer keeps between updates. A copy continues as the original would.
struct OptimizerState {
  Step step_count = 0;
  std::vector<float> first_moments;   // as long as the weights, initially zero
  std::vector<float> second_moments;  // likewise
  std::vector<float> preconditioner;  // in the optimizer's own layout, initially empty
};

// Sums over the partitions that took part in a step's reduction.
struct ReducedSums {
  std::span<const float> gradient;
  std::span<const float> statistics = {};  // Optimizer::get_statistic_count values
  double loss = 0;
};

// What the trainer needs to know about an update rule.
struct OptimizerTraits {
  // The model is a running average of the weights with at most this rate.
  double averaging_rate = 1;
  // That average spans at least this share of the steps so far.
  double min_averaged_step_share = 0;
  // Whether the first updates overshoot, so that repeating their gradients would deactivate units.
  bool overshoots_initially = false;
  // Off for a rule whose steps alternate in sign, which the compensation would amplify; see weight_update.h.
  bool needs_delay_compensation = true;
};

class Optimizer {
 public:
  virtual ~Optimizer() = default;

  virtual OptimizerTraits get_traits() const { return {}; }

  // The number of values that Model::compute_gradient adds to the reduction of the pass of `step`. They are
  // plain sums that include their own sample counts, so a sum over any subset of the partitions is valid.
  virtual size_t get_statistic_count(Step /*step*/) const { return 0; }

  // Applies one update and increments state.step_count. The result is a function of the arguments, and is
  // bit-identical on every instruction set and for every thread count.
  virtual void apply_update(const ReducedSums& sums, OptimizerState& state,
                            std::span<float> weights) const = 0;

  // The part of that update that overwrites the tensors which a pass computes, such as running statistics and
  // counters. It is idempotent, so it can undo a filter that is meant for the parameters.
  virtual void assign_buffers(const ReducedSums& /*sums*/, std::span<float> /*weights*/) const {}
};

// Whether the optimizer needs statistics of the layers' inputs, halo rows included.
inline bool is_whitened(const JobConfig& config) { return config.optimizer == "whitened"; }

// The optimizer that spec.config.optimizer names. `pool` must outlive it.
std::unique_ptr<Optimizer> make_optimizer(const ModelSpec& spec, ThreadPool& pool);

}  // namespace halograph
