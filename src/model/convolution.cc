// The products of a convolution can be associated in several ways. Each class here is the cheapest for one
// position in the model; journal/kernels.md has the figures.
#include "model/convolution.h"

#include <array>
#include <optional>

#include "kernels/rows.h"
#include "model/aggregation.h"
#include "model/architecture.h"
#include "model/sparse_convolution.h"

namespace halograph {
namespace {

class Convolution : public Layer {
 public:
  Convolution(const ModelContext& context, const ConvolutionKeys& keys, const LayerOptions& options,
              const Aggregation& aggregation)
      : context_(context),
        input_(*options.input),
        aggregation_(aggregation),
        neighbor_weight_(get_linear(keys.neighbor_weight, options)),
        self_weight_(keys.self_weight.empty() ? nullptr : &get_linear(keys.self_weight, options)),
        bias_(context.parameters.get_vector(format_layer_key(options.index, keys.bias))),
        type_(context.element_type),
        product_type_(get_product_type(type_)),
        input_width_(neighbor_weight_.layout.shape[1]),
        output_width_(neighbor_weight_.layout.shape[0]) {}

 protected:
  // `own_rows` is unused without a self weight.
  void transform_rows(const Tile& tile, const MatrixView& aggregate, const MatrixView& own_rows,
                      const MatrixView& output) const {
    const std::array<ProductTerm, 2> terms = {
        {{aggregate, &neighbor_weight_.get_forward(tile)},
         {own_rows, self_weight_ ? &self_weight_->get_forward(tile) : nullptr}}};
    multiply_rows(std::span(terms).first(self_weight_ ? 2 : 1), output, {.bias = bias_.values.data()});
  }

  // The derivative of transform_rows with respect to the weights. `gradient` has the product type.
  void add_weight_gradients(Tile tile, const MatrixView& gradient, const MatrixView& aggregate,
                            const MatrixView& own_rows) {
    const PackedMatrix packed_gradient = tile.pack_operand(gradient);
    neighbor_weight_.add_gradient(tile, packed_gradient, Tile(tile).pack_operand(aggregate));
    if (self_weight_ != nullptr) {
      self_weight_->add_gradient(tile, packed_gradient, Tile(tile).pack_operand(own_rows));
    }
  }

  const ModelContext& context_;
  const Matrix& input_;
  const Aggregation& aggregation_;
  LinearParameter& neighbor_weight_;
  LinearParameter* self_weight_;
  VectorParameter& bias_;
  ElementType type_;          // of stored rows
  ElementType product_type_;  // of rows that only a product reads
  uint32_t input_width_;
  uint32_t output_width_;

 private:
  LinearParameter& get_linear(std::string_view name, const LayerOptions& options) const {
    return context_.parameters.get_linear(format_layer_key(options.index, name), options.index > 0);
  }
};

// The first layer. The aggregate of the features never changes, so a step reads no edges.
class InputConvolution final : public Convolution {
 public:
  InputConvolution(const ModelContext& context, const ConvolutionKeys& keys, const LayerOptions& options,
                   const Aggregation& aggregation, const Matrix& aggregate)
      : Convolution(context, keys, options, aggregation), aggregate_(aggregate) {}

  bool is_input_precomputed() const override { return true; }

  void compute_output(Tile tile, const MatrixView& output) override {
    prefetch_inputs(tile);
    transform_rows(tile, select_rows(tile, aggregate_), select_rows(tile, input_), output);
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    add_column_sums(gradient, bias_.get_gradient(tile));
    const MatrixView converted_gradient = tile.convert_rows(gradient, product_type_);
    prefetch_inputs(tile);
    const MatrixView aggregate = select_rows(tile, aggregate_);
    const MatrixView own_rows = select_rows(tile, input_);
    add_weight_gradients(tile, converted_gradient, aggregate, own_rows);
  }

  void propagate_gradient(Tile /*tile*/, const SourceGradients& /*gradients*/) override {}

 private:
  void prefetch_inputs(const Tile& tile) const {
    if (!aggregation_.has_training_rows()) {
      tile.prefetch_next_rows(aggregate_);
      if (self_weight_ != nullptr) {
        tile.prefetch_next_rows(input_);
      }
    }
  }

  MatrixView select_rows(Tile& tile, const Matrix& rows) const {
    return aggregation_.select_own_rows(tile, rows, tile.allocate_rows(product_type_, input_width_));
  }

  const Matrix& aggregate_;
};

// Stores only the output gradient G, and derives all other gradients from G and A'G on the source side.
// The forward pass aggregates the input or, with `transforms_first`, its product with the neighbor weight.
class SourceSideConvolution final : public Convolution {
 public:
  SourceSideConvolution(const ModelContext& context, const ConvolutionKeys& keys, const LayerOptions& options,
                        const Aggregation& aggregation, bool transforms_first)
      : Convolution(context, keys, options, aggregation),
        transforms_first_(transforms_first),
        messages_(type_, transforms_first ? input_.get_view().row_count : 0, output_width_),
        own_storage_(type_, options.reusable_output ? 0 : aggregation.get_gradient_row_count(),
                     output_width_),
        gradients_(options.reusable_output ? *options.reusable_output : own_storage_) {}

