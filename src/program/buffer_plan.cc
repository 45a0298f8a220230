#include "program/buffer_plan.h"

#include <algorithm>
#include <map>
#include <set>

#include "program/operators.h"

namespace halograph::program {
namespace {

// Returns the number of columns that the stage needs.
size_t assign_scratch_columns(const ValueGraph& graph, Stage& stage) {
  std::map<ValueId, ValueId> last_users;
  for (const Instruction& instruction : stage.instructions) {
    for (const ValueId input : graph[instruction.value].inputs) {
      last_users[input] = instruction.value;
    }
  }
  size_t column_count = 0;
  std::map<ValueId, size_t> live_columns;
  std::map<uint32_t, std::vector<size_t>> free_columns;  // by padded width
  for (Instruction& instruction : stage.instructions) {
    const Value& value = graph[instruction.value];
    const auto release_inputs = [&](uint32_t min_width) {
      for (const ValueId input : value.inputs) {
        if (last_users[input] == instruction.value && live_columns.contains(input) &&
            graph[input].width >= min_width) {
          free_columns[pad_column_count(graph[input].width)].push_back(live_columns.extract(input).mapped());
        }
      }
    };
    if (may_overwrite_input(value)) {
      release_inputs(value.width);
    }
    if (!instruction.is_stored) {
      std::vector<size_t>& candidates = free_columns[pad_column_count(value.width)];
      if (candidates.empty()) {
        candidates.push_back(column_count);
        column_count += pad_column_count(value.width);
      }
      live_columns[instruction.value] = instruction.scratch_column = candidates.back();
      candidates.pop_back();
    }
    release_inputs(0);
  }
  return column_count;
}

// Counts the remaining reads of each buffer. One without any is free.
class BufferAllocator {
 public:
  BufferAllocator(const ValueGraph& graph, Schedule& schedule, BufferPlan& plan)
      : graph_(graph),
        buffers_(schedule.buffers),
        widths_(plan.buffer_widths),
        types_(plan.buffer_types),
        value_read_counts_(graph.get_value_count(), {0}),
        buffer_read_counts_(widths_.size()) {
    buffers_.assign(graph.get_value_count(), kNoBuffer);
    std::set<ValueId> defined_ids;
    for (const Stage& stage : schedule.stages) {
      for (const Instruction& instruction : stage.instructions) {
        if (instruction.is_stored && !defined_ids.insert(instruction.value).second) {
          value_read_counts_[instruction.value].push_back(0);
        }
      }
      visit_inputs(graph, stage, [&](ValueId input) { ++value_read_counts_[input].back(); });
    }
    for (const ValueId id : schedule.outputs) {
      ++value_read_counts_[id].back();
    }
  }

  void reserve_buffer(ValueId id, uint32_t buffer) {
    ++value_read_counts_[id].back();
    bind_buffer(id, buffer);
  }

  void allocate_buffer(ValueId id) {
    const Value& value = graph_[id];
    if (get_access(value) == Access::kCollective) {
      // A fetch changes no owned row, so other readers of its input do not matter.
      if (const uint32_t buffer = buffers_[value.inputs[0]];
          value.opcode == Opcode::kFetchHalo || buffer_read_counts_[buffer] == 1) {
        return bind_buffer(id, buffer);
      }
    }
    const uint32_t width = pad_column_count(value.width);
    for (uint32_t buffer = 0; buffer < widths_.size(); ++buffer) {
      if (widths_[buffer] == width && types_[buffer] == value.type.get_node_type() &&
          buffer_read_counts_[buffer] == 0) {
        return bind_buffer(id, buffer);
      }
    }
    widths_.push_back(width);
    types_.push_back(value.type.get_node_type());
    buffer_read_counts_.push_back(0);
    bind_buffer(id, widths_.size() - 1);
  }

  void release_inputs(const Stage& stage) {
    visit_inputs(graph_, stage, [&](ValueId input) {
      if (buffers_[input] != kNoBuffer) {
        --buffer_read_counts_[buffers_[input]];
      }
    });
  }

 private:
  void bind_buffer(ValueId id, uint32_t buffer) {
    buffers_[id] = buffer;
    std::vector<uint32_t>& counts = value_read_counts_[id];
    buffer_read_counts_[buffer] += counts.front();
    counts.erase(counts.begin());
  }

  const ValueGraph& graph_;
  std::vector<uint32_t>& buffers_;
  std::vector<uint32_t>& widths_;
  std::vector<NodeTypeId>& types_;
  // By ID, for each remaining time that the schedule stores the value.
  std::vector<std::vector<uint32_t>> value_read_counts_;
  std::vector<uint32_t> buffer_read_counts_;
};

}  // namespace

void assign_buffers(const ValueGraph& graph, const Schedule* setup, Schedule& schedule, BufferPlan& plan) {
  BufferAllocator allocator(graph, schedule, plan);
  if (setup != nullptr) {
    for (const ValueId id : setup->outputs) {
      if (setup->buffers[id] != kNoBuffer) {
        allocator.reserve_buffer(id, setup->buffers[id]);
      }
    }
  }
  for (ValueId id = 0; id < graph.get_value_count() && setup == nullptr; ++id) {
    if (get_access(graph[id]) == Access::kInput && graph[id].domain == Domain::kNode) {
      allocator.allocate_buffer(id);
    }
  }
  for (Stage& stage : schedule.stages) {
    for (Instruction& instruction : stage.instructions) {
      if (instruction.is_stored && graph[instruction.value].domain != Domain::kGlobal) {
        allocator.allocate_buffer(instruction.value);
        instruction.buffer = schedule.buffers[instruction.value];
      }
    }
    allocator.release_inputs(stage);
    plan.scratch_column_count = std::max(plan.scratch_column_count, assign_scratch_columns(graph, stage));
  }
}

}  // namespace halograph::program
