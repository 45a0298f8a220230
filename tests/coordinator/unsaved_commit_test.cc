// Faults between the receipts of a checkpoint, its commit and its save.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "checkpoint/manifest.h"
#include "checkpoint/retention.h"
#include "coordinator/api/job_views.h"
#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/job_lifecycle.h"
#include "tests/coordinator/leader_fixture.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Step 10 is saved, with its weights on all five machines. The job runs on "a" and "b".
class UnsavedCommitTest : public RunningJobTest {
 protected:
  UnsavedCommitTest() {
    start_workers({"c", "d", "e"});
    save_checkpoint(10);
    saved_model_ = *find_piece(*get_job().manifest, kModelPieceName);
  }

  void send_receipts(Step step) {
    store_piece("b", take_checkpoint("a", step));
    store_piece("a", take_checkpoint("b", step));
  }

  void store_ordered_manifests() {
    for (const auto& [name, worker] : state_.workers) {
      if (worker.status == WorkerStatus::kLive && !get_directive(name).manifests().empty()) {
        store_ordered_manifest(name);
      }
    }
  }

  void remove_pieces(const std::string& name, Step step, std::string_view piece_name) {
    auto& pieces = *edit_stored_job(name).mutable_pieces();
    pieces.erase(std::remove_if(pieces.begin(), pieces.end(),
                                [&](const proto::Piece& piece) {
                                  return piece.step() == step && piece.name() == piece_name;
                                }),
                 pieces.end());
  }

  // The idle machines are away during the commit of step 20, and then the members are.
  void commit_and_lose_members() {
    for (const char* name : {"c", "d", "e"}) {
      lose_worker(name);
    }
    send_receipts(20);
    ASSERT_EQ(get_committed_step(get_job()), 20);
    lose_worker("a");
    lose_worker("b");
  }

  bool may_delete_saved_model(const std::string& name) {
    state_.workers.at(name).cleanup_job_ids.insert(kJobId);
    return std::ranges::any_of(get_directive(name).retentions(), [&](const proto::Retention& retention) {
      return retention.is_deleted() || is_deletable(saved_model_, retention);
    });
  }

  proto::Piece saved_model_;
};

TEST_F(UnsavedCommitTest, CommitWaitsForFiveReplicasOfTheWeights) {
  copies_pending_models_ = false;
  send_receipts(20);
  for (const char* name : {"c", "d", "e"}) {
    EXPECT_EQ(get_committed_step(get_job()), 10);
    store_piece(name, get_directive(name).copy_orders().at(0).piece());
  }
  EXPECT_EQ(get_committed_step(get_job()), 20);
}

TEST_F(UnsavedCommitTest, CopiesThatNeverEndDelayEachSaveByOneGracePeriod) {
  copies_pending_models_ = false;
  for (const Step step : {20, 30}) {
    send_receipts(step);
    advance_seconds(29);
    EXPECT_EQ(get_committed_step(get_job()), step - 10);
    EXPECT_EQ(get_progress()["state"], "running");
    advance_seconds(1);
    store_ordered_manifests();
    EXPECT_EQ(get_saved_step(get_job()), step);
  }
}

// Worker "e" reaches only the leader.
class UnreachableSourcesTest : public UnsavedCommitTest {
 protected:
  UnreachableSourcesTest() {
    copies_pending_models_ = false;
    heartbeats_.at("e").set_are_sources_unreachable(true);
    send_heartbeat("e");
    send_receipts(20);
    execute_copy_order("c");
    execute_copy_order("d");
  }

  void execute_copy_order(const std::string& name) {
    store_piece(name, get_directive(name).copy_orders().at(0).piece());
  }
};

TEST_F(UnreachableSourcesTest, SaveWaitsForTheWorkerOnlyBriefly) {
  advance_seconds(2);
  EXPECT_EQ(get_committed_step(get_job()), 10);
  advance_seconds(1);
  store_ordered_manifests();
  EXPECT_EQ(get_saved_step(get_job()), 20);
  EXPECT_EQ(get_directive("e").copy_orders_size(), 1);
}

TEST_F(UnreachableSourcesTest, WorkerWhoseCopyHasBegunIsAwaitedAgain) {
  heartbeats_.at("e").set_are_sources_unreachable(false);
  advance_seconds(25);
  EXPECT_EQ(get_committed_step(get_job()), 10);
  execute_copy_order("e");
  EXPECT_EQ(get_committed_step(get_job()), 20);
}

TEST_F(UnreachableSourcesTest, AnotherMachineIsAwaitedInItsPlace) {
  start_workers({"f"});
  advance_seconds(5);
  EXPECT_EQ(get_committed_step(get_job()), 10);
  const proto::Directive directive = get_directive("f");
  for (const proto::CopyOrder& order : directive.copy_orders()) {
    store_piece("f", order.piece());
  }
  EXPECT_EQ(get_committed_step(get_job()), 20);
}

