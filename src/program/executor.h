// Runs the schedules of a compiled program on one partition. It does no I/O and reads no clock.
#pragma once

#include <functional>
#include <map>

#include "common/parallel.h"
#include "program/compiler.h"
#include "program/edge_list.h"
#include "program/row_buffer.h"
#include "program/table_lookup.h"

namespace halograph::program {

// One stage of Access::kCollective.
struct Collective {
  // The first of its values. The others differ only in their node type and their input.
  const Value& value;
  // For each value, the rows of each instance. Those of a node value include the halo.
  std::span<const MatrixView> rows;
  std::span<const NodeTypeId> node_types;  // of `rows`
  Depth depth = kUnlimitedDepth;           // No row beyond it changes.
  // Runs the part of the next stage that needs no result of an exchange, which may call it once, between
  // sending its rows and changing any.
  std::function<void()> run_local_work = {};
};

// Results are a function of the arguments, the graph and the instruction set, but not of the thread count.
class Executor {
 public:
  static constexpr uint32_t kTileRowCount = 64;

  // Computes the values in place.
  using RunCollective = std::function<void(const Collective& collective)>;

  // `program` and `pool` must outlive the executor. Without `has_training`, training_schedule must not run.
  // Throws as validate_self_loops does.
  Executor(const CompiledProgram& program, PartitionGraph graph, bool has_training, ThreadPool& pool);

  // The memory of a global value, or of an input or output of `schedule`. The caller writes the features
  // before the set-up. Every other input keeps its memory, which is that in setup_schedule, and the caller
  // may change its owned rows before any pass. A pass overwrites the outputs of the preceding one.
  MatrixView get_rows(const Schedule& schedule, ValueId id, size_t instance_index = 0) const;

  // Of the owned rows.
  std::span<const InputNodeId> get_input_node_ids(NodeTypeId type) const {
    return std::span(node_types_[type].input_node_ids).first(node_types_[type].owned_count);
  }

  // An instance has its own copy of every value, so that passes on different inputs can share their
  // collectives. The first one runs the set-up, whose results a later one copies.
  void add_instance();

  // Replaces the set-up with that of `source`, in which row i of this graph is source_rows[i]. Both graphs
  // are untyped.
  void copy_setup(const Executor& source, std::span<const LocalRowId> source_rows);

  // Runs on as many instances as there are seeds. The passes, unlike the set-up, compute only the rows that
  // the targets need; see row_depths.h.
  void run_schedule(const Schedule& schedule, std::span<const uint64_t> dropout_seeds,
                    const RunCollective& run_collective);

 private:
  class StageRun;

  struct Instance {
    std::vector<RowBuffer> buffers;
    std::vector<LargeVector<float>> global_values;  // by ID
  };

  // The tiles of the owned rows and of the halo.
  using Adjacency = std::array<SparseMatrix, 2>;

  // The rows of one node type.
  struct NodeRows : PartitionNodes {
    RowRange get_rows(bool is_halo) const {
      return is_halo ? RowRange{owned_count, get_row_count()} : RowRange{0, owned_count};
    }
    RowRange select_rows(bool is_halo, Depth depth) const;

    LocalRowId halo_reader_end = 0;  // No later row has an edge from a halo.
  };

  const NodeRows& get_nodes(const Value& value) const { return node_types_[value.type.get_node_type()]; }
  void add_buffers(Instance& instance) const;
  void add_adjacency(const PartitionGraph& graph, const Value& aggregation);
  // Returns the rows in which the collective computes the value.
  MatrixView prepare_collective(const Schedule& schedule, ValueId id, Depth depth, size_t instance_index);

  const CompiledProgram& program_;
  ThreadPool& pool_;
  const BufferPlan& plan_;
  std::vector<NodeRows> node_types_;
  std::map<const Schedule*, RowDepths> depths_;           // of the passes, unless rows_by_depth is empty
  std::vector<EdgeList> edges_;                           // by relation
  std::map<std::vector<double>, Adjacency> adjacencies_;  // by the attributes of kAggregate
  std::map<ValueId, EntrySums> entry_sums_;
  std::vector<Instance> instances_;
  std::vector<LargeVector<float>> scratch_;  // by thread
};

}  // namespace halograph::program
