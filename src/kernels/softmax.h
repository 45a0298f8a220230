// Softmax cross-entropy.
#pragma once

#include <cstdint>

#include "kernels/matrix.h"

namespace halograph {

// For each row i of the fp32 `logits`, writes the cross-entropy with class classes[i] to losses[i], and
// replaces the row with the gradient of row_weights[i] * losses[i].
void compute_cross_entropy(const MatrixView& logits, uint32_t class_count, const int32_t* classes,
                           const float* row_weights, float* losses);

// Writes the first column with the largest logit of each row to `classes`. Each is below `class_count`, also
// for logits that are not finite.
void predict_classes(const MatrixView& logits, uint32_t class_count, int32_t* classes);

}  // namespace halograph
