// Binary cross-entropy on logits.
#pragma once

#include "kernels/matrix.h"

namespace halograph {

// As torch.nn.functional.binary_cross_entropy_with_logits with pos_weight, on fp32 matrices. A NaN in
// `targets`, which includes its padding columns, contributes nothing. Writes each row's sum to `losses`, and
// replaces `logits` with the gradient of `scale` times that sum.
void compute_binary_cross_entropy(const MatrixView& logits, const MatrixView& targets,
                                  const float* positive_weights, float scale, float* losses);

}  // namespace halograph
