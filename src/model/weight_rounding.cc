#include "model/weight_rounding.h"

#include <bit>

#include "common/arithmetic.h"
#include "common/random.h"

namespace halograph {
namespace {

// The number of fp32 values from one bf16 value to the next.
constexpr uint32_t kBf16Interval = 0x10000;

}  // namespace

// For each weight, the roundings take evenly spaced offsets in another rotation.
WeightRounding::WeightRounding(size_t weight_count, uint32_t rounding_index, uint32_t rounding_count)
    : offsets_(weight_count), rounded_weights_(weight_count) {
  for (size_t index = 0; index < weight_count; ++index) {
    const uint64_t rank = (hash_keys(0, index) % rounding_count + rounding_index) % rounding_count;
    offsets_[index] = (rank * kBf16Interval + kBf16Interval / 2) / rounding_count;
  }
}

const float* WeightRounding::round_tensor(std::span<const float> weights, const TensorLayout& layout) {
  for (size_t index = layout.offset; index < layout.offset + layout.element_count; ++index) {
    const uint32_t bits = std::bit_cast<uint32_t>(weights[index]) + offsets_[index];
    rounded_weights_[index] = std::bit_cast<float>(bits - bits % kBf16Interval);
  }
  return &rounded_weights_[layout.offset];
}

uint32_t count_partition_roundings(ElementType type, PartitionPosition position) {
  const uint32_t min_count = is_quantized(type) ? 32 : type == ElementType::kBfloat16 ? 4 : 1;
  return divide_rounding_up(min_count, position.partition_count);
}

std::vector<WeightRounding> make_weight_roundings(size_t weight_count, PartitionPosition position) {
  const uint32_t count = count_partition_roundings(ElementType::kBfloat16, position);
  std::vector<WeightRounding> roundings;
  roundings.reserve(count);
  for (uint32_t index = 0; index < count; ++index) {
    roundings.emplace_back(weight_count, position.partition * count + index,
                           position.partition_count * count);
  }
  return roundings;
}

}  // namespace halograph
