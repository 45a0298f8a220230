// The leader's policies for failures, commits, replicas, placement and the queue.
#include <gmock/gmock.h>

#include "checkpoint/piece_file.h"
#include "coordinator/policy/commit_tracker.h"
#include "coordinator/policy/failure_detector.h"
#include "coordinator/policy/placement.h"
#include "coordinator/policy/replica_planner.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class FailureDetectorTest : public testing::Test {
 protected:
  // Checks once a second, with heartbeats from `reporting_workers`, and returns the last verdict.
  FailureDetector::Verdict advance_seconds(int second_count,
                                           const std::vector<std::string>& reporting_workers) {
    FailureDetector::Verdict verdict;
    for (int second = 0; second < second_count; ++second) {
      now_ += 1s;
      for (const std::string& worker : reporting_workers) {
        detector_.record_heartbeat(worker, now_);
      }
      verdict = detector_.check_timeouts(now_);
    }
    return verdict;
  }

  Instant now_{1h};
  FailureDetector detector_{10s, 3s, now_};
};

TEST_F(FailureDetectorTest, ReportsAWorkerExactlyAtTheTimeout) {
  advance_seconds(1, {"a", "b"});
  EXPECT_THAT(advance_seconds(9, {"a"}).silent_workers, IsEmpty());
  const FailureDetector::Verdict verdict = advance_seconds(1, {"a"});
  EXPECT_THAT(verdict.silent_workers, ElementsAre("b"));
  EXPECT_FALSE(verdict.is_leader_isolated);
}

TEST_F(FailureDetectorTest, NewLeaderWaitsOneTimeoutAndDoesNotSuspectItself) {
  detector_.add_worker("a", now_);
  detector_.add_worker("b", now_);
  EXPECT_THAT(advance_seconds(9, {}).silent_workers, IsEmpty());
  const FailureDetector::Verdict verdict = advance_seconds(1, {});
  EXPECT_THAT(verdict.silent_workers, ElementsAre("a", "b"));
  EXPECT_FALSE(verdict.is_leader_isolated);
}

TEST_F(FailureDetectorTest, PausedLeaderWaitsOneTimeout) {
  advance_seconds(1, {"a"});
  now_ += 60s;
  EXPECT_THAT(advance_seconds(10, {}).silent_workers, IsEmpty());
  EXPECT_THAT(advance_seconds(1, {}).silent_workers, ElementsAre("a"));
}

TEST_F(FailureDetectorTest, LeaderThatWasCutOffWaitsOneTimeout) {
  advance_seconds(1, {"a", "b"});
  advance_seconds(8, {});
  EXPECT_THAT(advance_seconds(10, {"a"}).silent_workers, IsEmpty());
  EXPECT_THAT(advance_seconds(1, {"a"}).silent_workers, ElementsAre("b"));
}

TEST_F(FailureDetectorTest, SuspectsTheLeaderWhenEveryWorkerFallsSilent) {
  advance_seconds(1, {"a", "b"});
  EXPECT_FALSE(advance_seconds(9, {}).is_leader_isolated);
  EXPECT_TRUE(advance_seconds(1, {}).is_leader_isolated);
}

proto::Receipt make_receipt(Step step, const std::string& cache_name,
                            const std::string& model_checksum = "m") {
  proto::Receipt receipt;
  receipt.set_step(step);
  for (const auto& [name, checksum] :
       {std::pair<std::string, std::string>("model", model_checksum), {cache_name, "c"}}) {
    proto::Piece& piece = *receipt.add_pieces();
    piece.set_name(name);
    piece.set_step(step);
    piece.set_checksum(checksum);
  }
  return receipt;
}

ReplicaIndex::Inventory make_inventory(const proto::Receipt& receipt) {
  proto::StoredJob stored_job;
  stored_job.set_job_id("job");
  stored_job.set_manifest_step(-1);
  *stored_job.mutable_pieces() = receipt.pieces();
  return {{"job", stored_job}};
}

