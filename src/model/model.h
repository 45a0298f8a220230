// A graph neural network on one partition. It does no I/O and reads no clock.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/ids.h"
#include "common/large_vector.h"
#include "common/parallel.h"
#include "model/boundary.h"
#include "model/local_graph.h"
#include "model/model_spec.h"
#include "model/roc_auc.h"

namespace halograph {

// What an inference pass computes for each owned row, in row order. With pairs, `scores` has a row for each
// of LocalGraph::pairs instead, and `embeddings` are the decoder's inputs.
struct NodeOutputs {
  bool include_embeddings = false;  // Set by the caller.
  LargeVector<float> scores;        // [owned_count, output_count]: logits or regression values
  LargeVector<float> embeddings;    // [owned_count, hidden]: the last hidden layer
  // In a forecasting job, `scores` is [sensor, time, horizon, channel], and this is each
  // Sensor::input_column.
  LargeVector<InputPairId> sensor_columns;
};

class NodeEmbeddingInput;

// Results are a function of the arguments, the graph, the thread count and the instruction set.
class Model {
 public:
  virtual ~Model() = default;

  // 1 if the model computes the first layer's halo rows itself, and otherwise 0. All partitions agree on it.
  virtual int get_first_cached_point() const = 0;

  // The rows of the last exchange point on which the training loss depends.
  virtual const RowMasks& get_loss_masks() const = 0;

  // The values that this partition sends in the mean round of a fresh training pass. Nothing stands for about
  // one hidden row per boundary slot.
  virtual std::optional<uint64_t> count_round_values() const { return std::nullopt; }

  // Null without config.node_embeddings.
  virtual NodeEmbeddingInput* get_node_embedding_input() { return nullptr; }

  // Frees the memory that stale passes do not need, so that the caches can take it. It changes no result.
  virtual void release_fresh_buffers() {}

  // Does what only the first training pass has to, such as encoding the features and mapping its buffers'
  // pages, so that no other partition waits for that. It does not communicate, and changes no result.
  virtual void warm_up_training() {}

  // Runs the forward and backward pass with the dropout masks of `step`. Overwrites `gradient` with this
  // partition's share of the gradient and returns its share of the loss. Both are already divided by global
  // counts, so their sums over the partitions are those of the mean training loss. `statistics` is empty or
  // has Optimizer::get_statistic_count(step) values, which are overwritten with this partition's sums.
  virtual double compute_gradient(std::span<const float> weights, Step step, const Boundary& boundary,
                                  std::span<float> gradient, std::span<float> statistics = {}) = 0;

  // Runs the forward pass without dropout. Returns this partition's share of the sums from which
  // compute_metrics (model/metrics.h) derives the metrics of every split. Fills `outputs` unless it is null.
  // Unless it is null, `ranked_scores` receives the scores that define ROC-AUC.
  virtual std::vector<double> evaluate_nodes(std::span<const float> weights, FreshBoundary& boundary,
                                             NodeOutputs* outputs, RankedScores* ranked_scores = nullptr) = 0;
};

// A collective call. It precomputes everything that depends on the graph and features alone.
// `pool` must outlive the model.
std::unique_ptr<Model> make_model(const ModelSpec& spec, LocalGraph graph, StaticExchange& exchange,
                                  ThreadPool& pool);

}  // namespace halograph
