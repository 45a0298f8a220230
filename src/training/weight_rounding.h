// Rounds the weight matrices to bf16 differently on each partition, so that the rounding errors cancel.
//
// If all partitions rounded to nearest, the error would be the same for every node and would not average out
// of the gradient. It then inflates Adam's second moments and slows training (journal/weight-rounding.md).
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/ids.h"
#include "model/model_spec.h"

namespace halograph {

// Whether the job's matrix products round their weights to bf16 on this processor.
bool has_bf16_products(const JobConfig& config);

class WeightRounding {
 public:
  WeightRounding(const ModelSpec& spec, PartitionId partition, uint32_t partition_count);

  // Returns `weights` with each matrix element replaced by one of the two adjacent bf16 values. Their mean
  // over the partitions has 1 / partition_count of the error of rounding to nearest. Valid until the next
  // call.
  std::span<const float> round_weights(std::span<const float> weights);

 private:
  std::vector<TensorLayout> matrices_;
  // By weight, what is added to its bits before the lower 16 are cleared.
  std::vector<uint16_t> offsets_;
  std::vector<float> rounded_weights_;
};

}  // namespace halograph