  uint32_t get_message_width() const override { return transforms_first_ ? output_width_ : 0; }
  MatrixView get_messages() const override { return messages_.get_view(); }

  void compute_messages(Tile tile) override {
    if (transforms_first_) {
      const MatrixView product = tile.allocate_rows(ElementType::kFloat32, output_width_);
      multiply_rows(input_.get_rows(tile.get_rows()), neighbor_weight_.get_forward(tile), product);
      copy_rows(product, messages_.get_rows(tile.get_rows()));
    }
  }

  void compute_output(Tile tile, const MatrixView& output) override {
    const MatrixView own_rows =
        self_weight_
            ? aggregation_.select_own_rows(tile, input_, tile.allocate_rows(product_type_, input_width_))
            : MatrixView();
    if (transforms_first_) {
      aggregation_.aggregate_rows(tile, messages_, output);
      const ProductTerm term{own_rows, self_weight_ ? &self_weight_->get_forward(tile) : nullptr};
      multiply_rows({&term, self_weight_ ? 1U : 0U}, output,
                    {.bias = bias_.values.data(), .accumulate = true});
    } else {
      const MatrixView aggregate = tile.allocate_rows(product_type_, input_width_);
      aggregation_.aggregate_rows(tile, input_, aggregate);
      transform_rows(tile, aggregate, own_rows, output);
    }
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    add_column_sums(gradient, bias_.get_gradient(tile));
    aggregation_.store_gradient(tile, gradient, gradients_);
  }

  void compute_message_gradient(Tile tile, const MatrixView& gradient) override {
    aggregation_.aggregate_gradient(tile, gradients_, gradient);
  }

  void propagate_gradient(Tile tile, const SourceGradients& gradients) override {
    const MatrixView message_gradient = tile.allocate_rows(product_type_, output_width_);
    aggregation_.aggregate_gradient(tile, gradients_, message_gradient);
    if (gradients.remote_messages) {
      copy_rows(*gradients.remote_messages, message_gradient, {.accumulate = true});
    }
    std::array<ProductTerm, 2> terms = {{{message_gradient, &neighbor_weight_.get_backward(tile)}}};
    const bool has_self_term = self_weight_ != nullptr && tile.get_rows().begin < context_.owned_count;
    if (has_self_term) {
      terms[1] = {tile.allocate_rows(product_type_, output_width_), &self_weight_->get_backward(tile)};
      aggregation_.load_own_gradient(tile, gradients_, terms[1].rows, /*accumulate=*/false);
    }
    const PackedMatrix input = tile.pack_operand(input_.get_rows(tile.get_rows()));
    neighbor_weight_.add_gradient(tile, Tile(tile).pack_operand(message_gradient), input);
    if (has_self_term) {
      self_weight_->add_gradient(tile, Tile(tile).pack_operand(terms[1].rows), input);
    }
    if (gradients.input) {
      multiply_rows(std::span(terms).first(has_self_term ? 2 : 1), *gradients.input);
    }
  }

 private:
  bool transforms_first_;
  Matrix messages_;
  Matrix own_storage_;
  const Matrix& gradients_;
};

// An output layer with few destinations. All dense products run on the destination side, so the sources
// only aggregate finished input gradients.
class DestinationSideConvolution final : public Convolution {
 public:
  DestinationSideConvolution(const ModelContext& context, const ConvolutionKeys& keys,
                             const LayerOptions& options, const Aggregation& aggregation)
      : Convolution(context, keys, options, aggregation),
        aggregates_(type_, aggregation.get_gradient_row_count(), input_width_),
        own_rows_(type_, self_weight_ ? aggregation.get_gradient_row_count() : 0, input_width_) {}

  void compute_output(Tile tile, const MatrixView& output) override {
    const MatrixView aggregate = aggregates_.get_rows(tile.get_rows());
    aggregation_.aggregate_rows(tile, input_, aggregate);
    if (self_weight_ != nullptr) {
      aggregation_.copy_own_rows(tile, input_, get_own_rows(tile));
    }
    transform_rows(tile, aggregate, get_own_rows(tile), output);
  }

  // Replaces the stored aggregates and own rows with their gradients.
  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    add_column_sums(gradient, bias_.get_gradient(tile));
    const MatrixView converted_gradient = tile.convert_rows(gradient, product_type_);
    add_weight_gradients(tile, converted_gradient, aggregates_.get_rows(tile.get_rows()), get_own_rows(tile));
    const MatrixView product = tile.allocate_rows(ElementType::kFloat32, input_width_);
    multiply_rows(converted_gradient, neighbor_weight_.get_backward(tile), product);
    aggregation_.store_gradient(tile, product, aggregates_);
    if (self_weight_ != nullptr) {
      multiply_rows(converted_gradient, self_weight_->get_backward(tile), product);
      aggregation_.store_gradient(tile, product, own_rows_);
    }
  }

