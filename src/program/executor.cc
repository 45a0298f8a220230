#include "program/executor.h"

#include <algorithm>
#include <limits>
#include <memory>
#include <ranges>
#include <set>
#include <utility>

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

// Divides the tiles of `rows` into `chunk_count` chunks, and calls run_chunk(chunk_rows, chunk,
// thread_index).
template <typename RunChunk>
void run_chunks(RowRange rows, uint32_t chunk_count, ThreadPool& pool, const RunChunk& run_chunk,
                uint32_t tasks_per_thread = 4) {
  const size_t tile_count = divide_rounding_up(rows.get_row_count(), Executor::kTileRowCount);
  const auto get_first_row = [&](size_t chunk_index) {
    return static_cast<LocalRowId>(std::min<size_t>(
        rows.begin + chunk_index * tile_count / chunk_count * Executor::kTileRowCount, rows.end));
  };
  const uint32_t thread_count = pool.get_thread_count();
  const uint32_t task_count =
      thread_count == 1 ? 1 : std::min(std::bit_ceil(tasks_per_thread * thread_count), chunk_count);
  run_tasks_by_numa_node(pool, task_count, [&](size_t task_index, int thread_index) {
    const ScopeExit queue_guard([] { get_prefetch_queue().finish_tiles(); });
    for (uint32_t index = task_index * chunk_count / task_count;
         index < (task_index + 1) * chunk_count / task_count; ++index) {
      run_chunk(RowRange{get_first_row(index), get_first_row(index + 1)}, ChunkId{index, chunk_count},
                thread_index);
    }
  });
}

// Calls run_rows(chunk_rows) for work whose result does not depend on the chunks.
template <typename RunRows>
void run_row_ranges(RowRange rows, ThreadPool& pool, const RunRows& run_rows) {
  run_chunks(rows, choose_chunk_count(rows.get_row_count(), Executor::kTileRowCount), pool,
             [&](RowRange chunk_rows, ChunkId /*chunk*/, int /*thread_index*/) { run_rows(chunk_rows); });
}

bool have_common_rows(RowRange first, RowRange second) {
  return std::max(first.begin, second.begin) < std::min(first.end, second.end);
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
  Depth depth = kUnlimitedDepth;
  // Of the owned rows and of the halo, in a loop over nodes: those that it computes, and those that the
  // stage's instructions read from its scratch memory.
  std::array<RowRange, 2> computed_rows;
  std::array<RowRange, 2> read_rows;
  const Matrix* gathered_rows = nullptr;
  const std::array<SparseMatrix, 2>* adjacency = nullptr;
  std::vector<PackedWeights> weights;
  // Access::kRowSum has one of the two.
  std::unique_ptr<ChunkSums> chunk_sums;
  EntrySums* entry_sums = nullptr;
};

}  // namespace

// The constructor packs the weights of linear maps, so no instruction of the stage may compute one.
class Executor::StageRun {
 public:
  // `value_depths` is that of RowDepths, or empty for all rows.
  StageRun(Executor& executor, size_t instance_index, const Schedule& schedule, const Stage& stage,
           uint64_t dropout_seed, std::span<const Depth> value_depths = {}, Depth depth = kUnlimitedDepth)
      : executor_(executor),
        instance_index_(instance_index),
        buffers_(executor.instances_[instance_index].buffers),
        graph_(executor.program_.graph),
        schedule_(schedule),
        domain_(stage.domain),
        nodes_(executor.node_types_[stage.type.get_node_type()]),
        edges_(executor.edges_[stage.type.relation]),
        dropout_seed_(dropout_seed),
        value_depths_(value_depths),
        depth_(depth) {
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
    if (domain_ == Domain::kNode) {
      select_node_rows();
    }
  }

  // Runs the chunks of a loop over nodes that do not depend on `exchange`. run_stage skips them.
  void run_independent_chunks(const Collective& exchange) {
    const bool aggregates_rows = std::ranges::any_of(instructions_, [&](const BoundInstruction& bound) {
      return bound.gathered_rows != nullptr &&
             std::ranges::count(exchange.rows, bound.gathered_rows->get_view().data, &MatrixView::data) > 0;
    });
    if (exchange.value.opcode == Opcode::kFetchHalo) {
      independent_begin_ = aggregates_rows ? nodes_.halo_reader_end : 0;
    } else if (!aggregates_rows) {
      independent_begin_ = nodes_.interior_begin;
    }
    run_node_tiles(/*is_halo=*/false, /*selects_independent_chunks=*/true);
  }

