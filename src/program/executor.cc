#include "program/executor.h"

#include <algorithm>
#include <memory>
#include <set>

#include "common/compute_progress.h"
#include "common/numa.h"
#include "common/scope_exit.h"
#include "kernels/prefetch.h"
#include "kernels/rows.h"
#include "program/chunk_sums.h"
#include "program/operators.h"
#include "program/self_loops.h"
#include "program/type_rules.h"

namespace halograph::program {
namespace {

// Calls run_tile(tile_rows, chunk_index, thread_index). The tiles of a chunk run in order on one thread.
template <typename RunTile>
void run_tiles(RowRange rows, ThreadPool& pool, const RunTile& run_tile) {
  const size_t tile_count = divide_rounding_up(rows.get_row_count(), Executor::kTileRowCount);
  const size_t chunk_count = std::min<size_t>(get_node_chunk_count(pool.get_thread_count()), tile_count);
  run_tasks_by_numa_node(pool, chunk_count, [&](size_t chunk_index, int thread_index) {
    const size_t end = (chunk_index + 1) * tile_count / chunk_count;
    const ScopeExit queue_guard([] { get_prefetch_queue().finish_tiles(); });
    for (size_t tile_index = chunk_index * tile_count / chunk_count; tile_index < end; ++tile_index) {
      run_tile(get_tile_rows(rows, Executor::kTileRowCount, tile_index), chunk_index, thread_index);
    }
  });
}

// Where an operand is.
struct Location {
  enum Kind : uint8_t { kScratch, kTileOfBuffer, kRepeatedRow, kWholeBuffer, kEndpointRows };

  Kind kind = kScratch;
  // For kScratch it has no data.
  MatrixView rows;
  size_t scratch_column = 0;
  uint32_t endpoint = 0;

  MatrixView resolve_rows(RowRange tile_rows, float* scratch) const {
    MatrixView view = rows;
    if (kind != kWholeBuffer) {
      view.row_count = tile_rows.get_row_count();
      view.data =
          kind == kScratch ? scratch + scratch_column * view.row_count : rows.get_row(tile_rows.begin);
    }
    return view;
  }

  // A block of edges starts at row 0.
  IndexedRows resolve_input(const RowBlock& block, float* scratch) const {
    return {resolve_rows(block.rows, scratch), kind == kEndpointRows ? block.endpoints[endpoint] : nullptr};
  }
};

// An instruction with its operands.
struct BoundInstruction {
  Instruction instruction;
  const Value* value = nullptr;
  void (*evaluate_tile)(const Operands& operands) = nullptr;
  std::vector<Location> inputs;
  Location output;
  const Matrix* gathered_rows = nullptr;
  const std::array<SparseMatrix, 2>* adjacency = nullptr;
  std::optional<PackedWeights> weights;
  std::unique_ptr<ChunkSums> chunk_sums;  // for Access::kRowSum
};

}  // namespace

// The constructor packs the weights of linear maps, so no instruction of the stage may compute one.
class Executor::StageRun {
 public:
  StageRun(Executor& executor, const Schedule& schedule, const Stage& stage, uint64_t dropout_seed)
      : executor_(executor),
        graph_(executor.program_.graph),
        schedule_(schedule),
        domain_(stage.domain),
        dropout_seed_(dropout_seed),
        chunk_count_(domain_ == Domain::kGlobal ? 1
                     : domain_ == Domain::kNode ? get_node_chunk_count(executor.pool_.get_thread_count())
                                                : executor.edges_.get_chunk_count()) {
    for (const Instruction& instruction : stage.instructions) {
      if (const Value& value = graph_[instruction.value]; !reads_indexed_rows(value)) {
        contiguous_ids_.insert(value.inputs.begin(), value.inputs.end());
      }
    }
    instructions_.reserve(stage.instructions.size());
    for (const Instruction& instruction : stage.instructions) {
      bind_instruction(instruction);
      has_secondary_rows_ |= instruction.has_secondary_rows;
    }
  }

