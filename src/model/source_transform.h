// The product of a source tile's input rows and a weight, and its derivative.
#pragma once

#include <optional>
#include <string>

#include "kernels/sparse_matrix.h"
#include "model/layer.h"

namespace halograph {

class SourceTransform {
 public:
  // `sparse_features` is null, or context.features as a sparse matrix. It replaces `input` if that is the
  // features, which have no gradient. Both must outlive the transform.
  SourceTransform(const ModelContext& context, const std::string& weight_key, const Matrix& input,
                  const CsrMatrix* sparse_features);

  // `input_rows` are those of Layer::compute_messages.
  void compute_product(const Tile& tile, const MatrixView& input_rows, const MatrixView& product) const;

  // Adds to the weight's gradient, and overwrites `input_gradient` if it is present.
  void propagate_gradient(Tile tile, const MatrixView& gradient,
                          const std::optional<MatrixView>& input_gradient);

 private:
  const Matrix& input_;
  const CsrMatrix* sparse_input_;
  LinearParameter* weight_ = nullptr;
  TransposedParameter* sparse_weight_ = nullptr;
};

}  // namespace halograph
