// Runs the passes of a model's program on one partition, with its weights and its exchanges.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "model/program_exchange.h"
#include "program/executor.h"

namespace halograph {

// Leaves the weights that the program reads in graph.edge_weights.
void select_edge_weights(const ModelSpec& spec, LocalGraph& graph);

class ProgramRunner {
 public:
  // Replaces the targets' rows of the scores with the gradient of the built-in loss. `scores` has a matrix
  // for each instance or, for pairs of two node types, for each of those.
  using ApplyLoss = std::function<void(const program::Collective& scores)>;

  // A collective call. Takes the edges, node IDs, neighbors and features of `graph`, and runs the set-up. The
  // other node inputs are then 0. `spec` and `pool` must outlive the runner. With `rows_by_depth`, a pass has
  // outputs only for the rows of depth 0, and no cached rows.
  ProgramRunner(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool,
                const program::RowsByDepth& rows_by_depth = {});

  // Runs training passes on a receptive field within the graph of `partition_runner`, whose inputs and set-up
  // it copies. Takes the edges of `field`. Only the targets have outputs.
  ProgramRunner(const ProgramRunner& partition_runner, ReceptiveField& field);

  // See Executor::add_instance.
  void add_instance();
  size_t get_instance_count() const { return instance_count_; }

  // The rows of every input and output are those of its node type.
  const TypedRows& get_typed_rows() const { return typed_rows_; }
  TileScheduler& get_scheduler() { return scheduler_; }
  std::span<const InputNodeId> get_input_node_ids(NodeTypeId type) const {
    return executor_.get_input_node_ids(type);
  }
  const RowMasks& get_loss_masks() const { return loss_masks_; }

  // The memory of an input, whose owned rows the caller may change before any pass. Absent if no pass of the
  // job reads it. `type` is needed only for an input that several node types have.
  std::optional<MatrixView> find_input(program::Opcode opcode, size_t instance_index = 0,
                                       std::optional<NodeTypeId> type = {}) const;

  // An output of the last pass, which had `schedule`.
  MatrixView get_output(const program::Schedule& schedule, program::ValueId id,
                        size_t instance_index = 0) const {
    return executor_.get_rows(schedule, id, instance_index);
  }

  // Later passes use these weights.
  void load_weights(std::span<const float> weights);

  // A collective call, on one instance per seed; with cached rows on one. Only a training pass without a
  // captured loss calls `apply_loss`.
  void run_pass(const program::Schedule& schedule, std::span<const uint64_t> dropout_seeds,
                const Boundary& boundary, const ApplyLoss& apply_loss = {});

  // Calls visit_tensor(offset in the weights, values, is_update) for each tensor for which the last training
  // pass has given this partition a share of the gradient or, for a buffer, of its next value.
  void visit_gradients(const std::function<void(size_t, std::span<const float>, bool)>& visit_tensor,
                       size_t instance_index = 0) const;

 private:
  void load_node_input(program::ValueId id, const LocalGraph& graph);

  const ModelSpec& spec_;
  const program::CompiledProgram& program_;
  std::vector<TensorLayout> layouts_;
  bool owns_first_node_;
  TileScheduler scheduler_;
  TypedRows typed_rows_;
  ProgramExchange exchange_;
  RowMasks loss_masks_;
  program::Executor executor_;
  std::vector<program::ValueId> inputs_;
  size_t instance_count_ = 1;
};

}  // namespace halograph
