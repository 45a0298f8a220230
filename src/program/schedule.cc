#include "program/schedule.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/error.h"
#include "program/operators.h"

namespace halograph::program {
namespace {

// Recomputation can make a schedule quadratic in its program.
constexpr size_t kMaxInstructionCount = 1 << 19;

// Stages are ordered by their slot. Its remainder modulo kPhaseCount is the kind of its stages.
using Slot = uint32_t;
enum Phase : uint8_t { kGlobalPhase, kNodePhase, kCollectivePhase, kEdgePhase, kPhaseCount };

// The rows over which the value's kernel loops.
RowSet get_loop_rows(const ValueGraph& graph, const Value& value) {
  const Access access = get_access(value);
  return (access == Access::kScatter || access == Access::kRowSum ? graph[value.inputs[0]] : value)
      .get_row_set();
}

Domain get_loop_domain(const ValueGraph& graph, const Value& value) {
  return get_loop_rows(graph, value).domain;
}

// The collectives of node values among `ids`, in the order in which they run: the points of the forward pass,
// the loss, and the points in reverse. A StaleBoundary requires that order. Each group is one stage.
std::vector<std::vector<ValueId>> group_exchanges(const ValueGraph& graph, std::span<const ValueId> ids) {
  std::map<std::tuple<int, int64_t, ValueId>, std::vector<ValueId>> groups;
  std::map<int64_t, Opcode> forward_opcodes;  // by point
  for (const ValueId id : ids) {
    const Value& value = graph[id];
    if (get_access(value) != Access::kCollective || value.domain == Domain::kGlobal) {
      continue;
    }
    if (value.attributes.empty()) {
      groups[{0, 0, value.opcode == Opcode::kTaskLossGradient ? 0 : id}].push_back(id);
      continue;
    }
    const int64_t point = value.get_integer(0);
    const Opcode forward_opcode = forward_opcodes.try_emplace(point, value.opcode).first->second;
    const int direction = value.opcode == forward_opcode ? 1 : -1;
    groups[{-direction, direction * point, forward_opcode == Opcode::kFetchHalo ? 0 : id}].push_back(id);
  }
  const auto values = std::views::values(groups);
  return {values.begin(), values.end()};
}

Phase get_phase(const ValueGraph& graph, const Value& value) {
  const Domain domain = get_loop_domain(graph, value);
  return get_access(value) == Access::kCollective ? kCollectivePhase
         : domain == Domain::kGlobal              ? kGlobalPhase
         : is_edge_domain(domain)                 ? kEdgePhase
                                                  : kNodePhase;
}

// Whether one tile computes the value's rows of that tile completely.
bool is_tile_local(const Value& value) {
  return value.domain != Domain::kGlobal &&
         (get_access(value) == Access::kRowWise || get_access(value) == Access::kGather);
}

// Whether storing the inputs of a node value instead needs no more memory, apart from narrow columns.
bool should_recompute(const ValueGraph& graph, const Value& value) {
  uint64_t input_width = 0;
  for (const ValueId id : std::set(value.inputs.begin(), value.inputs.end())) {
    if (const Value& input = graph[id];
        input.domain != Domain::kGlobal && !is_expansion(graph, input) && 4 * input.width > value.width) {
      input_width += input.width;
    }
  }
  return input_width <= value.width && !get_operator(value.opcode).traits.is_expensive;
}

void mark_secondary_rows(const ValueGraph& graph, Stage& stage) {
  std::set<ValueId> needed_ids;
  for (Instruction& instruction : std::views::reverse(stage.instructions)) {
    const Value& value = graph[instruction.value];
    instruction.has_secondary_rows =
        needed_ids.contains(instruction.value) ||
        (instruction.is_stored &&
         (value.domain == Domain::kLocal || get_loop_domain(graph, value) == Domain::kLocal));
    if (instruction.has_secondary_rows && value.opcode != Opcode::kZeroHalo) {
      needed_ids.insert(value.inputs.begin(), value.inputs.end());
    }
  }
}

// Reductions and collectives run as early as possible, and tile-local values as late as possible.
class Scheduler {
 public:
  Scheduler(const ValueGraph& graph, std::span<const ValueId> precomputed_values)
      : graph_(graph), states_(graph.get_value_count()) {
    for (const ValueId id : precomputed_values) {
      states_[id].is_given = true;
    }
  }

  std::vector<Stage> build_stages(std::span<const ValueId> outputs) && {
    const std::vector<ValueId> ids = list_computed_values(outputs);
    find_earliest_slots(ids);
    for (const ValueId id : outputs) {
      states_[id].slots.insert(states_[id].earliest_slot);
      states_[id].is_stored = true;
    }
    for (const ValueId id : std::views::reverse(ids)) {
      place_value(id);
    }
    std::vector<Stage> stages;
    for (auto& [key, stage] : stages_) {
      std::ranges::reverse(stage.instructions);
      mark_secondary_rows(graph_, stage);
      stages.push_back(std::move(stage));
    }
    return stages;
  }

 private:
  struct ValueState {
    bool is_given = false;
    bool is_stored = false;
    Slot earliest_slot = 0;
    std::set<Slot> slots;           // in which a tile needs its rows
    uint32_t collective_index = 0;  // orders the collectives of one slot
  };

  std::vector<ValueId> list_computed_values(std::span<const ValueId> outputs) {
    std::set<ValueId> pending_ids(outputs.begin(), outputs.end());
    std::vector<ValueId> ids;
    while (!pending_ids.empty()) {
      const ValueId id = pending_ids.extract(std::prev(pending_ids.end())).value();
      states_[id].is_given |= get_access(graph_[id]) == Access::kInput;
      if (!states_[id].is_given) {
        ids.push_back(id);
        pending_ids.insert(graph_[id].inputs.begin(), graph_[id].inputs.end());
      }
    }
    std::ranges::reverse(ids);
    return ids;
  }