  void run_stage() const {
    if (domain_ == Domain::kGlobal) {
      run_chunk({}, /*is_halo=*/false, 0, [&] { run_block({}, 0); });
    } else if (domain_ == Domain::kNode) {
      run_node_tiles(/*is_halo=*/false);
      if (has_secondary_rows_) {
        run_node_tiles(/*is_halo=*/true);
      }
    } else {
      run_tasks_by_numa_node(
          executor_.pool_, edges_.get_task_count(),
          [&](size_t task_index, int thread_index) { run_edges(task_index, thread_index); });
      for (const BoundInstruction& bound : instructions_) {
        if (get_access(*bound.value) == Access::kScatter) {
          restrict_output(bound, bound.value->domain == Domain::kLocal, bound.depth);
        }
      }
    }
    for (const BoundInstruction* bound : row_sums_) {
      const std::span output(bound->output.rows.get_row(0), bound->value->width);
      bound->chunk_sums ? bound->chunk_sums->write_total(graph_[bound->value->inputs.back()].width, output)
                        : bound->entry_sums->write_total(output, executor_.pool_);
    }
  }

 private:
  Location locate_value(ValueId id) const {
    if (const Value& value = graph_[id]; value.opcode == Opcode::kGather && !contiguous_ids_.contains(id)) {
      return {Location::kEndpointRows, executor_.get_rows(schedule_, value.inputs[0], instance_index_), 0,
              value.get_integer(0)};
    }
    if (const auto entry = scratch_columns_.find(id); entry != scratch_columns_.end()) {
      return {Location::kScratch,
              view_matrix(static_cast<float*>(nullptr), 0, pad_column_count(graph_[id].width)),
              entry->second};
    }
    Location location = {Location::kTileOfBuffer, executor_.get_rows(schedule_, id, instance_index_)};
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
    bound.depth = value_depths_.empty() ? kUnlimitedDepth : value_depths_[instruction.value];
    if (get_access(value) == Access::kGather) {
      if (bound.output.kind == Location::kEndpointRows) {
        bound.evaluate_tile = prefetch_gather;
      }
      bound.gathered_rows = &buffers_[schedule_.buffers[value.inputs[0]]].get_matrix();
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
      prepare_row_sums(bound);
    } else if (is_product(value)) {
      pack_weights(bound);
    }
  }

  void restrict_output(const BoundInstruction& bound, bool has_halo, Depth depth) const {
    RowBuffer& buffer = buffers_[bound.instruction.buffer];
    const NodeRows& nodes = executor_.get_nodes(*bound.value);
    buffer.restrict_rows(/*is_halo=*/false, nodes.select_rows(/*is_halo=*/false, depth), executor_.pool_);
    if (has_halo) {
      buffer.restrict_rows(/*is_halo=*/true, nodes.select_rows(/*is_halo=*/true, depth), executor_.pool_);
    }
  }

  void select_node_rows() {
    std::map<ValueId, Depth> read_depths;
    for (BoundInstruction& bound : std::views::reverse(instructions_)) {
      for (const bool is_halo : {false, true}) {
        bound.computed_rows[is_halo ? 1 : 0] = nodes_.select_rows(is_halo, bound.depth);
        bound.read_rows[is_halo ? 1 : 0] = nodes_.select_rows(is_halo, read_depths[bound.instruction.value]);
      }
      for (const ValueId input : bound.value->inputs) {
        read_depths[input] = std::max(read_depths[input], bound.depth);
      }
      if (bound.output.kind == Location::kTileOfBuffer) {
        restrict_output(bound, bound.instruction.has_secondary_rows, bound.depth);
      }
    }
  }