  void run_stage() const {
    if (domain_ == Domain::kGlobal) {
      run_block({}, 0, 0);
    } else if (domain_ == Domain::kNode) {
      run_node_tiles(/*is_halo=*/false);
      if (has_secondary_rows_) {
        run_node_tiles(/*is_halo=*/true);
      }
    } else {
      run_tasks_by_numa_node(executor_.pool_, chunk_count_, [&](size_t chunk_index, int thread_index) {
        executor_.edges_.visit_blocks(chunk_index, domain_, has_secondary_rows_, [&](const RowBlock& block) {
          run_block(block, chunk_index, thread_index);
        });
      });
    }
    for (const BoundInstruction& bound : instructions_) {
      if (bound.chunk_sums) {
        collect_chunk_sums(bound);
      }
    }
  }

 private:
  Location locate_value(ValueId id) const {
    if (const Value& value = graph_[id]; value.opcode == Opcode::kGather && !contiguous_ids_.contains(id)) {
      return {Location::kEndpointRows, executor_.get_rows(schedule_, value.inputs[0]), 0,
              value.get_integer(0)};
    }
    if (const auto entry = scratch_columns_.find(id); entry != scratch_columns_.end()) {
      return {Location::kScratch,
              view_matrix(static_cast<float*>(nullptr), 0, pad_column_count(graph_[id].width)),
              entry->second};
    }
    Location location = {Location::kTileOfBuffer, executor_.get_rows(schedule_, id)};
    if (graph_[id].domain == Domain::kGlobal && domain_ != Domain::kGlobal) {
      location.kind = Location::kRepeatedRow;
      location.rows.stride = 0;
    }
    return location;
  }

  void bind_instruction(const Instruction& instruction) {
    const Value& value = graph_[instruction.value];
    if (!instruction.is_stored) {
      scratch_columns_[instruction.value] = instruction.scratch_column;
    }
    BoundInstruction& bound = instructions_.emplace_back(
        BoundInstruction{instruction, &value, get_operator(value.opcode).evaluate_tile});
    bound.output = locate_value(instruction.value);
    if (get_access(value) == Access::kGather) {
      if (bound.output.kind == Location::kEndpointRows) {
        bound.evaluate_tile = prefetch_gather;
      }
      bound.gathered_rows = &executor_.buffers_[schedule_.buffers[value.inputs[0]]];
      bound.adjacency =
          value.opcode == Opcode::kAggregate ? &executor_.adjacencies_.at(value.attributes) : nullptr;
      return;
    }
    for (const ValueId input : value.inputs) {
      bound.inputs.push_back(locate_value(input));
    }
    if (get_access(value) == Access::kScatter) {
      prepare_scatter(bound);
    } else if (get_access(value) == Access::kRowSum) {
      prepare_chunk_sums(bound);
    } else if (value.opcode == Opcode::kLinear || value.opcode == Opcode::kTransposedLinear) {
      pack_weights(bound);
    }
  }

  void prepare_scatter(BoundInstruction& bound) const {
    const Value& value = *bound.value;
    bound.output.kind = Location::kWholeBuffer;
    const RowRange rows = {
        0, (value.domain == Domain::kLocal ? executor_.halo_rows_ : executor_.owned_rows_).end};
    run_tiles(rows, executor_.pool_, [&](RowRange tile_rows, size_t /*chunk_index*/, int /*thread_index*/) {
      fill_with_identity(get_reduction(value), value.width, bound.output.rows.get_rows(tile_rows));
    });
  }

  // The sums are one row or, for outer products, one for each column of the first input.
  void prepare_chunk_sums(BoundInstruction& bound) const {
    const uint32_t row_count = bound.inputs.size() == 1 ? 1 : bound.inputs[0].rows.column_count;
    bound.chunk_sums =
        std::make_unique<ChunkSums>(chunk_count_, row_count, bound.inputs.back().rows.column_count);
    bound.output.kind = Location::kWholeBuffer;
  }

  void collect_chunk_sums(const BoundInstruction& bound) const {
    bound.chunk_sums->write_total(graph_[bound.value->inputs.back()].width,
                                  {bound.output.rows.get_row(0), bound.value->width});
  }

