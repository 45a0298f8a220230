// A job of two workers whose link becomes slow.
#include <gmock/gmock.h>

#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;

TEST_F(RunningJobTest, SpareReplacesAnEndOfTheOnlyLinkOnceItIsSlow) {
  start_workers({"c"});
  for (Step step = 1; step <= 130; ++step) {
    for (const std::string name : {"a", "b"}) {
      proto::StepTiming& timing = set_step_timing(name, step, 0.01);
      timing.set_wait_seconds(step > 30 ? 1 : 0.001);
      timing.set_round_trip_seconds(step > 30 ? 0.2 : 0.001);
    }
    advance_seconds(1);
  }
  EXPECT_EQ(state_.workers.at("c").job_id, kJobId);
}

class SingleLinkTest : public RunningJobTest {
 protected:
  std::vector<std::string> list_members() {
    return {get_member_name(get_job(), 0), get_member_name(get_job(), 1)};
  }

  // The link is slow while one of `slow_workers` is a member.
  void train_job(const std::set<std::string>& slow_workers, float run_queue_seconds = 0,
                 int second_count = 300) {
    for (int second = 0; second < second_count; ++second) {
      const std::vector<std::string> members = list_members();
      const bool is_slow = slow_workers.contains(members[0]) || slow_workers.contains(members[1]);
      ++step_;
      for (const std::string& name : members) {
        proto::StepTiming& timing = set_step_timing(name, step_, 0.01);
        timing.set_wait_seconds(is_slow ? 1 : 0.001);
        timing.set_round_trip_seconds(is_slow ? 0.2 : 0.001);
        timing.set_run_queue_seconds(run_queue_seconds);
      }
      advance_seconds(1);
      if (get_directive(members[0]).pause_at_checkpoint()) {
        complete_move(members);
      }
    }
  }

  void complete_move(const std::vector<std::string>& members) {
    step_ = std::max(step_, get_job().record.requested_checkpoint_step());
    store_piece(members[1], take_checkpoint(members[0], step_));
    store_piece(members[0], take_checkpoint(members[1], step_));
    for (auto& [name, heartbeat] : heartbeats_) {
      const proto::Directive directive = get_directive(name);
      heartbeat.set_prepared_job_id(directive.upcoming_assignment().job_id());
      heartbeat.set_prepared_generation(directive.upcoming_assignment().generation());
      if (!directive.manifests().empty()) {
        store_ordered_manifest(name);
      }
    }
    advance_seconds(1);
  }

  Step step_ = 0;
};

TEST_F(SingleLinkTest, SecondEndStaysIfTheFirstWasAtFault) {
  start_workers({"c"});
  train_job({"b"});
  EXPECT_THAT(list_members(), ElementsAre("a", "c"));
  EXPECT_EQ(get_job().record.generation(), 2);
}

TEST_F(SingleLinkTest, EachLaterFaultIsFoundToo) {
  start_workers({"c"});
  train_job({"a"});
  EXPECT_THAT(list_members(), ElementsAre("b", "c"));
  train_job({"c"});
  EXPECT_THAT(list_members(), ElementsAre("b", "a"));
}

TEST_F(SingleLinkTest, SlowNetworkCostsTwoMoves) {
  start_workers({"c", "d"});
  train_job({"a", "b", "c", "d"});
  EXPECT_EQ(get_job().record.generation(), 3);
  EXPECT_EQ(get_job().record.members_size(), 2);
  for (const auto& [name, worker] : state_.workers) {
    EXPECT_EQ(worker.faults.fault_count, 0) << name;
  }
}

TEST_F(SingleLinkTest, SpareThatIsGoneAtTheDecisionDoesNotShrinkTheJob) {
  start_workers({"c"});
  train_job({"b"}, /*run_queue_seconds=*/0, /*second_count=*/11);
  ASSERT_FALSE(get_job().generation.move);
  submit_job(1, {}, "other");
  train_job({"b"}, /*run_queue_seconds=*/0, /*second_count=*/1);
  EXPECT_FALSE(get_job().generation.move);
}

TEST_F(SingleLinkTest, SpareWithAnotherInstructionSetIsNotTried) {
  change_record_in_memory(get_job()).mutable_members(1)->set_instruction_set("avx2");
  start_workers({"c"});
  train_job({"b"});
  EXPECT_EQ(get_job().record.generation(), 1);
}

TEST_F(SingleLinkTest, BusyHostMovesNothing) {
  start_workers({"c"});
  train_job({"b"}, /*run_queue_seconds=*/0.1);
  EXPECT_EQ(get_job().record.generation(), 1);
}

TEST_F(SingleLinkTest, JobWithoutASpareKeepsItsPartitionMap) {
  train_job({"b"});
  EXPECT_EQ(get_job().record.generation(), 1);
  EXPECT_FALSE(get_job().generation.move);
}

}  // namespace
}  // namespace halograph
