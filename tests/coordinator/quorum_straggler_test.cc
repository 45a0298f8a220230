// Under a quorum, a slow partition reports earlier steps than the others.
#include <gmock/gmock.h>

#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

class QuorumStragglerTest : public LeaderTest {
 protected:
  static constexpr PartitionId kLatePartition = 3;
  static constexpr Step kLagStepCount = 3;
  static constexpr float kBusySeconds = 0.2F;

  QuorumStragglerTest() {
    start_workers({"a", "b", "c", "d"});
    submit_job(4, {.steps = 100'000, .rebalance = false, .quorum = "0.7"});
  }

  void report_steps(int step_count, float late_slowdown) {
    for (const Step end_step = step_ + step_count; step_ < end_step; ++step_) {
      for (const char* name : {"a", "b", "c", "d"}) {
        const bool is_late = edit_run(name).partition() == kLatePartition;
        set_step_timing(name, step_ - (is_late ? kLagStepCount : 0),
                        kBusySeconds * (is_late ? late_slowdown : 1));
      }
      advance_seconds(1);
    }
  }

  std::vector<bool> list_straggler_flags() {
    std::vector<bool> flags;
    for (const nlohmann::json& partition : format_partitions(state_, get_job())) {
      flags.push_back(partition.at("straggler"));
    }
    return flags;
  }

  std::vector<double> estimate_speeds() {
    return get_job().generation.straggler_detector.estimate_speeds().speeds;
  }

  Step step_ = kLagStepCount + 1;
};

TEST_F(QuorumStragglerTest, LatenessAloneIsNoSlowness) {
  report_steps(60, 1);
  EXPECT_THAT(list_straggler_flags(), testing::ElementsAre(false, false, false, false));
  EXPECT_THAT(estimate_speeds(), testing::ElementsAre(1, 1, 1, 1));
}

TEST_F(QuorumStragglerTest, ALatePartitionIsNamedAndGetsALowerSpeedOnlyWhenMuchSlower) {
  report_steps(60, 2);
  EXPECT_THAT(list_straggler_flags(), testing::ElementsAre(false, false, false, true));
  EXPECT_THAT(estimate_speeds(), testing::ElementsAre(1, 1, 1, 1));
  report_steps(14, 4);
  EXPECT_THAT(estimate_speeds(), testing::ElementsAre(1, 1, 1, testing::DoubleNear(0.18, 1e-6)));
}

}  // namespace
}  // namespace halograph
