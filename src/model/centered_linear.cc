#include "model/centered_linear.h"

namespace halograph {
namespace {

class CenteredLinear final : public Layer {
 public:
  CenteredLinear(const ModelContext& context, std::vector<CenteredParameter*> terms,
                 std::unique_ptr<Layer> fp32_layer)
      : context_(context),
        terms_(std::move(terms)),
        bias_(terms_.at(0)->bias),
        fp32_layer_(std::move(fp32_layer)) {}

  bool is_input_precomputed() const override { return true; }

  void compute_output(Tile tile, const MatrixView& output) override {
    if (!context_.is_int16_pass()) {
      return fp32_layer_->compute_output(tile, output);
    }
    ProductOptions options = {.bias = bias_.values.data()};
    for (const CenteredParameter* term : terms_) {
      Tile scratch = tile;
      multiply_rows(term->input.select_codes(scratch), term->scaled_weights, output, options);
      term->input.add_outlier_product(tile, term->weight.values.get_view(), output);
      options = {.accumulate = true};
    }
  }

  void compute_activations(Tile tile, const ActivationOutput& output) override {
    context_.is_int16_pass() ? Layer::compute_activations(tile, output)
                             : fp32_layer_->compute_activations(tile, output);
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    if (!context_.is_int16_pass()) {
      return fp32_layer_->accept_output_gradient(tile, gradient);
    }
    add_column_sums(gradient, bias_.get_gradient(tile));
    for (CenteredParameter* term : terms_) {
      Tile scratch = tile;
      const Int16Operand codes = scratch.pack_int16_operand(term->input.select_codes(scratch));
      const MatrixView sums = term->weight.gradient.get_sums(tile.get_chunk_index());
      add_int16_transposed_product(codes, gradient, sums, term->input.get_scales().data());
      term->input.add_outlier_gradient(tile, gradient, sums);
    }
  }

  void propagate_gradient(Tile /*tile*/, const SourceGradients& /*gradients*/) override {}

 private:
  const ModelContext& context_;
  std::vector<CenteredParameter*> terms_;
  VectorParameter& bias_;
  std::unique_ptr<Layer> fp32_layer_;
};

}  // namespace

std::unique_ptr<Layer> make_centered_linear(const ModelContext& context,
                                            std::vector<CenteredParameter*> terms,
                                            std::unique_ptr<Layer> fp32_layer) {
  return std::make_unique<CenteredLinear>(context, std::move(terms), std::move(fp32_layer));
}

}  // namespace halograph
