#include "model/convolution_layers.h"

#include <array>
#include <optional>

#include "kernels/activated_product.h"
#include "kernels/rows.h"
#include "model/architecture.h"

namespace halograph {
namespace {

constexpr ElementType kFloat32 = ElementType::kFloat32;

class Convolution : public Layer {
 public:
  Convolution(const ConvolutionContext& context, const LayerOptions& options, LayerAggregations aggregations)
      : context_(context.model),
        layer_index_(options.index),
        input_(*options.input),
        aggregations_(aggregations),
        neighbor_weight_(get_linear(context.keys.neighbor_weight)),
        self_weight_(context.keys.self_weight.empty() ? nullptr : &get_linear(context.keys.self_weight)),
        bias_(context_.parameters.get_vector(format_layer_key(options.index, context.keys.bias))),
        input_width_(neighbor_weight_.layout.shape[1]),
        output_width_(neighbor_weight_.layout.shape[0]) {}

  const RowPlan* get_row_plan() const override { return aggregations_.plan; }

 protected:
  const Aggregation& get_aggregation() const {
    return context_.is_stale_pass ? aggregations_.stale : aggregations_.fresh;
  }

  bool has_rectified_own_rows() const { return self_weight_ != nullptr && self_weight_->has_hidden_input(); }

  bool is_int16() const { return input_.get_view().type == ElementType::kInt16; }

  // The last of `terms` has rectified rows.
  void multiply_hidden_rows(std::span<const ProductTerm> terms, const MatrixView& output,
                            const ProductOptions& options = {}) const {
    is_int16() ? multiply_rows(terms, output, options) : multiply_rectified_rows(terms, output, options);
  }

  // `own_rows` is unused without a self weight. With `activations`, whose values are `output`, it also writes
  // those.
  void multiply_by_weights(const MatrixView& aggregate, const MatrixView& own_rows, const MatrixView& output,
                           const ActivationOutput* activations = nullptr) const {
    const std::array<ProductTerm, 2> all_terms = {
        {{aggregate, &neighbor_weight_.get_forward()},
         {own_rows, self_weight_ ? &self_weight_->get_forward() : nullptr}}};
    const std::span terms = std::span(all_terms).first(self_weight_ ? 2 : 1);
    const float* bias = bias_.values.data();
    if (is_int16() || (has_rectified_own_rows() && can_skip_zeros(output.column_count))) {
      multiply_hidden_rows(terms, output, {.bias = bias});
      if (activations != nullptr) {
        write_activations(*activations);
      }
    } else if (activations != nullptr) {
      multiply_and_activate(terms, bias, *activations);
    } else {
      multiply_rows(terms, output, {.bias = bias});
    }
  }

  // The derivative of multiply_by_weights with respect to the weights and the bias.
  void add_weight_gradients(Tile tile, const MatrixView& gradient, const MatrixView& aggregate,
                            const MatrixView& own_rows) {
    add_column_sums(gradient, bias_.get_gradient(tile));
    if (is_int16()) {
      neighbor_weight_.add_gradient(tile, gradient, Tile(tile).pack_int16_operand(aggregate));
      if (self_weight_ != nullptr) {
        self_weight_->add_gradient(tile, gradient, Tile(tile).pack_int16_operand(own_rows));
      }
      return;
    }
    if (!neighbor_weight_.has_hidden_input()) {
      return add_gradient_products(tile, gradient, aggregate, self_weight_ ? &own_rows : nullptr);
    }
    const PackedMatrix packed_gradient = tile.pack_operand(gradient);
    neighbor_weight_.add_gradient(tile, packed_gradient, Tile(tile).pack_operand(aggregate));
    if (self_weight_ != nullptr) {
      self_weight_->add_gradient(tile, packed_gradient, Tile(tile).pack_operand(own_rows));
    }
  }

