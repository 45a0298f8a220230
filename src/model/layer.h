// The contract between the model's driver and a layer type.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/large_vector.h"
#include "kernels/activation.h"
#include "kernels/matrix.h"
#include "model/model_spec.h"
#include "model/parameters.h"
#include "model/row_sums.h"
#include "model/tile.h"
#include "model/tile_scheduler.h"

namespace halograph {

class CenteredLinear;
class InputSampler;
struct RowPlan;

// A graph layer without its ReLU and dropout. It reads the rows of its sources (owned and halo rows) and
// computes those of its destinations. The driver makes these passes, each complete before the next begins:
//
//   1. compute_messages        source tiles
//   2. compute_output          destination tiles
//   3. accept_output_gradient  destination tiles (for the output layer, directly after 2 on the same tile)
//   4. propagate_gradient      source tiles
//
// Tiles run concurrently. Owned and destination tiles start at multiples of the scheduler's tile_row_count,
// and halo tiles at owned_count plus such a multiple. The matrices passed to a layer are fp32 with one row
// per tile row; a layer keeps their padding columns zero.
class Layer {
 public:
  virtual ~Layer() = default;

  // Called once the tile's rows of LayerOptions::input are stored. `input_rows` has them in the cache.
  virtual void compute_messages(Tile /*tile*/, const MatrixView& /*input_rows*/) {}

  // If not, pass 1 does nothing.
  virtual bool has_message_pass() const { return true; }

  virtual void compute_output(Tile tile, const MatrixView& output) = 0;

  // Pass 2 of a hidden layer together with its ReLU and dropout, which a layer may fuse with its last kernel.
  virtual void compute_activations(Tile tile, const ActivationOutput& output) {
    compute_output(tile, output.values);
    write_activations(output);
  }

  // Repeats compute_activations before pass 3, with the same bits. A layer that has written
  // LayerOptions::normalized_output reads only that.
  virtual void restore_activations(Tile tile, const ActivationOutput& output) {
    compute_activations(tile, output);
  }

  // May overwrite `gradient`.
  virtual void accept_output_gradient(Tile tile, const MatrixView& gradient) = 0;

  struct SourceGradients {
    // To be overwritten with the gradient of the tile's input rows. If absent, only the weights' gradients
    // are needed.
    std::optional<MatrixView> input;
    // If messages are exchanged: the gradient of the tile's messages from other partitions' edges.
    std::optional<MatrixView> remote_messages;
  };

  // The last use of the tile's input rows in this step.
  virtual void propagate_gradient(Tile tile, const SourceGradients& gradients) = 0;

  // Whether, during pass 4, load_output_gradient can repeat for an owned tile what pass 3 received.
  virtual bool keeps_output_gradient() const { return false; }
  virtual void load_output_gradient(const Tile& /*tile*/, const MatrixView& /*gradient*/) const {}

  // The rows that the edges read, given LayerOptions::input.
  virtual const Matrix* get_aggregated_rows(const Matrix* input) const { return input; }

  // Whether passes 1 and 4 do nothing if this is the first layer.
  virtual bool is_input_precomputed() const { return false; }

  // A layer may offer messages for exchange: rows narrower than its input that are all that its destinations
  // need of a halo row. For halo tiles, the driver then replaces pass 1 by writing get_messages(), and pass 4
  // by compute_message_gradient. The width is 0 for no offer, and otherwise a function of the ModelSpec.
  virtual uint32_t get_message_width() const { return 0; }
  virtual const Matrix* get_messages() const { return nullptr; }
  virtual void compute_message_gradient(Tile /*tile*/, const MatrixView& /*gradient*/) {}

  // Unless it is null, a fresh pass must fill the halo rows through this plan; see partial_sums.h.
  virtual const RowPlan* get_row_plan() const { return nullptr; }

  // The inputs that the dense layers within this layer saved in pass 2, in order, with a row per destination.
  virtual std::vector<const Matrix*> list_dense_inputs() const { return {}; }
};

// The driver may move the matrices to other memory between two passes.
struct LayerOptions {
  int index = 0;
  // owned_count + halo_count rows: the features, or the previous layer's output after dropout.
  const Matrix* input = nullptr;
  // For a hidden layer, the next layer's input. In pass 3 the layer may overwrite the tile's rows of it.
  const Matrix* reusable_output = nullptr;
  // For a hidden layer, where its normalization saves its rows. It has no data in a pass that saves none.
  const Matrix* normalized_output = nullptr;
  // If set, destination i is ModelContext::training_rows[i]. Otherwise it is owned row i.
  bool computes_training_rows = false;
  // If set, the halo rows are destinations too; see halo_inputs.h.
  bool computes_halo_rows = false;
  // Whether the driver will exchange messages if the layer offers them.
  bool can_exchange_messages = false;
};

class PartialMeans;
class StaticExchange;

// What a factory needs to prepare training passes with the other partitions.
struct TrainingSetup {
  StaticExchange& exchange;
  std::span<const NeighborRows> neighbors;
};

// What the layers of one model share. All of it outlives them.
struct ModelContext {
  bool is_int16_pass() const { return pass_type == ElementType::kInt16; }
  // Rows that have the type of the current pass.
  Matrix make_pass_matrix(uint32_t row_count, uint32_t width) const {
    return Matrix::make_switchable(pass_type, row_count, width);
  }

  const ModelSpec& spec;
  // If set, no training pass will run and no layer has computes_training_rows.
  bool is_inference_only;
  LocalRowId owned_count;
  LocalRowId halo_count;
  RowGrid grid;
  std::span<const InputNodeId> input_node_ids;  // [owned_count + halo_count]
  std::span<const LocalRowId> training_rows;    // ascending
  const Matrix& features;                       // owned_count + halo_count rows
  const PartialMeans& partial_means;
  std::span<const float> edge_features;  // [in-edge count, spec.edge_feature_count]
  // The step of the current training pass, or nullopt during inference.
  const std::optional<Step>& training_step;
  TileScheduler& scheduler;
  ParameterStore& parameters;
  // Whether the first layer has LayerOptions::computes_halo_rows.
  bool has_halo_outputs = false;
  // Present only while the factory is made, and never with is_inference_only.
  const TrainingSetup* setup = nullptr;
  bool is_stale_pass = false;  // Whether the current pass has a StaleBoundary.
  // Unless it is null, receives the input of the linear head in the current inference pass.
  LargeVector<float>* head_embeddings = nullptr;
  InputSampler* input_sampler = nullptr;  // present if the optimizer needs statistics
  // Of the hidden layers' inputs in the current pass. It is kFloat32 without Architecture::supports_int16.
  ElementType pass_type = ElementType::kFloat32;
  // Present if a pass may have kInt16. A factory stores its first linear map there, and the driver prepares
  // that for each pass.
  std::unique_ptr<CenteredLinear>* centered_linear = nullptr;
};

// Holds what depends on the graph alone. The driver makes each hidden layer once, and the output layer once
// each for inference, fresh training and stale training. A pass uses only one of those three, so
// a layer should not write to its buffers before a pass does. The factory outlives its layers.
class LayerFactory {
 public:
  virtual ~LayerFactory() = default;

  virtual std::unique_ptr<Layer> make_layer(const LayerOptions& options) = 0;
};

}  // namespace halograph
