// The first layer of a convolution (model/convolution.h) whose features and their aggregate are mostly zero.
#pragma once

#include <memory>
#include <optional>

#include "model/convolution.h"

namespace halograph {

// One row per owned row.
struct SparseConvolutionInputs {
  CsrMatrix aggregate;
  CsrMatrix features;  // only for a self weight
};

// Returns nullopt if dense products are faster.
std::optional<SparseConvolutionInputs> compress_convolution_inputs(const ModelContext& context,
                                                                   const ConvolutionKeys& keys,
                                                                   const Matrix& aggregate);

// `inputs` must outlive the layer.
std::unique_ptr<Layer> make_sparse_convolution(const ModelContext& context, const ConvolutionKeys& keys,
                                               const LayerOptions& options,
                                               const SparseConvolutionInputs& inputs);

}  // namespace halograph