TEST_F(UnsavedCommitTest, SaveWaitsForTheMachinesThatReturnAfterTheCommit) {
  for (const char* name : {"c", "d", "e"}) {
    lose_worker(name);
  }
  send_receipts(20);
  start_workers({"c", "d", "e"});
  advance_seconds(1);
  store_ordered_manifests();
  for (const char* name : {"c", "d", "e"}) {
    EXPECT_FALSE(may_delete_saved_model(name));
    store_piece(name, get_directive(name).copy_orders().at(0).piece());
  }
  EXPECT_EQ(get_saved_step(get_job()), 20);
  EXPECT_TRUE(may_delete_saved_model("c"));
}

TEST_F(UnsavedCommitTest, MemberThatFallsSilentAtTheCommitIsNamedInsteadOfTheDisks) {
  send_receipts(20);
  store_ordered_manifest("a");

  state_.now += get_timeouts(state_).failure;
  send_heartbeat("a");
  run_periodic_checks(state_);
  EXPECT_THAT(get_reason(), HasSubstr("unresponsive worker b"));

  advance_seconds(1);
  EXPECT_THAT(get_reason(), HasSubstr("check the workers' disks"));
}

TEST_F(UnsavedCommitTest, JobReturnsToTheSavedStepIfTheCommittedWeightsAreGone) {
  commit_and_lose_members();
  start_workers({"c", "d", "e"});
  for (int second = 0; second < 120; ++second) {
    store_ordered_manifests();
    advance_seconds(1);
    ASSERT_EQ(get_saved_step(get_job()), 10);
    ASSERT_FALSE(may_delete_saved_model("c"));
  }
  start_term();
  for (const char* name : {"c", "d", "e"}) {
    send_heartbeat(name);
  }
  advance_seconds(1);
  ASSERT_TRUE(get_job().record.is_generation_running());
  const proto::Directive directive = get_directive(get_member_name(get_job(), 0));
  EXPECT_EQ(directive.assignment().restore_manifest().step(), 10);
  EXPECT_THAT(directive.retentions().at(0).revoked_commits(),
              ElementsAre(testing::Property(&proto::CheckpointId::step, 20)));
}

TEST_F(UnsavedCommitTest, CommitIsSavedIfItsHoldersReturnInTime) {
  commit_and_lose_members();
  start_workers({"c", "d", "e"});
  advance_seconds(20);
  start_workers({"a", "b"});
  store_ordered_manifests();
  advance_seconds(31);
  EXPECT_EQ(get_saved_step(get_job()), 20);
}

TEST_F(UnsavedCommitTest, StepThatMayHaveBeenReportedIsRevokedOnlyOnceItsHoldersLackIt) {
  commit_and_lose_members();
  start_term(/*is_store_continuous=*/false);
  start_workers({"a", "b", "c", "d", "e"});
  ASSERT_TRUE(get_job().record.is_saved_step_unknown());
  lose_worker("a");
  lose_worker("b");
  advance_seconds(120);
  EXPECT_EQ(get_committed_step(get_job()), 20);
  EXPECT_THAT([&] { get_progress(); }, throws_error(ErrorCode::kUnavailable, ""));
  heartbeats_.at("a").clear_stored_jobs();
  heartbeats_.at("b").clear_stored_jobs();
  start_workers({"a", "b"});
  advance_seconds(1);
  EXPECT_EQ(get_committed_step(get_job()), 10);
  EXPECT_EQ(get_progress()["saved_step"], 10);
}

