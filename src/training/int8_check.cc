#include "training/int8_check.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include "collective/all_reduce.h"

namespace halograph {
namespace {

// journal/int8-error-measurement.md derives both limits.
constexpr double kMaxLossError = 0.01;
constexpr double kMaxGradientError = 0.25;

constexpr Step kCheckInterval = 25;
// Before step kCheckInterval, where the weights change fastest.
constexpr Step kInitialCheckInterval = 5;

// Returns the remote rows of the pass that `source` has finished, and discards what the model writes.
class ReadOnlyBoundary final : public StaleBoundary {
 public:
  explicit ReadOnlyBoundary(StaleBoundary& source) : source_(source) {}

  void write_embeddings(int /*point*/, const RowTile& /*owned_tile*/) override {}
  void send_embeddings(int /*point*/) override {}
  void wait_for_embeddings(int /*point*/) override {}
  void read_halo_embeddings(int point, const RowTile& halo_tile) override {
    source_.read_halo_embeddings(point, halo_tile);
  }

  std::vector<RowRange> get_required_gradient_rows(int /*point*/) const override { return {}; }
  void write_halo_gradients(int /*point*/, const RowTile& /*halo_tile*/) override {}
  void send_gradients(int /*point*/) override {}
  void wait_for_gradients(int /*point*/) override {}
  void add_remote_gradients(int point, const RowTile& owned_tile, const uint8_t* active_mask) override {
    source_.add_remote_gradients(point, owned_tile, active_mask);
  }

 private:
  StaleBoundary& source_;
};

// The Euclidean norm of `actual` - `expected`, divided by that of `expected`.
double compute_relative_norm_error(std::span<const float> actual, std::span<const float> expected) {
  double squared_error = 0;
  double squared_norm = 0;
  for (size_t index = 0; index < expected.size(); ++index) {
    squared_error += std::pow(double{actual[index]} - expected[index], 2);
    squared_norm += std::pow(double{expected[index]}, 2);
  }
  return squared_error == 0 ? 0 : std::sqrt(squared_error / squared_norm);
}

}  // namespace

bool Int8Error::is_tolerable() const {
  return loss_error <= kMaxLossError && gradient_error <= kMaxGradientError;
}

bool is_int8_check_scheduled(Step step) {
  return step % (step < kCheckInterval ? kInitialCheckInterval : kCheckInterval) == 0;
}

double compute_gradient_error(std::span<const float> actual, std::span<const float> expected) {
  double error_share_sum = 0;
  double signal_share_sum = 0;
  for (size_t index = 0; index < expected.size(); ++index) {
    const double squared_error = std::pow(double{actual[index]} - expected[index], 2);
    const double squared_signal = std::pow(double{expected[index]}, 2);
    if (const double total = squared_error + squared_signal; total != 0) {
      error_share_sum += squared_error / total;
      signal_share_sum += squared_signal / total;
    }
  }
  return error_share_sum == 0 ? 0 : error_share_sum / signal_share_sum;
}

Int8Error measure_int8_error(const ModelSpec& spec, Model& model, const ReferencePass& reference,
                             Transport& transport) {
  // Each half is a gradient followed by its loss.
  const size_t weight_count = get_weight_count(spec);
  std::vector<float> sums(2 * (weight_count + 1));
  const std::span expected = std::span(sums).first(weight_count + 1);
  const std::span actual = std::span(sums).last(weight_count + 1);
  std::ranges::copy(reference.gradient, expected.begin());
  expected.back() = static_cast<float>(reference.loss);
  // A partition without int8 layers repeats the pass too, because the others need its fresh rows.
  std::optional<ReadOnlyBoundary> caches;
  if (reference.boundary.stale != nullptr) {
    caches.emplace(*reference.boundary.stale);
  }
  model.set_int8_enabled(true);
  actual.back() = static_cast<float>(model.compute_gradient(
      reference.weights, reference.step, {reference.boundary.fresh, caches ? &*caches : nullptr},
      actual.first(weight_count)));
  all_reduce(transport, sums, TrafficClass::kEvaluation);

  Int8Error error = {.loss_error = compute_relative_norm_error(actual.last(1), expected.last(1)),
                     .gradient_error = compute_relative_norm_error(actual.first(weight_count),
                                                                   expected.first(weight_count))};
  for (const TensorLayout& layout : get_tensor_layouts(spec)) {
    if (layout.shape.size() < 2) {
      continue;
    }
    const double tensor_error = compute_gradient_error(actual.subspan(layout.offset, layout.element_count),
                                                       expected.subspan(layout.offset, layout.element_count));
    if (std::isnan(tensor_error) || tensor_error > error.gradient_error) {
      error.gradient_error = tensor_error;
    }
  }
  return error;
}

}  // namespace halograph
