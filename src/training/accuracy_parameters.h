// Every constant of the accuracy policy. journal/accuracy-policy.md has the measurements behind them.
#pragma once

#include "common/ids.h"

namespace halograph {

// Limits on the loss and on curvatures are relative to the loss scale; see StepSignals::get_loss_scale.
struct AccuracyParameters {
  // Decay per step of the smoothed loss.
  double loss_decay = 0.75;
  // The baseline follows a falling smoothed loss at once, and a higher one with this decay per step.
  double baseline_decay = 1 - 1.0 / 32;
  // The floor of the loss scale of the built-in cross-entropy, per bit of its class count.
  double min_loss_scale_per_bit = 0.23;
  // With an automatic synchronous start, the floor is proportional to the dropout up to this one. It hides
  // the noise of the masks in a small loss, but also an oscillation (journal/bugs/floor-hid-curvature.md).
  double full_floor_dropout = 0.1;
  // A rise of the loss above its baseline beyond this limit is damped, and ends a stale period.
  double max_loss_rise = 0.03;
  // A rise within this multiple of the average increase per step is not damped. That covers a sustained
  // oscillation, and Gaussian noise up to 3.4 standard deviations.
  double noise_margin = 6;

  // The first updates may raise the loss in any exchange mode, so the baseline starts after them. They have
  // this limit instead, relative to the smoothed loss.
  Step initial_step_count = 8;
  double max_initial_loss_change = 0.15;
  // A model that fits its labels within a few staleness windows has vanishing gradients, while the caches
  // repeat the large ones of earlier steps.
  double max_window_loss_ratio = 1.5;
  Step window_loss_ratio_step_count = 32;

  // A curvature is about the loss by which the job is behind synchronous training, and 1% of the loss scale
  // can be a point of accuracy (journal/late-curvature-alarm.md). A job with an automatic synchronous start
  // therefore has the limit at which the delay compensation saturates.
  double default_max_curvature = 0.007;
  // A job that sets synchronous_steps may read stale rows in its first phase, whose curvatures are higher.
  double max_curvature = 0.04;
  // Weights that move to the minimum of a quadratic see a curvature of twice the decrease of the loss, so
  // only more than that is an overshoot.
  double curvature_per_decrease = 2;
  // Even then a stale job lags a little, so that allowance on the limit fades out over this many steps.
  double allowance_step_count = 128;

  // Stale rows carry the dropout masks of earlier steps. Beyond this relative variance of a layer's messages,
  // a job denoises its rows or stays synchronous (journal/stale-dropout-noise.md).
  double max_dropout_noise = 0.045;
  // The error of a stale step grows with the share of cut edges. From 25% on, jobs with every other kind of
  // evidence missed, and road-sensor has 10 to 16% (journal/bugs/high-cut-missed-accuracy.md).
  double max_cut_edge_share = 0.2;

  // The gain of the delay compensation (weight_update.h) is proportional to the overshoot above a threshold.
  double min_compensated_overshoot = 0.002;
  double gain_per_overshoot = 200;
  double max_compensation_gain = 1;
  double gain_decrease_per_step = 0.001;

  // The loss sharpens until even the damped rate is unstable, so a lower floor can stall a job
  // (journal/sustained-damping.md).
  double min_learning_rate_factor = 0.25;
  // The factor falls at once and recovers over this many steps. A factor without memory lets the loss sharpen
  // further, and the next spike is worse.
  double damping_recovery_step_count = 24;

  // The averaged weights lag by (1 - rate) / rate steps. The rate rises until the loss falls by no more than
  // max_averaging_loss of its baseline over that lag, plus a multiple of the fluctuation that the average
  // removes.
  double min_averaging_rate = 0.125;
  double max_averaging_loss = 0.001;
  double averaging_loss_per_fluctuation = 3;

  // The number of steps for which stale rows are suspended. It grows with each alarm, and shrinks by one for
  // every backoff_recovery_step_count steps without one.
  Step min_backoff = 32;
  Step max_backoff = 6'400;
  Step backoff_growth = 2;
  Step backoff_recovery_step_count = 8;
  // After a fresh period, the limits are multiplied by reduced_limit_factor for the start-up passes and
  // this many steps, or two staleness windows if that is more.
  Step min_reduced_limit_step_count = 24;
  double reduced_limit_factor = 0.5;

  // The first phase of training decides which minimum a job reaches and when it leaves its plateau. Stale
  // rows and damping change both, and no signal shows that. By default, a job is therefore synchronous for
  // this multiple of OptimizerTraits::time_scale, within these limits (journal/synchronous-start.md).
  int synchronous_time_scales = 4;
  double min_synchronous_step_count = 128;
  double max_synchronous_step_count = 6'400;
  // A model is on a plateau if its loss falls by less than this share of itself per time scale. Parity tasks
  // have about 0.01, and road-sensor over 0.1 (journal/late-plateau.md).
  double max_plateau_decrease = 0.03;
  // At the end of the start, the validation loss must differ from the training loss by at most this share of
  // the latter (journal/stale-evidence.md).
  double max_generalization_gap = 0.05;
  // The model must then be in the last phase of its learning: the loss falls by this share of itself per time
  // scale, and only that share of its initial value is left. A slower job has yet to choose among minima. The
  // main job has 35 to 52%, and 24 to 35% (journal/bugs/late-plateau-missed-accuracy.md).
  double min_steady_decrease = 0.25;
  double max_remaining_loss_share = 0.4;
  // The length of the speculative period, which bounds the passes of a rollback.
  int speculative_time_scales = 8;
  // The baseline of the loss must fall by this share of itself in each of its intervals. The main job's last
  // has 10%, and plateaus under 2%. In a shorter interval, dropout and alarms can hide the decrease.
  int interval_time_scales = 2;
  double min_interval_decrease = 0.04;
  // A later plateau can cost a job all that its model has yet to learn, so the speculative steps are kept
  // only up to this validation error. The main job has 3.6 to 7.5%
  // (journal/bugs/late-plateau-missed-accuracy.md).
  double max_confirmed_error = 0.08;
};

}  // namespace halograph
