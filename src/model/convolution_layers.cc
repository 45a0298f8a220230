#include "model/convolution_layers.h"

#include <algorithm>
#include <bit>
#include <optional>

#include "common/random.h"
#include "kernels/quantization.h"
#include "kernels/rows.h"
#include "model/architecture.h"
#include "model/scale_predictor.h"

namespace halograph {
namespace {

// The stochastic roundings of one layer, each with its own random numbers.
enum class RoundedRows : uint8_t { kOutputGradient, kStoredGradient, kStoredOwnGradient, kMessageGradient };

class Convolution : public Layer {
 public:
  Convolution(const ConvolutionContext& context, const LayerOptions& options, LayerAggregations aggregations)
      : context_(context.model),
        layer_index_(options.index),
        is_quantized_(context.is_quantized),
        max_gain_(context.max_gain),
        input_(*options.input),
        aggregations_(aggregations),
        neighbor_weight_(get_linear(context.keys.neighbor_weight)),
        self_weight_(context.keys.self_weight.empty() ? nullptr : &get_linear(context.keys.self_weight)),
        bias_(context_.parameters.get_vector(format_layer_key(options.index, context.keys.bias))),
        product_type_(get_product_type(input_.get_view().type)),
        gradient_type_(is_quantized_ ? ElementType::kInt8 : context_.element_type),
        input_width_(neighbor_weight_.layout.shape[1]),
        output_width_(neighbor_weight_.layout.shape[0]) {
    if (is_quantized_ && self_weight_ != nullptr) {
      self_weight_->first_term = &neighbor_weight_;
    }
  }

  const RowPlan* get_row_plan() const override { return aggregations_.plan; }

 protected:
  const Aggregation& get_aggregation() const {
    return context_.is_stale_pass ? aggregations_.stale : aggregations_.fresh;
  }

  // `own_rows` is unused without a self weight.
  DeferredProduct make_output_product(const Tile& tile, const MatrixView& aggregate,
                                      const MatrixView& own_rows) const {
    return {{{{aggregate, &neighbor_weight_.get_forward(tile)},
              {own_rows, self_weight_ ? &self_weight_->get_forward(tile) : nullptr}}},
            bias_.values.data()};
  }

  // Writes the tile's aggregate of the input to `output`, and returns that with its scale.
  MatrixView aggregate_input(const Tile& tile, MatrixView output) const {
    output.scale = input_.get_view().scale * max_gain_;
    get_aggregation().aggregate_rows(tile, input_, output);
    return output;
  }

  uint64_t make_rounding_key(const Tile& tile, RoundedRows rows) const {
    return hash_keys(context_.spec.config.seed, context_.training_step.value_or(0), layer_index_, rows,
                     context_.input_node_ids[0], tile.get_rows().begin);
  }

  // Converts the fp32 `gradient` into `operand`, and returns that with its scale.
  MatrixView quantize_gradient(const Tile& tile, const MatrixView& gradient, RoundedRows rows,
                               MatrixView operand) const {
    operand.scale = compute_scale(find_value_range(gradient).max_magnitude, get_max_right_operand());
    quantize_rows(gradient, nullptr, make_rounding_key(tile, rows), operand);
    return operand;
  }

  // The fp32 `gradient` of the output as an operand of products.
  MatrixView convert_gradient(Tile& tile, const MatrixView& gradient) const {
    return is_quantized_ ? quantize_gradient(tile, gradient, RoundedRows::kOutputGradient,
                                             tile.allocate_rows(gradient_type_, output_width_))
                         : tile.convert_rows(gradient, product_type_);
  }