  void prepare_scatter(BoundInstruction& bound) const {
    const Value& value = *bound.value;
    bound.output.kind = Location::kWholeBuffer;
    // The sources of the stage's edges are one edge farther than their destinations.
    const Depth depth = std::max<Depth>(bound.depth, depth_ + (value.get_integer(0) == kSource ? 1 : 0));
    restrict_output(bound, value.domain == Domain::kLocal, depth);
    for (const bool is_halo : {false, true}) {
      if (!is_halo || value.domain == Domain::kLocal) {
        run_row_ranges(executor_.get_nodes(value).select_rows(is_halo, depth), executor_.pool_,
                       [&](RowRange chunk_rows) {
                         fill_with_identity(get_reduction(value), value.width,
                                            bound.output.rows.get_rows(chunk_rows));
                       });
      }
    }
  }

  void prepare_row_sums(BoundInstruction& bound) {
    const uint32_t thread_count = executor_.pool_.get_thread_count();
    if (bound.value->opcode == Opcode::kSumEntries) {
      bound.entry_sums =
          &executor_.entry_sums_
               .try_emplace(bound.instruction.value, get_table_shape(graph_, *bound.value), thread_count)
               .first->second;
    } else {
      // The sums are one row or, for outer products, one for each column of the first input.
      const uint32_t row_count = bound.inputs.size() == 1 ? 1 : bound.inputs[0].rows.column_count;
      bound.chunk_sums =
          std::make_unique<ChunkSums>(thread_count, row_count, bound.inputs.back().rows.column_count);
    }
    bound.output.kind = Location::kWholeBuffer;
    row_sums_.push_back(&bound);
  }

  void pack_weights(BoundInstruction& bound) const {
    const uint32_t output_count = bound.value->width;
    const bool is_transposed = bound.value->opcode == Opcode::kTransposedLinear;
    for (size_t index = 0; index + 1 < bound.inputs.size(); index += 2) {
      const uint32_t input_count = graph_[bound.value->inputs[index]].width;
      bound.weights.emplace_back(ElementType::kFloat32, input_count, output_count)
          .assign_values(bound.inputs[index + 1].rows.get_row(0), is_transposed ? output_count : 1,
                         is_transposed ? 1 : input_count);
    }
  }

  // The buffers of which a tile reads or writes its own rows, each with the rows that any tile does.
  std::map<void*, std::pair<MatrixView, RowRange>> list_streamed_buffers(bool is_halo) const {
    std::map<void*, std::pair<MatrixView, RowRange>> buffers;
    for (const BoundInstruction& bound : instructions_) {
      const RowRange rows = bound.computed_rows[is_halo ? 1 : 0];
      const auto add_buffer = [&](const Location& location) {
        if (location.kind == Location::kTileOfBuffer) {
          RowRange& used_rows =
              buffers.try_emplace(location.rows.data, location.rows, rows).first->second.second;
          used_rows = std::ranges::max(used_rows, rows, {}, &RowRange::get_row_count);
        }
      };
      if (!is_halo || bound.instruction.has_secondary_rows) {
        std::ranges::for_each(bound.inputs, add_buffer);
        add_buffer(bound.output);
      }
    }
    return buffers;
  }

  // Calls run_blocks(), and adds their sums as those of `chunk`.
  template <typename RunBlocks>
  void run_chunk(ChunkId chunk, bool is_halo, int thread_index, const RunBlocks& run_blocks) const {
    for (const BoundInstruction* bound : row_sums_) {
      if (bound->entry_sums != nullptr) {
        bound->entry_sums->start_chunk(thread_index, (is_halo ? kMaxChunkCount : 0) + chunk.index);
      }
    }
    run_blocks();
    for (const BoundInstruction* bound : row_sums_) {
      bound->chunk_sums ? bound->chunk_sums->finish_chunk(thread_index, chunk)
                        : bound->entry_sums->finish_chunk(thread_index);
    }
  }

