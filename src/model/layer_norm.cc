#include "model/layer_norm.h"

#include "kernels/elementwise.h"
#include "kernels/normalization.h"
#include "kernels/rows.h"
#include "model/layer_decorator.h"

namespace halograph {
namespace {

class LayerNorm final : public LayerDecorator {
 public:
  LayerNorm(const ModelContext& context, const LayerOptions& options, std::unique_ptr<Layer> inner,
            std::string_view name)
      : LayerDecorator(context, options, std::move(inner)),
        weight_(context.parameters.get_vector(fmt::format("{}.weight", name))),
        bias_(context.parameters.get_vector(fmt::format("{}.bias", name))),
        width_(weight_.layout.element_count),
        normalized_(ElementType::kFloat32, destinations_.get_count(), width_),
        inverse_deviations_(destinations_.get_count()) {}

  void compute_output(Tile tile, const MatrixView& output) override {
    inner_->compute_output(tile, output);
    normalize_rows(output, width_, &inverse_deviations_[tile.get_rows().begin]);
    if (context_.training_step) {
      copy_rows(output, normalized_.get_rows(tile.get_rows()));
    }
    multiply_and_add_elements(output, repeat_row(weight_.values), repeat_row(bias_.values), output);
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    apply_derivative(tile, gradient);
    inner_->accept_output_gradient(tile, gradient);
  }

 private:
  void apply_derivative(Tile tile, const MatrixView& gradient) {
    tile.prefetch_next_rows(normalized_);
    const MatrixView normalized = normalized_.get_rows(tile.get_rows());
    add_column_sums(gradient, bias_.get_gradient(tile));
    add_column_products(gradient, normalized, weight_.get_gradient(tile));
    multiply_elements(gradient, repeat_row(weight_.values), gradient);
    apply_normalization_derivative(normalized, width_, &inverse_deviations_[tile.get_rows().begin], gradient);
  }

  VectorParameter& weight_;
  VectorParameter& bias_;
  uint32_t width_;
  Matrix normalized_;
  LargeVector<float> inverse_deviations_;
};

}  // namespace

void append_layer_norm_tensors(std::string_view name, uint32_t width, std::vector<TensorSpec>& tensors) {
  tensors.push_back({fmt::format("{}.weight", name), {width}, 1, 1});
  tensors.push_back({fmt::format("{}.bias", name), {width}, 0, 0});
}

std::unique_ptr<Layer> add_layer_norm(const ModelContext& context, const LayerOptions& options,
                                      std::unique_ptr<Layer> layer, std::string_view name) {
  return std::make_unique<LayerNorm>(context, options, std::move(layer), name);
}

}  // namespace halograph
