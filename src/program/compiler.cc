#include "program/compiler.h"

#include <algorithm>
#include <utility>

#include "common/error.h"
#include "program/differentiation.h"
#include "program/exchange_placement.h"
#include "program/fusion.h"
#include "program/operators.h"
#include "program/simplification.h"
#include "program/value_ranges.h"

namespace halograph::program {
namespace {

// The values that every rewrite keeps. The update of each tensor follows, and then the results of
// add_gradients.
enum RootIndex : uint8_t {
  kEvaluationScores,
  kEvaluationLosses,
  kEmbeddings,
  kAllScores,
  kEvaluationSourceScores,
  kTrainingScores,
  kTrainingSourceScores,
  kTrainingLosses,
  kFirstUpdate
};

// The loss is the weighted mean of `losses` over the training nodes or, without those, the job's built-in
// loss.
std::vector<ValueId> add_loss_gradients(ValueGraph& graph, std::span<ValueId> roots,
                                        std::span<const Tensor> tensors) {
  const Term losses = {&graph, roots[kTrainingLosses]};
  std::vector<OutputGradient> outputs;
  for (const RootIndex index : {kTrainingScores, kTrainingSourceScores}) {
    if (const Term scores = {&graph, std::exchange(roots[index], kNoValue)}; scores && !losses) {
      outputs.push_back({scores, apply_operator(Opcode::kTaskLossGradient, {scores})});
      // The loss needs the scores of both node types, even if only one has a gradient.
      roots[index] = roots[kEvaluationSourceScores] == kNoValue ? kNoValue : outputs.back().gradient.id;
    }
  }
  if (losses) {
    outputs.push_back({losses, add_term(graph, {.opcode = Opcode::kTrainingShares,
                                                .domain = Domain::kNode,
                                                .type = losses->type})});
  }
  return add_gradients(outputs, tensors);
}

// A StaleBoundary needs each point's rows in ascending order, and then each one's gradients in descending
// order. Returns nothing for other exchanges.
std::vector<uint32_t> list_cached_point_widths(const ValueGraph& graph, const Schedule& schedule) {
  std::vector<const Value*> exchanges;
  for (const Stage& stage : schedule.stages) {
    if (const Value& value = graph[stage.instructions[0].value];
        get_access(value) == Access::kCollective && !value.attributes.empty()) {
      exchanges.push_back(&value);
    }
  }
  std::vector<uint32_t> widths;
  for (size_t point = 0; 2 * point < exchanges.size(); ++point) {
    const Value& rows = *exchanges[point];
    const Value& gradients = *exchanges[exchanges.size() - 1 - point];
    if (rows.opcode != Opcode::kFetchHalo || gradients.opcode != Opcode::kReturnSums ||
        rows.get_integer(0) != point || gradients.get_integer(0) != point) {
      return {};
    }
    widths.push_back(rows.width);
  }
  return widths;
}

void validate_values(const CompiledProgram& program) {
  const ValueGraph& graph = program.graph;
  std::map<std::pair<Opcode, RowType>, uint32_t> input_widths;
  for (ValueId id = 0; id < graph.get_value_count(); ++id) {
    if (const Value& value = graph[id];
        value.inputs.empty() && value.domain != Domain::kGlobal &&
        // The node embeddings of all types are rows of one table.
        input_widths
                .emplace(
                    std::pair(value.opcode, value.opcode == Opcode::kNodeEmbeddings ? RowType() : value.type),
                    value.width)
                .first->second != value.width) {
      throw_error(ErrorCode::kInvalidArgument, "the program reads {} with two different widths",
                  get_operator(value.opcode).name);
    }
  }
  if (std::ranges::count(program.gradients, kNoValue) == std::ssize(program.gradients)) {
    throw_error(ErrorCode::kInvalidArgument, "the program's loss depends on no trainable tensor");
  }
}

}  // namespace

uint32_t CompiledProgram::get_input_width(Opcode opcode) const {
  for (ValueId id = 0; id < graph.get_value_count(); ++id) {
    if (graph[id].opcode == opcode) {
      return graph[id].width;
    }
  }
  return 0;
}

std::vector<ValueId> CompiledProgram::list_used_values(bool has_training) const {
  std::vector<ValueId> roots = has_training ? training_schedule.outputs : std::vector<ValueId>();
  std::ranges::copy(setup_schedule.outputs, std::back_inserter(roots));
  std::ranges::copy(evaluation_schedule.outputs, std::back_inserter(roots));
  return graph.list_dependencies(roots);
}

CompiledProgram compile_program(Program source, bool exchanges_every_layer) {
  CompiledProgram program{std::move(source)};
  program.has_probability_scores |= is_probability(program.graph, program.evaluation.scores);
  program.index_inputs = find_index_inputs(program);
  std::vector<ValueId> roots = {program.evaluation.scores,        program.evaluation.losses,
                                program.evaluation.embeddings,    program.evaluation.all_scores,
                                program.evaluation.source_scores, program.training.scores,
                                program.training.source_scores,   program.training.losses};
  std::ranges::transform(program.tensors, std::back_inserter(roots), &Tensor::update);

  const ValueGraph hoisted = hoist_edge_values(program.graph, roots);
  ValueGraph partitioned;
  place_exchanges(hoisted, std::span(roots).subspan(kTrainingScores), partitioned, exchanges_every_layer);
  place_exchanges(hoisted, std::span(roots).first(kTrainingScores), partitioned, exchanges_every_layer);
  partitioned = narrow_edge_sums(partitioned, roots);
  // The weights of an untyped program's earlier jobs depend on the order of its sums.
  if (program.schema.is_typed()) {
    partitioned = merge_linear_maps(partitioned, roots);
  }
  std::ranges::copy(add_loss_gradients(partitioned, roots, program.tensors), std::back_inserter(roots));
  program.graph = fuse_operators(partitioned, roots);

  program.evaluation = {roots[kEvaluationScores], roots[kEvaluationLosses], roots[kEmbeddings],
                        roots[kAllScores], roots[kEvaluationSourceScores]};
  program.training = {.losses = roots[kTrainingLosses]};
  for (size_t index = 0; index < program.tensors.size(); ++index) {
    program.tensors[index].update = roots[kFirstUpdate + index];
    program.gradients.push_back(roots[kFirstUpdate + program.tensors.size() + index]);
  }
  program.node_embedding_gradients.assign(roots.begin() + kFirstUpdate + 2 * std::ssize(program.tensors),
                                          roots.end());
  validate_values(program);

  const ValueGraph& graph = program.graph;
  const std::vector<ValueId> precomputed = list_precomputed_values(graph, roots);
  program.setup_schedule = schedule_values(graph, precomputed, {});
  program.evaluation_schedule = schedule_values(graph, std::span(roots).first(kTrainingScores), precomputed);
  program.training_schedule = schedule_values(graph, std::span(roots).subspan(kTrainingScores), precomputed);
  assign_buffers(graph, nullptr, program.setup_schedule, program.evaluation_plan);
  assign_buffers(graph, &program.setup_schedule, program.evaluation_schedule, program.evaluation_plan);
  program.training_plan = program.evaluation_plan;
  assign_buffers(graph, &program.setup_schedule, program.training_schedule, program.training_plan);
  program.cached_point_widths = list_cached_point_widths(graph, program.training_schedule);
  return program;
}

}  // namespace halograph::program