  void run_edges(size_t task_index, int thread_index) const {
    const RowRange destinations = nodes_.select_rows(/*is_halo=*/false, depth_);
    for (const EdgeList::Section& whole_section : edges_.get_sections(task_index)) {
      const EdgeList::Section section = edges_.select_destinations(whole_section, destinations);
      const EdgeIndex end =
          domain_ == Domain::kEdge || domain_ == section.domain ? section.end : section.begin;
      const auto run_blocks = [&] {
        for (EdgeIndex edge = section.begin; edge < end; edge += EdgeList::kBlockEdgeCount) {
          run_block(edges_.get_block(section, edge), thread_index);
        }
      };
      if (section.chunk) {
        run_chunk(*section.chunk, /*is_halo=*/false, thread_index, run_blocks);
      } else if (has_secondary_rows_) {
        run_blocks();
      }
    }
  }

  void run_node_tiles(bool is_halo, bool selects_independent_chunks = false) const {
    const RowRange grid = nodes_.get_rows(is_halo);
    const RowRange used_rows = nodes_.select_rows(is_halo, depth_);
    const auto tile_count =
        static_cast<uint32_t>(divide_rounding_up(used_rows.end - grid.begin, kTileRowCount));
    const RowRange all_rows = {used_rows.begin - (used_rows.begin - grid.begin) % kTileRowCount,
                               std::min(grid.begin + tile_count * kTileRowCount, grid.end)};
    const auto buffers = list_streamed_buffers(is_halo);
    const auto run_tile = [&](RowRange rows, int thread_index) {
      get_prefetch_queue().start_tile();
      const RowRange next_rows = {rows.end, std::min(rows.end + kTileRowCount, all_rows.end)};
      for (const BoundInstruction& bound : instructions_) {
        if (bound.adjacency != nullptr && (!is_halo || bound.instruction.has_secondary_rows) &&
            have_common_rows(next_rows, bound.computed_rows[is_halo ? 1 : 0])) {
          (*bound.adjacency)[is_halo ? 1 : 0].prefetch_tile(next_rows, bound.gathered_rows->get_view());
        }
      }
      for (const auto& [address, buffer] : buffers) {
        if (have_common_rows(next_rows, buffer.second)) {
          get_prefetch_queue().add_rows(buffer.first.get_rows(next_rows));
        }
      }
      run_block({rows, is_halo, &nodes_.input_node_ids[rows.begin]}, thread_index);
    };
    const uint32_t chunk_count =
        choose_chunk_count(all_rows.get_row_count(), row_sums_.empty() ? kTileRowCount : kMinChunkRowCount);
    const auto run_node_chunk = [&](RowRange rows, ChunkId chunk, int thread_index) {
      if (!is_halo && (rows.begin >= independent_begin_) != selects_independent_chunks) {
        return;
      }
      run_chunk(chunk, is_halo, thread_index, [&] {
        for (size_t index = 0; index < divide_rounding_up(rows.get_row_count(), kTileRowCount); ++index) {
          run_tile(get_tile_rows(rows, kTileRowCount, index), thread_index);
        }
      });
    };
    // The rows near the targets have more instructions than the others.
    run_chunks(all_rows, chunk_count, executor_.pool_, run_node_chunk, value_depths_.empty() ? 4 : 16);
  }

  // Zeroes the rows of a tile of nodes that the instruction does not compute, or that it has computed from
  // the zeros of its inputs.
  static void clear_other_rows(const BoundInstruction& bound, const RowBlock& block, float* scratch) {
    const MatrixView output = bound.output.resolve_rows(block.rows, scratch);
    for (const RowRange rows : subtract_rows(block.rows, bound.computed_rows[block.is_secondary ? 1 : 0])) {
      fill_with_zeros(output.get_rows({rows.begin - block.rows.begin, rows.end - block.rows.begin}));
    }
  }

