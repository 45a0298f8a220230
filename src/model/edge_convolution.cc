#include "model/edge_convolution.h"

#include "kernels/edge_messages.h"
#include "kernels/rows.h"
#include "model/architecture.h"
#include "model/destinations.h"
#include "model/edge_features.h"

namespace halograph {
namespace {

constexpr ElementType kFloat32 = ElementType::kFloat32;

struct LayerEdges {
  const CsrMatrix& in_edges;
  std::span<const float> in_edge_features;
  const EdgesWithFeatures& out_edges;
};

class EdgeConvolution final : public Layer {
 public:
  EdgeConvolution(const ModelContext& context, const EdgeConvolutionKeys& keys, const LayerOptions& options,
                  const LayerEdges& edges)
      : context_(context),
        input_(*options.input),
        edges_(edges),
        destinations_(context, options.computes_training_rows),
        edge_weight_(
            context.parameters.get_transposed(format_layer_key(options.index, keys.edge_linear) + ".weight")),
        edge_bias_(
            context.parameters.get_vector(format_layer_key(options.index, keys.edge_linear) + ".bias")),
        weight_(context.parameters.get_linear(format_layer_key(options.index, keys.output_linear) + ".weight",
                                              /*needs_input_gradient=*/true)),
        bias_(context.parameters.get_vector(format_layer_key(options.index, keys.output_linear) + ".bias")),
        input_width_(get_input_width(context.spec, options.index)),
        aggregates_(kFloat32, destinations_.get_count(), input_width_),
        aggregate_gradients_(context.input_sampler != nullptr && options.computes_training_rows
                                 ? Matrix(kFloat32, destinations_.get_count(), input_width_)
                                 : aggregates_.share_memory()) {}

  std::vector<const Matrix*> list_dense_inputs() const override { return {&aggregates_}; }

  void compute_output(Tile tile, const MatrixView& output) override {
    const MatrixView sums = tile.allocate_rows(kFloat32, input_width_);
    copy_rows(destinations_.select_rows(tile, input_), sums);
    add_edge_messages(get_operands(edges_.in_edges, edges_.in_edge_features), tile.get_rows(),
                      input_.get_view(), sums);
    const MatrixView aggregates = destinations_.get_saved_rows(tile, aggregates_);
    copy_rows(sums, aggregates);
    multiply_rows(aggregates, weight_.get_forward(), output, {.bias = bias_.values.data()});
  }

  void accept_output_gradient(Tile tile, const MatrixView& gradient) override {
    tile.prefetch_next_rows(aggregates_);
    add_column_sums(gradient, bias_.get_gradient(tile));
    const MatrixView aggregates = aggregates_.get_rows(tile.get_rows());
    const PackedMatrix packed_gradient = tile.pack_operand(gradient);
    weight_.add_gradient(tile, packed_gradient, Tile(tile).pack_operand(aggregates));
    const MatrixView aggregate_gradient = tile.allocate_rows(kFloat32, input_width_);
    multiply_rows(gradient, weight_.get_backward(), aggregate_gradient);
    copy_rows(aggregate_gradient, aggregate_gradients_.get_rows(tile.get_rows()));
  }

  void propagate_gradient(Tile tile, const SourceGradients& gradients) override {
    const MatrixView input_gradient =
        gradients.input ? *gradients.input : tile.allocate_rows(kFloat32, input_width_);
    // One fp32 sum over all edges of a chunk would lose precision, so each tile has its own.
    const uint32_t feature_count = context_.spec.edge_feature_count;
    const uint32_t column_count = input_gradient.column_count;
    const MatrixView weight_gradient =
        view_matrix(tile.allocate_values<float>(size_t{feature_count} * column_count).data(), feature_count,
                    column_count);
    fill_with_zeros(weight_gradient);
    propagate_edge_gradients(
        get_operands(edges_.out_edges.edges, edges_.out_edges.features), tile.get_rows(),
        input_.get_rows(tile.get_rows()),
        {.sums = aggregate_gradients_.get_view(), .sources = input_gradient, .weight = weight_gradient});
    copy_rows(weight_gradient,
              edge_weight_.gradient.get_sums(tile.get_chunk_index()).get_rows({0, feature_count}),
              {.accumulate = true});
    add_column_sums(input_gradient, edge_bias_.get_gradient(tile));
    if (gradients.input) {
      destinations_.add_rows_to_sources(tile, aggregate_gradients_, input_gradient);
    }
  }

 private:
  EdgeMessageOperands get_operands(const CsrMatrix& edges, std::span<const float> features) const {
    return {edges, features.data(), edge_weight_.values.get_view(), edge_bias_.values.data()};
  }

  const ModelContext& context_;
  const Matrix& input_;
  LayerEdges edges_;
  Destinations destinations_;
  TransposedParameter& edge_weight_;
  VectorParameter& edge_bias_;
  LinearParameter& weight_;
  VectorParameter& bias_;
  uint32_t input_width_;
  Matrix aggregates_;  // per destination
  // Overwrites the aggregates, unless the input sampler reads them after pass 3.
  Matrix aggregate_gradients_;
};

class EdgeConvolutionFactory final : public LayerFactory {
 public:
  EdgeConvolutionFactory(const ModelContext& context, EdgeConvolutionKeys keys, CsrMatrix in_edges)
      : context_(context), keys_(keys), in_edges_(std::move(in_edges)) {
    if (context.is_inference_only) {
      return;
    }
    if (context.spec.config.layers > 1) {
      out_edges_ = transpose_edges(context, in_edges_, context.edge_features);
    }
    training_in_edges_ = select_training_edges(context, in_edges_, context.edge_features);
    training_out_edges_ = transpose_edges(context, training_in_edges_.edges, training_in_edges_.features);
  }

  std::unique_ptr<Layer> make_layer(const LayerOptions& options) override {
    return std::make_unique<EdgeConvolution>(
        context_, keys_, options,
        options.computes_training_rows
            ? LayerEdges{training_in_edges_.edges, training_in_edges_.features, training_out_edges_}
            : LayerEdges{in_edges_, context_.edge_features, out_edges_});
  }

 private:
  const ModelContext& context_;
  EdgeConvolutionKeys keys_;
  CsrMatrix in_edges_;
  EdgesWithFeatures out_edges_;
  // The edges into the training rows.
  EdgesWithFeatures training_in_edges_;
  EdgesWithFeatures training_out_edges_;
};

}  // namespace

std::unique_ptr<LayerFactory> make_edge_convolution_factory(const ModelContext& context,
                                                            EdgeConvolutionKeys keys, CsrMatrix in_edges) {
  return std::make_unique<EdgeConvolutionFactory>(context, keys, std::move(in_edges));
}

}  // namespace halograph