// All nodes have restarted after the commit of step 20, and the job cannot run on fewer than six workers.
class UncertainCommitTest : public UnsavedCommitTest {
 protected:
  UncertainCommitTest() {
    send_receipts(20);
    requeue_job(state_, get_job());
    set_job_config(state_, get_job(), {.steps = 100'000, .rebalance = false});
    *change_record(state_, get_job()).mutable_layout() = make_test_layout(6);
    commit_changes();
    start_term(/*is_store_continuous=*/false);
    start_workers({"a", "b", "c", "d", "e"});
  }

  void advance_and_store_manifests(int second_count) {
    for (int second = 0; second < second_count; ++second) {
      advance_seconds(1);
      store_ordered_manifests();
    }
  }

  void empty_one_holder_and_lose_the_other() {
    heartbeats_.at("a").clear_stored_jobs();
    start_workers({"a"});
    lose_worker("b");
    advance_and_store_manifests(60);
  }

  void empty_all_workers() {
    for (auto& [name, heartbeat] : heartbeats_) {
      heartbeat.clear_stored_jobs();
    }
    start_workers({"a", "b", "c", "d", "e"});
    advance_and_store_manifests(5);
  }

  void expect_no_progress() {
    EXPECT_THAT([&] { get_progress(); }, throws_error(ErrorCode::kUnavailable, "cannot confirm"));
  }
};

TEST_F(UncertainCommitTest, StepIsSavedWithTheCachesOfAbsentHolders) {
  lose_worker("a");
  lose_worker("b");
  advance_and_store_manifests(25);
  expect_no_progress();
  advance_and_store_manifests(10);
  EXPECT_EQ(get_progress()["saved_step"], 20);
  EXPECT_EQ(get_progress()["data_state"], "incomplete");
  start_workers({"a", "b"});
  EXPECT_EQ(get_progress()["data_state"], "available");
  EXPECT_NE(find_piece(*get_job().manifest, "cache-0"), nullptr);
}

TEST_F(UncertainCommitTest, StepIsNotSavedWithACacheOnOneAbsentMachine) {
  empty_one_holder_and_lose_the_other();
  EXPECT_EQ(get_saved_step(get_job()), 10);
}

// Expected to fail; see docs/known-issues.md.
TEST_F(UncertainCommitTest, ProgressIsServedBesideACacheOnOneAbsentMachine) {
  empty_one_holder_and_lose_the_other();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_progress_confirmed(get_job())), "is_progress_confirmed");
}

// Expected to fail; see docs/known-issues.md. An earlier leader may have reported step 20.
TEST_F(UncertainCommitTest, SavedStepDoesNotFallWhileAllWeightsAreMissing) {
  empty_all_workers();
  const bool reports_earlier_step = is_progress_confirmed(get_job()) && get_progress()["saved_step"] < 20;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(reports_earlier_step), "reports_earlier_step");
}

TEST_F(UncertainCommitTest, LossOfAllWeightsIsReportedAndEndsWhenTheyReturn) {
  const std::map<std::string, proto::Heartbeat> intact_heartbeats = heartbeats_;
  empty_all_workers();
  EXPECT_EQ(get_progress()["data_state"], "lost");
  EXPECT_THAT(get_job().record.revoked_commits(), testing::IsEmpty());

  for (auto& [name, heartbeat] : heartbeats_) {
    *heartbeat.mutable_stored_jobs() = intact_heartbeats.at(name).stored_jobs();
  }
  start_workers({"a", "b", "c", "d", "e"});
  expect_no_progress();
  advance_and_store_manifests(2);
  EXPECT_EQ(get_progress()["saved_step"], 20);
}

TEST_F(UnsavedCommitTest, StepWhoseCacheIsLostIsSavedWithoutCaches) {
  send_receipts(20);
  for (const char* name : {"a", "b"}) {
    remove_pieces(name, 20, "cache-1");
  }
  start_workers({"a", "b"});
  store_ordered_manifests();
  EXPECT_EQ(get_saved_step(get_job()), 10);
  advance_seconds(4);
  EXPECT_EQ(get_saved_step(get_job()), 20);
  EXPECT_THAT(get_job().manifest->pieces(), ElementsAre(testing::Property(&proto::Piece::name, "model")));
}

TEST_F(UnsavedCommitTest, AbortedFirstGenerationKeepsTheCachesOfAbsentHolders) {
  send_receipts(20);
  ASSERT_FALSE(get_job().record.restores_caches());
  // A new leader does this if no member can report.
  abort_generation(state_, get_job());
  mark_worker_lost(state_, state_.workers.at("a"), "the test says so");
  lose_worker("b");
  advance_seconds(5);
  ASSERT_EQ(get_job().record.generation(), 2);
  EXPECT_NE(find_piece(*get_job().manifest, "cache-0"), nullptr);
}

TEST_F(UnsavedCommitTest, CachesAreDroppedAlthoughALaterGenerationHasRestoredThem) {
  send_receipts(20);
  start_workers({"a", "b"});
  ASSERT_EQ(get_directive("a").assignment().restore_manifest().step(), 20);
  ASSERT_TRUE(get_job().record.restores_caches());
  const Generation generation = get_job().record.generation();
  for (const char* name : {"a", "b"}) {
    remove_pieces(name, 20, "cache-1");
    report_step(name, 21);
  }
  store_ordered_manifests();
  advance_seconds(4);
  EXPECT_EQ(get_saved_step(get_job()), 20);
  EXPECT_EQ(get_job().manifest->pieces_size(), 1);
  EXPECT_EQ(get_job().record.generation(), generation);
}

