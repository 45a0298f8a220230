// The products of a convolution can be associated in several ways. Each layer here is the cheapest for one
// position in the model; journal/kernels.md has the figures.
#pragma once

#include <memory>

#include "model/aggregation.h"
#include "model/convolution.h"

namespace halograph {

// What the layers of one factory share.
struct ConvolutionContext {
  const ModelContext& model;
  ConvolutionKeys keys;
};

// A layer's aggregation in stale and in fresh passes. They differ only in their halo columns, and only if
// there is a `plan`.
struct LayerAggregations {
  const Aggregation& stale;
  const Aggregation& fresh;
  const RowPlan* plan = nullptr;
};

std::unique_ptr<Layer> make_input_convolution(const ConvolutionContext& context, const LayerOptions& options,
                                              LayerAggregations aggregations, const Matrix& aggregate);

std::unique_ptr<Layer> make_source_side_convolution(const ConvolutionContext& context,
                                                    const LayerOptions& options,
                                                    LayerAggregations aggregations, bool transforms_first);

std::unique_ptr<Layer> make_destination_side_convolution(const ConvolutionContext& context,
                                                         const LayerOptions& options,
                                                         LayerAggregations aggregations);

}  // namespace halograph