  // The derivative of make_output_product with respect to the weights. `gradient` comes from
  // convert_gradient. Returns it as a right operand, which is valid until the next allocation from `tile`.
  PackedMatrix add_weight_gradients(Tile tile, const MatrixView& gradient, const MatrixView& aggregate,
                                    const MatrixView& own_rows) {
    const PackedMatrix packed_gradient = tile.pack_operand(gradient, OperandSide::kRight);
    neighbor_weight_.add_gradient(tile, packed_gradient, Tile(tile).pack_operand(aggregate));
    if (self_weight_ != nullptr) {
      self_weight_->add_gradient(tile, packed_gradient, Tile(tile).pack_operand(own_rows));
    }
    return packed_gradient;
  }

  const ModelContext& context_;
  int layer_index_;
  bool is_quantized_;
  float max_gain_;
  const Matrix& input_;
  LayerAggregations aggregations_;
  LinearParameter& neighbor_weight_;
  LinearParameter* self_weight_;
  VectorParameter& bias_;
  ElementType product_type_;   // of input rows that only a product reads
  ElementType gradient_type_;  // of stored gradients
  uint32_t input_width_;
  uint32_t output_width_;

 private:
  LinearParameter& get_linear(std::string_view name) const {
    return context_.parameters.get_linear(format_layer_key(layer_index_, name),
                                          has_hidden_input(context_.spec, layer_index_), is_quantized_);
  }
};

// The first layer. The aggregate of the features never changes, so a step reads no edges.
class InputConvolution final : public Convolution {
 public:
  InputConvolution(const ConvolutionContext& context, const LayerOptions& options,
                   LayerAggregations aggregations, const Matrix& aggregate)
      : Convolution(context, options, aggregations), aggregate_(aggregate) {}

  // For quantized inputs. The scales must outlive the layer.
  void set_column_scales(std::span<const float> aggregate_scales, std::span<const float> feature_scales) {
    neighbor_weight_.input_scales = aggregate_scales;
    if (self_weight_ != nullptr) {
      self_weight_->input_scales = feature_scales;
    }
  }

  bool is_input_precomputed() const override { return true; }

  void compute_output(Tile tile, const MatrixView& output) override {
    prepare_output(tile).compute_values(output);
  }

  std::optional<DeferredProduct> defer_output(Tile& tile) override {
    return is_quantized_ ? std::optional(prepare_output(tile)) : std::nullopt;
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    prefetch_inputs(tile);
    add_column_sums(gradient, bias_.get_gradient(tile));
    const MatrixView converted_gradient = convert_gradient(tile, gradient);
    gradient_scales_.restart_prediction(tile, converted_gradient.scale);
    multiply_by_inputs(tile, converted_gradient);
  }

  bool accept_deferred_gradient(Tile tile, const DeferredProduct& product, const Dropout& dropout,
                                const MatrixView& activations) override {
    prefetch_inputs(tile);
    GradientOutput output{dropout, activations, make_rounding_key(tile, RoundedRows::kOutputGradient),
                          tile.allocate_rows(ElementType::kInt8, output_width_)};
    output.rows.scale = gradient_scales_.get_scale(tile);
    if (!(output.rows.scale > 0) || !multiply_and_quantize_gradient(product.get_terms(), output) ||
        !gradient_scales_.accept_tile(tile, output.rows.scale, find_max_multiple(output.rows))) {
      return false;
    }
    add_column_sums(multiply_by_inputs(tile, output.rows), bias_.get_gradient(tile));
    return true;
  }

  void propagate_gradient(Tile /*tile*/, const SourceGradients& /*gradients*/) override {}

 private:
  DeferredProduct prepare_output(Tile& tile) const {
    prefetch_inputs(tile);
    return make_output_product(tile, select_rows(tile, aggregate_), select_rows(tile, input_));
  }

  PackedMatrix multiply_by_inputs(Tile tile, const MatrixView& converted_gradient) {
    const MatrixView aggregate = select_rows(tile, aggregate_);
    const MatrixView own_rows = select_rows(tile, input_);
    return add_weight_gradients(tile, converted_gradient, aggregate, own_rows);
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
    return get_aggregation().select_own_rows(tile, rows, tile.allocate_rows(product_type_, input_width_));
  }

