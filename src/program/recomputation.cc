// The forward pass is divided into segments of stages. A value is discarded if no later segment reads it, and
// its segment runs again before the backward pass first needs it. The last segment discards nothing.
#include "program/recomputation.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>

#include "program/operators.h"

namespace halograph::program {
namespace {

// The memory budgets that are tried, as shares of what the backward pass reads from the forward pass.
constexpr std::array kBudgetShares = {0.7, 0.55, 0.45, 0.4, 0.35, 0.3, 0.25, 0.2, 0.15, 0.1};

// The indices of the stages that write and read a node value's buffer.
struct Lifetime {
  size_t definition = 0;
  size_t last_forward_read = 0;
  size_t last_read = 0;
};

class RecomputationPlanner {
 public:
  RecomputationPlanner(const ValueGraph& graph, const Schedule& schedule)
      : graph_(graph), outputs_(schedule.outputs), stages_(schedule.stages) {
    for (size_t index = 0; index < stages_.size(); ++index) {
      for (const Instruction& instruction : stages_[index].instructions) {
        if (instruction.buffer != kNoBuffer) {
          lifetimes_[instruction.value] = {index, index, index};
        }
      }
      record_reads(index, &Lifetime::last_read);
    }
    const std::vector<double> live_widths = sum_live_widths(&Lifetime::last_read);
    forward_count_ = std::ranges::max_element(live_widths) - live_widths.begin();
    for (size_t index = 0; index < forward_count_; ++index) {
      record_reads(index, &Lifetime::last_forward_read);
    }
    crossing_widths_ = sum_live_widths(&Lifetime::last_forward_read);
    saved_widths_.resize(forward_count_ + 1);
    for (const auto& [id, lifetime] : lifetimes_) {
      if (lifetime.definition < forward_count_ && lifetime.last_read >= forward_count_) {
        saved_widths_[lifetime.definition + 1] += pad_column_count(graph[id].width);
      }
    }
    std::partial_sum(saved_widths_.begin(), saved_widths_.end(), saved_widths_.begin());
  }

  // The result has no buffers yet.
  Schedule build_schedule(double budget_share) const {
    const std::vector<size_t> bounds = choose_segment_bounds(budget_share * saved_widths_.back());
    std::set<ValueId> discarded_ids = list_discarded_values(bounds);
    Schedule schedule{outputs_, {stages_.begin(), stages_.begin() + static_cast<ptrdiff_t>(forward_count_)}};
    for (const Stage& stage : stages_.subspan(forward_count_)) {
      visit_inputs(graph_, stage, [&](ValueId input) {
        if (discarded_ids.contains(input)) {
          const auto end = std::ranges::upper_bound(bounds, lifetimes_.at(input).definition);
          repeat_segment(stages_.subspan(end[-1], *end - end[-1]), discarded_ids, schedule.stages);
        }
      });
      schedule.stages.push_back(stage);
    }
    return schedule;
  }

 private:
  void record_reads(size_t stage_index, size_t Lifetime::* read) {
    visit_inputs(graph_, stages_[stage_index], [&](ValueId input) {
      if (const auto entry = lifetimes_.find(input); entry != lifetimes_.end()) {
        entry->second.*read = stage_index;
      }
    });
  }

  // By stage, the columns of the earlier values whose `read` is at or after it.
  std::vector<double> sum_live_widths(size_t Lifetime::* read) const {
    std::vector<double> widths(stages_.size() + 1);
    for (const auto& [id, lifetime] : lifetimes_) {
      widths[lifetime.definition + 1] += pad_column_count(graph_[id].width);
      widths[lifetime.*read + 1] -= pad_column_count(graph_[id].width);
    }
    std::partial_sum(widths.begin(), widths.end(), widths.begin());
    return widths;
  }

  // The first stage of each segment. A segment shares the budget with the values that cross the earlier
  // bounds.
  std::vector<size_t> choose_segment_bounds(double column_budget) const {
    std::vector<size_t> bounds = {0};
    while (saved_widths_.back() - saved_widths_[bounds.back()] > column_budget) {
      const size_t begin = bounds.back();
      size_t best_end = begin;
      double best_ratio = 0;
      for (size_t end = begin + 1;
           end < forward_count_ && saved_widths_[end] - saved_widths_[begin] <= column_budget; ++end) {
        const double ratio = (saved_widths_[end] - saved_widths_[begin]) / (crossing_widths_[end] + 1);
        if (ratio > best_ratio) {
          best_ratio = ratio;
          best_end = end;
        }
      }
      if (best_end == begin) {
        break;
      }
      bounds.push_back(best_end);
      column_budget -= crossing_widths_[best_end];
    }
    return bounds;
  }