  // Returns `ids` in an order in which each group is consecutive, and follows the inputs of all its members.
  // `ranks` receives a key that is odd for the members of a group, and equal within it.
  std::vector<ValueId> sort_by_exchanges(std::vector<ValueId> ids, std::vector<uint32_t>& ranks) const {
    ranks.assign(graph_.get_value_count(), 0);
    for (uint32_t rank = 1; const std::vector<ValueId>& group : group_exchanges(graph_, ids)) {
      std::ranges::for_each(group, [&](ValueId id) { ranks[id] = rank; });
      rank += 2;
    }
    for (const ValueId id : ids) {
      uint32_t rank = 0;
      for (const ValueId input : graph_[id].inputs) {
        rank = std::max(rank, ranks[input] + ranks[input] % 2);
      }
      check_invariant(ranks[id] == 0 || ranks[id] > rank, "an exchange depends only on earlier ones");
      ranks[id] = std::max(ranks[id], rank);
    }
    std::ranges::stable_sort(ids, {}, [&](ValueId id) { return ranks[id]; });
    return ids;
  }

  void find_earliest_slots(const std::vector<ValueId>& unsorted_ids) {
    std::vector<uint32_t> ranks;
    const std::vector<ValueId> ids = sort_by_exchanges(unsorted_ids, ranks);
    Slot exchange_slot = 0;
    for (auto begin = ids.begin(); begin != ids.end();) {
      const bool is_exchange = ranks[*begin] % 2 == 1;
      const auto end = std::find_if(begin + 1, ids.end(),
                                    [&](ValueId id) { return !is_exchange || ranks[id] != ranks[*begin]; });
      Slot slot = is_exchange ? exchange_slot : 0;
      for (const ValueId id : std::span(begin, end)) {
        for (const ValueId input : graph_[id].inputs) {
          const bool needs_all_rows =
              get_access(graph_[id]) == Access::kGather || get_access(graph_[input]) == Access::kRowSum;
          slot = std::max(slot, states_[input].earliest_slot + (needs_all_rows ? 1 : 0));
        }
      }
      slot += (get_phase(graph_, graph_[*begin]) + kPhaseCount - slot % kPhaseCount) % kPhaseCount;
      for (const ValueId id : std::span(begin, end)) {
        states_[id].earliest_slot = slot;
        states_[id].collective_index = begin - ids.begin();
      }
      exchange_slot = is_exchange ? slot : exchange_slot;
      begin = end;
    }
  }

  // All users of the value have been placed.
  void place_value(ValueId id) {
    const Value& value = graph_[id];
    ValueState& state = states_[id];
    if (!is_tile_local(value)) {
      state.is_stored = true;
      state.slots = {state.earliest_slot};
    } else if (state.is_stored || (state.slots.size() > 1 && !is_edge_domain(value.domain) &&
                                   !should_recompute(graph_, value))) {
      state.is_stored = true;
      state.slots = {*state.slots.begin()};
    }
    for (const Slot slot : state.slots) {
      add_instruction({id, state.is_stored}, slot);
      for (const ValueId input : value.inputs) {
        if (get_access(value) == Access::kGather || get_access(value) == Access::kCollective) {
          // The last slot of kNodePhase before this one. A given input ignores it.
          states_[input].slots.insert(slot - 1 - (slot + kPhaseCount - 1 - kNodePhase) % kPhaseCount);
          states_[input].is_stored = true;
        } else {
          states_[input].slots.insert(slot);
        }
      }
    }
  }

  void add_instruction(const Instruction& instruction, Slot slot) {
    if (++instruction_count_ > kMaxInstructionCount) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "the program needs more than {} instructions to recompute its edge values; use fewer layers",
          kMaxInstructionCount);
    }
    const RowSet rows = get_loop_rows(graph_, graph_[instruction.value]);
    const Domain domain = slot % kPhaseCount == kNodePhase ? Domain::kNode : rows.domain;
    Stage& stage = slot % kPhaseCount == kCollectivePhase
                       ? stages_[{slot, states_[instruction.value].collective_index, RowType()}]
                       : stages_[{slot, static_cast<uint32_t>(domain), rows.type}];
    stage.domain = domain;
    stage.type = rows.type;
    stage.instructions.push_back(instruction);
  }

  const ValueGraph& graph_;
  std::vector<ValueState> states_;
  std::map<std::tuple<Slot, uint32_t, RowType>, Stage> stages_;
  size_t instruction_count_ = 0;
};

}  // namespace

std::vector<ValueId> list_precomputed_values(const ValueGraph& graph, std::span<const ValueId> roots) {
  std::set<ValueId> pending_ids(roots.begin(), roots.end());
  pending_ids.erase(kNoValue);
  std::vector<ValueId> ids;
  while (!pending_ids.empty()) {
    const ValueId id = pending_ids.extract(std::prev(pending_ids.end())).value();
    if (const Value& value = graph[id];
        (get_access(value) == Access::kInput && value.domain == Domain::kNode) ||
        (graph.is_static(id) && !is_edge_domain(value.domain) && !is_expansion(graph, value))) {
      ids.push_back(id);
    } else {
      pending_ids.insert(value.inputs.begin(), value.inputs.end());
    }
  }
  return ids;
}

Schedule schedule_values(const ValueGraph& graph, std::span<const ValueId> outputs,
                         std::span<const ValueId> precomputed_values) {
  Schedule schedule{{outputs.begin(), outputs.end()}};
  std::erase(schedule.outputs, kNoValue);
  schedule.stages = Scheduler(graph, precomputed_values).build_stages(schedule.outputs);
  return schedule;
}

}  // namespace halograph::program