  const Matrix& aggregate_;
  ScalePredictor gradient_scales_{context_.scheduler};
};

// Stores only the output gradient G, and derives all other gradients from G and A'G on the source side.
// The forward pass aggregates the input or, with `transforms_first`, its product with the neighbor weight.
class SourceSideConvolution final : public Convolution {
 public:
  SourceSideConvolution(const ConvolutionContext& context, const LayerOptions& options,
                        LayerAggregations aggregations, bool transforms_first)
      : Convolution(context, options, aggregations),
        transforms_first_(transforms_first),
        messages_(context_.element_type, transforms_first ? input_.get_view().row_count : 0, output_width_),
        gradients_(options.reusable_output
                       ? options.reusable_output->share_memory(gradient_type_)
                       : Matrix(gradient_type_, aggregations.stale.get_gradient_row_count(), output_width_),
                   context_.scheduler) {}

  uint32_t get_message_width() const override { return transforms_first_ ? output_width_ : 0; }
  const Matrix* get_messages() const override { return transforms_first_ ? &messages_ : nullptr; }

  void compute_messages(Tile tile, const MatrixView& input_rows) override {
    if (transforms_first_) {
      const MatrixView product = tile.allocate_rows(ElementType::kFloat32, output_width_);
      multiply_rows(input_rows, neighbor_weight_.get_forward(tile), product);
      copy_rows(product, messages_.get_rows(tile.get_rows()));
    }
  }

  void compute_output(Tile tile, const MatrixView& output) override {
    if (!transforms_first_) {
      return prepare_output(tile).compute_values(output);
    }
    get_aggregation().aggregate_rows(tile, messages_, output);
    const ProductTerm term{select_own_rows(tile), self_weight_ ? &self_weight_->get_forward(tile) : nullptr};
    multiply_rows({&term, self_weight_ ? 1U : 0U}, output, {.bias = bias_.values.data(), .accumulate = true});
  }

  std::optional<DeferredProduct> defer_output(Tile& tile) override {
    return is_quantized_ && !transforms_first_ ? std::optional(prepare_output(tile)) : std::nullopt;
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    add_column_sums(gradient, bias_.get_gradient(tile));
    get_aggregation().store_gradient(tile, gradient, make_rounding_key(tile, RoundedRows::kStoredGradient),
                                     gradients_);
  }

  void finish_output_gradient() override { gradients_.finish_pass(); }

  void compute_message_gradient(Tile tile, const MatrixView& gradient) override {
    get_aggregation().aggregate_gradient(tile, gradients_.get_matrix(), gradient);
  }

  void propagate_gradient(Tile tile, const SourceGradients& gradients) override {
    const DeferredProduct product = prepare_input_gradient(tile, gradients.remote_messages);
    if (gradients.input) {
      product.compute_values(*gradients.input);
    }
  }

  std::optional<DeferredProduct> defer_input_gradient(Tile& tile) override {
    return is_quantized_ ? std::optional(prepare_input_gradient(tile, std::nullopt)) : std::nullopt;
  }

 private:
  MatrixView select_own_rows(Tile& tile) const {
    return self_weight_ ? get_aggregation().select_own_rows(tile, input_,
                                                            tile.allocate_rows(product_type_, input_width_))
                        : MatrixView();
  }

  DeferredProduct prepare_output(Tile& tile) const {
    const MatrixView aggregate = aggregate_input(tile, tile.allocate_rows(product_type_, input_width_));
    return make_output_product(tile, aggregate, select_own_rows(tile));
  }

