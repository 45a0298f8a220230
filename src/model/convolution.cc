// Prepares the graph and the inputs of a model's convolutions, and chooses the form of each layer.
#include "model/convolution.h"

#include <algorithm>
#include <optional>

#include "model/aggregation.h"
#include "model/architecture.h"
#include "model/convolution_layers.h"
#include "model/edges.h"
#include "model/halo_inputs.h"
#include "model/input_sampler.h"
#include "model/partial_sums.h"
#include "model/quantized_features.h"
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

// The largest row sum of A, or nullopt if aggregates would not suit one unsigned scale: if a coefficient is
// negative, or a few rows, such as hubs under sum aggregation, are much larger than the others.
std::optional<float> find_max_gain(const CsrMatrix& edges, const LargeVector<float>& row_scales) {
  constexpr double kMaxRelativeGain = 2;
  if (std::ranges::any_of(edges.weights, [](float weight) { return weight < 0; })) {
    return std::nullopt;
  }
  float max_gain = 0;
  double total_gain = 0;
  double row_count = 0;
  for (uint32_t row = 0; row < edges.get_row_count(); ++row) {
    const auto gain =
        static_cast<float>(compute_weighted_degree(edges, row) * (row_scales.empty() ? 1 : row_scales[row]));
    max_gain = std::max(max_gain, gain);
    total_gain += gain;
    row_count += gain > 0 ? 1 : 0;
  }
  if (max_gain * row_count > kMaxRelativeGain * total_gain) {
    return std::nullopt;
  }
  // A mean keeps the scale of its sources despite the rounding of its coefficients.
  return max_gain > 1.001F ? max_gain : 1;
}

class ConvolutionFactory final : public LayerFactory {
 public:
  ConvolutionFactory(const ModelContext& context, ConvolutionKeys keys, CsrMatrix edges,
                     LargeVector<float> row_scales, std::optional<float> max_gain)
      : context_(context),
        layer_context_{context, keys},
        training_edges_(make_training_edges(context, edges, row_scales)),
        owned_edges_(context, std::move(edges), std::move(row_scales), /*has_training_rows=*/false) {
    if (!precomputes_aggregate()) {
      return;
    }
    feature_aggregate_ = Matrix(context.element_type,
                                context.owned_count + (context.has_halo_outputs ? context.halo_count : 0),
                                context.spec.feature_count);
    context.scheduler.run_tiles({0, context.owned_count}, [&](const Tile& tile) {
      owned_edges_.get_aggregation().aggregate_rows(tile, context.features,
                                                    feature_aggregate_.get_rows(tile.get_rows()));
    });
    if (context.has_halo_outputs) {
      fetch_halo_inputs(context, context.setup->exchange, feature_aggregate_);
    }
    sparse_inputs_ = compress_convolution_inputs(context, keys, feature_aggregate_);
    if (max_gain && !sparse_inputs_) {
      quantize_inputs(*max_gain);
    }
    if (sparse_inputs_) {
      feature_aggregate_ = Matrix();
    }
  }

  bool has_quantized_inputs() const override { return quantized_max_gain_ && context_.is_int8_enabled; }

  std::unique_ptr<Layer> make_layer(const LayerOptions& options) override {
    layer_context_.is_quantized = has_quantized_inputs();
    layer_context_.max_gain = has_quantized_inputs() ? quantized_max_gain_.value_or(1) : 1;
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

  // Outliers among the features would also be outliers among the activations, so they exclude every layer.
  void quantize_inputs(float max_gain) {
    const LocalRowId own_row_count =
        layer_context_.keys.self_weight.empty() ? 0 : feature_aggregate_.get_view().row_count;
    auto features = quantize_features(context_.features.get_rows({0, own_row_count}), context_.scheduler);
    auto aggregate =
        features ? quantize_features(feature_aggregate_.get_view(), context_.scheduler) : std::nullopt;
    if (features && aggregate) {
      quantized_features_ = std::move(*features);
      quantized_aggregate_ = std::move(*aggregate);
      quantized_max_gain_ = max_gain;
    }
  }

  std::unique_ptr<Layer> make_first_layer(const LayerOptions& options, LayerAggregations aggregations) {
    const ConvolutionKeys& keys = layer_context_.keys;
    if (sparse_inputs_) {
      return make_sparse_convolution(context_, keys, options, *sparse_inputs_);
    }
    if (!has_quantized_inputs()) {
      return make_input_convolution(layer_context_, options, aggregations, feature_aggregate_);
    }
    return make_quantized_input_convolution(layer_context_, options, aggregations, quantized_aggregate_,
                                            quantized_features_);
  }

  const ModelContext& context_;
  ConvolutionContext layer_context_;
  std::unique_ptr<DestinationEdges> training_edges_;
  DestinationEdges owned_edges_;
  Matrix feature_aggregate_;
  std::optional<SparseConvolutionInputs> sparse_inputs_;
  std::optional<float> quantized_max_gain_;  // present if the inputs below are
  QuantizedFeatures quantized_features_;
  QuantizedFeatures quantized_aggregate_;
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
  const std::optional<float> max_gain = context.spec.config.precision == "int8" && !context.is_inference_only
                                            ? find_max_gain(edges, row_scales)
                                            : std::nullopt;
  return std::make_unique<ConvolutionFactory>(context, keys, std::move(edges), std::move(row_scales),
                                              max_gain);
}

}  // namespace halograph
