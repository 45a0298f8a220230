#include "program/row_depths.h"

#include <algorithm>
#include <ranges>

#include "program/operators.h"

namespace halograph::program {
namespace {

using enum Opcode;

// The support of a value that is 0 in every row, and the depth of one that nothing reads.
constexpr Depth kNoRows = -1;

// The rows that the value reads from its input, or in a gradient spreads it to, are one edge farther.
bool crosses_edges(const Value& value) {
  return value.opcode == kAggregate || ((value.opcode == kGather || get_access(value) == Access::kScatter) &&
                                        value.get_integer(0) == kSource);
}

Depth add_crossed_edge(const Value& value, Depth depth) {
  return depth != kNoRows && depth != kUnlimitedDepth && crosses_edges(value) ? static_cast<Depth>(depth + 1)
                                                                              : depth;
}

// The distance beyond which the rows of the value, or the terms of a sum over rows, are 0.
Depth find_support(const ValueGraph& graph, const Value& value, std::span<const Depth> supports) {
  const auto get_support = [&](size_t index) {
    const ValueId id = value.inputs[index];
    return get_access(graph[id]) == Access::kRowSum ? kUnlimitedDepth : supports[id];
  };
  const auto find_max_support = [&](size_t first_index, size_t step) {
    Depth support = kNoRows;
    for (size_t index = first_index; index < value.inputs.size(); index += step) {
      support = std::max(support, get_support(index));
    }
    return support;
  };
  switch (value.opcode) {
    case kTrainingShares:
    case kTaskLossGradient:
      return 0;
    case kConstant:
      return std::ranges::count(value.attributes, 0) == std::ssize(value.attributes) ? kNoRows
                                                                                     : kUnlimitedDepth;
    case kMultiply:
    case kScaleGroups:
    case kGroupProducts:
    case kSumOuterProducts:
      return std::min(get_support(0), get_support(1));
    case kSumEdges:
      return add_crossed_edge(value, std::min(get_support(0), get_support(value.inputs.size() - 1)));
    case kAdd:
    case kSubtract:
    case kAddColumns:
    case kConcatenate:
      return find_max_support(0, 1);
    case kSelect:
      return find_max_support(1, 1);
    case kLinear:
    case kTransposedLinear:
      // Every second input is a weight, and an odd one the bias.
      return find_max_support(0, 2);
    case kLeakyReluGradient:
    case kGeluGradient:
    case kNormalizeGradient:
    case kReluDropoutGradient:
      return get_support(1);
    case kBroadcast:
    case kDivide:
    case kDropout:
    case kView:
    case kSumColumns:
    case kSumRows:
    case kSumEntries:
    case kGather:
    case kAggregate:
    case kOwnedRows:
    case kZeroHalo:
    case kFetchHalo:
    case kReturnSums:
      return add_crossed_edge(value, get_support(0));
    default:
      return kUnlimitedDepth;
  }
}

class DepthFinder {
 public:
  DepthFinder(const ValueGraph& graph, const Schedule& schedule)
      : graph_(graph), schedule_(schedule), needs_(graph.get_value_count(), kNoRows) {
    for (ValueId id = 0; id < graph.get_value_count(); ++id) {
      supports_.push_back(find_support(graph, graph[id], supports_));
    }
  }

  RowDepths find_depths(std::span<const ValueId> unlimited_outputs) && {
    for (const ValueId id : schedule_.outputs) {
      raise_need(id, std::ranges::count(unlimited_outputs, id) > 0 ? kUnlimitedDepth : Depth{0});
    }
    RowDepths depths{.stages = std::vector<Depth>(schedule_.stages.size())};
    // A value that several stages compute has one depth, so an earlier one can raise that of a later one.
    do {
      has_changed_ = false;
      for (size_t index = schedule_.stages.size(); index-- > 0;) {
        depths.stages[index] = visit_stage(schedule_.stages[index]);
      }
    } while (has_changed_);
    for (ValueId id = 0; id < graph_.get_value_count(); ++id) {
      depths.values.push_back(get_depth(id));
    }
    return depths;
  }

 private:
  Depth get_depth(ValueId id) const {
    // A fetch shares the buffer of its input, and so may several.
    if (graph_[id].opcode == kFetchHalo) {
      return std::max(get_depth(graph_[id].inputs[0]), std::min(needs_[id], supports_[id]));
    }
    const Depth need = get_access(graph_[id]) == Access::kRowSum ? kUnlimitedDepth : needs_[id];
    return std::max<Depth>(std::min(need, supports_[id]), 0);
  }

  void raise_need(ValueId id, Depth depth) {
    has_changed_ |= depth > needs_[id];
    needs_[id] = std::max(needs_[id], depth);
  }

  // The edges that a reduction into nodes or a sum over edges must visit.
  Depth get_edge_depth(ValueId id) const {
    const Value& value = graph_[id];
    if (get_access(value) != Access::kScatter) {
      return get_access(value) == Access::kRowSum ? get_depth(id) : Depth{0};
    }
    // A support of the result that is below kUnlimitedDepth includes the crossed edge.
    const bool has_limited_terms = crosses_edges(value) && supports_[id] < kUnlimitedDepth;
    return std::min(add_crossed_edge(value, get_depth(id)),
                    has_limited_terms ? std::max<Depth>(supports_[id] - 1, 0) : kUnlimitedDepth);
  }

  Depth visit_stage(const Stage& stage) {
    const bool has_edges = is_edge_domain(stage.domain);
    Depth stage_depth = 0;
    for (const Instruction& instruction : stage.instructions) {
      stage_depth = std::max(stage_depth, has_edges ? get_edge_depth(instruction.value) : Depth{0});
    }
    for (const Instruction& instruction : std::views::reverse(stage.instructions)) {
      const Value& value = graph_[instruction.value];
      const Depth depth = has_edges ? stage_depth : get_depth(instruction.value);
      stage_depth = std::max(stage_depth, depth);
      for (const ValueId input : value.inputs) {
        raise_need(input, get_access(value) == Access::kGather ? add_crossed_edge(value, depth) : depth);
      }
    }
    return stage_depth;
  }

  const ValueGraph& graph_;
  const Schedule& schedule_;
  std::vector<Depth> supports_;
  std::vector<Depth> needs_;  // the farthest rows that an instruction reads
  bool has_changed_ = false;
};

}  // namespace

Depth RowDepths::find_max_limited_depth() const {
  Depth max_depth = 0;
  for (const std::vector<Depth>* depths : {&values, &stages}) {
    for (const Depth depth : *depths) {
      max_depth = std::max(max_depth, depth < kUnlimitedDepth ? depth : Depth{0});
    }
  }
  return max_depth;
}

RowDepths compute_row_depths(const ValueGraph& graph, const Schedule& schedule,
                             std::span<const ValueId> unlimited_outputs) {
  return DepthFinder(graph, schedule).find_depths(unlimited_outputs);
}

}  // namespace halograph::program