  // Also adds the gradients of the weights.
  DeferredProduct prepare_input_gradient(Tile& tile, const std::optional<MatrixView>& remote_messages) {
    const bool has_self_term = self_weight_ != nullptr && tile.get_rows().begin < context_.owned_count;
    MatrixView message_gradient = tile.allocate_rows(get_product_type(gradient_type_), output_width_);
    MatrixView own_gradient = tile.allocate_rows(message_gradient.type, has_self_term ? output_width_ : 0);
    if (remote_messages || !try_predicted_scale(tile, message_gradient, own_gradient)) {
      compute_operands(tile, remote_messages, message_gradient, own_gradient);
      if (is_quantized_ && !get_aggregation().has_hub(tile)) {
        operand_scales_.restart_prediction(
            tile, std::max(message_gradient.scale, has_self_term ? own_gradient.scale : 0));
      }
    }
    Tile scratch = tile;
    const PackedMatrix input = scratch.pack_operand(input_.get_rows(tile.get_rows()));
    neighbor_weight_.add_gradient(tile, Tile(scratch).pack_operand(message_gradient, OperandSide::kRight),
                                  input);
    if (has_self_term) {
      self_weight_->add_gradient(tile, Tile(scratch).pack_operand(own_gradient, OperandSide::kRight), input);
    }
    return {{{{message_gradient, &neighbor_weight_.get_backward(tile)},
              {own_gradient, has_self_term ? &self_weight_->get_backward(tile) : nullptr}}}};
  }

  // Writes A'G to `message_gradient`, and G to `own_gradient` unless that has no columns.
  void compute_operands(Tile tile, const std::optional<MatrixView>& remote_messages,
                        MatrixView& message_gradient, MatrixView& own_gradient) {
    const MatrixView rows =
        is_quantized_ ? tile.allocate_rows(ElementType::kFloat32, output_width_) : message_gradient;
    compute_message_gradient(tile, rows);
    if (remote_messages) {
      copy_rows(*remote_messages, rows, {.accumulate = true});
    }
    if (is_quantized_) {
      message_gradient = quantize_gradient(tile, rows, RoundedRows::kMessageGradient, message_gradient);
    }
    if (own_gradient.column_count == 0) {
      return;
    }
    get_aggregation().load_own_gradient(tile, gradients_.get_matrix(), is_quantized_ ? rows : own_gradient);
    if (is_quantized_) {
      own_gradient = quantize_gradient(tile, rows, RoundedRows::kOutputGradient, own_gradient);
    }
  }

  // The same without fp32 rows in between, and at one scale. Returns whether the result is valid.
  bool try_predicted_scale(const Tile& tile, MatrixView& message_gradient, MatrixView& own_gradient) {
    if (!is_quantized_ || get_aggregation().has_training_rows() || get_aggregation().has_hub(tile)) {
      return false;
    }
    const Matrix& stored = gradients_.get_matrix();
    const float ratio = operand_scales_.get_scale(tile) / stored.get_view().scale;
    if (!(ratio < SparseMatrix::kMaxScaleRatio)) {
      return false;
    }
    message_gradient.scale =
        stored.get_view().scale * static_cast<float>(std::bit_ceil(static_cast<uint32_t>(ratio) + 1));
    own_gradient.scale = message_gradient.scale;
    get_aggregation().aggregate_quantized_gradient(
        tile, stored, make_rounding_key(tile, RoundedRows::kMessageGradient), message_gradient);
    float max_code = find_max_multiple(message_gradient);
    if (own_gradient.column_count > 0) {
      const uint64_t key = make_rounding_key(tile, RoundedRows::kOutputGradient);
      get_aggregation().load_quantized_own_gradient(tile, stored, key, own_gradient);
      max_code = std::max(max_code, find_max_multiple(own_gradient));
    }
    return operand_scales_.accept_tile(tile, message_gradient.scale, max_code);
  }

