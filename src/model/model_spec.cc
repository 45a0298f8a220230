#include "model/model_spec.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "common/checksum.h"
#include "common/error.h"
#include "common/random.h"
#include "kernels/instruction_set.h"
#include "model/architecture.h"

namespace halograph {
namespace {

// Sorted by key.
std::vector<TensorSpec> list_tensors(const ModelSpec& spec) {
  std::vector<TensorSpec> tensors;
  for (int layer_index = 0; layer_index < spec.config.layers; ++layer_index) {
    std::ranges::move(get_architecture(spec).list_tensors(spec, layer_index), std::back_inserter(tensors));
  }
  std::ranges::sort(tensors, {}, &TensorSpec::key);
  return tensors;
}

size_t count_elements(const TensorSpec& tensor) {
  return std::accumulate(tensor.shape.begin(), tensor.shape.end(), size_t{1}, std::multiplies());
}

void refuse_if(bool is_refused, std::string_view setting) {
  if (is_refused) {
    throw_error(ErrorCode::kInvalidArgument, "{} is not supported", setting);
  }
}

}  // namespace

void validate_model_spec(const ModelSpec& spec) {
  const JobConfig& config = spec.config;
  get_architecture(spec);
  if (spec.feature_count == 0 || spec.output_count == 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "feature_count is {} and output_count is {}, expected at least 1 each", spec.feature_count,
                spec.output_count);
  }
  if (config.output_embeddings && config.layers == 1) {
    throw_error(ErrorCode::kInvalidArgument, "output_embeddings needs a hidden layer, but layers is 1");
  }
  if (spec.dataset_has_edge_weights && config.edge_weights) {
    throw_error(ErrorCode::kInvalidArgument,
                "the dataset has edge weights, which model {} would ignore; pass --edge-weights off",
                config.model);
  }
  refuse_if(spec.task != Task::kMulticlass, "a task other than multiclass");
  refuse_if(config.layer_norm, "layer_norm");
  refuse_if(config.residual, "residual");
  refuse_if(!config.class_weights.empty(), "class_weights");
  refuse_if(config.metric != "auto" && config.metric != "accuracy", "a metric other than accuracy");
}

std::vector<TensorLayout> get_tensor_layouts(const ModelSpec& spec) {
  std::vector<TensorLayout> layouts;
  size_t offset = 0;
  for (const TensorSpec& tensor : list_tensors(spec)) {
    layouts.push_back({tensor.key, tensor.shape, offset, count_elements(tensor)});
    offset += layouts.back().element_count;
  }
  return layouts;
}

size_t get_weight_count(const ModelSpec& spec) {
  const TensorLayout last = get_tensor_layouts(spec).back();
  return last.offset + last.element_count;
}

std::vector<float> make_initial_weights(const ModelSpec& spec) {
  std::vector<float> weights;
  for (const TensorSpec& tensor : list_tensors(spec)) {
    const uint64_t tensor_seed = compute_hash(tensor.key, spec.config.seed);
    for (size_t index = 0, count = count_elements(tensor); index < count; ++index) {
      const float fraction = convert_to_unit_interval(hash_keys(tensor_seed, index));
      weights.push_back(tensor.initial_minimum +
                        fraction * (tensor.initial_maximum - tensor.initial_minimum));
    }
  }
  return weights;
}

Bytes compute_weights_digest(std::span<const float> weights) { return compute_sha256(view_bytes(weights)); }

bool is_bf16_faster() { return get_instruction_set() >= InstructionSet::kAvx2; }

std::string get_instruction_set_name() { return std::string(format_instruction_set(get_instruction_set())); }

}  // namespace halograph