  void propagate_gradient(Tile tile, const SourceGradients& gradients) override {
    if (!gradients.input) {
      return;
    }
    aggregation_.aggregate_gradient(tile, aggregates_, *gradients.input);
    if (self_weight_ != nullptr && tile.get_rows().begin < context_.owned_count) {
      aggregation_.load_own_gradient(tile, own_rows_, *gradients.input, /*accumulate=*/true);
    }
  }

 private:
  MatrixView get_own_rows(const Tile& tile) const {
    return self_weight_ ? own_rows_.get_rows(tile.get_rows()) : MatrixView();
  }

  Matrix aggregates_;
  Matrix own_rows_;
};

LargeVector<float> select_scales(const LargeVector<float>& scales, std::span<const LocalRowId> rows) {
  LargeVector<float> selected(scales.empty() ? 0 : rows.size());
  for (size_t index = 0; index < selected.size(); ++index) {
    selected[index] = scales[rows[index]];
  }
  return selected;
}

std::optional<Aggregation> make_training_aggregation(const ModelContext& context, const CsrMatrix& edges,
                                                     const LargeVector<float>& row_scales) {
  if (context.is_inference_only) {
    return std::nullopt;
  }
  return Aggregation(context, select_rows(edges, context.training_rows),
                     select_scales(row_scales, context.training_rows),
                     /*has_training_rows=*/true, /*needs_transpose=*/context.spec.config.layers > 1);
}

class ConvolutionFactory final : public LayerFactory {
 public:
  ConvolutionFactory(const ModelContext& context, ConvolutionKeys keys, CsrMatrix edges,
                     LargeVector<float> row_scales)
      : context_(context),
        keys_(keys),
        training_aggregation_(make_training_aggregation(context, edges, row_scales)),
        aggregation_(context, std::move(edges), std::move(row_scales), /*has_training_rows=*/false,
                     /*needs_transpose=*/context.spec.config.layers > 2 && !context.is_inference_only) {
    if (!context.is_inference_only) {
      feature_aggregate_ = Matrix(context.element_type, context.owned_count, context.spec.feature_count);
      context.scheduler.run_tiles({0, context.owned_count}, [&](const Tile& tile) {
        aggregation_.aggregate_rows(tile, context.features, feature_aggregate_.get_rows(tile.get_rows()));
      });
      sparse_inputs_ = compress_convolution_inputs(context, keys, feature_aggregate_);
      if (sparse_inputs_) {
        feature_aggregate_ = Matrix();
      }
    }
  }

  std::unique_ptr<Layer> make_layer(const LayerOptions& options) override {
    const Aggregation& aggregation = options.computes_training_rows ? *training_aggregation_ : aggregation_;
    if (options.index == 0 && sparse_inputs_) {
      return make_sparse_convolution(context_, keys_, options, *sparse_inputs_);
    }
    if (options.index == 0 && !context_.is_inference_only) {
      return std::make_unique<InputConvolution>(context_, keys_, options, aggregation, feature_aggregate_);
    }
    const std::vector<int64_t>& shape =
        context_.parameters.get_linear(format_layer_key(options.index, keys_.neighbor_weight), true)
            .layout.shape;
    const bool is_narrowing = shape[0] < shape[1];
    const bool transforms_first = (is_narrowing && options.can_exchange_messages) ||
                                  is_transforming_first_cheaper(aggregation, shape[1], shape[0]);
    if (options.computes_training_rows && !transforms_first) {
      return std::make_unique<DestinationSideConvolution>(context_, keys_, options, aggregation);
    }
    return std::make_unique<SourceSideConvolution>(context_, keys_, options, aggregation, transforms_first);
  }

 private:
  // Transforming first shrinks the aggregated rows, but multiplies every source instead of every destination.
  bool is_transforming_first_cheaper(const Aggregation& aggregation, uint32_t input_width,
                                     uint32_t output_width) const {
    // The time to aggregate one value, in units of one multiply-add of a dense product.
    constexpr double kAggregationCost = 3;
    const double input_columns = pad_column_count(input_width);
    const double output_columns = pad_column_count(output_width);
    const double added_row_count =
        static_cast<double>(context_.owned_count) + context_.halo_count - aggregation.get_destination_count();
    return added_row_count * input_columns * output_columns * (aggregation.has_training_rows() ? 2 : 1) <
           kAggregationCost * static_cast<double>(aggregation.get_edge_count()) *
               (input_columns - output_columns);
  }

  const ModelContext& context_;
  ConvolutionKeys keys_;
  std::optional<Aggregation> training_aggregation_;
  Aggregation aggregation_;
  Matrix feature_aggregate_;
  std::optional<SparseConvolutionInputs> sparse_inputs_;
};

}  // namespace

std::unique_ptr<LayerFactory> make_convolution_factory(const ModelContext& context, ConvolutionKeys keys,
                                                       CsrMatrix edges, LargeVector<float> row_scales) {
  return std::make_unique<ConvolutionFactory>(context, keys, std::move(edges), std::move(row_scales));
}

}  // namespace halograph
