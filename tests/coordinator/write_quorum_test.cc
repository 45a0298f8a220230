#include "coordinator/leader/write_quorum.h"

#include <gmock/gmock.h>

#include "coordinator/leader/replica_status.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

// The store is on machine "a".
class WriteQuorumTest : public RunningJobTest {
 protected:
  WriteQuorumTest() {
    state_.store_machine = "a";
    start_workers({"c", "d"});
    write_machine_lists({"a", "b", "c", "d"});
  }

  // Long enough to replace the witnesses.
  void write_machine_lists(std::initializer_list<std::string> names) {
    for (int second = 0; second < 5; ++second) {
      advance_seconds(1);
      for (const std::string& name : names) {
        proto::MachineList& list = *heartbeats_.at(name).mutable_machine_list();
        list = state_.machine_list;
        list.set_written_version(list.version());
      }
    }
  }

  // Of the store's whole machine.
  bool is_ready_after_restart(std::initializer_list<std::string> live_workers) {
    proto::WorkerInfo& info = *heartbeats_.at("a").mutable_worker();
    info.set_incarnation(info.incarnation() + 1);
    return is_ready_after_coordinator_restart(live_workers);
  }

  bool is_ready_after_coordinator_restart(std::initializer_list<std::string> live_workers) {
    start_term();
    state_.store_machine = "a";
    state_.guard.trust = StoreTrust::kUnknown;
    state_.record.set_verified_term(1);
    for (const std::string& name : live_workers) {
      send_heartbeat(name);
    }
    advance_seconds(11);
    return !state_.guard.is_active;
  }
};

TEST_F(WriteQuorumTest, StepIsSavedAlthoughAllWitnessesButOneFailTogether) {
  lose_worker("c");
  lose_worker("d");
  save_checkpoint(10);
  EXPECT_EQ(get_saved_step(get_job()), 10);
}

TEST_F(WriteQuorumTest, WitnessesThatFailInTurnAreReplaced) {
  lose_worker("d");
  write_machine_lists({"a", "b", "c"});
  lose_worker("c");
  write_machine_lists({"a", "b"});
  save_checkpoint(10);
  EXPECT_EQ(get_saved_step(get_job()), 10);
  EXPECT_FALSE(is_ready_after_restart({"a", "c", "d"}));
  EXPECT_TRUE(is_ready_after_restart({"a", "b", "c"}));
}

TEST_F(WriteQuorumTest, MachineThatStoppedLastNeedNotReturn) {
  lose_worker("d");
  write_machine_lists({"a", "b", "c"});
  lose_worker("c");
  write_machine_lists({"a", "b"});
  lose_worker("b");
  start_workers({"c", "d"});
  EXPECT_NO_THROW(require_write_quorum(state_));
}

TEST_F(WriteQuorumTest, WorkerThatRestartsSoonStaysTheSecondWitness) {
  lose_worker("d");
  state_.workers.erase("d");
  remove_witness(state_, "d");
  write_machine_lists({"a", "b", "c"});
  lose_worker("c");
  write_machine_lists({"a", "b"});
  lose_worker("b");
  start_workers({"c"});
  EXPECT_NO_THROW(require_write_quorum(state_));
}

TEST_F(WriteQuorumTest, ReplicatedStoreDoesNotDependOnHalfOfItsMachines) {
  state_.store_machine.clear();
  write_machine_lists({"a", "b", "c", "d"});
  lose_worker("c");
  lose_worker("d");
  write_machine_lists({"a", "b"});
  lose_worker("a");
  lose_worker("b");
  start_workers({"c", "d"});
  EXPECT_NO_THROW(require_write_quorum(state_));
}

TEST_F(WriteQuorumTest, HostWithSeveralMachinesIsNotTheMachineOfTheStore) {
  state_.store_machine = "host";
  state_.workers.at("a").info.set_host_id("host/boot");
  EXPECT_THAT(list_store_machines(state_), ElementsAre("a"));
  state_.workers.at("b").info.set_host_id("host/boot");
  EXPECT_THAT(list_store_machines(state_), ElementsAre());
}

TEST_F(WriteQuorumTest, SubmissionNeedsAQuorumOfTheLeadersBuild) {
  state_.workers.at("d").info.set_build_commit("0123abcd");
  state_.workers.at("c").info.set_build_commit("0123abcd");
  EXPECT_NO_THROW(require_quorum_for_submissions(state_));
  state_.workers.at("b").info.set_build_commit("0123abcd");
  EXPECT_THROW(require_quorum_for_submissions(state_), Error);
}

