// Prepares the graph and the inputs of a model's convolutions, and chooses the form of each layer.
#include "model/convolution.h"

#include <algorithm>
#include <optional>

#include "model/aggregation.h"
#include "model/architecture.h"
#include "model/centered_linear.h"
#include "model/convolution_layers.h"
#include "model/halo_inputs.h"
#include "model/input_sampler.h"
#include "model/partial_sums.h"
#include "model/sparse_convolution.h"

namespace halograph {
namespace {

LargeVector<float> select_scales(const LargeVector<float>& scales, std::span<const LocalRowId> rows) {
  LargeVector<float> selected(scales.empty() ? 0 : rows.size());
  for (size_t index = 0; index < selected.size(); ++index) {
    selected[index] = scales[rows[index]];
  }
  return selected;
}

// The last that many layers propagate a gradient over the edges.
int64_t count_hidden_inputs(const JobConfig& config) {
  return config.layers - (config.input_projection ? 0 : 1);
}

// The edges into the owned rows or into the training rows.
class DestinationEdges {
 public:
  DestinationEdges(const ModelContext& context, CsrMatrix edges, LargeVector<float> scales,
                   bool has_training_rows)
      : first_exchanged_layer_(context.has_halo_outputs ? 2 : 1) {
    const int64_t layer_count = context.spec.config.layers;
    const bool needs_transpose =
        !context.is_inference_only && count_hidden_inputs(context.spec.config) > (has_training_rows ? 0 : 1);
    if (auto condensed = context.setup != nullptr && first_exchanged_layer_ < layer_count
                             ? condense_edges(context, edges)
                             : std::nullopt) {
      if (context.input_sampler != nullptr) {
        context.input_sampler->set_fresh_aggregation(condensed->edges, scales, has_training_rows);
      }
      plan_ = std::move(condensed->plan);
      condensed_.emplace(context, std::move(condensed->edges), scales, has_training_rows,
                         has_training_rows || first_exchanged_layer_ + 1 < layer_count);
    }
    aggregation_ = std::make_unique<Aggregation>(context, std::move(edges), std::move(scales),
                                                 has_training_rows, needs_transpose);
  }

  const Aggregation& get_aggregation() const { return *aggregation_; }

  LayerAggregations get_layer_aggregations(int layer_index) const {
    return condensed_ && layer_index >= first_exchanged_layer_
               ? LayerAggregations{*aggregation_, *condensed_, &plan_}
               : LayerAggregations{*aggregation_, *aggregation_};
  }

 private:
  int first_exchanged_layer_;  // The partition computes the halo rows that earlier layers read.
  std::unique_ptr<Aggregation> aggregation_;
  std::optional<Aggregation> condensed_;
  RowPlan plan_;
};

std::unique_ptr<DestinationEdges> make_training_edges(const ModelContext& context, const CsrMatrix& edges,
                                                      const LargeVector<float>& row_scales) {
  if (context.is_inference_only) {
    return nullptr;
  }
  return std::make_unique<DestinationEdges>(context, select_rows(edges, context.training_rows),
                                            select_scales(row_scales, context.training_rows),
                                            /*has_training_rows=*/true);
}

class ConvolutionFactory final : public LayerFactory {
 public:
  ConvolutionFactory(const ModelContext& context, ConvolutionKeys keys, CsrMatrix edges,
                     LargeVector<float> row_scales)
      : context_(context),
        layer_context_{context, keys},
        training_edges_(make_training_edges(context, edges, row_scales)),
        owned_edges_(context, std::move(edges), std::move(row_scales), /*has_training_rows=*/false) {
    if (!precomputes_aggregate()) {
      return;
    }
    feature_aggregate_ = Matrix(ElementType::kFloat32,
                                context.owned_count + (context.has_halo_outputs ? context.halo_count : 0),
                                context.spec.feature_count);
    context.scheduler.run_tiles(context.grid.owned_tiles, [&](const Tile& tile) {
      owned_edges_.get_aggregation().aggregate_rows(tile, context.features,
                                                    feature_aggregate_.get_rows(tile.get_rows()));
    });
    if (context.has_halo_outputs) {
      fetch_halo_inputs(context, context.setup->exchange, feature_aggregate_);
    }
    sparse_inputs_ = compress_convolution_inputs(context, keys, feature_aggregate_);
    if (sparse_inputs_) {
      feature_aggregate_ = Matrix();
    }
  }