  // The gradients of both weights from one `left` operand; see LinearParameter::make_gradient_term. Without
  // `self_rows`, the self weight has none.
  void add_gradient_products(Tile tile, const MatrixView& left, const MatrixView& neighbor_rows,
                             const MatrixView* self_rows) {
    if (is_int16()) {
      const Int16Operand input = tile.pack_int16_operand(left);
      neighbor_weight_.add_gradient(tile, neighbor_rows, input);
      if (self_rows != nullptr) {
        self_weight_->add_gradient(tile, *self_rows, input);
      }
      return;
    }
    std::array<TransposedTerm, 2> terms = {
        neighbor_weight_.make_gradient_term(tile, tile.pack_operand(neighbor_rows))};
    if (self_rows != nullptr) {
      terms[1] = self_weight_->make_gradient_term(tile, tile.pack_operand(*self_rows));
    }
    add_transposed_products(tile.pack_operand(left), std::span(terms).first(self_rows != nullptr ? 2 : 1));
  }

  const ModelContext& context_;
  int layer_index_;
  const Matrix& input_;
  LayerAggregations aggregations_;
  LinearParameter& neighbor_weight_;
  LinearParameter* self_weight_;
  VectorParameter& bias_;
  uint32_t input_width_;
  uint32_t output_width_;

 private:
  LinearParameter& get_linear(std::string_view name) const {
    const bool is_hidden = has_hidden_input(context_.spec, layer_index_);
    LinearParameter& linear = context_.parameters.get_linear(format_layer_key(layer_index_, name), is_hidden);
    linear.has_pass_type = is_hidden;
    return linear;
  }
};

// The first layer. The aggregate of the features never changes, so a step reads no edges.
class InputConvolution final : public Convolution {
 public:
  InputConvolution(const ConvolutionContext& context, const LayerOptions& options,
                   LayerAggregations aggregations, const Matrix& aggregate)
      : Convolution(context, options, aggregations), aggregate_(aggregate) {}

  bool is_input_precomputed() const override { return true; }

  void compute_output(Tile tile, const MatrixView& output) override {
    multiply_inputs(tile, output, nullptr);
  }

  void compute_activations(Tile tile, const ActivationOutput& output) override {
    multiply_inputs(tile, output.values, &output);
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    prefetch_inputs(tile);
    const MatrixView aggregate = select_rows(tile, aggregate_);
    const MatrixView own_rows = select_rows(tile, input_);
    add_weight_gradients(tile, gradient, aggregate, own_rows);
  }

  void propagate_gradient(Tile /*tile*/, const SourceGradients& /*gradients*/) override {}

 private:
  void multiply_inputs(Tile tile, const MatrixView& output, const ActivationOutput* activations) const {
    prefetch_inputs(tile);
    const MatrixView aggregate = select_rows(tile, aggregate_);
    multiply_by_weights(aggregate, select_rows(tile, input_), output, activations);
  }

  void prefetch_inputs(const Tile& tile) const {
    if (!get_aggregation().has_training_rows()) {
      tile.prefetch_next_rows(aggregate_);
      if (self_weight_ != nullptr) {
        tile.prefetch_next_rows(input_);
      }
    }
  }

  MatrixView select_rows(Tile& tile, const Matrix& rows) const {
    return get_aggregation().select_own_rows(tile, rows, tile.allocate_rows(kFloat32, input_width_));
  }

  const Matrix& aggregate_;
};

// Stores only the output gradient G, and derives all other gradients from G and A'G on the source side.
// The forward pass aggregates the input or, with `transforms_first`, its product with the neighbor weight.
class SourceSideConvolution final : public Convolution {
 public:
  SourceSideConvolution(const ConvolutionContext& context, const LayerOptions& options,
                        LayerAggregations aggregations, bool transforms_first)
      : Convolution(context, options, aggregations),
        transforms_first_(transforms_first),
        messages_(kFloat32, transforms_first ? input_.get_view().row_count : 0, output_width_),
        own_gradients_(kFloat32, options.reusable_output ? 0 : aggregations.stale.get_gradient_row_count(),
                       output_width_),
        gradients_(options.reusable_output ? *options.reusable_output : own_gradients_) {}

  bool has_message_pass() const override { return transforms_first_; }
  uint32_t get_message_width() const override { return transforms_first_ ? output_width_ : 0; }
  const Matrix* get_messages() const override { return transforms_first_ ? &messages_ : nullptr; }

  void compute_messages(Tile tile, const MatrixView& input_rows) override {
    if (transforms_first_) {
      const bool bypasses_cache = context_.scheduler.should_bypass_cache(messages_);
      if (!bypasses_cache || is_int16()) {
        tile.prefetch_next_rows(messages_);
      }
      multiply_rows(input_rows, neighbor_weight_.get_forward(), messages_.get_rows(tile.get_rows()),
                    {.bypasses_cache = bypasses_cache});
    }
  }

