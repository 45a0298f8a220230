#include "program/executor.h"

#include <gmock/gmock.h>

#include "program/type_rules.h"

namespace halograph::program {
namespace {

// The scores are the features times the weight, plus the sum of all features.
constexpr std::string_view kSumProgram = R"({
  "version": 1, "class": "Sum", "tensors": [{"key": "weight", "shape": [1, 1], "trainable": true}],
  "values": [["features", "node", 1, []], ["tensor", "global", 1, [], [0]], ["linear", "node", 1, [0, 1]],
             ["sum_rows", "global", 1, [0]], ["add", "node", 1, [2, 3]]],
  "training": {"scores": 4}, "evaluation": {"scores": 4}})";

void fill_first_column(const MatrixView& rows, float value) {
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    std::fill_n(rows.get_row(row), rows.column_count, 0);
    *rows.get_row(row) = value;
  }
}

TEST(ExecutorTest, SumsOverMillionsOfRowsKeepTheirDigits) {
  constexpr uint32_t kNodeCount = 2'000'000;
  constexpr float kFeature = 48.85F;
  const CompiledProgram program = compile_program(parse_program(kSumProgram));
  PartitionGraph graph;
  graph.node_types.push_back({kNodeCount, LargeVector<InputNodeId>(kNodeCount, 0)});
  graph.relations.emplace_back().in_edges.offsets.assign(kNodeCount + 1, 0);
  ThreadPool pool(1);
  Executor executor(program, std::move(graph), /*has_training=*/true, pool);
  for (const ValueId id : program.list_used_values(/*has_training=*/true)) {
    if (program.graph[id].opcode == Opcode::kFeatures) {
      fill_first_column(executor.get_rows(program.setup_schedule, id), kFeature);
    }
  }
  const auto run_collective = [](const Collective& collective) {
    if (collective.value.opcode == Opcode::kTaskLossGradient) {
      fill_first_column(collective.rows[0], 1);
    }
  };
  const double expected = double{kFeature} * kNodeCount;

  const std::array<uint64_t, 1> seeds{};
  executor.run_schedule(program.setup_schedule, seeds, run_collective);
  executor.run_schedule(program.evaluation_schedule, seeds, run_collective);
  EXPECT_NEAR(*executor.get_rows(program.evaluation_schedule, program.evaluation.scores).get_row(0), expected,
              1e-6 * expected);
  executor.run_schedule(program.training_schedule, seeds, run_collective);
  EXPECT_NEAR(*executor.get_rows(program.training_schedule, program.gradients[0]).get_row(0), expected,
              1e-5 * expected);
}

TEST(ExecutorTest, ValueWithOperandOfAnotherDomainOrWidthIsNotExecutable) {
  ValueGraph graph;
  const ValueId vector = graph.add_value({Opcode::kConstant, Domain::kGlobal, 4, {}, {1}});
  const ValueId messages = graph.add_value({Opcode::kEdgeFeatures, Domain::kEdge, 4});
  const ValueId factors = graph.add_value({Opcode::kEdgeWeights, Domain::kEdge, 1});

  EXPECT_TRUE(
      is_executable(graph, {Opcode::kSumEdges, Domain::kNode, 4, {messages, factors}, {kDestination}}));
  EXPECT_FALSE(
      is_executable(graph, {Opcode::kSumEdges, Domain::kNode, 4, {vector, factors}, {kDestination}}));
  EXPECT_FALSE(is_executable(graph, {Opcode::kAdd, Domain::kNode, 4, {vector, messages}}));
  EXPECT_FALSE(is_executable(graph, {Opcode::kAdd, Domain::kEdge, 4, {messages, factors}}));
}

}  // namespace
}  // namespace halograph::program
