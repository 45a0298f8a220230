// Layers of the form  output = A * input * neighbor_weight' + input * self_weight' + bias,  where the sparse
// matrix A depends on the graph alone and ' is the transpose.
#pragma once

#include <memory>
#include <string_view>

#include "kernels/sparse_matrix.h"
#include "model/boundary.h"
#include "model/layer.h"

namespace halograph {

// The names of the tensors within a layer, for format_layer_key. Their shapes give the layer's widths.
struct ConvolutionKeys {
  std::string_view neighbor_weight;
  std::string_view self_weight;  // empty if the layer has none
  std::string_view bias;
};

// A is diag(row_scales) * edges, with one row per owned row. `row_scales` are nonzero, or empty for 1.
// With context.setup, this is a collective call.
std::unique_ptr<LayerFactory> make_convolution_factory(const ModelContext& context, ConvolutionKeys keys,
                                                       CsrMatrix edges, LargeVector<float> row_scales);

// Transforming first shrinks the aggregated rows, but multiplies every source instead of every destination,
// which is `added_row_count` more rows.
bool is_transforming_first_cheaper(double added_row_count, double edge_count, uint32_t input_width,
                                   uint32_t output_width, bool has_training_rows);

}  // namespace halograph
