// When a draining machine may be switched off, and which jobs count as under-replicated.
#include "coordinator/leader/replica_status.h"

#include <gmock/gmock.h>

#include "tests/coordinator/replica_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

TEST_F(RetainedCheckpointTest, DrainOfALostHolderWaitsForTwoOtherCopies) {
  lose_worker("a");
  drain_machine("a");
  EXPECT_THAT(describe_replica_dependency(state_, "a"), HasSubstr("two other machines"));
  EXPECT_THAT(list_under_replicated_jobs(state_), SizeIs(1));
  execute_orders();
  EXPECT_EQ(describe_replica_dependency(state_, "a"), "");
  EXPECT_THAT(list_replicated_steps({"b", "c", "d"}), ElementsAre(10, 20));
  EXPECT_THAT(list_under_replicated_jobs(state_), IsEmpty());
}

TEST_F(RetainedCheckpointTest, DrainWaitsForAHolderThatHasNotReachedANewLeader) {
  drain_machine("a");
  start_term();
  start_workers({"b", "c", "d"});
  advance_seconds(11);
  ASSERT_FALSE(state_.rollback_guard.is_active);
  EXPECT_THAT(describe_replica_dependency(state_, "a"), HasSubstr("two other machines"));
}

TEST_F(RetainedCheckpointTest, AbsentHoldersBlockDrainsUntilTheyAreRemoved) {
  lose_worker("a");
  lose_worker("b");
  start_workers({"e"});
  drain_machine("e");
  execute_orders();
  EXPECT_THAT(describe_replica_dependency(state_, "e"), HasSubstr("worker a"));
  unregister_worker(state_, "a");
  unregister_worker(state_, "b");
  EXPECT_EQ(describe_replica_dependency(state_, "e"), "");
  EXPECT_THAT(list_under_replicated_jobs(state_), SizeIs(1));
}

TEST_F(RetainedCheckpointTest, LostMachineMayHoldTheOnlyCopyOfAnOlderStep) {
  for (const proto::Piece& piece : pieces_) {
    if (piece.step() == 20 || piece.name() != "cache-1") {
      store_piece("c", piece);
      store_piece("d", piece);
    }
  }
  lose_worker("a");
  lose_worker("b");
  drain_machine("a");
  execute_orders();
  EXPECT_THAT(describe_replica_dependency(state_, "a"), HasSubstr("machine a may hold"));
  start_workers({"a"});
  execute_orders();
  EXPECT_EQ(describe_replica_dependency(state_, "a"), "");
}

TEST_F(RetainedCheckpointTest, UnreadableLastReplicaBlocksTheDrain) {
  lose_worker("b");
  unregister_worker(state_, "b");
  edit_stored_job("a").mutable_pieces()->Swap(edit_stored_job("a").mutable_unreadable_pieces());
  drain_machine("a");
  execute_orders();
  EXPECT_THAT(describe_replica_dependency(state_, "a"), HasSubstr("repair worker a"));
}

TEST_F(RetainedCheckpointTest, DrainWaitsUntilTheWeightsAreOnEveryRemainingMachine) {
  execute_orders();
  start_workers({"e"});
  drain_machine("d");
  EXPECT_THAT(describe_replica_dependency(state_, "d"), HasSubstr("on 4 other machines"));
  execute_orders();
  EXPECT_EQ(describe_replica_dependency(state_, "d"), "");
}

TEST_F(RunningJobTest, DrainWaitsForAPendingPieceOnTheMachine) {
  start_workers({"c"});
  const proto::Piece cache = take_checkpoint("a", 10);
  store_piece("c", cache);
  change_record(state_).add_draining_machines(std::string("c"));
  EXPECT_THAT(describe_replica_dependency(state_, "c"), HasSubstr("two other machines"));
  store_piece("b", cache);
  EXPECT_EQ(describe_replica_dependency(state_, "c"), "");
}

}  // namespace
}  // namespace halograph
