#include "model/architecture.h"

#include <cmath>

#include "common/error.h"
#include "common/random.h"

namespace halograph {

const Architecture& get_architecture(const ModelSpec& spec) {
  for (const Architecture* architecture : {&kSageArchitecture}) {
    if (architecture->name == spec.config.model) {
      return *architecture;
    }
  }
  throw_error(ErrorCode::kInvalidArgument, "model is '{}', which is not a supported layer type",
              spec.config.model);
}

uint32_t get_input_width(const ModelSpec& spec, int layer_index) {
  return layer_index == 0 ? spec.feature_count : spec.config.hidden;
}

uint32_t get_output_width(const ModelSpec& spec, int layer_index) {
  return layer_index + 1 == spec.config.layers ? spec.output_count : spec.config.hidden;
}

Dropout make_hidden_dropout(const ModelSpec& spec, Step step, int layer_index) {
  return {hash_keys(spec.config.seed, step, layer_index), static_cast<float>(spec.config.dropout)};
}

std::string format_layer_key(int layer_index, std::string_view name) {
  return fmt::format("convs.{}.{}", layer_index, name);
}

TensorSpec make_linear_tensor(std::string key, std::vector<int64_t> shape, uint32_t input_width) {
  const float bound = 1 / std::sqrt(static_cast<float>(input_width));
  return {std::move(key), std::move(shape), -bound, bound};
}

}  // namespace halograph