TEST_F(UnsavedCommitTest, LaterCheckpointReplacesACommitThatRepairCannotComplete) {
  send_receipts(20);
  remove_pieces("a", 20, "cache-1");
  send_heartbeat("a");
  store_ordered_manifests();
  send_receipts(21);
  for (int second = 0; second < 12; ++second) {
    EXPECT_EQ(get_saved_step(get_job()), 10);
    advance_seconds(1);
    copy_pending_models();
  }
  EXPECT_EQ(get_committed_step(get_job()), 21);
  EXPECT_FALSE(may_delete_saved_model("c"));
  store_ordered_manifests();
  EXPECT_EQ(get_saved_step(get_job()), 21);
}

TEST_F(UnsavedCommitTest, EarlierWeightsStayWhileTheSavedOnesHaveNoHolder) {
  lose_worker("e");
  save_checkpoint(20);
  for (const char* name : {"a", "b", "c", "d"}) {
    lose_worker(name);
  }
  start_workers({"e"});
  EXPECT_FALSE(may_delete_saved_model("e"));
  start_workers({"a"});
  EXPECT_TRUE(may_delete_saved_model("e"));
}

TEST_F(UnsavedCommitTest, ResultsThatAreLostBeforeTheSuccessAreComputedAgain) {
  const auto send_final_receipts = [&](PartitionId result_holder_count) {
    for (const PartitionId partition : {0, 1}) {
      const std::string name = get_member_name(get_job(), partition);
      proto::RunReport& run = edit_run(name);
      run.set_step(20);
      run.mutable_receipt()->Clear();
      run.mutable_receipt()->set_step(20);
      run.mutable_receipt()->set_is_final(true);
      for (const char* piece_name : {"model", "results-0"}) {
        *edit_stored_job(name).add_pieces() = *run.mutable_receipt()->add_pieces() =
            encode_piece(piece_name, 20, run.generation(), "payload").piece;
      }
      if (partition >= result_holder_count) {
        remove_pieces(name, 20, "results-0");
      }
      send_heartbeat(name);
      copy_pending_models();
    }
  };
  send_final_receipts(/*result_holder_count=*/2);
  for (const char* name : {"a", "b"}) {
    remove_pieces(name, 20, "results-0");
  }
  start_workers({"a", "b"});
  store_ordered_manifests();
  advance_seconds(5);
  EXPECT_NE(get_progress()["state"], "succeeded");
  ASSERT_EQ(get_directive(get_member_name(get_job(), 0)).assignment().restore_manifest().step(), 20);
  send_final_receipts(/*result_holder_count=*/1);
  store_ordered_manifests();
  advance_seconds(5);
  EXPECT_NE(get_progress()["state"], "succeeded");
  send_final_receipts(/*result_holder_count=*/2);
  store_ordered_manifests();
  EXPECT_EQ(get_progress()["state"], "succeeded");
  EXPECT_EQ(get_progress()["data_state"], "available");
  const proto::Piece& results = *find_piece(*get_job().manifest, "results-0");
  EXPECT_EQ(results.generation(), get_job().record.generation());
  EXPECT_EQ(state_.replicas.get_piece_holders(kJobId, results).size(), 2);
}

// It may start again from step 0 only if it has not started from an upload.
TEST_F(RunningJobTest, LostFirstCommitIsRevokedUnlessItIsAnUpload) {
  store_piece("b", take_checkpoint("a", 10));
  store_piece("a", take_checkpoint("b", 10));
  const proto::Manifest upload = *get_job().manifest;
  const auto erase_disks = [&] {
    heartbeats_.at("a").clear_stored_jobs();
    heartbeats_.at("b").clear_stored_jobs();
    start_workers({"a", "b"});
    advance_seconds(60);
  };
  erase_disks();
  EXPECT_FALSE(get_job().manifest);
  EXPECT_TRUE(get_job().record.is_generation_running());
  EXPECT_THAT(get_directive("a").manifests(), testing::IsEmpty());

  commit_uploaded_manifest(state_, get_job(), upload);
  erase_disks();
  EXPECT_EQ(get_committed_step(get_job()), 10);
  EXPECT_EQ(get_saved_step(get_job()), -1);
}

TEST_F(UnsavedCommitTest, DifferentModelStatesReturnTheJobToItsSavedStep) {
  take_checkpoint("a", 20);
  proto::Receipt& receipt = *edit_run("b").mutable_receipt() = edit_run("a").receipt();
  *receipt.mutable_pieces(0) = encode_piece(kModelPieceName, 20, 1, "damaged").piece;
  send_heartbeat("b");
  EXPECT_THAT(get_reason(), HasSubstr("another model state at step 20"));
  const proto::Assignment assignment = get_directive("a").assignment();
  EXPECT_EQ(assignment.restore_manifest().step(), 10);
  EXPECT_TRUE(assignment.has_diverged_states());
  save_checkpoint(20);
  EXPECT_FALSE(get_job().record.has_diverged_states());
}

}  // namespace
}  // namespace halograph
