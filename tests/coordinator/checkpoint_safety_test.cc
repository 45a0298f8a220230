// Released checkpoints never commit, and every retained one is repaired.
#include <gmock/gmock.h>

#include "checkpoint/retention.h"
#include "coordinator/leader/cancellation.h"
#include "coordinator/leader/download_leases.h"
#include "tests/coordinator/replica_fixture.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The checkpoint of a move or a cancellation replaces a pending one, as the final one does.
TEST_F(RunningJobTest, ReleasedCheckpointIsNotCommittedFromOutdatedInventories) {
  start_workers({"c"});
  const proto::Piece cache = take_checkpoint("a", 20);
  store_piece("a", take_checkpoint("b", 20));
  const proto::Piece later_cache = take_checkpoint("a", 21);
  ASSERT_TRUE(is_deletable(cache, get_directive("a").retentions(0)));
  store_piece("c", cache);
  EXPECT_FALSE(get_job().manifest);

  store_piece("c", later_cache);
  store_piece("a", take_checkpoint("b", 21));
  EXPECT_EQ(get_committed_step(get_job()), 21);
}

TEST_F(RetainedCheckpointTest, LostReplicasOfEveryRetainedStepAreCopied) {
  lose_worker("b");
  execute_orders();
  EXPECT_THAT(list_replicated_steps({"a", "c", "d"}), ElementsAre(10, 20));
}

TEST_F(RetainedCheckpointTest, LeasedStepIsCopiedOffADrainingMachine) {
  proto::Download download;
  download.set_job_id(kJobId);
  *download.mutable_checkpoint() = get_job().record.saved_checkpoints(0);
  add_download_lease(state_, download);
  change_record_in_memory(get_job()).mutable_saved_checkpoints()->DeleteSubrange(0, 1);
  drain_machine("a");
  execute_orders();
  EXPECT_THAT(list_replicated_steps({"b", "c", "d"}), ElementsAre(10, 20));
}

TEST_F(RunningJobTest, HistoryPieceThatCannotBeCopiedDelaysACommitOnlyForATimeout) {
  save_checkpoint(10);
  start_workers({"c"});
  const proto::Piece history = encode_piece(get_history_piece_name(1), 10, 1, "records").piece;
  store_piece("c", *get_job().manifest->add_pieces() = history);
  store_piece("b", take_checkpoint("a", 20));
  proto::Receipt& receipt = *edit_run("b").mutable_receipt() = edit_run("a").receipt();
  *receipt.add_pieces() = history;
  store_piece("b", receipt.pieces(0));
  advance_seconds(5);
  copy_pending_models();
  EXPECT_EQ(get_committed_step(get_job()), 10);
  advance_seconds(6);
  EXPECT_EQ(get_committed_step(get_job()), 20);
}

TEST_F(RunningJobTest, MoveIsAbandonedWhenItsSpareIsDrained) {
  start_workers({"spare"});
  begin_move(state_, get_job(), {.workers = {"a", "spare"}, .layout = get_job().record.layout()});
  advance_seconds(1);
  ASSERT_TRUE(get_job().generation.move);
  change_record(state_).add_draining_machines(std::string("spare"));
  advance_seconds(1);
  EXPECT_FALSE(get_job().generation.move);
}

TEST_F(RetainedCheckpointTest, SoleHoldersAreNotForgotten) {
  lose_worker("a");
  lose_worker("b");
  advance_seconds(700);
  EXPECT_TRUE(state_.workers.contains("a"));
  EXPECT_TRUE(state_.workers.contains("b"));
}

TEST_F(LeaderTest, UnusedUploadIsCopiedOnlyAfterATargetIsLost) {
  start_workers({"a", "b", "c"});
  const proto::Piece model = encode_piece(kModelPieceName, 0, 0, "weights").piece;
  Job& upload = state_.jobs[kJobId];
  change_record_in_memory(upload).set_job_id(kJobId);
  change_record_in_memory(upload).set_state(proto::JobRecord::UPLOADING);
  proto::Piece& listed_piece = *change_record_in_memory(upload).mutable_upload_manifest()->add_pieces() =
      model;
  listed_piece.add_replicas()->set_worker("a");
  listed_piece.add_replicas()->set_worker("b");
  store_piece("a", model);
  advance_seconds(2);
  EXPECT_EQ(get_directive("b").copy_orders_size() + get_directive("c").copy_orders_size(), 0);
  store_piece("b", model);
  lose_worker("b");
  advance_seconds(2);
  EXPECT_EQ(get_directive("c").copy_orders_size(), 1);
}