TEST(CommitTrackerTest, NeverMixesSteps) {
  CommitTracker tracker(2);
  EXPECT_TRUE(tracker.add_receipt(0, make_receipt(10, "cache-0")));
  EXPECT_FALSE(tracker.add_receipt(0, make_receipt(10, "cache-0")));
  EXPECT_TRUE(tracker.add_receipt(1, make_receipt(20, "cache-1")));
  EXPECT_FALSE(tracker.add_receipt(1, make_receipt(10, "cache-1")));
  EXPECT_FALSE(tracker.get_complete_checkpoint());

  tracker.add_receipt(0, make_receipt(20, "cache-0"));
  ASSERT_TRUE(tracker.get_complete_checkpoint());
  EXPECT_THAT(tracker.get_complete_checkpoint()->pieces(), SizeIs(3));
  EXPECT_THAT(tracker.get_complete_checkpoint()->pieces(), Each(testing::Property(&proto::Piece::step, 20)));
}

TEST(CommitTrackerTest, RefusesPartitionsWithDifferentWeights) {
  for (const uint32_t partition_count : {2, 3}) {
    CommitTracker tracker(partition_count);
    tracker.add_receipt(0, make_receipt(10, "cache-0", "other"));
    for (PartitionId partition = 1; partition < partition_count; ++partition) {
      tracker.add_receipt(partition, make_receipt(10, get_cache_piece_name(partition)));
    }
    EXPECT_FALSE(tracker.get_complete_checkpoint());
    EXPECT_THAT(tracker.get_diverged_partitions(),
                testing::Conditional(partition_count == 2, ElementsAre(0, 1), ElementsAre(0)));
  }
}

TEST(ReplicaIndexTest, CheckpointNeedsEveryPieceIntactOnTwoMachines) {
  const proto::Receipt checkpoint = make_receipt(10, "cache-0");
  ReplicaIndex index;
  index.update_inventory("a", "first", make_inventory(checkpoint));
  index.update_inventory("b", "first", make_inventory(checkpoint));
  EXPECT_FALSE(is_checkpoint_replicated(index, "job", checkpoint));
  index.update_inventory("c", "second", make_inventory(make_receipt(10, "cache-0", "other")));
  EXPECT_FALSE(is_checkpoint_replicated(index, "job", checkpoint));

  EXPECT_THAT(index.update_inventory("c", "second", make_inventory(checkpoint)), ElementsAre("job"));
  EXPECT_TRUE(is_checkpoint_replicated(index, "job", checkpoint));
  EXPECT_THAT(index.update_inventory("c", "second", make_inventory(checkpoint)), IsEmpty());
  EXPECT_THAT(index.remove_worker("c"), ElementsAre("job"));
  EXPECT_FALSE(is_checkpoint_replicated(index, "job", checkpoint));
}

const std::vector<StorageCandidate> kCandidates = {{"a0", "a"}, {"a1", "a"}, {"b0", "b"}, {"b1", "b"}};

TEST(ReplicaPlannerTest, TargetsAreOnOtherMachinesAndEvenlyLoaded) {
  const std::vector<ReplicaSource> sources = {{"a"}, {"a"}, {"b"}, {"b"}};
  EXPECT_THAT(plan_replica_targets(sources, kCandidates), ElementsAre("b0", "b1", "a0", "a1"));
  EXPECT_THAT(plan_replica_targets(sources, std::span(kCandidates).first(2)),
              ElementsAre("", "", "a0", "a1"));
}

TEST(ReplicaPlannerTest, KeepsATargetUnlessItFailedOrLeft) {
  const std::vector<ReplicaSource> sources = {{"a", "b1"}, {"a", "b1", {"b1"}}, {"b", "gone"}};
  EXPECT_THAT(plan_replica_targets(sources, kCandidates), ElementsAre("b1", "b0", "a0"));
  const std::vector<ReplicaSource> only_failed = {{"a", "b0", {"b0"}}};
  EXPECT_THAT(plan_replica_targets(only_failed, std::span(kCandidates).first(3)), ElementsAre("b0"));
}