  void pack_weights(BoundInstruction& bound) const {
    const uint32_t input_count = graph_[bound.value->inputs[0]].width;
    const uint32_t output_count = bound.value->width;
    const bool is_transposed = bound.value->opcode == Opcode::kTransposedLinear;
    bound.weights.emplace(ElementType::kFloat32, input_count, output_count)
        .assign_values(bound.inputs[1].rows.get_row(0), is_transposed ? output_count : 1,
                       is_transposed ? 1 : input_count);
  }

  // The buffers of which a tile reads or writes its own rows.
  std::map<void*, MatrixView> list_streamed_buffers(bool is_halo) const {
    std::map<void*, MatrixView> buffers;
    const auto add_buffer = [&](const Location& location) {
      if (location.kind == Location::kTileOfBuffer) {
        buffers.emplace(location.rows.data, location.rows);
      }
    };
    for (const BoundInstruction& bound : instructions_) {
      if (!is_halo || bound.instruction.has_secondary_rows) {
        std::ranges::for_each(bound.inputs, add_buffer);
        add_buffer(bound.output);
      }
    }
    return buffers;
  }

  void run_node_tiles(bool is_halo) const {
    const RowRange all_rows = is_halo ? executor_.halo_rows_ : executor_.owned_rows_;
    const std::map<void*, MatrixView> buffers = list_streamed_buffers(is_halo);
    run_tiles(all_rows, executor_.pool_, [&](RowRange rows, size_t chunk_index, int thread_index) {
      get_prefetch_queue().start_tile();
      const RowRange next_rows = {rows.end, std::min(rows.end + kTileRowCount, all_rows.end)};
      for (const BoundInstruction& bound : instructions_) {
        if (bound.adjacency != nullptr && (!is_halo || bound.instruction.has_secondary_rows)) {
          (*bound.adjacency)[is_halo ? 1 : 0].prefetch_tile(next_rows, bound.gathered_rows->get_view());
        }
      }
      for (const auto& [address, buffer] : buffers) {
        get_prefetch_queue().add_rows(buffer.get_rows(next_rows));
      }
      run_block({rows, is_halo, &executor_.input_node_ids_[rows.begin]}, chunk_index, thread_index);
    });
  }

  void run_block(const RowBlock& block, size_t chunk_index, int thread_index) const {
    record_task_start();
    float* scratch = executor_.scratch_[thread_index].data();
    thread_local std::vector<IndexedRows> inputs;
    for (const BoundInstruction& bound : instructions_) {
      if (block.is_secondary && !bound.instruction.has_secondary_rows) {
        continue;
      }
      inputs.clear();
      for (const Location& input : bound.inputs) {
        inputs.push_back(input.resolve_input(block, scratch));
      }
      bound.evaluate_tile({graph_, *bound.value, block, inputs,
                           bound.chunk_sums ? bound.chunk_sums->start_tile(chunk_index)
                                            : bound.output.resolve_rows(block.rows, scratch),
                           dropout_seed_, bound.gathered_rows, bound.weights ? &*bound.weights : nullptr,
                           bound.adjacency ? &(*bound.adjacency)[block.is_secondary ? 1 : 0] : nullptr});
    }
  }