  void run_block(const RowBlock& block, int thread_index) const {
    record_task_start();
    float* scratch = executor_.scratch_[thread_index].data();
    thread_local std::vector<IndexedRows> inputs;
    for (const BoundInstruction& bound : instructions_) {
      if (block.is_secondary && !bound.instruction.has_secondary_rows) {
        continue;
      }
      const RowRange rows =
          domain_ == Domain::kNode ? bound.computed_rows[block.is_secondary ? 1 : 0] : block.rows;
      if (!have_common_rows(block.rows, rows)) {
        if (bound.output.kind == Location::kScratch &&
            have_common_rows(block.rows, bound.read_rows[block.is_secondary ? 1 : 0])) {
          clear_other_rows(bound, block, scratch);
        }
        continue;
      }
      // It may lock a mutex, at which a simulation runs another partition on this thread's `inputs`.
      const MatrixView output = bound.chunk_sums ? bound.chunk_sums->start_tile(thread_index)
                                                 : bound.output.resolve_rows(block.rows, scratch);
      inputs.clear();
      for (const Location& input : bound.inputs) {
        inputs.push_back(input.resolve_input(block, scratch));
      }
      bound.evaluate_tile({graph_, *bound.value, block, inputs, output, dropout_seed_, bound.gathered_rows,
                           bound.weights,
                           bound.adjacency ? &(*bound.adjacency)[block.is_secondary ? 1 : 0] : nullptr,
                           bound.entry_sums, thread_index});
      if ((block.rows.begin < rows.begin || block.rows.end > rows.end) &&
          bound.output.kind != Location::kWholeBuffer) {
        clear_other_rows(bound, block, scratch);
      }
    }
  }

  Executor& executor_;
  size_t instance_index_;
  std::span<RowBuffer> buffers_;
  const ValueGraph& graph_;
  const Schedule& schedule_;
  Domain domain_;
  // Those of the loop. A loop over edges has its destinations' nodes.
  const NodeRows& nodes_;
  const EdgeList& edges_;
  uint64_t dropout_seed_;
  std::span<const Depth> value_depths_;
  Depth depth_;
  bool has_secondary_rows_ = false;
  LocalRowId independent_begin_ = std::numeric_limits<LocalRowId>::max();
  std::set<ValueId> contiguous_ids_;  // A gather copies its rows only for these.
  std::map<ValueId, size_t> scratch_columns_;
  std::vector<BoundInstruction> instructions_;
  std::vector<const BoundInstruction*> row_sums_;
};

Executor::Executor(const CompiledProgram& program, PartitionGraph graph, bool has_training, ThreadPool& pool)
    : program_(program),
      pool_(pool),
      plan_(has_training ? program.training_plan : program.evaluation_plan),
      instances_(1),
      scratch_(pool.get_thread_count()) {
  validate_operands(program.graph);
  validate_self_loops(program.graph, graph);
  for (const Schedule* schedule : {&program.evaluation_schedule, &program.training_schedule}) {
    if (!graph.node_types[0].rows_by_depth.empty()) {
      depths_[schedule] = compute_row_depths(program.graph, *schedule, program.node_embedding_gradients);
    }
  }
  Instance& instance = instances_.front();
  instance.global_values.resize(program.graph.get_value_count());
  bool has_edge_dropout = false;
  for (const ValueId id : program.list_used_values(has_training)) {
    const Value& value = program.graph[id];
    has_edge_dropout |= value.opcode == Opcode::kDropout && is_edge_domain(value.domain);
    if (value.domain == Domain::kGlobal) {
      // The kernels may read past the end of a row.
      instance.global_values[id].assign(pad_column_count(value.width) + kColumnAlignment, 0);
    } else if (value.opcode == Opcode::kAggregate && !adjacencies_.contains(value.attributes)) {
      add_adjacency(graph, value);
    }
  }
  node_types_.resize(graph.node_types.size());
  for (size_t relation = 0; relation < graph.relations.size(); ++relation) {
    const CsrMatrix& edges = graph.relations[relation].in_edges;
    const LocalRowId halo_begin = graph.get_endpoint_nodes(relation, kSource).owned_count;
    const auto halo_edge = std::find_if(edges.columns.rbegin(), edges.columns.rend(),
                                        [&](LocalRowId source) { return source >= halo_begin; });
    const auto reader_end =
        std::ranges::lower_bound(edges.offsets, static_cast<EdgeIndex>(edges.columns.rend() - halo_edge));
    LocalRowId& halo_reader_end = node_types_[graph.relations[relation].type.get_node_type()].halo_reader_end;
    halo_reader_end = std::max<LocalRowId>(halo_reader_end, reader_end - edges.offsets.begin());
    edges_.emplace_back(graph, relation, pool.get_thread_count(), has_edge_dropout);
  }
  for (size_t type = 0; type < node_types_.size(); ++type) {
    static_cast<PartitionNodes&>(node_types_[type]) = std::move(graph.node_types[type]);
  }
  add_buffers(instance);
  for (LargeVector<float>& scratch : scratch_) {
    scratch.assign(plan_.scratch_column_count * kTileRowCount + kColumnAlignment, 0);
  }
  static_assert(EdgeList::kBlockEdgeCount <= kTileRowCount);
}

