// Rounds the weight matrices in several ways, so that the rounding errors cancel in the gradient.
//
// If all rows used the nearest values, the error would be the same for every node and would not average out
// of the gradient. It then inflates Adam's second moments and slows training (journal/weight-rounding.md).
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/matrix.h"
#include "model/local_graph.h"
#include "model/model_spec.h"

namespace halograph {

// One of `rounding_count` complementary roundings. Their mean has 1 / rounding_count of the error of rounding
// to nearest.
class WeightRounding {
 public:
  WeightRounding(size_t weight_count, uint32_t rounding_index, uint32_t rounding_count);

  // Returns the tensor with each element replaced by one of the two adjacent bf16 values. The result is valid
  // until the next call for that tensor. Calls for different tensors may run concurrently.
  const float* round_tensor(std::span<const float> weights, const TensorLayout& layout);

 private:
  // By weight, what is added to its bits before the lower 16 are cleared.
  std::vector<uint16_t> offsets_;
  std::vector<float> rounded_weights_;
};

// The number of roundings to `type` that one partition applies, each to a share of its rows. The partitions
// of a job together have a complementary set, which is larger for a coarser type.
uint32_t count_partition_roundings(ElementType type, PartitionPosition position);

// One partition's roundings to bf16.
std::vector<WeightRounding> make_weight_roundings(size_t weight_count, PartitionPosition position);

}  // namespace halograph
