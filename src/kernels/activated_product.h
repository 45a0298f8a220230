// A dense product whose sums pass through ReLU and dropout while they are in registers.
#pragma once

#include <span>

#include "kernels/activation.h"
#include "kernels/gemm.h"

namespace halograph {

// multiply_rows of the fp32 `terms` with `bias`, followed by write_activations, with the same result.
void multiply_and_activate(std::span<const ProductTerm> terms, const float* bias,
                           const ActivationOutput& output);

}  // namespace halograph
