// The architecture of a model and the layout of its weights.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/graph_schema.h"
#include "common/job_config.h"
#include "common/series.h"
#include "common/standardization.h"
#include "common/task.h"

namespace halograph {

namespace program {
struct CompiledProgram;
}  // namespace program

// The node pairs of a dataset; see pair_spec.h.
struct PairSpec {
  uint64_t pair_count = 0;
  uint32_t feature_count = 0;
  bool is_link_prediction = false;
  // Whether all training pairs are links.
  bool lacks_training_negatives = false;
};

struct ModelSpec {
  JobConfig config;
  uint32_t feature_count = 0;
  uint32_t output_count = 0;
  Task task = Task::kMulticlass;
  // Whether the dataset has edge weights, whatever config.edge_weights says.
  bool dataset_has_edge_weights = false;
  bool has_sample_weights = false;
  // Of the dataset, whether or not the layers use them.
  uint32_t edge_feature_count = 0;
  // Already applied to the features and targets that a model receives.
  Standardization standardization;
  // Of the whole graph.
  uint64_t node_count = 0;
  uint64_t train_count = 0;
  uint64_t validation_count = 0;
  // If present, `task`, `output_count` and the splits describe pairs instead of nodes.
  std::optional<PairSpec> pairs;
  // If present, the outputs are [horizon, channel], and standardization.targets has the channels; see
  // forecast_spec.h.
  std::optional<SeriesInfo> series;
  // Null for a model that consists of Layers; see program_spec.h.
  std::shared_ptr<const program::CompiledProgram> program;
  bool recomputes_activations = false;  // see enable_recomputation
  // If it is typed, feature_count is the sum over its node types, and the model is a program.
  GraphSchema schema;
};

// The same model with the same results, in less memory and more time, unless config.recompute_activations is
// "off".
ModelSpec enable_recomputation(ModelSpec spec);

// The values that the model's last layer computes per node: its scores or, with pairs, its embedding.
uint32_t get_node_output_width(const ModelSpec& spec);

// Throws kInvalidArgument for settings that the model would ignore or that PyTorch Geometric cannot load.
void validate_model_spec(const ModelSpec& spec);

struct TensorLayout {
  std::string key;  // as in PyTorch Geometric's state_dict
  std::vector<int64_t> shape;
  size_t offset = 0;
  size_t element_count = 0;
  bool is_constant_zero = false;  // Marks a scalar that the layers do not read.
};

// The weights of a model are one fp32 array: these row-major tensors, sorted by key, without padding. Those
// of a pair decoder come last.
std::vector<TensorLayout> get_tensor_layouts(const ModelSpec& spec);

// The same without those of the decoder.
std::vector<TensorLayout> get_encoder_layouts(const ModelSpec& spec);

// The length of that array.
size_t get_weight_count(const ModelSpec& spec);

// A function of `spec` alone, with PyTorch Geometric's distributions.
std::vector<float> make_initial_weights(const ModelSpec& spec);

// The 32 raw bytes of the SHA-256 of `weights`.
Bytes compute_weights_digest(std::span<const float> weights);

}  // namespace halograph
