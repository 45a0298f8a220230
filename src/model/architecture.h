// The table of layer types. Each is one file that defines an Architecture.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kernels/activation.h"
#include "kernels/sparse_matrix.h"
#include "model/boundary.h"
#include "model/edges.h"
#include "model/layer.h"
#include "model/model_spec.h"

namespace halograph {

class LayerBuilder;
namespace program {
struct Term;
}  // namespace program

constexpr std::string_view kHeadName = "lin";

// The initial values of the tensor are uniform in [initial_minimum, initial_maximum].
struct TensorSpec {
  std::string key;
  std::vector<int64_t> shape;
  float initial_minimum = 0;
  float initial_maximum = 0;
  bool is_constant_zero = false;  // as in TensorLayout
};

enum class EdgeWeightSupport : uint8_t {
  kNone,
  kNative,    // PyTorch Geometric's class uses edge weights.
  kExtended,  // Only the subclass in halograph.torch_models does.
};

enum class EdgeFeatureUse : uint8_t {
  kNone,
  kAttention,  // They are optional, and change the coefficients of a sum of rows.
  kMessages,   // They are required, and PyTorch Geometric has a layer but no model class.
};

// The names of the tensors within a layer, for format_layer_key, that give
//   aggregate * neighbor_weight' + own row * self_weight' + bias,  where ' is the transpose.
struct ConvolutionKeys {
  std::string_view neighbor_weight;
  std::string_view self_weight;  // empty if the layer has none
  std::string_view bias;
};

// What an AggregationMatrix may need of the other partitions.
struct HaloContext {
  LocalRowId halo_count = 0;
  std::span<const float> mean_source_scales;  // see PartialMeans
  StaticExchange& exchange;
};

struct Architecture {
  std::string_view name;        // the value of JobConfig::model
  std::string_view class_name;  // in torch_geometric.nn.models, or after "Extended" in halograph.torch_models
  std::vector<TensorSpec> (*list_tensors)(const ModelSpec& spec, int layer_index);
  // A collective call. Row i of `in_edges` has the sources of owned row i. Null unless the model can consist
  // of Layers.
  std::unique_ptr<LayerFactory> (*make_factory)(const ModelContext& context, CsrMatrix in_edges,
                                                StaticExchange& exchange) = nullptr;
  // The same for a layer with has_linear_aggregation, which runs on subgraphs instead.
  AggregationMatrix (*make_matrix)(CsrMatrix in_edges, const HaloContext& halo) = nullptr;
  // Returns the layer's output for the input `rows`, which are the destinations' in a typed graph; see
  // layer_program.h.
  program::Term (*build_layer)(const LayerBuilder& layer, program::Term rows) = nullptr;
  // The tensors that map the aggregate and the own row to pre-activations, and the name of a dense layer that
  // follows within the graph layer, if any.
  ConvolutionKeys keys;
  std::string_view dense_name = {};
  std::string_view inner_norm_name = {};  // of the layer normalization that may precede that dense layer
  EdgeWeightSupport edge_weights = EdgeWeightSupport::kExtended;
  EdgeFeatureUse edge_features = EdgeFeatureUse::kNone;
  // Whether PyTorch Geometric's layer has a linear residual connection, which JobConfig::residual selects
  // too.
  bool has_own_residual = false;
  // Whether JobConfig::dropout also applies within the layer.
  bool has_own_dropout = false;
  // The value of JobConfig::linear_head "auto".
  bool prefers_linear_head = false;
  // Throws kInvalidArgument for settings that only this layer type refuses. May be null.
  void (*validate_spec)(const ModelSpec& spec) = nullptr;
  // Whether a layer reads its in-neighbors only through a sum of their rows, each multiplied by its edge's
  // weight and by a scale of the source. Hubs are then split; see partial_means.h.
  bool has_linear_aggregation = false;
  // That scale of each owned row. Null means 1.
  LargeVector<float> (*compute_source_scales)(CsrMatrix in_edges) = nullptr;
  // The linear maps that read the sources' rows. Empty if the layer does not support typed graphs.
  std::array<std::string_view, 2> source_map_names = {};
};

extern const Architecture kGatArchitecture;
extern const Architecture kGatv2Architecture;
extern const Architecture kGcnArchitecture;
extern const Architecture kGinArchitecture;
extern const Architecture kGineArchitecture;
extern const Architecture kSageArchitecture;
extern const Architecture kTransformerArchitecture;

std::span<const Architecture* const> list_architectures();

// Throws kInvalidArgument if spec.config.model is not in the table.
const Architecture& get_architecture(const ModelSpec& spec);

// Throws kInvalidArgument if the layers do not fit the dataset or cannot learn.
void validate_architecture(const ModelSpec& spec);

// One sentence for each setting or input that no layer uses. A sweep may include them, so they are no errors.
std::vector<std::string> describe_unused_settings(const ModelSpec& spec);

// The tensors of every layer and option, sorted by key.
std::vector<TensorSpec> list_encoder_tensors(const ModelSpec& spec);
// Those, followed by the tensors of the pair decoder.
std::vector<TensorSpec> list_model_tensors(const ModelSpec& spec);

enum class AffineInput : uint8_t {
  kFeatures,
  kAggregate,   // for the first weight, and the own row for the others
  kDenseInput,  // the next of Layer::list_dense_inputs
};

struct AffineKeys {
  AffineInput input;
  std::vector<std::string> weights;
  std::string bias;
};

// The layer's affine maps in the order of the forward pass. The first layer's include the input projection.
std::vector<AffineKeys> list_affine_keys(const ModelSpec& spec, int layer_index);

// Architecture::make_factory, followed in each layer by the residual connection, layer normalization and
// linear head that the spec asks for, and preceded by its input projection.
std::unique_ptr<LayerFactory> make_layer_factory(const ModelContext& context, CsrMatrix in_edges,
                                                 StaticExchange& exchange);

// Whether the setting is on and some layer applies it. A linear residual connection counts as a residual one.
bool uses_edge_weights(const ModelSpec& spec);
bool uses_edge_features(const ModelSpec& spec);
bool uses_layer_norm(const ModelSpec& spec);
bool uses_residual(const ModelSpec& spec);

// Whether the layers read the features of the edges, or the decoder those of the pairs.
bool reads_edge_feature_columns(const ModelSpec& spec);

// spec.standardization without that of unused edge features.
Standardization get_used_standardization(const ModelSpec& spec);

// Whether the tensor belongs to a layer normalization.
bool is_norm_key(std::string_view key);

// Whether every layer reads its in-neighbors' inputs only through a fixed weighted sum. Hubs can then be
// split, and the first layer's aggregate is constant.
bool is_linear_in_neighbors(const JobConfig& config);

// Whether the model is a SubgraphNetwork. Otherwise it is a program, or consists of Layers.
bool uses_subgraphs(const ModelSpec& spec);

// Empty for a residual connection without a weight.
std::string format_residual_key(const ModelSpec& spec, int layer_index);

// Whether every layer adds a learned linear map of its input to its output.
bool has_linear_residual(const ModelSpec& spec);

bool has_layer_norm(const ModelSpec& spec, int layer_index);
bool has_residual(const ModelSpec& spec, int layer_index);

// Whether the layer reads hidden rows, which have a gradient, instead of the features.
bool has_hidden_input(const ModelSpec& spec, int layer_index);

// Whether the last graph layer is a hidden layer too, and a linear layer computes the scores from it.
bool has_linear_head(const ModelSpec& spec);

// Returns spec.config with the optional layers that its task needs and that the user left automatic. It
// applies to a new job without initial weights, so that stored settings keep their meaning.
JobConfig add_default_layers(const ModelSpec& spec);

// Whether the layer has the hidden width, and is followed by normalization, ReLU and dropout.
bool is_hidden_layer(const ModelSpec& spec, int layer_index);

// The widths of a graph layer.
uint32_t get_input_width(const ModelSpec& spec, int layer_index);
uint32_t get_output_width(const ModelSpec& spec, int layer_index);

// The dropout after hidden layer `layer_index`.
Dropout make_hidden_dropout(const ModelSpec& spec, Step step, int layer_index);

// "convs.<layer_index>.<name>"
std::string format_layer_key(int layer_index, std::string_view name);
// Of the normalization that follows the layer.
std::string format_norm_name(int layer_index);

// A weight or bias with the default initialization of torch.nn.Linear.
TensorSpec make_linear_tensor(std::string key, std::vector<int64_t> shape, uint32_t input_width);

// A weight whose last two dimensions give the bound of Glorot's uniform initialization.
TensorSpec make_glorot_tensor(std::string key, std::vector<int64_t> shape);

}  // namespace halograph