void Executor::add_buffers(Instance& instance) const {
  for (size_t buffer = 0; buffer < plan_.buffer_widths.size(); ++buffer) {
    const NodeRows& nodes = node_types_[plan_.buffer_types[buffer]];
    instance.buffers.emplace_back(
        std::array{nodes.get_rows(/*is_halo=*/false), nodes.get_rows(/*is_halo=*/true)},
        plan_.buffer_widths[buffer]);
  }
}

void Executor::add_adjacency(const PartitionGraph& graph, const Value& aggregation) {
  const uint32_t endpoint = aggregation.get_integer(0);
  const RelationId relation = aggregation.get_integer(3);
  const CsrMatrix matrix = make_adjacency(graph, relation, static_cast<Domain>(aggregation.get_integer(1)),
                                          endpoint, aggregation.attributes[2] != 0, pool_);
  const PartitionNodes& nodes = graph.get_endpoint_nodes(relation, endpoint);
  const LocalRowId column_count = graph.get_endpoint_nodes(relation, 1 - endpoint).get_row_count();
  Adjacency& adjacency = adjacencies_[aggregation.attributes];
  adjacency[0] = SparseMatrix(matrix, {0, nodes.owned_count}, column_count, kTileRowCount, pool_);
  if (endpoint == kSource) {
    adjacency[1] =
        SparseMatrix(matrix, {nodes.owned_count, nodes.get_row_count()}, column_count, kTileRowCount, pool_);
  }
}

MatrixView Executor::get_rows(const Schedule& schedule, ValueId id, size_t instance_index) const {
  const Value& value = program_.graph[id];
  const Instance& instance = instances_[instance_index];
  return value.domain == Domain::kGlobal
             ? view_matrix(instance.global_values[id].data(), 1, pad_column_count(value.width))
             : instance.buffers.at(schedule.buffers[id]).get_view();
}

void Executor::add_instance() {
  Instance instance{.global_values = instances_.front().global_values};
  add_buffers(instance);
  instances_.push_back(std::move(instance));
  const Schedule& setup = program_.setup_schedule;
  for (const ValueId id : setup.outputs) {
    if (const Domain domain = program_.graph[id].domain; domain != Domain::kGlobal) {
      const MatrixView source = get_rows(setup, id);
      const MatrixView destination = get_rows(setup, id, instances_.size() - 1);
      run_row_ranges({0, get_nodes(program_.graph[id]).get_rows(domain == Domain::kLocal).end}, pool_,
                     [&](RowRange rows) { copy_rows(source.get_rows(rows), destination.get_rows(rows)); });
    }
  }
}

void Executor::copy_setup(const Executor& source, std::span<const LocalRowId> source_rows) {
  instances_.front().global_values = source.instances_.front().global_values;
  const Schedule& setup = program_.setup_schedule;
  for (const ValueId id : setup.outputs) {
    if (const Domain domain = program_.graph[id].domain; domain != Domain::kGlobal && !source_rows.empty()) {
      run_row_ranges({0, node_types_[0].get_rows(/*is_halo=*/domain == Domain::kLocal).end}, pool_,
                     [&](RowRange rows) {
                       copy_rows(source.get_rows(setup, id), get_rows(setup, id).get_rows(rows),
                                 {.source_rows = source_rows.data() + rows.begin});
                     });
    }
  }
}

RowRange Executor::NodeRows::select_rows(bool is_halo, Depth depth) const {
  return std::cmp_less(depth, rows_by_depth.size()) ? rows_by_depth[depth][is_halo ? 1 : 0]
                                                    : get_rows(is_halo);
}