  Executor& executor_;
  const ValueGraph& graph_;
  const Schedule& schedule_;
  Domain domain_;
  uint64_t dropout_seed_;
  uint32_t chunk_count_;
  bool has_secondary_rows_ = false;
  std::set<ValueId> contiguous_ids_;  // A gather copies its rows only for these.
  std::map<ValueId, size_t> scratch_columns_;
  std::vector<BoundInstruction> instructions_;
};

Executor::Executor(const CompiledProgram& program, PartitionGraph graph, bool has_training, ThreadPool& pool)
    : program_(program),
      pool_(pool),
      owned_rows_{0, graph.in_edges.get_row_count()},
      halo_rows_{owned_rows_.end, owned_rows_.end + graph.halo_count},
      global_values_(program.graph.get_value_count()),
      scratch_(pool.get_thread_count()) {
  validate_operands(program.graph);
  validate_self_loops(program.graph, graph);
  bool has_edge_dropout = false;
  for (const ValueId id : program.list_used_values(has_training)) {
    const Value& value = program.graph[id];
    has_edge_dropout |= value.opcode == Opcode::kDropout && is_edge_domain(value.domain);
    if (value.domain == Domain::kGlobal) {
      // The kernels may read past the end of a row.
      global_values_[id].assign(pad_column_count(value.width) + kColumnAlignment, 0);
    } else if (value.opcode == Opcode::kAggregate && !adjacencies_.contains(value.attributes)) {
      add_adjacency(graph, value);
    }
  }
  edges_ = EdgeList(graph, pool.get_thread_count(), has_edge_dropout);
  input_node_ids_ = std::move(graph.input_node_ids);
  const BufferPlan& plan = has_training ? program.training_plan : program.evaluation_plan;
  for (const uint32_t width : plan.buffer_widths) {
    buffers_.emplace_back(ElementType::kFloat32, halo_rows_.end, width);
  }
  for (LargeVector<float>& scratch : scratch_) {
    scratch.assign(plan.scratch_column_count * kTileRowCount + kColumnAlignment, 0);
  }
  static_assert(EdgeList::kBlockEdgeCount <= kTileRowCount);
}

void Executor::add_adjacency(const PartitionGraph& graph, const Value& aggregation) {
  const uint32_t endpoint = aggregation.get_integer(0);
  const CsrMatrix matrix =
      make_adjacency(graph, static_cast<Domain>(aggregation.get_integer(1)), endpoint, pool_);
  Adjacency& adjacency = adjacencies_[aggregation.attributes];
  adjacency[0] = SparseMatrix(matrix, owned_rows_, halo_rows_.end, kTileRowCount, pool_);
  if (endpoint == kSource) {
    adjacency[1] = SparseMatrix(matrix, halo_rows_, halo_rows_.end, kTileRowCount, pool_);
  }
}

MatrixView Executor::get_rows(const Schedule& schedule, ValueId id) const {
  const Value& value = program_.graph[id];
  return value.domain == Domain::kGlobal
             ? view_matrix(global_values_[id].data(), 1, pad_column_count(value.width))
             : buffers_.at(schedule.buffers[id]).get_view();
}

void Executor::run_collective_stage(const Schedule& schedule, ValueId id,
                                    const RunCollective& run_collective) const {
  const Value& value = program_.graph[id];
  const MatrixView input = get_rows(schedule, value.inputs[0]);
  const MatrixView output = get_rows(schedule, id);
  if (input.data != output.data) {
    const bool has_halo = program_.graph[value.inputs[0]].domain != Domain::kNode;
    run_tiles(has_halo ? RowRange{0, input.row_count} : owned_rows_, pool_,
              [&](RowRange rows, size_t /*chunk_index*/, int /*thread_index*/) {
                copy_rows(input.get_rows(rows), output.get_rows(rows));
              });
  }
  run_collective(value, output);
}

void Executor::run_schedule(const Schedule& schedule, uint64_t dropout_seed,
                            const RunCollective& run_collective) {
  // A recomputed value may have another buffer than it had at first.
  Schedule current{.buffers = schedule.buffers};
  for (const Stage& stage : schedule.stages) {
    for (const Instruction& instruction : stage.instructions) {
      current.buffers[instruction.value] = instruction.buffer;
    }
    if (const ValueId id = stage.instructions[0].value;
        get_access(program_.graph[id]) == Access::kCollective) {
      run_collective_stage(current, id, run_collective);
    } else if (stage.domain == Domain::kGlobal) {
      for (const Instruction& instruction : stage.instructions) {
        StageRun(*this, current, {Domain::kGlobal, {instruction}}, dropout_seed).run_stage();
      }
    } else {
      StageRun(*this, current, stage, dropout_seed).run_stage();
    }
  }
}

}  // namespace halograph::program
