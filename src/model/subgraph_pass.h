// One forward pass of a SubgraphNetwork, and its backward pass.
//
// A stage visits each list of rows of one layer. A visit aggregates the list's sources and takes the result
// through the layer. It first computes any private sources, and then any messages for the output layer.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "model/subgraph_network.h"

namespace halograph {

struct PassOptions {
  std::optional<Step> step;  // nullopt for inference
  Precision precision = Precision::kFloat32;
  std::span<float> statistics;               // see Model::compute_gradient
  LargeVector<float>* embeddings = nullptr;  // see NodeOutputs
  bool needs_only_split_outputs = false;     // The other nodes' outputs are then undefined.
};

class SubgraphPass {
 public:
  // Gets the outputs of a subgraph without their padding, while they are in the cache.
  using OutputHandler = std::function<void(size_t subgraph, const MatrixView& outputs, Arena& scratch)>;

  // The arguments must outlive the pass.
  SubgraphPass(SubgraphNetwork& network, std::span<const float> weights, const Boundary& boundary,
               const PassOptions& options);

  // The nodes whose outputs the pass computes, and those outputs.
  const RowLists& get_output_rows() const { return *plan_.outputs; }
  MatrixView get_outputs(size_t subgraph) const;
  MatrixView get_all_outputs() const {
    return view_matrix(outputs_, plan_.outputs->get_row_count(), output_column_count_);
  }

  // The handlers run concurrently. `handle_outputs` may be empty, and only SharedOutputs need
  // `apply_copy_loss`.
  void run_forward_pass(const OutputHandler& handle_outputs,
                        const OutputRound::CopyLoss& apply_copy_loss = {});
  // The caller has replaced the outputs with their gradient.
  void run_backward_pass(std::span<float> gradient);

 private:
  enum class Purpose : uint8_t {
    kForward,
    kDenoising,  // of the rows for the StaleBoundary, from inputs without dropout
    kRestoring,  // of a point whose buffer was overwritten
    kRepeating,  // to save what the directly following backward visit needs
  };

  // What the forward visit of one list leaves for the backward one.
  struct SavedVisit {
    SavedLayer private_sources;
    SavedLayer layer;
    SavedInput neighbor_messages;
    SavedInput own_messages;
  };

  struct Stage {
    std::vector<bool> needs_slots;  // by list: whether it follows the receiving of the incoming round
    std::vector<bool> is_sent;      // likewise: whether the outgoing round needs it
    std::function<void()> receive_round;
    std::function<void()> send_round;
  };

  // These are defined in subgraph_pass.cc, and order the visits and the rounds.
  void assign_buffers();
  void assign_values(size_t point, size_t buffer);
  void run_stage(Stage stage, const std::function<void(std::span<const uint32_t> lists)>& visit_lists) const;
  void run_forward_stage(size_t layer, const OutputHandler& handle_outputs);
  void run_forward_visits(size_t layer, std::span<const uint32_t> lists, Purpose purpose,
                          const OutputHandler& handle_outputs = {});
  void run_output_round(const OutputHandler& handle_outputs, const OutputRound::CopyLoss& apply_copy_loss);
  void receive_values(size_t point);
  void apply_deferred_dropout(size_t point);
  void restore_point(size_t point, size_t buffer);
  void run_backward_stage(size_t layer);
  void run_backward_visits(size_t layer, std::span<const uint32_t> lists);
  StaleRounds make_stale_rounds(size_t point) const;
  bool defers_dropout(size_t point) const;

  // These are defined in subgraph_visits.cc.
  Visit select_list(Visit visit, const RowLists& lists, size_t list, uint64_t list_key) const;
  Visit make_visit(size_t layer, size_t list, Arena& scratch, Arena* saved);
  PrefetchedRows select_next_sources(const Visit& visit, size_t point, size_t list, bool has_gradients) const;
  SubgraphLayer::InputObserver make_observer(size_t layer, size_t list, Purpose purpose) const;
  void export_embeddings(size_t subgraph, const float* values) const;
  LinearInput aggregate_sources(const Visit& visit, size_t layer, size_t list, Purpose purpose);
  void visit_forward(Visit visit, size_t layer, size_t list, Purpose purpose);
  void compute_stale_rows(const Visit& visit, size_t layer, size_t list, const LinearInput& input,
                          const RowOutput& output, Purpose purpose);
  void visit_backward(Visit visit, size_t layer, size_t list);
  MeasuredRows collect_gradient(const Visit& visit, size_t layer, size_t list) const;
  void propagate_to_private_sources(Visit visit, size_t list, const MeasuredRows& gradient) const;
  RowOutput make_aggregate_output(size_t layer, size_t list, float* values, uint32_t column_count) const;

  // These are defined in subgraph_messages.cc.
  void compute_messages(const Visit& visit, size_t list, const MeasuredRows& rows, Purpose purpose);
  MeasuredRows propagate_messages(const Visit& visit, size_t list, RowOutput output) const;

  size_t get_last_layer() const { return plan_.points.size(); }
  bool is_cached(size_t point) const {
    return boundary_.stale != nullptr && !plan_.points[point]->computes_halo_rows;
  }
  bool has_message_input(size_t layer) const { return has_messages_ && layer == get_last_layer(); }
  bool has_private_sources(size_t layer) const { return layer == 1 && plan_.points[0]->private_sources; }
  float* get_own_gradients(size_t subgraph) const;

  SubgraphNetwork& network_;
  const Boundary& boundary_;
  const PassOptions& options_;
  const NetworkPlan& plan_;
  bool has_messages_;
  bool recomputes_;
  uint32_t hidden_column_count_;
  uint32_t output_column_count_;
  std::vector<PointRows> points_;
  std::vector<float*> buffers_;
  float* outputs_ = nullptr;
  float* own_gradients_ = nullptr;
  std::vector<std::vector<SavedVisit>> saved_visits_;  // by layer and list
  std::vector<int> first_outlier_layers_;              // by list; see Visit
};

}  // namespace halograph