  void compute_output(Tile tile, const MatrixView& output) override {
    if (!transforms_first_) {
      return aggregate_and_multiply(tile, output, nullptr);
    }
    get_aggregation().aggregate_rows(tile, messages_, output);
    if (self_weight_ != nullptr) {
      get_aggregation().prefetch_own_rows(tile, input_);
    }
    const ProductTerm term{select_own_rows(tile), self_weight_ ? &self_weight_->get_forward() : nullptr};
    multiply_rows({&term, self_weight_ ? 1U : 0U}, output, {.bias = bias_.values.data(), .accumulate = true});
  }

  void compute_activations(Tile tile, const ActivationOutput& output) override {
    transforms_first_ ? Layer::compute_activations(tile, output)
                      : aggregate_and_multiply(tile, output.values, &output);
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    add_column_sums(gradient, bias_.get_gradient(tile));
    get_aggregation().store_gradient(tile, gradient, gradients_);
    if (has_sparse_self_term()) {
      tile.prefetch_next_rows(gradients_);
      const PackedMatrix own_rows = tile.pack_operand(select_own_rows(tile));
      self_weight_->add_gradient(tile, Tile(tile).pack_operand(gradient), own_rows);
    }
  }

  bool keeps_output_gradient() const override { return !aggregations_.stale.has_training_rows(); }

  void load_output_gradient(const Tile& tile, const MatrixView& gradient) const override {
    get_aggregation().load_gradient(tile, gradients_, gradient);
  }

  void compute_message_gradient(Tile tile, const MatrixView& gradient) override {
    get_aggregation().aggregate_gradient(tile, gradients_, gradient);
  }

  void propagate_gradient(Tile tile, const SourceGradients& gradients) override {
    const bool is_owned = tile.get_rows().begin < context_.owned_count;
    const bool has_self_term = self_weight_ != nullptr && is_owned && !has_sparse_self_term();
    const MatrixView message_gradient = tile.allocate_rows(kFloat32, output_width_);
    const MatrixView own_gradient = tile.allocate_rows(kFloat32, has_self_term ? output_width_ : 0);
    compute_message_gradient(tile, message_gradient);
    if (gradients.remote_messages) {
      copy_rows(*gradients.remote_messages, message_gradient, {.accumulate = true});
    }
    if (has_self_term) {
      get_aggregation().load_gradient(tile, gradients_, own_gradient);
    }
    add_gradient_products(tile, input_.get_rows(tile.get_rows()), message_gradient,
                          has_self_term ? &own_gradient : nullptr);
    if (gradients.input) {
      const bool has_own_codes = has_self_term && gradients_.get_view().type == ElementType::kInt16;
      const std::array<ProductTerm, 2> terms = {
          {{message_gradient, &neighbor_weight_.get_backward()},
           {has_own_codes ? get_aggregation().select_gradient_codes(tile, gradients_) : own_gradient,
            has_self_term ? &self_weight_->get_backward() : nullptr}}};
      has_self_term ? multiply_hidden_rows(terms, *gradients.input)
                    : multiply_rows(std::span(terms).first(1), *gradients.input);
      if (is_owned && has_sparse_self_term()) {
        add_sparse_self_term(tile, *gradients.input);
      }
    }
  }

 private:
  void aggregate_and_multiply(Tile tile, const MatrixView& output,
                              const ActivationOutput* activations) const {
    const MatrixView aggregate = tile.allocate_rows(kFloat32, input_width_);
    get_aggregation().aggregate_rows(tile, input_, aggregate);
    multiply_by_weights(aggregate, select_own_rows(tile), output, activations);
  }

  // Whether only some owned rows are destinations. The products of the self weight then skip the others.
  bool has_sparse_self_term() const {
    return self_weight_ != nullptr && get_aggregation().get_destination_count() != context_.owned_count;
  }