  std::unique_ptr<Layer> make_layer(const LayerOptions& options) override {
    const LayerAggregations aggregations = (options.computes_training_rows ? *training_edges_ : owned_edges_)
                                               .get_layer_aggregations(options.index);
    if (options.index == 0 && precomputes_aggregate()) {
      return make_first_layer(options, aggregations);
    }
    const std::vector<int64_t>& shape =
        context_.parameters.find_layout(format_layer_key(options.index, layer_context_.keys.neighbor_weight))
            .shape;
    const bool is_narrowing = shape[0] < shape[1];
    const double added_row_count = static_cast<double>(context_.owned_count) + context_.halo_count -
                                   aggregations.stale.get_destination_count();
    const bool transforms_first =
        (is_narrowing && options.can_exchange_messages) ||
        is_transforming_first_cheaper(added_row_count,
                                      static_cast<double>(aggregations.stale.get_edge_count()), shape[1],
                                      shape[0], options.computes_training_rows);
    if (options.computes_training_rows && !transforms_first) {
      return make_destination_side_convolution(layer_context_, options, aggregations);
    }
    return make_source_side_convolution(layer_context_, options, aggregations, transforms_first);
  }

 private:
  bool precomputes_aggregate() const {
    return !context_.is_inference_only && !has_hidden_input(context_.spec, 0);
  }

  std::unique_ptr<Layer> make_first_layer(const LayerOptions& options, LayerAggregations aggregations) {
    const ConvolutionKeys& keys = layer_context_.keys;
    if (sparse_inputs_) {
      return make_sparse_convolution(context_, keys, options, *sparse_inputs_);
    }
    auto layer = make_input_convolution(layer_context_, options, aggregations, feature_aggregate_);
    if (context_.centered_linear == nullptr || context_.spec.config.layers == 1) {
      return layer;
    }
    ParameterStore& parameters = context_.parameters;
    const auto make_term = [&](std::string_view name, const Matrix& input) {
      return CenteredLinear::Term{
          input.get_rows({0, feature_aggregate_.get_view().row_count}),
          &parameters.get_linear(format_layer_key(0, name), /*needs_input_gradient=*/false)};
    };
    std::vector terms = {make_term(keys.neighbor_weight, feature_aggregate_)};
    if (!keys.self_weight.empty()) {
      terms.push_back(make_term(keys.self_weight, context_.features));
    }
    *context_.centered_linear = std::make_unique<CenteredLinear>(
        context_, std::move(terms), parameters.get_vector(format_layer_key(0, keys.bias)));
    return make_centered_layer(**context_.centered_linear, std::move(layer));
  }

  const ModelContext& context_;
  ConvolutionContext layer_context_;
  std::unique_ptr<DestinationEdges> training_edges_;
  DestinationEdges owned_edges_;
  Matrix feature_aggregate_;
  std::optional<SparseConvolutionInputs> sparse_inputs_;
};

}  // namespace

bool is_transforming_first_cheaper(double added_row_count, double edge_count, uint32_t input_width,
                                   uint32_t output_width, bool has_training_rows) {
  // The time to aggregate one value, in units of one multiply-add of a dense product.
  constexpr double kAggregationCost = 3;
  const double input_columns = pad_column_count(input_width);
  const double output_columns = pad_column_count(output_width);
  return added_row_count * input_columns * output_columns * (has_training_rows ? 2 : 1) <
         kAggregationCost * edge_count * (input_columns - output_columns);
}

std::unique_ptr<LayerFactory> make_convolution_factory(const ModelContext& context, ConvolutionKeys keys,
                                                       CsrMatrix edges, LargeVector<float> row_scales) {
  if (context.input_sampler != nullptr) {
    context.input_sampler->set_aggregation(edges, row_scales);
  }
  return std::make_unique<ConvolutionFactory>(context, keys, std::move(edges), std::move(row_scales));
}

}  // namespace halograph
