#include "model/source_transform.h"

#include "kernels/rows.h"
#include "kernels/sparse_features.h"

namespace halograph {

SourceTransform::SourceTransform(const ModelContext& context, const std::string& weight_key,
                                 const Matrix& input, const CsrMatrix* sparse_features)
    : input_(input), sparse_input_(&input == &context.features ? sparse_features : nullptr) {
  if (sparse_input_ != nullptr) {
    sparse_weight_ = &context.parameters.get_transposed(weight_key);
  } else {
    weight_ =
        &context.parameters.get_linear(weight_key, /*needs_input_gradient=*/&input != &context.features);
  }
}

void SourceTransform::compute_product(const Tile& tile, const MatrixView& input_rows,
                                      const MatrixView& product) const {
  if (sparse_input_ != nullptr) {
    fill_with_zeros(product);
    add_sparse_product(*sparse_input_, tile.get_rows().begin, sparse_weight_->values.get_view(), product);
  } else if (weight_->has_hidden_input()) {
    multiply_rectified_rows(std::array{ProductTerm{input_rows, &weight_->get_forward()}}, product);
  } else {
    tile.prefetch_next_rows(input_);
    multiply_rows(input_rows, weight_->get_forward(), product);
  }
}

void SourceTransform::propagate_gradient(Tile tile, const MatrixView& gradient,
                                         const std::optional<MatrixView>& input_gradient) {
  if (sparse_input_ != nullptr) {
    add_transposed_sparse_product(*sparse_input_, tile.get_rows().begin, gradient,
                                  sparse_weight_->gradient.get_sums(tile.get_chunk_index()));
    return;
  }
  if (!weight_->has_hidden_input()) {
    tile.prefetch_next_rows(input_);
  }
  const PackedMatrix input = tile.pack_operand(input_.get_rows(tile.get_rows()));
  weight_->add_gradient(tile, Tile(tile).pack_operand(gradient), input);
  if (input_gradient) {
    multiply_rows(gradient, weight_->get_backward(), *input_gradient);
  }
}

}  // namespace halograph
