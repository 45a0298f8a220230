// Runs the schedules of a compiled program on one partition. It does no I/O and reads no clock.
#pragma once

#include <functional>
#include <map>

#include "common/parallel.h"
#include "program/compiler.h"
#include "program/edge_list.h"

namespace halograph::program {

// Results are a function of the arguments, the graph, the thread count and the instruction set.
class Executor {
 public:
  static constexpr uint32_t kTileRowCount = 64;

  // Computes a value of Access::kCollective in place. The rows of a node value include the halo.
  using RunCollective = std::function<void(const Value& value, const MatrixView& rows)>;

  // `program` and `pool` must outlive the executor. Without `has_training`, training_schedule must not run.
  // Throws as validate_self_loops does.
  Executor(const CompiledProgram& program, PartitionGraph graph, bool has_training, ThreadPool& pool);

  // The memory of a global value, or of an input or output of `schedule`. The caller writes the features
  // before the set-up. Every other input keeps its memory, which is that in setup_schedule, and the caller
  // may change its owned rows before any pass. A pass overwrites the outputs of the preceding one.
  MatrixView get_rows(const Schedule& schedule, ValueId id) const;

  void run_schedule(const Schedule& schedule, uint64_t dropout_seed, const RunCollective& run_collective);

 private:
  class StageRun;

  // The tiles of the owned rows and of the halo.
  using Adjacency = std::array<SparseMatrix, 2>;

  void add_adjacency(const PartitionGraph& graph, const Value& aggregation);
  void run_collective_stage(const Schedule& schedule, ValueId id, const RunCollective& run_collective) const;

  const CompiledProgram& program_;
  ThreadPool& pool_;
  RowRange owned_rows_;
  RowRange halo_rows_;
  LargeVector<InputNodeId> input_node_ids_;
  EdgeList edges_;
  std::map<std::vector<double>, Adjacency> adjacencies_;  // by the attributes of kAggregate
  std::vector<Matrix> buffers_;
  std::vector<LargeVector<float>> global_values_;  // by ID
  std::vector<LargeVector<float>> scratch_;        // by thread
};

// The number of chunks into which a loop over nodes is divided. Each has its own sums.
constexpr uint32_t get_node_chunk_count(uint32_t thread_count) {
  return thread_count == 1 ? 1 : 4 * thread_count;
}

}  // namespace halograph::program
