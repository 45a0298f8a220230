// Computes one partition's share of the whitened optimizer's statistics.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "kernels/sparse_matrix.h"
#include "model/layer.h"
#include "model/linear_algebra.h"
#include "model/whitening_layout.h"

namespace halograph {

// It depends on the seed, the layer and the node's input ID, and so not on the partition map. The last layer
// asks only about training nodes, because the loss reads no others.
bool is_node_sampled(const ModelSpec& spec, size_t layer_index, InputNodeId node);

// Writes the sums of `map` if they are within `statistics`. gather_inputs(weight_index, rows) returns the
// input of one of its weights for some of the `sample_count` samples.
void write_map_statistics(const AffineMap& map, uint32_t sample_count,
                          const std::function<DenseMatrix(size_t, RowRange)>& gather_inputs,
                          std::span<float> statistics, ThreadPool& pool);

// Samples the inputs of Layers.
class InputSampler {
 public:
  // `context` must outlive the sampler.
  explicit InputSampler(const ModelContext& context);

  // A LayerFactory with an AffineInput::kAggregate calls this once. Its layers' aggregate is diag(row_scales)
  // * edges, where empty `row_scales` are ones.
  void set_aggregation(const CsrMatrix& edges, std::span<const float> row_scales);

  // Follows the forward pass of `layer`, whose input has all halo rows. Writes the sums of those of its maps
  // that are within `statistics`.
  void sample_layer(int layer_index, const Layer& layer, const Matrix& input,
                    std::span<float> statistics) const;

 private:
  // Each matrix has a row per sampled node.
  struct Sample {
    CsrMatrix aggregates;    // over the layer's input
    CsrMatrix own_rows;      // likewise
    CsrMatrix destinations;  // over the layer's destinations
  };

  void sample_map(const AffineMap& map, std::span<const CsrMatrix* const> selections, const Matrix& input,
                  std::span<float> statistics) const;

  const ModelContext& context_;
  WhiteningLayout layout_;
  std::vector<Sample> samples_;  // per layer
};

// The last values of the statistics of step 0. They are empty unless the task is a regression.
std::vector<float> compute_target_statistics(const ModelSpec& spec, const NodeTargets& targets);

}  // namespace halograph