  std::set<ValueId> list_discarded_values(std::span<const size_t> bounds) const {
    std::set<ValueId> ids;
    for (const auto& [id, lifetime] : lifetimes_) {
      const auto end = std::ranges::upper_bound(bounds, lifetime.definition);
      if (end != bounds.end() && lifetime.last_forward_read < *end &&
          (get_access(graph_[id]) != Access::kCollective || graph_[id].opcode == Opcode::kFetchHalo)) {
        ids.insert(id);
      }
    }
    for (const ValueId id : outputs_) {
      ids.erase(id);
    }
    // A repeated fetch reads the rows of its first round, which it must not share with other node types.
    for (const Stage& stage : stages_) {
      for (const Instruction& instruction : stage.instructions) {
        if (graph_[instruction.value].opcode == Opcode::kFetchHalo && stage.instructions.size() > 1) {
          ids.erase(instruction.value);
        }
      }
    }
    // A fetch has the buffer of its input.
    for (const ValueId id : std::views::keys(lifetimes_)) {
      if (const Value& value = graph_[id];
          value.opcode == Opcode::kFetchHalo && ids.contains(id) != ids.contains(value.inputs[0])) {
        ids.erase(id);
        ids.erase(value.inputs[0]);
      }
    }
    return ids;
  }

  // Appends the instructions of `segment` that compute its discarded values for the backward pass, and
  // removes those values from `discarded_ids`.
  void repeat_segment(std::span<const Stage> segment, std::set<ValueId>& discarded_ids,
                      std::vector<Stage>& stages) const {
    const auto first_index = std::ssize(stages);
    std::set<ValueId> segment_inputs;
    for (const Stage& stage : std::views::reverse(segment)) {
      Stage copy{.domain = stage.domain, .type = stage.type};
      std::set<ValueId> stage_inputs;
      for (const Instruction& instruction : std::views::reverse(stage.instructions)) {
        const ValueId id = instruction.value;
        const bool is_needed = instruction.is_stored ? discarded_ids.erase(id) > 0 &&
                                                           (segment_inputs.contains(id) ||
                                                            lifetimes_.at(id).last_read >= forward_count_)
                                                     : stage_inputs.contains(id);
        if (is_needed) {
          copy.instructions.push_back(instruction);
          for (std::set<ValueId>* inputs : {&segment_inputs, &stage_inputs}) {
            inputs->insert(graph_[id].inputs.begin(), graph_[id].inputs.end());
          }
        }
      }
      if (!copy.instructions.empty()) {
        std::ranges::reverse(copy.instructions);
        stages.push_back(std::move(copy));
      }
    }
    std::reverse(stages.begin() + first_index, stages.end());
  }

  const ValueGraph& graph_;
  const std::vector<ValueId>& outputs_;
  std::span<const Stage> stages_;
  std::map<ValueId, Lifetime> lifetimes_;
  // The stages before the peak of the memory count as the forward pass.
  size_t forward_count_ = 0;
  // By stage, the columns of earlier values that the rest of the forward pass reads, and that the backward
  // pass does.
  std::vector<double> crossing_widths_;
  std::vector<double> saved_widths_;
};

size_t count_buffer_columns(const BufferPlan& plan) {
  return std::accumulate(plan.buffer_widths.begin(), plan.buffer_widths.end(), size_t{0});
}

}  // namespace

CompiledProgram add_recomputation(CompiledProgram program) {
  const Schedule original_schedule = program.training_schedule;
  const RecomputationPlanner planner(program.graph, original_schedule);
  for (const double budget_share : kBudgetShares) {
    Schedule schedule = planner.build_schedule(budget_share);
    BufferPlan plan = program.evaluation_plan;
    assign_buffers(program.graph, &program.setup_schedule, schedule, plan);
    if (count_buffer_columns(plan) < count_buffer_columns(program.training_plan)) {
      program.training_schedule = std::move(schedule);
      program.training_plan = std::move(plan);
    }
  }
  return program;
}

}  // namespace halograph::program
