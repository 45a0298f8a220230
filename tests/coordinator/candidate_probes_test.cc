// Which workers probe what, and how the results decide a job's workers.
#include <gmock/gmock.h>

#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// "c" and "d" are spares.
class CandidateProbeTest : public RunningJobTest {
 protected:
  static constexpr const char* kLocation = "/datasets/graph";

  CandidateProbeTest() {
    change_record_in_memory(get_job()).set_dataset_location(kLocation);
    start_workers({"c", "d"});
    advance_seconds(1);
  }

  void fail_dataset_probe(const std::string& name) {
    (*heartbeats_.at(name).mutable_probe_errors()->mutable_dataset_errors())[kLocation] = "no such file";
    send_heartbeat(name);
  }

  void fail_link_probe(const std::string& name) {
    heartbeats_.at(name).mutable_probe_errors()->set_is_isolated(true);
    send_heartbeat(name);
  }

  void pass_probes(const std::string& name) {
    heartbeats_.at(name).clear_probe_errors();
    send_heartbeat(name);
  }

  void lose_dataset_everywhere() {
    edit_run("b").set_phase(proto::RunReport::FAILED);
    edit_run("b").set_is_input_unavailable(true);
    for (const char* name : {"a", "b", "c", "d"}) {
      fail_dataset_probe(name);
    }
  }
};

TEST_F(CandidateProbeTest, MembersProbeOnlyAfterAFailedRun) {
  EXPECT_THAT(get_directive("c").probe_order().dataset_locations(), ElementsAre(kLocation));
  EXPECT_EQ(get_directive("c").probe_order().peer_addresses_size(), 3);
  EXPECT_FALSE(get_directive("c").probe_order().is_urgent());
  EXPECT_THAT(get_directive("a").probe_order().dataset_locations(), IsEmpty());
  lose_dataset_everywhere();
  advance_seconds(1);
  EXPECT_THAT(get_directive("a").probe_order().dataset_locations(), ElementsAre(kLocation));
  EXPECT_TRUE(get_directive("c").probe_order().is_urgent());
}

TEST_F(CandidateProbeTest, SpareWithoutTheDatasetIsSkippedButRunsAJobOnAnother) {
  fail_dataset_probe("c");
  lose_worker("b");
  EXPECT_EQ(get_member_name(get_job(), 1), "d");
  submit_job(1, {}, "other");
  EXPECT_EQ(get_directive("c").job_id(), "other");
}

TEST_F(CandidateProbeTest, IsolatedSpareIsChosenLast) {
  fail_link_probe("c");
  lose_worker("b");
  EXPECT_EQ(get_member_name(get_job(), 1), "d");
  start_workers({"b"});
  fail_dataset_probe("b");
  lose_worker("d");
  EXPECT_EQ(get_member_name(get_job(), 1), "c");
}

TEST_F(CandidateProbeTest, BrokenLinkExcludesAllIsolatedWorkersOfTheSuspectsMachine) {
  for (const char* name : {"c", "d"}) {
    state_.workers.at(name).info.set_machine("b");
  }
  fail_link_probe("b");
  fail_link_probe("c");
  edit_run("a").add_unreachable_partitions(1);
  advance_seconds(4);
  EXPECT_TRUE(state_.workers.at("b").faults.is_excluded);
  EXPECT_TRUE(state_.workers.at("c").faults.is_excluded);
  EXPECT_EQ(get_member_name(get_job(), 1), "d");
}

TEST_F(CandidateProbeTest, IsolationMustLastToExcludeAMemberWhoseLinksHaveNeverOpened) {
  lose_worker("d");
  lose_worker("b");
  ASSERT_EQ(get_member_name(get_job(), 1), "c");
  fail_link_probe("c");
  for (const char* name : {"a", "c"}) {
    edit_run(name).set_phase(proto::RunReport::LOADING);
  }
  advance_seconds(20);
  edit_run("a").add_unreachable_partitions(1);
  advance_seconds(19);
  EXPECT_THAT(get_reason(), HasSubstr("cannot reach each other"));
  EXPECT_FALSE(state_.workers.at("c").faults.is_excluded);
  advance_seconds(2);
  EXPECT_THAT(state_.workers.at("c").faults.cause, HasSubstr("the workers of other machines"));
}

TEST_F(CandidateProbeTest, MemberThatCannotSaveExcludesAllIsolatedWorkersOfItsMachine) {
  state_.workers.at("c").info.set_machine("b");
  edit_run("b").set_checkpoint_error("connection timed out");
  advance_seconds(2);
  EXPECT_TRUE(get_directive("c").probe_order().is_urgent());
  EXPECT_EQ(get_directive("b").probe_order().peer_addresses_size(), 2);
  fail_link_probe("c");
  lose_worker("d");
  advance_seconds(45);
  EXPECT_EQ(get_job().record.generation(), 1);
  EXPECT_TRUE(state_.workers.at("c").faults.is_excluded);
}

TEST_F(CandidateProbeTest, JobAwaitsAMissingDatasetWithoutAttemptsAndKeepsItsWorkerCount) {
  lose_dataset_everywhere();
  advance_seconds(1000);
  EXPECT_EQ(get_job().record.generation(), 1);
  EXPECT_THAT(get_reason(), HasSubstr("cannot open the dataset: no such file"));
  pass_probes("c");
  advance_seconds(2);
  EXPECT_FALSE(get_job().generation.move);
  pass_probes("a");
  advance_seconds(1);
  EXPECT_EQ(get_directive("c").assignment().members_size(), 2);
}

TEST_F(CandidateProbeTest, JobWithoutItsDatasetHoldsUpNoOther) {
  lose_dataset_everywhere();
  advance_seconds(30);
  submit_job(4, {}, "other");
  advance_seconds(2);
  EXPECT_EQ(get_directive("a").job_id(), "other");
}

}  // namespace
}  // namespace halograph
