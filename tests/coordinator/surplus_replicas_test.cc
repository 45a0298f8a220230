// Which replicas the leader deletes after a lost holder has returned.
#include <gmock/gmock.h>

#include "checkpoint/manifest.h"
#include "coordinator/leader/download_leases.h"
#include "coordinator/leader/replica_repair.h"
#include "coordinator/leader/replica_status.h"
#include "tests/coordinator/replica_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Worker "a" is lost, and its replicas have been re-created.
class SurplusReplicaTest : public RetainedCheckpointTest {
 protected:
  SurplusReplicaTest() {
    lose_worker("a");
    execute_orders();
  }

  std::vector<std::string> list_surplus_replicas() {
    std::vector<std::string> replicas;
    for (const auto& [name, worker] : state_.workers) {
      const proto::Directive directive = get_directive(name);
      for (const proto::Retention& retention : directive.retentions()) {
        for (const proto::Piece& piece : retention.surplus_pieces()) {
          replicas.push_back(fmt::format("{} {} {}", name, piece.step(), piece.name()));
        }
      }
    }
    std::ranges::sort(replicas);
    return replicas;
  }

  // Takes no time.
  void confirm_replicas(std::initializer_list<std::string> names) {
    repair_job_replicas(state_, get_job());
    for (const std::string& name : names) {
      *heartbeats_.at(name).mutable_verified_pieces() = get_directive(name).pieces_to_verify();
      send_heartbeat(name);
    }
    repair_job_replicas(state_, get_job());
  }

  void expect_surplus_on_returned_holder() {
    EXPECT_THAT(list_surplus_replicas(),
                ElementsAre("a 10 cache-0", "a 10 cache-1", "a 20 cache-0", "a 20 cache-1"));
  }
};

TEST_F(SurplusReplicaTest, TheReturnedHolderDeletesItsReplicas) {
  EXPECT_THAT(list_surplus_replicas(), IsEmpty());
  start_workers({"a"});
  execute_orders();
  expect_surplus_on_returned_holder();
  EXPECT_THAT(list_replicated_steps({"b", "c", "d"}), ElementsAre(10, 20));
}

TEST_F(SurplusReplicaTest, TheDeletionWaitsUntilTheKeptReplicasAreVerified) {
  unverified_worker_ = "b";
  start_workers({"a"});
  execute_orders();
  EXPECT_THAT(list_surplus_replicas(), IsEmpty());
  unverified_worker_.clear();
  execute_orders();
  expect_surplus_on_returned_holder();
  EXPECT_THAT(get_directive("b").pieces_to_verify(), IsEmpty());
}

TEST_F(SurplusReplicaTest, AConfirmationExpiresWhileAnotherHolderVerifies) {
  start_workers({"a"});
  confirm_replicas({"b"});
  state_.now += std::chrono::seconds(2);
  advance_seconds(1);
  confirm_replicas({"c", "d"});
  EXPECT_THAT(list_surplus_replicas(), IsEmpty());
  confirm_replicas({"b"});
  expect_surplus_on_returned_holder();
}

TEST_F(SurplusReplicaTest, AConfirmationJustifiesNoLaterDecision) {
  start_workers({"a"});
  confirm_replicas({"b", "c", "d"});
  expect_surplus_on_returned_holder();
  // The last heartbeats of the kept holders still have their confirmations.
  state_.now += std::chrono::milliseconds(1);
  start_workers({"e"});
  *edit_stored_job("e").mutable_pieces() = pieces_;
  send_heartbeat("e");
  confirm_replicas({});
  expect_surplus_on_returned_holder();
  confirm_replicas({"b", "c", "d"});
  EXPECT_THAT(list_surplus_replicas(), testing::SizeIs(8));
}

TEST_F(SurplusReplicaTest, AReplicaWhoseDeletionIsPendingDoesNotCompleteADrain) {
  start_workers({"a"});
  execute_orders();
  edit_stored_job("a").set_highest_generation(edit_stored_job("a").highest_generation() + 1);
  send_heartbeat("a");
  drain_machine("b");
  EXPECT_THAT(describe_replica_dependency(state_, "b"), HasSubstr("two other machines"));
}