TEST_F(WriteQuorumTest, WitnessesThatShutDownTogetherAreReplacedBeforeTheyExit) {
  remove_witness(state_, "b");
  for (const char* name : {"c", "d"}) {
    heartbeats_.at(name).set_is_shutting_down(true);
    send_heartbeat(name);
  }
  EXPECT_FALSE(get_directive("d").may_exit());
  write_machine_lists({"a", "b", "d"});
  EXPECT_TRUE(get_directive("d").may_exit());
  lose_worker("c");
  lose_worker("d");
  EXPECT_NO_THROW(require_write_quorum(state_));
}

TEST_F(WriteQuorumTest, ShutdownDoesNotWaitForASaveThatLacksWitnesses) {
  remove_witness(state_, "b");
  lose_worker("c");
  lose_worker("d");
  save_checkpoint(10);
  heartbeats_.at("b").set_is_shutting_down(true);
  send_heartbeat("b");
  EXPECT_TRUE(get_directive("b").may_exit());
}

TEST_F(RunningJobTest, RecordManifestShowsTheStartOfAGeneration) {
  advance_seconds(1);
  store_ordered_manifest("a");
  store_ordered_manifest("b");
  start_workers({"b"});
  advance_seconds(1);
  proto::JobRecord record;
  ASSERT_EQ(get_directive("a").manifests_size(), 1);
  ASSERT_TRUE(record.ParseFromString(get_directive("a").manifests(0).job_record()));
  EXPECT_EQ(record.generation(), 2);
}

TEST_F(LeaderTest, DrainWaitsForTheRecordManifestOfAQueuedJob) {
  start_workers({"a", "b"});
  submit_job(9);
  advance_seconds(1);
  store_ordered_manifest("a");
  store_ordered_manifest("b");
  state_.record.add_draining_machines("b");
  EXPECT_THAT(describe_replica_dependency(state_, "b"), HasSubstr("its record on two other machines"));
  start_workers({"c"});
  advance_seconds(1);
  store_ordered_manifest("c");
  EXPECT_EQ(describe_replica_dependency(state_, "b"), "");
}

TEST_F(RunningJobTest, DrainingHolderIsNotSentItsManifestAgain) {
  state_.record.add_draining_machines("b");
  save_checkpoint(10);
  advance_seconds(1);
  EXPECT_EQ(get_directive("b").manifests_size(), 0);
}

TEST_F(WriteQuorumTest, WitnessesThatFailTogetherBlockSavingUntilTheyAreGivenUp) {
  remove_witness(state_, "b");
  lose_worker("c");
  lose_worker("d");
  save_checkpoint(10);
  advance_seconds(1000);
  write_machine_lists({"a", "b"});
  EXPECT_EQ(get_saved_step(get_job()), -1);
  EXPECT_THAT(get_reason(), HasSubstr("waits for machines [c, d]"));
  forget_worker(state_, "c");
  forget_worker(state_, "d");
  advance_seconds(1);
  EXPECT_EQ(get_saved_step(get_job()), 10);
}

TEST_F(WriteQuorumTest, ListThatIsReceivedButNotWrittenReplacesNoWitness) {
  lose_worker("d");
  write_machine_lists({"a"});
  heartbeats_.at("c").mutable_machine_list()->set_version(state_.machine_list.version());
  advance_seconds(5);
  EXPECT_THAT(state_.witnesses.current, ElementsAre(Key("b"), Key("c"), Key("d")));
}

TEST_F(WriteQuorumTest, EmptiedWitnessCountsAsMissing) {
  lose_worker("d");
  write_machine_lists({"a", "b", "c"});
  const proto::MachineList list = std::exchange(*heartbeats_.at("c").mutable_machine_list(), {});
  EXPECT_FALSE(is_ready_after_restart({"a", "b", "c"}));
  *heartbeats_.at("c").mutable_machine_list() = list;
  EXPECT_TRUE(is_ready_after_restart({"a", "b", "c"}));
}

TEST_F(WriteQuorumTest, ReplacedWitnessesRevealAnOldStore) {
  const auto old_store = store_;
  lose_worker("d");
  write_machine_lists({"b", "c"});
  lose_worker("c");
  write_machine_lists({"b"});
  store_ = old_store;
  EXPECT_FALSE(is_ready_after_restart({"a", "c", "d"}));
}

TEST_F(WriteQuorumTest, SurvivingWorkerBesideTheStoreLetsARestartOmitOneMachine) {
  EXPECT_FALSE(is_ready_after_coordinator_restart({"a", "b"}));
  EXPECT_TRUE(is_ready_after_coordinator_restart({"a", "b", "c"}));
}

TEST_F(WriteQuorumTest, WorkerThatRestartedUnderTheGuardIsNoSurvivor) {
  EXPECT_FALSE(is_ready_after_restart({"a", "b", "c"}));
  EXPECT_FALSE(is_ready_after_coordinator_restart({"a", "b", "c"}));
}

}  // namespace
}  // namespace halograph
