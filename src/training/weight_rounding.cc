#include "training/weight_rounding.h"

#include <bit>

#include "common/random.h"
#include "kernels/gemm.h"

namespace halograph {
namespace {

// The number of fp32 values from one bf16 value to the next.
constexpr uint32_t kBf16Interval = 0x10000;

}  // namespace

bool has_bf16_products(const JobConfig& config) {
  return config.precision == "bf16" && get_product_type(ElementType::kBfloat16) == ElementType::kBfloat16;
}

// For each weight, the partitions take evenly spaced offsets in another rotation.
WeightRounding::WeightRounding(const ModelSpec& spec, PartitionId partition, uint32_t partition_count)
    : matrices_(get_tensor_layouts(spec)), offsets_(get_weight_count(spec)) {
  std::erase_if(matrices_, [](const TensorLayout& layout) { return layout.shape.size() != 2; });
  for (size_t index = 0; index < offsets_.size(); ++index) {
    const uint64_t rank = (hash_keys(0, index) % partition_count + partition) % partition_count;
    offsets_[index] = (rank * kBf16Interval + kBf16Interval / 2) / partition_count;
  }
}

std::span<const float> WeightRounding::round_weights(std::span<const float> weights) {
  rounded_weights_.assign(weights.begin(), weights.end());
  for (const TensorLayout& matrix : matrices_) {
    for (size_t index = matrix.offset; index < matrix.offset + matrix.element_count; ++index) {
      const uint32_t bits = std::bit_cast<uint32_t>(rounded_weights_[index]) + offsets_[index];
      rounded_weights_[index] = std::bit_cast<float>(bits - bits % kBf16Interval);
    }
  }
  return rounded_weights_;
}

}  // namespace halograph
