#include "coordinator/policy/machine_spread.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <string>

namespace halograph {
namespace {

using testing::Each;
using testing::UnorderedElementsAre;

class MachineSpreadTest : public testing::Test {
 protected:
  // Their names, node1 to node<machine_count>, are not in lexicographic order.
  void add_machines(int machine_count, int rack_size = 0) {
    for (int index = 0; index < machine_count; ++index) {
      candidates_.push_back(
          {names_.emplace_back(fmt::format("node{}", index + 1)),
           names_.emplace_back(rack_size == 0 ? "" : fmt::format("rack{}", index / rack_size))});
    }
  }

  void mark_holders(const std::vector<size_t>& indices) {
    for (const size_t index : indices) {
      candidates_[index].is_holder = true;
    }
  }

  std::vector<int> count_selected_by_group(size_t machine_count, size_t group_size, uint64_t seed) const {
    std::vector<int> counts(candidates_.size() / group_size);
    for (const size_t index : select_spread_machines(candidates_, machine_count, seed)) {
      ++counts[index / group_size];
    }
    return counts;
  }

  std::deque<std::string> names_;
  std::vector<SpreadCandidate> candidates_;
};

TEST_F(MachineSpreadTest, SpreadsEvenlyOverRacksDespiteAdjacentHolders) {
  add_machines(64, /*rack_size=*/16);
  mark_holders({0, 1, 2, 3, 4});
  for (uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_THAT(count_selected_by_group(5, 16, seed), UnorderedElementsAre(2, 1, 1, 1));
    EXPECT_THAT(count_selected_by_group(8, 16, seed), Each(2));
  }
}

TEST_F(MachineSpreadTest, SpreadsOverNamesInNumericOrderWithoutRacks) {
  add_machines(60);
  mark_holders({0, 1, 2, 3, 4});
  for (uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_THAT(count_selected_by_group(5, 12, seed), Each(1));
  }
}

TEST_F(MachineSpreadTest, KeepsHoldersThatAreSpreadWhateverTheSeed) {
  add_machines(60);
  mark_holders({11, 12, 30, 47, 48});
  for (uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_THAT(select_spread_machines(candidates_, 5, seed), UnorderedElementsAre(11, 12, 30, 47, 48));
  }
}

TEST_F(MachineSpreadTest, RankOverridesSpreadAndHolders) {
  add_machines(4, /*rack_size=*/2);
  mark_holders({0});
  candidates_[0].rank = candidates_[1].rank = 1;
  EXPECT_THAT(select_spread_machines(candidates_, 2, 0), UnorderedElementsAre(2, 3));
}

TEST_F(MachineSpreadTest, SelectsEachMachineAtMostOnce) {
  EXPECT_THAT(select_spread_machines(candidates_, 5, 0), testing::IsEmpty());
  add_machines(2);
  candidates_.push_back(candidates_[0]);
  candidates_[0].tie_rank = 1;
  EXPECT_THAT(select_spread_machines(candidates_, 5, 0), UnorderedElementsAre(1, 2));
}

}  // namespace
}  // namespace halograph
