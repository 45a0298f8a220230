#include "model/input_projection.h"

#include <optional>

#include "kernels/activation.h"
#include "kernels/rows.h"
#include "kernels/sparse_features.h"
#include "model/architecture.h"
#include "model/source_transform.h"

namespace halograph {
namespace {

class InputProjection final : public Layer {
 public:
  // `activations` is the input of `inner`.
  InputProjection(const ModelContext& context, const CsrMatrix* sparse_features, const Matrix& activations,
                  std::unique_ptr<Layer> inner)
      : context_(context),
        transform_(context, fmt::format("{}.weight", kInputProjectionName), context.features,
                   sparse_features),
        bias_(context.parameters.get_vector(fmt::format("{}.bias", kInputProjectionName))),
        activations_(activations),
        inner_(std::move(inner)) {}

  void compute_messages(Tile tile, const MatrixView& input_rows) override {
    project_features(tile, input_rows);
    inner_->compute_messages(tile, activations_.get_rows(tile.get_rows()));
  }

  void compute_output(Tile tile, const MatrixView& output) override { inner_->compute_output(tile, output); }

  void restore_activations(Tile tile, const ActivationOutput& output) override {
    inner_->restore_activations(tile, output);
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    inner_->accept_output_gradient(tile, gradient);
  }

  void propagate_gradient(Tile tile, const SourceGradients& /*gradients*/) override {
    const MatrixView gradient = tile.allocate_rows(ElementType::kFloat32, context_.spec.config.hidden);
    inner_->propagate_gradient(tile, {.input = gradient});
    apply_activation_derivative(make_dropout(), activations_.get_rows(tile.get_rows()), gradient);
    add_column_sums(gradient, bias_.get_gradient(tile));
    transform_.propagate_gradient(tile, gradient, /*input_gradient=*/std::nullopt);
  }

  const Matrix* get_aggregated_rows(const Matrix* /*input*/) const override { return &activations_; }
  std::vector<const Matrix*> list_dense_inputs() const override { return inner_->list_dense_inputs(); }

 private:
  Dropout make_dropout() const {
    return context_.training_step
               ? make_hidden_dropout(context_.spec, *context_.training_step, kInputProjectionIndex)
               : Dropout();
  }

  void project_features(Tile tile, const MatrixView& features) const {
    const RowRange rows = tile.get_rows();
    const MatrixView values = tile.allocate_rows(ElementType::kFloat32, context_.spec.config.hidden);
    tile.prefetch_next_rows(activations_);
    transform_.compute_product(tile, features, values);
    multiply_rows({}, values, {.bias = bias_.values.data(), .accumulate = true});
    apply_relu_and_dropout(values, make_dropout(), &context_.input_node_ids[rows.begin],
                           activations_.get_rows(rows));
  }

  const ModelContext& context_;
  SourceTransform transform_;
  VectorParameter& bias_;
  const Matrix& activations_;
  std::unique_ptr<Layer> inner_;
};

class InputProjectionFactory final : public LayerFactory {
 public:
  InputProjectionFactory(const ModelContext& context, std::unique_ptr<LayerFactory> inner)
      : context_(context),
        sparse_features_(compress_if_sparse(context.features.get_view())),
        activations_(ElementType::kFloat32, context.owned_count + context.halo_count,
                     context.spec.config.hidden),
        inner_(std::move(inner)) {}

  std::unique_ptr<Layer> make_layer(const LayerOptions& options) override {
    if (options.index > 0) {
      return inner_->make_layer(options);
    }
    LayerOptions inner_options = options;
    inner_options.input = &activations_;
    return std::make_unique<InputProjection>(context_, sparse_features_ ? &*sparse_features_ : nullptr,
                                             activations_, inner_->make_layer(inner_options));
  }

 private:
  const ModelContext& context_;
  std::optional<CsrMatrix> sparse_features_;
  Matrix activations_;
  std::unique_ptr<LayerFactory> inner_;
};

}  // namespace

std::unique_ptr<LayerFactory> add_input_projection(const ModelContext& context,
                                                   std::unique_ptr<LayerFactory> factory) {
  return std::make_unique<InputProjectionFactory>(context, std::move(factory));
}

}  // namespace halograph
