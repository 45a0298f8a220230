// The contract between the model's driver and a layer type whose aggregation depends on the weights.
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

class InputSampler;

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
  };

  // The last use of the tile's input rows in this step.
  virtual void propagate_gradient(Tile tile, const SourceGradients& gradients) = 0;

  // The rows that the edges read, given LayerOptions::input.
  virtual const Matrix* get_aggregated_rows(const Matrix* input) const { return input; }

  // The inputs that the dense layers within this layer saved in pass 2, in order, with a row per destination.
  virtual std::vector<const Matrix*> list_dense_inputs() const { return {}; }
};

// The driver may move the matrices to other memory between two passes.
struct LayerOptions {
  int index = 0;
  // owned_count + halo_count rows: the features, or the previous layer's output after dropout.
  const Matrix* input = nullptr;
  // For a hidden layer, where its normalization saves its rows. It has no data in a pass that saves none.
  const Matrix* normalized_output = nullptr;
  // If set, destination i is ModelContext::training_rows[i]. Otherwise it is owned row i.
  bool computes_training_rows = false;
};

// What the layers of one model share. All of it outlives them.
struct ModelContext {
  const ModelSpec& spec;
  // If set, no training pass will run and no layer has computes_training_rows.
  bool is_inference_only;
  LocalRowId owned_count;
  LocalRowId halo_count;
  RowGrid grid;
  std::span<const InputNodeId> input_node_ids;  // [owned_count + halo_count]
  std::span<const LocalRowId> training_rows;    // ascending
  const Matrix& features;                       // owned_count + halo_count rows
  std::span<const float> edge_features;         // [in-edge count, spec.edge_feature_count]
  // The step of the current training pass, or nullopt during inference.
  const std::optional<Step>& training_step;
  TileScheduler& scheduler;
  ParameterStore& parameters;
  // Unless it is null, receives the input of the linear head in the current inference pass.
  LargeVector<float>* head_embeddings = nullptr;
  InputSampler* input_sampler = nullptr;  // present if the optimizer needs statistics
};

// Holds what depends on the graph alone. The driver makes each hidden layer once, and the output layer once
// each for inference and training. A pass uses only one of those two, so a layer should not write to its
// buffers before a pass does. The factory outlives its layers.
class LayerFactory {
 public:
  virtual ~LayerFactory() = default;

  virtual std::unique_ptr<Layer> make_layer(const LayerOptions& options) = 0;
};

}  // namespace halograph