TEST_F(LeaderTest, CopiesThatNeverEndDoNotBlockTheRepairOfOtherJobs) {
  start_workers({"a", "b"});
  std::set<std::string> unordered_job_ids;
  for (int index = 0; index < 40; ++index) {
    const std::string& job_id = *unordered_job_ids.insert("job-" + std::to_string(index)).first;
    Job& job = state_.jobs[job_id];
    change_record_in_memory(job).set_job_id(job_id);
    change_record_in_memory(job).set_state(proto::JobRecord::CANCELLED);
    job.manifest.emplace().set_job_id(job_id);
    change_record_in_memory(job).add_saved_checkpoints();
    proto::StoredJob& stored_job = *heartbeats_.at("a").add_stored_jobs();
    stored_job.set_job_id(job_id);
    stored_job.set_manifest_step(-1);
    *stored_job.add_pieces() = *job.manifest->add_pieces() = encode_piece(kModelPieceName, 0, 0, "").piece;
  }
  for (int second = 0; second < 60; ++second) {
    advance_seconds(1);
    const proto::Directive directive = get_directive("b");
    for (const proto::CopyOrder& order : directive.copy_orders()) {
      unordered_job_ids.erase(order.job_id());
    }
  }
  EXPECT_THAT(unordered_job_ids, IsEmpty());
}

TEST_F(LeaderTest, LeasesOfOneUserDoNotBlockAnother) {
  const auto add_lease = [&](const std::string& owner, int index, Step step) {
    proto::Download download;
    download.set_job_id(kJobId);
    download.set_download_id(std::to_string(index));
    download.set_owner(owner);
    download.mutable_checkpoint()->set_step(step);
    add_download_lease(state_, download);
  };
  const auto add_many_leases = [&] {
    for (int index = 0; index < 2000; ++index) {
      add_lease("first", index, index % 4);
    }
  };
  EXPECT_THAT(add_many_leases, throws_error(ErrorCode::kUnavailable, "retry later"));
  EXPECT_NO_THROW(add_lease("second", 0, 5));
}

TEST_F(RunningJobTest, CancellationNamesTheStepsThatARecoveryDiscards) {
  save_checkpoint(10);
  start_workers({"c"});
  report_step("a", 50);
  report_step("b", 50);
  cancel_job(state_, get_job(), "user", /*saves_first=*/true);
  commit_changes();
  lose_worker("b");
  EXPECT_EQ(get_reason(), "cancelled by user; steps 11 to 50 were not saved");
}

TEST_F(RunningJobTest, MembersLearnThatOneOfThemIsShuttingDown) {
  report_step("a", 5);
  report_step("b", 5);
  EXPECT_FALSE(get_directive("a").is_member_shutting_down());
  heartbeats_.at("b").set_is_shutting_down(true);
  send_heartbeat("b");
  EXPECT_TRUE(get_directive("a").is_member_shutting_down());
}

TEST_F(RunningJobTest, RecoveryWaitsForAnUnreadableReplica) {
  save_checkpoint(10);
  edit_stored_job("a").mutable_pieces()->Swap(edit_stored_job("a").mutable_unreadable_pieces());
  send_heartbeat("a");
  edit_stored_job("b").clear_pieces();
  start_workers({"b"});
  EXPECT_THAT(get_reason(), HasSubstr("waiting for [a]"));
}

class FinalCheckpointTest : public RunningJobTest {
 protected:
  void commit_final_checkpoint() {
    for (const char* name : {"a", "b"}) {
      proto::RunReport& run = edit_run(name);
      run.set_step(10);
      run.mutable_receipt()->set_step(10);
      run.mutable_receipt()->set_is_final(true);
      store_piece(name,
                  *run.mutable_receipt()->add_pieces() = encode_piece(kModelPieceName, 10, 1, "").piece);
    }
  }
};

TEST_F(FinalCheckpointTest, CancellationWaitsUntilTheCommittedStepIsSaved) {
  cancel_job(state_, get_job(), "user", /*saves_first=*/true);
  commit_final_checkpoint();
  EXPECT_TRUE(is_job_unfinished(get_job()));
  store_ordered_manifest("a");
  store_ordered_manifest("b");
  EXPECT_EQ(get_reason(), "cancelled by user");
  EXPECT_EQ(get_progress()["saved_step"], 10);
}

TEST_F(FinalCheckpointTest, ImmediateCancellationNamesTheCommittedStep) {
  commit_final_checkpoint();
  cancel_job(state_, get_job(), "user", /*saves_first=*/false);
  EXPECT_THAT(get_reason(), HasSubstr("step 10 was not saved yet"));
}

}  // namespace
}  // namespace halograph
