#include "coordinator/leader/rollback_recovery.h"

#include <gmock/gmock.h>

#include "checkpoint/retention.h"
#include "coordinator/leader/cancellation.h"
#include "coordinator/leader/checkpoint_commit.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

class RollbackRecoveryTest : public RunningJobTest {
 protected:
  void restart_on_store(std::map<std::string, Bytes> store) {
    store_ = std::move(store);
    start_term();
    state_.guard.trust = StoreTrust::kUnknown;
  }

  void send_manifest(const std::string& name, const proto::Manifest& manifest) {
    *heartbeats_.at(name).add_stored_manifests() = manifest;
    send_heartbeat(name);
    heartbeats_.at(name).clear_stored_manifests();
  }

  bool is_released(const std::string& name, const proto::Piece& piece) {
    return std::ranges::any_of(get_directive(name).retentions(), [&](const proto::Retention& retention) {
      return is_deletable(piece, retention);
    });
  }

  // Returns a piece on "a" of a later generation than the store's, while the guard has ended without "c".
  proto::Piece end_guard_without_a_worker() {
    start_workers({"c"});
    save_checkpoint(10);
    restart_on_store(store_);
    proto::Piece piece = encode_piece("results-0", 50, 2, "payload").piece;
    edit_stored_job("a").set_highest_generation(2);
    store_piece("a", piece);
    send_heartbeat("b");
    advance_seconds(11);
    EXPECT_FALSE(state_.guard.is_active);
    return piece;
  }
};

TEST_F(RollbackRecoveryTest, PiecesAboveTheSavedStepAreKeptUntilTheMissingWorkerReplies) {
  const proto::Piece piece = end_guard_without_a_worker();
  EXPECT_FALSE(is_released("a", piece));
  start_term();
  send_heartbeat("a");
  send_heartbeat("b");
  ASSERT_FALSE(state_.guard.is_active);
  EXPECT_FALSE(is_released("a", piece));
  send_heartbeat("c");
  advance_seconds(1);
  EXPECT_TRUE(is_released("a", piece));
}

TEST_F(RollbackRecoveryTest, RestoredGenerationExceedsThatOfAWorkerThatRepliesLater) {
  save_checkpoint(10);
  restart_on_store(store_);
  edit_stored_job("a").set_highest_generation(2);
  send_heartbeat("a");
  const Generation restored_generation = get_job().record.generation();
  edit_stored_job("b").set_highest_generation(restored_generation);
  lose_worker("a");
  send_heartbeat("b");
  EXPECT_GT(get_job().record.generation(), restored_generation);
}

TEST_F(RollbackRecoveryTest, RestoredGenerationExceedsThatOfAWorkerThatRepliesToTheNextLeader) {
  save_checkpoint(10);
  restart_on_store(store_);
  edit_stored_job("a").set_highest_generation(2);
  send_heartbeat("a");
  const Generation restored_generation = get_job().record.generation();
  restart_on_store(store_);
  edit_stored_job("b").set_highest_generation(restored_generation);
  send_heartbeat("b");
  EXPECT_GT(get_job().record.generation(), restored_generation);
}

TEST_F(RollbackRecoveryTest, GenerationThatStartedAfterARollbackIsNoEvidenceOfAnother) {
  save_checkpoint(10);
  restart_on_store(store_);
  edit_stored_job("a").set_highest_generation(2);
  start_workers({"a", "b"});
  state_.now += get_failure_timeout(state_);
  commit_changes();
  ASSERT_TRUE(get_job().record.is_generation_running());
  requeue_job(state_, get_job());
  lose_worker("b");
  edit_stored_job("a").set_highest_generation(get_job().record.generation());
  restart_on_store(store_);
  send_heartbeat("a");
  EXPECT_EQ(state_.guard.trust, StoreTrust::kUnknown);
}

TEST_F(RollbackRecoveryTest, ResumedJobShrinksOnlyIfAWorkerShowsThatItHasRun) {
  save_checkpoint(10);
  const auto old_store = store_;
  finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");
  const proto::Manifest outdated_manifest = *get_job().manifest;
  *get_job().record.mutable_layout() = make_test_layout(3);
  enqueue_job(state_, get_job(), state_.now);
  revise_manifest(state_, get_job());
  const proto::Manifest manifest = *get_job().manifest;
  const Generation first_generation = get_job().record.first_generation();
  restart_on_store(old_store);
  send_manifest("a", outdated_manifest);
  send_manifest("b", manifest);
  advance_seconds(60);
  EXPECT_FALSE(get_job().generation.move);
  edit_stored_job("b").set_highest_generation(first_generation);
  advance_seconds(60);
  EXPECT_TRUE(get_job().generation.move);
}

