// Measures the rounding error of an int8 job against floating point (docs/kernels.md#int8).
#pragma once

#include <span>

#include "model/model.h"
#include "net/transport.h"

namespace halograph {

// Of the whole graph's training pass. Every partition has the same bits.
struct Int8Error {
  // Relative to the loss in floating point.
  double loss_error = 0;
  // The maximum of each weight matrix's compute_gradient_error and the whole gradient's relative norm error,
  // which detects an error in a few large elements, including those of biases.
  double gradient_error = 0;

  // False for NaN.
  bool is_tolerable() const;
};

// Whether an int8 job computes the pass of `step` in floating point and calls measure_int8_error.
bool is_int8_check_scheduled(Step step);

// The relative error of `actual`, with equal influence of every element whatever its magnitude, because the
// optimizers rescale the elements. For Gaussian values and errors it is the ratio of their deviations.
double compute_gradient_error(std::span<const float> actual, std::span<const float> expected);

// A finished call of Model::compute_gradient in floating point.
struct ReferencePass {
  std::span<const float> weights;
  Step step = 0;
  Boundary boundary;
  std::span<const float> gradient;
  double loss = 0;
};

// A collective call. Repeats `reference` in int8 with the cached rows that it read, and changes no cache.
Int8Error measure_int8_error(const ModelSpec& spec, Model& model, const ReferencePass& reference,
                             Transport& transport);

}  // namespace halograph
