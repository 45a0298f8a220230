#include "model/dense_layer.h"

#include "kernels/activation.h"
#include "kernels/rows.h"
#include "model/exchange_point.h"
#include "model/layer_decorator.h"

namespace halograph {
namespace {

class DenseLayer final : public LayerDecorator {
 public:
  DenseLayer(const ModelContext& context, const LayerOptions& options, std::unique_ptr<Layer> inner,
             std::string_view name, bool is_head)
      : LayerDecorator(context, options, std::move(inner)),
        layer_index_(options.index),
        is_head_(is_head),
        weight_(context.parameters.get_linear(fmt::format("{}.weight", name), /*needs_input_gradient=*/true)),
        bias_(context.parameters.get_vector(fmt::format("{}.bias", name))),
        input_width_(weight_.layout.shape[1]),
        activations_(ElementType::kFloat32, destinations_.get_count(), input_width_) {}

  void compute_output(Tile tile, const MatrixView& output) override {
    const MatrixView values = tile.allocate_rows(ElementType::kFloat32, input_width_);
    const MatrixView activations = destinations_.get_saved_rows(tile, activations_);
    const InputNodeId* nodes = destinations_.select_nodes(tile);
    inner_->compute_activations(tile, {values, make_dropout(), nodes, activations});
    if (is_head_ && context_.head_embeddings != nullptr) {
      export_rows(activations, tile.get_rows().begin, input_width_, *context_.head_embeddings);
    }
    multiply_rectified_rows(std::array{ProductTerm{activations, &weight_.get_forward()}}, output,
                            {.bias = bias_.values.data()});
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    const MatrixView input_gradient = tile.allocate_rows(ElementType::kFloat32, input_width_);
    compute_input_gradient(tile, gradient, input_gradient);
    inner_->accept_output_gradient(tile, input_gradient);
  }

  std::vector<const Matrix*> list_dense_inputs() const override {
    std::vector<const Matrix*> inputs = inner_->list_dense_inputs();
    inputs.push_back(&activations_);
    return inputs;
  }

 private:
  Dropout make_dropout() const {
    return is_head_ && context_.training_step
               ? make_hidden_dropout(context_.spec, *context_.training_step, layer_index_)
               : Dropout();
  }

  void compute_input_gradient(Tile tile, const MatrixView& gradient, const MatrixView& input_gradient) {
    tile.prefetch_next_rows(activations_);
    add_column_sums(gradient, bias_.get_gradient(tile));
    const MatrixView activations = activations_.get_rows(tile.get_rows());
    const PackedMatrix packed_gradient = tile.pack_operand(gradient);
    weight_.add_gradient(tile, packed_gradient, Tile(tile).pack_operand(activations));
    multiply_rows(gradient, weight_.get_backward(), input_gradient);
    apply_activation_derivative(make_dropout(), activations, input_gradient);
  }

  int layer_index_;
  bool is_head_;
  LinearParameter& weight_;
  VectorParameter& bias_;
  uint32_t input_width_;
  Matrix activations_;
};

}  // namespace

void append_dense_tensors(std::string_view name, uint32_t input_width, uint32_t output_width,
                          std::vector<TensorSpec>& tensors) {
  tensors.push_back(
      make_linear_tensor(fmt::format("{}.weight", name), {output_width, input_width}, input_width));
  tensors.push_back(make_linear_tensor(fmt::format("{}.bias", name), {output_width}, input_width));
}

std::unique_ptr<Layer> add_dense_layer(const ModelContext& context, const LayerOptions& options,
                                       std::unique_ptr<Layer> layer, std::string_view name, bool is_head) {
  return std::make_unique<DenseLayer>(context, options, std::move(layer), name, is_head);
}

}  // namespace halograph