TEST_F(RollbackRecoveryTest, JobStaysDeletedAfterTheEvictionOfItsTombstone) {
  save_checkpoint(10);
  const proto::Manifest manifest = *get_job().manifest;
  lose_worker("b");
  finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");
  delete_job(state_, kJobId);
  for (int index = 0; state_.tombstones.contains(kJobId); ++index) {
    state_.jobs[std::to_string(index)];
    delete_job(state_, std::to_string(index));
  }
  start_workers({"b"});
  send_manifest("b", manifest);
  EXPECT_FALSE(state_.jobs.contains(kJobId));
  ASSERT_FALSE(state_.guard.is_active);
  EXPECT_TRUE(get_directive("b").retentions().at(0).is_deleted());
}

TEST_F(RollbackRecoveryTest, JobThatAnEarlierStoreLostIsRestoredDespiteEvictedTombstones) {
  save_checkpoint(10);
  const proto::Manifest manifest = *get_job().manifest;
  restart_on_store({});
  state_.record.set_store_epoch(7);
  state_.record.set_evicted_sequence_number(1000);
  send_manifest("b", manifest);
  EXPECT_TRUE(state_.jobs.contains(kJobId));
}

TEST_F(RollbackRecoveryTest, GuardDoesNotWaitForMachinesThatOnlyAnOutdatedManifestNames) {
  save_checkpoint(10);
  proto::Manifest outdated_manifest = *get_job().manifest;
  for (const char* name : {"removed-1", "removed-2"}) {
    proto::Replica& replica = *outdated_manifest.mutable_pieces(0)->add_replicas();
    replica.set_worker(name);
    replica.set_machine(name);
  }
  save_checkpoint(20);
  const proto::Manifest manifest = *get_job().manifest;
  restart_on_store({});
  send_manifest("a", outdated_manifest);
  send_manifest("b", manifest);
  advance_seconds(11);
  EXPECT_FALSE(state_.guard.is_active);
}

TEST_F(RollbackRecoveryTest, EmptiedStoreAcceptsNoJobBeforeLiveWorkersCanConnect) {
  restart_on_store({});
  start_workers({"c", "d"});
  ASSERT_FALSE(state_.guard.is_active);
  EXPECT_THROW(require_known_machines(state_), Error);
  advance_seconds(3);
  EXPECT_NO_THROW(require_known_machines(state_));
}

TEST_F(RollbackRecoveryTest, SecondLeaderOfAnEmptiedStoreWaitsForLiveWorkersToo) {
  restart_on_store({});
  restart_on_store(store_);
  start_workers({"c", "d"});
  EXPECT_THROW(require_known_machines(state_), Error);
}

TEST_F(RollbackRecoveryTest, OnlyAMachineListWithAValidSignatureRestoresUsers) {
  proto::UserRecord user;
  user.set_name("ada");
  put_user(state_, user);
  advance_seconds(2);
  *heartbeats_.at("a").mutable_machine_list() = state_.machine_list;
  for (const bool has_same_key : {false, true}) {
    restart_on_store({});
    state_.machine_list_signing_key = has_same_key ? "" : "another key";
    send_heartbeat("a");
    EXPECT_EQ(state_.users.contains("ada"), has_same_key);
  }
}

TEST_F(RollbackRecoveryTest, EmptiedStoreReadsTheListOfAWorkerThatFollowsTwoNewMachines) {
  state_.record.set_leader_term(500);
  advance_seconds(3);
  proto::UserRecord user;
  user.set_name("ada");
  put_user(state_, user);
  advance_seconds(2);
  *heartbeats_.at("a").mutable_machine_list() = state_.machine_list;
  restart_on_store({});
  state_.record.set_leader_term(1000);
  start_workers({"c", "d"});
  advance_seconds(1);
  ASSERT_GT(state_.machine_list.version(), 0);
  send_heartbeat("a");
  EXPECT_TRUE(state_.users.contains("ada"));
}

