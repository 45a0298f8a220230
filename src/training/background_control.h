// The decisions of a job with the background exchange: when its caches start, whether its rows are denoised,
// and the gain of the delay compensation (docs/design/exchange.md#background-rows).
//
// It reads all-reduced values only, so every partition makes the same decisions. None of them depends on
// config.steps, so an extended job equals one that was longer from the start.
#pragma once

#include <span>

#include "model/optimizer.h"
#include "training.pb.h"

namespace halograph {

// Whether a BackgroundControl of these settings reads its cut_edge_share.
bool needs_cut_edge_share(const JobConfig& config);

// With another exchange, it has no effect and stores no state.
class BackgroundControl {
 public:
  // Without `has_stale_rows`, as on one block, no pass has caches.
  BackgroundControl(const ModelSpec& spec, const OptimizerTraits& traits, bool has_stale_rows,
                    double cut_edge_share = 0);

  // `is_pretrained` tells that the weights of step 0 are the user's. Throws kCorruption for the state of a
  // model with another layer count.
  void restore_state(const proto::ModelState& model_state, bool is_pretrained = false);
  void store_state(proto::ModelState& model_state) const;

  // Whether the pass of `step` fills or reads caches.
  bool uses_caches(Step step) const;

  // See Boundary::denoises_rows.
  bool should_denoise_rows() const { return denoises_rows_; }

  // Follows the reduction of every step, and returns the compensation gain of its update; see
  // weight_update.h. `curvatures` are by exchange point, and zeros in a fresh pass.
  double observe_step(Step step, double loss, std::span<const double> curvatures);

 private:
  void update_averages(Step step, double loss, std::span<const double> curvatures);
  double compute_overshoot() const;

  bool is_enabled_;
  bool has_stale_rows_;
  bool denoises_rows_;
  bool compensates_delay_;
  uint32_t phase_count_;
  int point_count_;
  Step min_fresh_step_count_;
  double min_loss_scale_;
  proto::BackgroundState state_;
};

}  // namespace halograph