TEST(ReplicaPlannerTest, LeavesTheMachineOfAFailedTargetEvenIfItHasMoreMembers) {
  const std::vector<ReplicaSource> sources = {{"a", "b0", {"b0"}}};
  const std::vector<StorageCandidate> candidates = {{"b0", "b", 0, true}, {"b1", "b", 0, true}, {"c0", "c"}};
  EXPECT_THAT(plan_replica_targets(sources, candidates), ElementsAre("c0"));
}

TEST(ReplicaPlannerTest, TargetIsInAnotherRackUnlessThatIsUnhealthyOrCutOff) {
  std::vector<StorageCandidate> candidates = {{"b", "b", kOwnOrIdle, true, "first"},
                                              {"c", "c", kOtherJob, false, "second"},
                                              {"d", "d", kOtherJob, false, "second"},
                                              {"e", "e", kOtherJob, false, "second"}};
  const auto plan_target = [&](std::vector<std::string> failed_targets) {
    const std::vector<ReplicaSource> sources = {{"a", "b", std::move(failed_targets), "first"}};
    return plan_replica_targets(sources, candidates).at(0);
  };
  EXPECT_EQ(plan_target({}), "c");
  EXPECT_EQ(plan_target({"c"}), "d");
  EXPECT_EQ(plan_target({"c", "d"}), "b");
  candidates[1].rank = kExcluded;
  candidates[2].rank = kStorageError;
  candidates[3].rank = kAbsent;
  EXPECT_EQ(plan_target({}), "b");
}

TEST(PlacementTest, SpreadsOverMachinesAndPrefersReliableWorkersOfOneInstructionSet) {
  const std::vector<PlacementCandidate> candidates = {{"a0", "a", "a", "avx512"},
                                                      {"a1", "a", "a", "avx512"},
                                                      {"b0", "b", "b", "avx512"},
                                                      {"c0", "c", "c", "avx512", 1},
                                                      {"d0", "d", "d", "avx2"}};
  EXPECT_THAT(select_workers({2}, candidates, {}), ElementsAre("a0", "b0"));
  EXPECT_THAT(select_workers({3}, candidates, {}), ElementsAre("a0", "a1", "b0"));
  EXPECT_THAT(select_workers({4}, candidates, {}), ElementsAre("a0", "a1", "b0", "c0"));
  EXPECT_THAT(select_workers({1, {}, "avx2"}, candidates, {}), ElementsAre("d0"));
}

TEST(PlacementTest, WorkersOfAHostShareItsMemory) {
  const std::vector<PlacementCandidate> candidates = {{"a", "a", "host"}, {"b", "b", "host"}};
  EXPECT_THAT(select_workers({2, {50}}, candidates, {{"host", 100}}), SizeIs(2));
  EXPECT_THAT(select_workers({2, {51}}, candidates, {{"host", 100}}), SizeIs(1));
}

TEST(ReplicaPlannerTest, StripeTargetsAreAsSafeAsTheReplicaTargetAndEvenlyLoaded) {
  std::vector<StorageCandidate> candidates;
  std::vector<ReplicaSource> sources;
  for (const std::string name : {"a0", "a1", "a2", "a3", "a4", "b0", "b1", "b2", "b3", "b4"}) {
    candidates.push_back({.worker = name, .machine = name, .rack = name.substr(0, 1)});
    sources.push_back({.machine = name, .rack = name.substr(0, 1)});
  }
  const std::vector<std::string> targets = plan_replica_targets(sources, candidates);
  const auto stripe_targets = plan_stripe_targets(sources, candidates, targets);
  std::map<std::string, int> source_counts;
  for (size_t index = 0; index < sources.size(); ++index) {
    for (const std::string& name : stripe_targets[index]) {
      EXPECT_NE(name, targets[index]);
      EXPECT_NE(name.substr(0, 1), sources[index].rack);
      ++source_counts[name];
    }
  }
  EXPECT_EQ(source_counts.size(), 10);
  EXPECT_THAT(source_counts, testing::Each(testing::Pair(testing::_, 3)));

  candidates[6].rank = kLeaving;
  sources[0].failed_targets = {"b2"};
  EXPECT_THAT(plan_stripe_targets(sources, candidates, targets)[0], testing::ElementsAre("b3", "b4"));
}

}  // namespace
}  // namespace halograph
