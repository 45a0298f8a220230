#include "training/weight_update.h"

#include <algorithm>
#include <utility>

#include "common/error.h"
#include "exchange/schedule.h"

namespace halograph {
namespace {

// The average of an approximate job spans this many steps (journal/default-modes.md).
constexpr double kApproximateAveragingStepCount = 4;
// The noise of batches does not fade, so their average spans this share of the steps (journal/batches.md).
constexpr double kBatchAveragedStepShare = 1.0 / 12;

bool has_row_batches(const JobConfig& config) { return config.batch_size > 0 && config.window == 0; }

// Leaves `output` unchanged if `field` is empty.
void load_optional_array(const google::protobuf::RepeatedField<float>& field, std::string_view name,
                         size_t weight_count, std::vector<float>& output) {
  if (field.empty()) {
    return;
  }
  if (std::cmp_not_equal(field.size(), weight_count)) {
    throw_error(ErrorCode::kCorruption, "model state has {} values of {}, expected {} for this job's model",
                field.size(), name, weight_count);
  }
  output.assign(field.begin(), field.end());
}

}  // namespace

bool averages_approximate_weights(const JobConfig& config) {
  const ExchangeScheme scheme = select_exchange_scheme(config);
  const bool is_rounded =
      (config.precision == "mixed" || config.precision == "int16") && config.staleness >= kMinStaleBound;
  return !is_whitened(config) && (has_row_batches(config) || scheme == ExchangeScheme::kCorrected ||
                                  (scheme == ExchangeScheme::kExact && is_rounded));
}

// The average step has the mean age of the cached rows, which is (S + 1) / 2.
WeightUpdater::WeightUpdater(const ModelSpec& spec, const Optimizer& optimizer,
                             const proto::ModelState& state)
    : optimizer_(optimizer),
      traits_(optimizer.get_traits()),
      step_averaging_rate_(2 / static_cast<float>(get_phase_count(spec.config) + 1)),
      parameters_(load_parameters(spec, state)),
      model_weights_(parameters_.weights) {
  if (averages_approximate_weights(spec.config)) {
    traits_.averaging_rate = 1 / kApproximateAveragingStepCount;
    traits_.min_averaged_step_share = has_row_batches(spec.config) ? kBatchAveragedStepShare : 0;
    unaveraged_step_count_ = std::max<Step>(spec.config.synchronous_steps, 0);
  }
  load_optional_array(state.training_weights(), "training_weights", model_weights_.size(),
                      parameters_.weights);
  load_optional_array(state.average_step(), "average_step", model_weights_.size(), average_step_);
}

void WeightUpdater::store_state(proto::ModelState& state) const {
  store_parameters(parameters_, state);
  state.mutable_average_step()->Assign(average_step_.begin(), average_step_.end());
  state.clear_training_weights();
  if (state.weights() != view_bytes(model_weights_)) {
    state.mutable_training_weights()->Assign(parameters_.weights.begin(), parameters_.weights.end());
    state.mutable_weights()->assign(view_bytes(model_weights_));
  }
}

void WeightUpdater::apply_update(const ReducedSums& sums, double compensation_gain) {
  const bool needs_average_step = compensation_gain > 0;
  if (needs_average_step) {
    previous_weights_ = parameters_.weights;
  }
  optimizer_.apply_update(sums, parameters_.optimizer, parameters_.weights);
  if (needs_average_step) {
    compensate_delay(compensation_gain);
  } else {
    average_step_.clear();
  }
  update_model_weights();
  optimizer_.assign_buffers(sums, parameters_.weights);
  optimizer_.assign_buffers(sums, model_weights_);
}

// Also updates average_step_.
void WeightUpdater::compensate_delay(double gain) {
  std::vector<float>& weights = parameters_.weights;
  const bool is_first_step = average_step_.empty();
  const float rate = is_first_step ? 1 : step_averaging_rate_;
  const float scale = is_first_step ? 0 : static_cast<float>(gain);
  average_step_.resize(weights.size());
  for (size_t index = 0; index < weights.size(); ++index) {
    const float difference = weights[index] - previous_weights_[index] - average_step_[index];
    average_step_[index] += rate * difference;
    weights[index] += scale * difference;
  }
}

float WeightUpdater::get_average_decay() const {
  const auto step_count =
      static_cast<double>(std::max<Step>(parameters_.optimizer.step_count - unaveraged_step_count_, 1));
  const double span = std::max(1 / traits_.averaging_rate, traits_.min_averaged_step_share * step_count);
  return static_cast<float>(1 - 1 / std::min(span, step_count));
}

void WeightUpdater::update_model_weights() {
  const float decay = get_average_decay();
  std::ranges::transform(
      parameters_.weights, model_weights_, model_weights_.begin(),
      [decay](float weight, float average) { return weight + decay * (average - weight); });
}

}  // namespace halograph
