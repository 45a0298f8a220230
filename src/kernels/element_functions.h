// Functions of corresponding elements of fp32 matrices.
#pragma once

#include <cstdint>
#include <span>

#include "kernels/matrix.h"

namespace halograph {

// The inputs are a, b and c. A comparison gives 1 or 0.
enum class ElementFunction : uint8_t {
  kCopy,
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kMaximum,
  kGreater,
  kEqual,
  kSelect,  // a != 0 ? b : c
  kExp,
  kLog,
  kSqrt,
  kPower,  // a to the power of `parameter`
  kSin,
  kCos,
  kSigmoid,
  kTanh,
  kLeakyRelu,          // with the negative slope `parameter`
  kLeakyReluGradient,  // b times the derivative at a
  kGelu,
  kGeluGradient,  // b times the derivative at a
};

// Computes the first `width` columns of `output` and zeroes the others. An input may have a stride of 0.
void apply_element_function(ElementFunction function, std::span<const MatrixView> inputs, float parameter,
                            uint32_t width, const MatrixView& output);

}  // namespace halograph