MatrixView Executor::prepare_collective(const Schedule& schedule, ValueId id, Depth depth,
                                        size_t instance_index) {
  const Value& value = program_.graph[id];
  const MatrixView input = get_rows(schedule, value.inputs[0], instance_index);
  const MatrixView output = get_rows(schedule, id, instance_index);
  if (value.domain == Domain::kGlobal) {
    copy_rows(input, output);
    return output;
  }
  RowBuffer& buffer = instances_[instance_index].buffers[schedule.buffers[id]];
  const NodeRows& nodes = get_nodes(value);
  if (value.opcode == Opcode::kFetchHalo) {
    // It shares the buffer of its input, whose other readers may need more of the owned rows.
    buffer.restrict_rows(/*is_halo=*/true, nodes.select_rows(/*is_halo=*/true, depth), pool_);
    return output;
  }
  for (const bool is_halo : {false, true}) {
    if (is_halo && program_.graph[value.inputs[0]].domain == Domain::kNode) {
      continue;
    }
    buffer.restrict_rows(is_halo, nodes.select_rows(is_halo, depth), pool_);
    if (input.data != output.data) {
      run_row_ranges(nodes.select_rows(is_halo, depth), pool_,
                     [&](RowRange rows) { copy_rows(input.get_rows(rows), output.get_rows(rows)); });
    }
  }
  return output;
}

void Executor::run_schedule(const Schedule& schedule, std::span<const uint64_t> dropout_seeds,
                            const RunCollective& run_collective) {
  // A recomputed value may have another buffer than it had at first.
  Schedule current{.buffers = schedule.buffers};
  const auto assign_buffers = [&](const Stage& stage) {
    for (const Instruction& instruction : stage.instructions) {
      current.buffers[instruction.value] = instruction.buffer;
    }
  };
  const auto is_collective = [&](const Stage& stage) {
    return get_access(program_.graph[stage.instructions[0].value]) == Access::kCollective;
  };
  const auto depths = depths_.find(&schedule);
  const std::span value_depths = depths == depths_.end() ? std::span<const Depth>() : depths->second.values;
  const auto get_stage_depth = [&](size_t index) {
    return depths == depths_.end() ? kUnlimitedDepth : depths->second.stages[index];
  };
  // Of the first instance, during the preceding exchange.
  std::optional<StageRun> started_run;
  const auto start_stage = [&](size_t index, const Collective& exchange) {
    if (index < schedule.stages.size() && schedule.stages[index].domain == Domain::kNode &&
        !is_collective(schedule.stages[index])) {
      assign_buffers(schedule.stages[index]);
      started_run
          .emplace(*this, 0, current, schedule.stages[index], dropout_seeds[0], value_depths,
                   get_stage_depth(index))
          .run_independent_chunks(exchange);
    }
  };
  for (size_t index = 0; index < schedule.stages.size(); ++index) {
    const Stage& stage = schedule.stages[index];
    const Depth depth = get_stage_depth(index);
    assign_buffers(stage);
    if (is_collective(stage)) {
      std::vector<MatrixView> rows;
      std::vector<NodeTypeId> node_types;
      for (const Instruction& instruction : stage.instructions) {
        for (size_t instance = 0; instance < dropout_seeds.size(); ++instance) {
          rows.push_back(prepare_collective(current, instruction.value, depth, instance));
          node_types.push_back(program_.graph[instruction.value].type.get_node_type());
        }
      }
      Collective collective{program_.graph[stage.instructions[0].value], rows, node_types, depth};
      collective.run_local_work = [&] { start_stage(index + 1, collective); };
      run_collective(collective);
      continue;
    }
    for (size_t instance = 0; instance < dropout_seeds.size(); ++instance) {
      if (started_run) {
        started_run->run_stage();
        started_run.reset();
      } else if (stage.domain == Domain::kGlobal) {
        for (const Instruction& instruction : stage.instructions) {
          StageRun(*this, instance, current, {Domain::kGlobal, {instruction}}, dropout_seeds[instance])
              .run_stage();
        }
      } else {
        StageRun(*this, instance, current, stage, dropout_seeds[instance], value_depths, depth).run_stage();
      }
    }
  }
}

}  // namespace halograph::program