TEST_F(SurplusReplicaTest, ADrainingHolderJustifiesNoDeletion) {
  start_workers({"a"});
  drain_machine("b");
  execute_orders();
  EXPECT_THAT(list_surplus_replicas(), IsEmpty());
}

TEST_F(SurplusReplicaTest, FullDisksLoseTheirSurplusAndTheHealthyHolderKeepsItsReplicas) {
  for (const std::string name : {"b", "c", "d"}) {
    heartbeats_.at(name).set_storage_error("disk full");
    heartbeats_.at(name).set_has_storage_failed(true);
  }
  advance_seconds(1);
  start_workers({"a"});
  execute_orders();
  EXPECT_THAT(list_surplus_replicas(), testing::SizeIs(4));
  EXPECT_THAT(list_surplus_replicas(), testing::Each(testing::Not(testing::StartsWith("a "))));
}

TEST_F(SurplusReplicaTest, ASecondReplicaOnOneMachineIsSurplus) {
  state_.workers.at("c").faults =
      state_.workers.at("d").faults = {.fault_count = 1, .last_fault_time = state_.now};
  heartbeats_.at("a").mutable_worker()->set_machine("b");
  send_heartbeat("a");
  execute_orders();
  expect_surplus_on_returned_holder();
}

TEST_F(SurplusReplicaTest, ARunningJobLosesItsSurplusOnceItHasRestored) {
  enqueue_job(state_, get_job(), state_.now);
  commit_changes();
  ASSERT_TRUE(get_job().record.is_generation_running());
  start_workers({"a"});
  execute_orders();
  EXPECT_THAT(list_surplus_replicas(), IsEmpty());
  report_step(get_member_name(get_job(), 0), 21);
  report_step(get_member_name(get_job(), 1), 21);
  execute_orders();
  EXPECT_THAT(list_surplus_replicas(), testing::SizeIs(4));
  EXPECT_THAT(list_replicated_steps({"a", "b", "c", "d"}), ElementsAre(10, 20));
}

TEST_F(SurplusReplicaTest, ADownloadDefersTheDeletion) {
  proto::Download download;
  download.set_job_id(kJobId);
  *download.mutable_checkpoint() = get_job().record.saved_checkpoints(0);
  add_download_lease(state_, download);
  start_workers({"a"});
  execute_orders();
  EXPECT_THAT(list_surplus_replicas(), IsEmpty());
  remove_download_lease(state_, download);
  execute_orders();
  expect_surplus_on_returned_holder();
}

// Eight machines hold every piece. The save of two members gives the model at most six replicas.
class SurplusWeightsTest : public SurplusReplicaTest {
 protected:
  SurplusWeightsTest() {
    start_workers({"a", "e", "f", "g", "h"});
    for (auto& [name, heartbeat] : heartbeats_) {
      *edit_stored_job(name).mutable_pieces() = pieces_;
      send_heartbeat(name);
    }
  }

  size_t count_model_replicas() {
    execute_orders();
    return state_.replicas.get_piece_holders(kJobId, *find_piece(*get_job().manifest, kModelPieceName))
        .size();
  }
};

TEST_F(SurplusWeightsTest, TheDeletionWaitsUntilFiveMachinesHaveConfirmedTheirs) {
  unverified_worker_ = "h";
  EXPECT_EQ(count_model_replicas(), 8);
  unverified_worker_.clear();
  EXPECT_EQ(count_model_replicas(), 6);
}

TEST_F(SurplusWeightsTest, NoneIsDeletedWhileTheyAreOnFourMachines) {
  for (const auto& [name, machine] : {std::pair{"e", "a"}, {"f", "b"}, {"g", "c"}, {"h", "d"}}) {
    lose_worker(name);
    heartbeats_.at(name).mutable_worker()->set_machine(machine);
    send_heartbeat(name);
  }
  EXPECT_EQ(count_model_replicas(), 8);
}

TEST_F(SurplusWeightsTest, AResumedJobKeepsThem) {
  enqueue_job(state_, get_job(), state_.now);
  commit_changes();
  report_step(get_member_name(get_job(), 0), 21);
  report_step(get_member_name(get_job(), 1), 21);
  EXPECT_EQ(count_model_replicas(), 8);
}

}  // namespace
}  // namespace halograph
