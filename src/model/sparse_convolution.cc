#include "model/sparse_convolution.h"

#include <vector>

#include "kernels/rows.h"
#include "kernels/sparse_features.h"
#include "model/architecture.h"

namespace halograph {
namespace {

class SparseConvolution final : public Layer {
 public:
  SparseConvolution(const ModelContext& context, const ConvolutionKeys& keys, const LayerOptions& options,
                    const SparseConvolutionInputs& inputs)
      : bias_(context.parameters.get_vector(format_layer_key(0, keys.bias))) {
    const auto add_term = [&](std::string_view name, const CsrMatrix& rows) {
      terms_.push_back({rows, context.parameters.get_transposed(format_layer_key(0, name)),
                        options.computes_training_rows
                            ? std::optional(select_rows(rows, context.training_rows))
                            : std::nullopt});
    };
    add_term(keys.neighbor_weight, inputs.aggregate);
    if (!keys.self_weight.empty()) {
      add_term(keys.self_weight, inputs.features);
    }
  }

  bool is_input_precomputed() const override { return true; }

  void compute_output(Tile tile, const MatrixView& output) override {
    multiply_rows({}, output, {.bias = bias_.values.data()});
    for (const Term& term : terms_) {
      add_sparse_product(term.get_rows(), tile.get_rows().begin, term.weight.values.get_view(), output);
    }
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    add_column_sums(gradient, bias_.get_gradient(tile));
    for (const Term& term : terms_) {
      add_transposed_sparse_product(term.get_rows(), tile.get_rows().begin, gradient,
                                    term.weight.gradient.get_sums(tile.get_chunk_index()));
    }
  }

  void propagate_gradient(Tile /*tile*/, const SourceGradients& /*gradients*/) override {}

 private:
  struct Term {
    // One row per destination.
    const CsrMatrix& get_rows() const { return training_rows ? *training_rows : owned_rows; }

    const CsrMatrix& owned_rows;
    TransposedParameter& weight;
    std::optional<CsrMatrix> training_rows;
  };

  VectorParameter& bias_;
  std::vector<Term> terms_;
};

}  // namespace

std::optional<SparseConvolutionInputs> compress_convolution_inputs(const ModelContext& context,
                                                                   const ConvolutionKeys& keys,
                                                                   const Matrix& aggregate) {
  std::optional<CsrMatrix> sparse_aggregate = compress_if_sparse(aggregate.get_view());
  if (!sparse_aggregate) {
    return std::nullopt;
  }
  std::optional<CsrMatrix> features =
      keys.self_weight.empty()
          ? CsrMatrix()
          : compress_if_sparse(context.features.get_rows({0, aggregate.get_view().row_count}));
  if (!features) {
    return std::nullopt;
  }
  return SparseConvolutionInputs{std::move(*sparse_aggregate), std::move(*features)};
}

std::unique_ptr<Layer> make_sparse_convolution(const ModelContext& context, const ConvolutionKeys& keys,
                                               const LayerOptions& options,
                                               const SparseConvolutionInputs& inputs) {
  return std::make_unique<SparseConvolution>(context, keys, options, inputs);
}

}  // namespace halograph