  void add_sparse_self_term(const Tile& tile, const MatrixView& input_gradient) const {
    Tile destinations = get_aggregation().select_destinations(tile);
    const MatrixView gradient = destinations.allocate_rows(kFloat32, output_width_);
    const MatrixView product = destinations.allocate_rows(kFloat32, input_width_);
    get_aggregation().load_gradient(destinations, gradients_, gradient);
    multiply_rows(gradient, self_weight_->get_backward(), product);
    get_aggregation().add_own_rows(tile, product, input_gradient);
  }

  MatrixView select_own_rows(Tile& tile) const {
    return self_weight_
               ? get_aggregation().select_own_rows(tile, input_, tile.allocate_rows(kFloat32, input_width_))
               : MatrixView();
  }

  bool transforms_first_;
  Matrix messages_;
  Matrix own_gradients_;
  const Matrix& gradients_;
};

// An output layer with few destinations. All dense products run on the destination side, so the sources
// only aggregate finished input gradients.
class DestinationSideConvolution final : public Convolution {
 public:
  DestinationSideConvolution(const ConvolutionContext& context, const LayerOptions& options,
                             LayerAggregations aggregations)
      : Convolution(context, options, aggregations),
        aggregates_(context_.make_pass_matrix(aggregations.stale.get_gradient_row_count(), input_width_)),
        own_rows_(context_.make_pass_matrix(self_weight_ ? aggregations.stale.get_gradient_row_count() : 0,
                                            input_width_)) {}

  void compute_output(Tile tile, const MatrixView& output) override {
    tile.prefetch_next_rows(aggregates_);
    tile.prefetch_next_rows(own_rows_);
    const MatrixView aggregate = tile.select_fp32_buffer(get_aggregate(tile));
    get_aggregation().aggregate_rows(tile, input_, aggregate);
    store_buffer(aggregate, get_aggregate(tile));
    if (self_weight_ != nullptr) {
      get_aggregation().copy_own_rows(tile, input_, get_own_rows(tile));
    }
    multiply_by_weights(get_aggregate(tile), get_own_rows(tile), output);
  }

  // Replaces the stored aggregates and own rows with their gradients.
  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    add_weight_gradients(tile, gradient, get_aggregate(tile), get_own_rows(tile));
    const MatrixView product = tile.allocate_rows(kFloat32, input_width_);
    multiply_rows(gradient, neighbor_weight_.get_backward(), product);
    get_aggregation().store_gradient(tile, product, aggregates_);
    if (self_weight_ != nullptr) {
      const MatrixView own_gradient = is_int16() ? product : get_own_rows(tile);
      multiply_rows(gradient, self_weight_->get_backward(), own_gradient);
      store_buffer(own_gradient, get_own_rows(tile));
    }
  }

  void propagate_gradient(Tile tile, const SourceGradients& gradients) override {
    if (!gradients.input) {
      return;
    }
    get_aggregation().aggregate_gradient(tile, aggregates_, *gradients.input);
    if (self_weight_ != nullptr && tile.get_rows().begin < context_.owned_count) {
      const Tile destinations = get_aggregation().select_destinations(tile);
      destinations.prefetch_next_rows(own_rows_);
      get_aggregation().add_own_rows(tile, get_own_rows(destinations), *gradients.input);
    }
  }

 private:
  MatrixView get_aggregate(const Tile& tile) const { return aggregates_.get_rows(tile.get_rows()); }
  MatrixView get_own_rows(const Tile& tile) const {
    return self_weight_ ? own_rows_.get_rows(tile.get_rows()) : MatrixView();
  }

  Matrix aggregates_;
  Matrix own_rows_;
};

}  // namespace

std::unique_ptr<Layer> make_input_convolution(const ConvolutionContext& context, const LayerOptions& options,
                                              LayerAggregations aggregations, const Matrix& aggregate) {
  return std::make_unique<InputConvolution>(context, options, aggregations, aggregate);
}

std::unique_ptr<Layer> make_source_side_convolution(const ConvolutionContext& context,
                                                    const LayerOptions& options,
                                                    LayerAggregations aggregations, bool transforms_first) {
  return std::make_unique<SourceSideConvolution>(context, options, aggregations, transforms_first);
}

std::unique_ptr<Layer> make_destination_side_convolution(const ConvolutionContext& context,
                                                         const LayerOptions& options,
                                                         LayerAggregations aggregations) {
  return std::make_unique<DestinationSideConvolution>(context, options, aggregations);
}

}  // namespace halograph
