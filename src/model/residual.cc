#include "model/residual.h"

#include "kernels/rows.h"
#include "model/architecture.h"
#include "model/layer_decorator.h"

namespace halograph {
namespace {

class Residual final : public LayerDecorator {
 public:
  Residual(const ModelContext& context, const LayerOptions& options, std::unique_ptr<Layer> inner,
           const std::string& weight_key)
      : LayerDecorator(context, options, std::move(inner)),
        input_(*options.input),
        has_input_gradient_(has_hidden_input(context.spec, options.index)),
        weight_(weight_key.empty() ? nullptr
                                   : &context.parameters.get_linear(weight_key, has_input_gradient_)),
        input_gradients_(ElementType::kFloat32, has_input_gradient_ ? destinations_.get_count() : 0,
                         input_.get_view().column_count) {}

  void compute_output(Tile tile, const MatrixView& output) override {
    inner_->compute_output(tile, output);
    const MatrixView own_rows = destinations_.select_rows(tile, input_);
    if (weight_ != nullptr) {
      multiply_rows(own_rows, weight_->get_forward(), output, {.accumulate = true});
    } else {
      copy_rows(own_rows, output, {.accumulate = true});
    }
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    if (weight_ != nullptr) {
      add_weight_gradient(tile, gradient);
    }
    if (has_input_gradient_) {
      tile.prefetch_next_rows(input_gradients_);
      compute_input_gradient(gradient, input_gradients_.get_rows(tile.get_rows()));
    }
    inner_->accept_output_gradient(tile, gradient);
  }

  void propagate_gradient(Tile tile, const SourceGradients& gradients) override {
    inner_->propagate_gradient(tile, gradients);
    if (gradients.input) {
      destinations_.add_rows_to_sources(tile, input_gradients_, *gradients.input);
    }
  }

 private:
  void add_weight_gradient(Tile tile, const MatrixView& gradient) {
    const MatrixView own_rows = destinations_.select_rows(tile, input_);
    const PackedMatrix packed_gradient = tile.pack_operand(gradient);
    weight_->add_gradient(tile, packed_gradient, Tile(tile).pack_operand(own_rows));
  }

  void compute_input_gradient(const MatrixView& gradient, const MatrixView& output) const {
    if (weight_ != nullptr) {
      multiply_rows(gradient, weight_->get_backward(), output);
    } else {
      copy_rows(gradient, output);
    }
  }

  const Matrix& input_;
  bool has_input_gradient_;
  LinearParameter* weight_;
  Matrix input_gradients_;  // per destination
};

}  // namespace

std::unique_ptr<Layer> add_residual(const ModelContext& context, const LayerOptions& options,
                                    std::unique_ptr<Layer> layer, const std::string& weight_key) {
  return std::make_unique<Residual>(context, options, std::move(layer), weight_key);
}

}  // namespace halograph
