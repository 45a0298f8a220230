// The first half of a GINE layer: a linear map of  x_i + sum_j ReLU(x_j + edge_linear(e_ji)).
#pragma once

#include <memory>
#include <string_view>

#include "kernels/sparse_matrix.h"
#include "model/layer.h"

namespace halograph {

// The names of two torch.nn.Linear modules below "convs.<index>.".
struct EdgeConvolutionKeys {
  std::string_view edge_linear;
  std::string_view output_linear;
};

// The entries of `in_edges` are in the order of context.edge_features.
std::unique_ptr<LayerFactory> make_edge_convolution_factory(const ModelContext& context,
                                                            EdgeConvolutionKeys keys, CsrMatrix in_edges);

}  // namespace halograph