TEST_F(RollbackRecoveryTest, LateListRestoresOnlyRevocationsAndDeletions) {
  const auto add_user = [&](const std::string& name) {
    proto::UserRecord user;
    user.set_name(name);
    user.set_token_hash(name);
    user.set_leader_term(state_.record.leader_term());
    put_user(state_, user);
  };
  for (const char* name : {"kept", "revoked-before", "revoked-after"}) {
    add_user(name);
  }
  advance_seconds(2);
  const auto old_store = store_;
  start_workers({"c"});
  delete_user(state_, "revoked-before");
  cancel_job(state_, get_job(), "ada", /*saves_first=*/false);
  delete_job(state_, kJobId);
  put_tombstone(state_, "deleted-job");
  advance_seconds(2);
  const proto::MachineList late_list = state_.machine_list;

  restart_on_store(old_store);
  state_.record.set_leader_term(1000);
  start_workers({"a", "b"});
  delete_user(state_, "revoked-after");
  add_user("added-after");
  cancel_job(state_, get_job(), "ada", /*saves_first=*/false);
  enqueue_job(state_, get_job(), state_.now);
  advance_seconds(2);
  heartbeats_.at("c").mutable_machine_list()->set_version(late_list.version());
  send_heartbeat("c");
  EXPECT_TRUE(get_directive("c").request_stored_manifests());
  EXPECT_FALSE(get_directive("c").has_machine_list());
  *heartbeats_.at("c").mutable_machine_list() = late_list;
  send_heartbeat("c");
  EXPECT_THAT(state_.users, testing::ElementsAre(testing::Key("added-after"), testing::Key("kept")));
  EXPECT_THAT(state_.tombstones, testing::ElementsAre(testing::Key("deleted-job")));
  EXPECT_TRUE(get_directive("c").has_machine_list());
}

TEST_F(RollbackRecoveryTest, GenerationOfAFinishedJobDoesNotFallInASecondRollback) {
  save_checkpoint(10);
  const proto::Manifest outdated_manifest = *get_job().manifest;
  finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");
  const proto::Manifest manifest = *get_job().manifest;
  restart_on_store({});
  send_manifest("a", outdated_manifest);
  send_manifest("b", manifest);
  advance_seconds(12);
  const Generation generation = get_job().record.generation();
  const proto::Manifest ordered_manifest = get_directive("a").manifests().at(0);
  restart_on_store({});
  send_manifest("a", ordered_manifest);
  EXPECT_GE(get_job().record.generation(), generation);
}

// Only worker "c" has stored the job's latest manifest, and the guard ends without it.
class LateManifestTest : public RollbackRecoveryTest {
 protected:
  // Returns the manifest that only "c" holds.
  proto::Manifest roll_back_change(const std::function<void()>& make_unconfirmed_change) {
    save_checkpoint(10);
    start_workers({"c"});
    const auto old_store = store_;
    const auto old_heartbeats = heartbeats_;
    make_unconfirmed_change();
    proto::Manifest late_manifest = *get_job().manifest;
    heartbeats_ = old_heartbeats;
    restart_on_store(old_store);
    state_.record.set_leader_term(1000);
    start_workers({"a", "b"});
    advance_seconds(11);
    EXPECT_FALSE(state_.guard.is_active);
    return late_manifest;
  }

  void expect_lasting_cancellation(const std::function<void()>& make_unconfirmed_change) {
    const proto::Manifest late_manifest = roll_back_change(make_unconfirmed_change);
    cancel_job(state_, get_job(), "ada", /*saves_first=*/false);
    send_manifest("c", late_manifest);
    advance_seconds(12);
    EXPECT_EQ(get_job_state_name(get_job()), "cancelled");
    proto::JobRecord record;
    ASSERT_TRUE(record.ParseFromString(get_job().manifest->job_record()));
    EXPECT_EQ(record.state(), proto::JobRecord::CANCELLED);
  }
};

TEST_F(LateManifestTest, HigherRevisionDoesNotUndoALaterCancellation) {
  expect_lasting_cancellation([&] {
    for (int index = 0; index < 5; ++index) {
      revise_manifest(state_, get_job());
    }
  });
}

TEST_F(LateManifestTest, HigherStepDoesNotUndoALaterCancellation) {
  expect_lasting_cancellation([&] { save_checkpoint(20); });
  EXPECT_EQ(get_committed_step(get_job()), 20);
}

TEST_F(LateManifestTest, HigherStepKeepsTheDatasetLocationOfALaterResumption) {
  const proto::Manifest late_manifest = roll_back_change([&] { save_checkpoint(20); });
  cancel_job(state_, get_job(), "ada", /*saves_first=*/false);
  get_job().record.set_dataset_location("/moved");
  enqueue_job(state_, get_job(), state_.now);
  send_manifest("c", late_manifest);
  EXPECT_EQ(get_committed_step(get_job()), 20);
  EXPECT_EQ(get_job().record.dataset_location(), "/moved");
}

}  // namespace
}  // namespace halograph
