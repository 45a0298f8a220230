#include <gmock/gmock.h>

#include "common/error.h"
#include "program/program.h"

namespace halograph::program {
namespace {

// Each step adds another column of the features to the state.
std::string make_recurrence(std::string_view later_values, size_t last_index) {
  return fmt::format(R"({{"version": 2, "class": "Recurrence", "tensors": [], "values": [
      ["features", "node", 4, []], ["view", "node", 1, [0], [0, 1, 1]],
      ["view", "node", 1, [0], [1, 1, 1]], ["add", "node", 1, [1, 2]],
      ["view", "node", 1, [0], [2, 1, 1]], ["add", "node", 1, [3, 4]], {0}],
      "training": {{"scores": {1}}}, "evaluation": {{"scores": {1}}}}})",
                     later_values, last_index);
}

TEST(ProgramTextTest, RepetitionContinuesInputsAndAttributes) {
  const Program actual = parse_program(make_recurrence(R"(["repeat", 2, 2])", 7));
  const Program expected =
      parse_program(make_recurrence(R"(["view", "node", 1, [0], [3, 1, 1]], ["add", "node", 1, [5, 6]])", 7));

  ASSERT_EQ(actual.graph.get_value_count(), expected.graph.get_value_count());
  for (ValueId id = 0; id < expected.graph.get_value_count(); ++id) {
    EXPECT_EQ(actual.graph[id], expected.graph[id]) << "id=" << id;
  }
}

TEST(ProgramTextTest, RepeatedValuesHaveTheChecksOfOthers) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"(["repeat", 2, 3])", "in value 8"},
      {R"(["repeat", 4, 1])", "the period 4"},
      {R"(["repeat", 0, 1])", "the period 0"},
      {R"(["repeat", 1, 1])", "is malformed"},
      {R"(["sin", "node", 1, [5]], ["sin", "node", 1, [6]], ["repeat", 1, 131071])",
       "more than 131072 values"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { parse_program(make_recurrence(entry.first, 5)); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(entry.second)));
  }
}

}  // namespace
}  // namespace halograph::program
