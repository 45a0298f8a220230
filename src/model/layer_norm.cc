#include "model/layer_norm.h"

#include "kernels/normalization.h"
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
        own_normalized_(ElementType::kFloat32, options.normalized_output ? 0 : destinations_.get_count(),
                        width_),
        normalized_(options.normalized_output ? *options.normalized_output : own_normalized_),
        inverse_deviations_(destinations_.get_count()) {}

  void compute_output(Tile tile, const MatrixView& output) override {
    inner_->compute_output(tile, output);
    NormalizedRows normalized;
    if (context_.training_step && normalized_.get_view().data != nullptr) {
      normalized = {normalized_.get_view().get_row(tile.get_rows().begin),
                    context_.scheduler.should_bypass_cache(normalized_)};
    }
    tile.prefetch_next_values(inverse_deviations_);
    normalize_rows(output, width_, &inverse_deviations_[tile.get_rows().begin],
                   {weight_.values.data(), bias_.values.data()}, normalized);
  }

  void restore_activations(Tile tile, const ActivationOutput& output) override {
    tile.prefetch_next_rows(normalized_);
    apply_affine_map(normalized_.get_rows(tile.get_rows()), {weight_.values.data(), bias_.values.data()},
                     output.values);
    write_activations(output);
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    apply_derivative(tile, gradient);
    inner_->accept_output_gradient(tile, gradient);
  }

 private:
  void apply_derivative(Tile tile, const MatrixView& gradient) {
    tile.prefetch_next_rows(normalized_);
    tile.prefetch_next_values(inverse_deviations_);
    apply_normalization_derivative(
        normalized_.get_rows(tile.get_rows()), width_, &inverse_deviations_[tile.get_rows().begin], gradient,
        {weight_.values.data(), bias_.values.data(), weight_.get_gradient(tile), bias_.get_gradient(tile)});
  }

  VectorParameter& weight_;
  VectorParameter& bias_;
  uint32_t width_;
  Matrix own_normalized_;
  const Matrix& normalized_;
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