  bool transforms_first_;
  Matrix messages_;
  RowStore gradients_;
  ScalePredictor operand_scales_{context_.scheduler};
};

// An output layer with few destinations. All dense products run on the destination side, so the sources
// only aggregate finished input gradients.
class DestinationSideConvolution final : public Convolution {
 public:
  DestinationSideConvolution(const ConvolutionContext& context, const LayerOptions& options,
                             LayerAggregations aggregations)
      : Convolution(context, options, aggregations),
        aggregates_(input_.get_view().type, aggregations.stale.get_gradient_row_count(), input_width_),
        own_rows_(input_.get_view().type, self_weight_ ? aggregations.stale.get_gradient_row_count() : 0,
                  input_width_),
        aggregate_gradients_(aggregates_.share_memory(gradient_type_), context_.scheduler),
        own_gradients_(own_rows_.share_memory(gradient_type_), context_.scheduler) {}

  void compute_output(Tile tile, const MatrixView& output) override {
    tile.prefetch_next_rows(aggregates_);
    tile.prefetch_next_rows(own_rows_);
    get_aggregation().aggregate_rows(tile, input_, get_aggregate(tile));
    if (self_weight_ != nullptr) {
      get_aggregation().copy_own_rows(tile, input_, get_own_rows(tile));
    }
    make_output_product(tile, get_aggregate(tile), get_own_rows(tile)).compute_values(output);
  }

  // Replaces the stored aggregates and own rows with their gradients.
  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    add_column_sums(gradient, bias_.get_gradient(tile));
    const MatrixView converted_gradient = convert_gradient(tile, gradient);
    add_weight_gradients(tile, converted_gradient, get_aggregate(tile), get_own_rows(tile));
    const MatrixView product = tile.allocate_rows(ElementType::kFloat32, input_width_);
    multiply_rows(converted_gradient, neighbor_weight_.get_backward(tile), product);
    get_aggregation().store_gradient(tile, product, make_rounding_key(tile, RoundedRows::kStoredGradient),
                                     aggregate_gradients_);
    if (self_weight_ != nullptr) {
      multiply_rows(converted_gradient, self_weight_->get_backward(tile), product);
      own_gradients_.store_gradient(tile, product, nullptr,
                                    make_rounding_key(tile, RoundedRows::kStoredOwnGradient));
    }
  }

  void finish_output_gradient() override {
    aggregate_gradients_.finish_pass();
    own_gradients_.finish_pass();
  }

  void propagate_gradient(Tile tile, const SourceGradients& gradients) override {
    if (!gradients.input) {
      return;
    }
    get_aggregation().aggregate_gradient(tile, aggregate_gradients_.get_matrix(), *gradients.input);
    if (self_weight_ != nullptr && tile.get_rows().begin < context_.owned_count) {
      get_aggregation().add_own_rows(tile, own_gradients_.get_matrix(), *gradients.input);
    }
  }

 private:
  MatrixView get_saved_rows(const Tile& tile, const Matrix& matrix, float gain) const {
    MatrixView rows = matrix.get_rows(tile.get_rows());
    rows.scale = input_.get_view().scale * gain;
    return rows;
  }
  MatrixView get_aggregate(const Tile& tile) const { return get_saved_rows(tile, aggregates_, max_gain_); }
  MatrixView get_own_rows(const Tile& tile) const {
    return self_weight_ ? get_saved_rows(tile, own_rows_, 1) : MatrixView();
  }

  Matrix aggregates_;
  Matrix own_rows_;
  RowStore aggregate_gradients_;
  RowStore own_gradients_;
};

}  // namespace

std::unique_ptr<Layer> make_input_convolution(const ConvolutionContext& context, const LayerOptions& options,
                                              LayerAggregations aggregations, const Matrix& aggregate) {
  return std::make_unique<InputConvolution>(context, options, aggregations, aggregate);
}

std::unique_ptr<Layer> make_quantized_input_convolution(const ConvolutionContext& context,
                                                        LayerOptions options, LayerAggregations aggregations,
                                                        const QuantizedFeatures& aggregate,
                                                        const QuantizedFeatures& features) {
  options.input = &features.rows;
  auto layer = std::make_unique<InputConvolution>(context, options, aggregations, aggregate.rows);
  layer->set_column_scales(aggregate.column_scales, features.column_scales);
  return layer;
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
