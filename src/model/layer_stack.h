// The layers of a model, with their activations.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "kernels/sparse_matrix.h"
#include "model/activation_schedule.h"
#include "model/boundary.h"
#include "model/exchange_point.h"
#include "model/input_sampler.h"
#include "model/layer.h"

namespace halograph {

// The rows of a partition.
struct PartitionRows {
  LocalRowId owned_count = 0;
  LocalRowId halo_count = 0;
  RowGrid grid;
  LargeVector<InputNodeId> input_node_ids;
  std::vector<LocalRowId> training_rows;
  Matrix features;
  LargeVector<float> edge_features;
  // The rows of the last point on which the training loss depends.
  RowMasks loss_masks;
  RowPlan loss_plan;
  RowPlan full_plan;
};

class LayerStack {
 public:
  // A collective call. `spec`, `rows` and `scheduler` must outlive the stack.
  LayerStack(const ModelSpec& spec, const PartitionRows& rows, CsrMatrix in_edges, bool is_inference_only,
             TileScheduler& scheduler, StaticExchange& exchange);
  LayerStack(const LayerStack&) = delete;
  LayerStack& operator=(const LayerStack&) = delete;

  // Runs everything before the output layer's pass 2 (see Layer), and returns that layer. Without
  // `training_step` this is inference. Unless `embeddings` is null, it receives the last hidden layer.
  // `statistics` is empty, or receives the optimizer's statistics of the hidden layers.
  Layer& run_forward_passes(std::span<const float> weights, std::optional<Step> training_step,
                            const Boundary& boundary, LargeVector<float>* embeddings,
                            std::span<float> statistics = {});

  // Adds the statistics of the output layer, after its pass 3.
  void sample_output_layer(std::span<float> statistics) const { sample_layer(last_index_, statistics); }

  // Runs everything after the output layer's pass 3.
  void run_backward_passes(const Boundary& boundary, std::span<float> gradient);

  // See Model.
  void release_fresh_buffers();

 private:
  void allocate_buffers();
  void make_layers();
  void assign_buffers(const PointTask& task);
  void sample_layer(int index, std::span<float> statistics) const;
  bool defers_dropout(int point, const Boundary& boundary) const;
  void compute_normalized_rows(int point);
  // The variant for the current pass.
  Layer& get_layer(int index) const;
  std::unique_ptr<ExchangePoint> make_exchange_point(int point, const Boundary& boundary,
                                                     LargeVector<float>* embeddings = nullptr,
                                                     ExchangePoint* deferred_point = nullptr);
  template <typename Body>
  void run_feature_pass(const Body& body);

  int last_index_;
  const PartitionRows& rows_;
  ParameterStore parameters_;
  std::optional<Step> training_step_;
  ModelContext context_;
  ActivationSchedule inference_schedule_;
  ActivationSchedule training_schedule_;  // empty with is_inference_only
  std::vector<Matrix> activation_buffers_;
  std::vector<Matrix> normalized_buffers_;
  std::vector<HiddenRows> hidden_rows_;
  std::optional<InputSampler> input_sampler_;
  std::unique_ptr<LayerFactory> factory_;
  std::vector<std::unique_ptr<Layer>> hidden_layers_;
  std::unique_ptr<Layer> inference_output_layer_;
  std::unique_ptr<Layer> training_output_layer_;
  MatrixPool gradient_buffers_;
};

}  // namespace halograph
