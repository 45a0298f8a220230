// Where members send their second replicas after faults, and who is blamed for those.
#include <gmock/gmock.h>

#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

class ReplicaTargetTest : public LeaderTest {
 protected:
  void start_racks(std::initializer_list<std::string> racks) {
    for (const std::string& rack : racks) {
      for (const char letter : rack) {
        heartbeats_[std::string(1, letter)].mutable_worker()->set_rack(rack);
        start_workers({std::string(1, letter)});
      }
    }
  }

  std::string get_target() { return get_directive("a").replica_target().worker(); }

  void fail_target() {
    edit_run("a").set_checkpoint_error("no route to host");
    edit_run("a").set_failed_replica_target(get_target());
    advance_seconds(1);
  }

  void clear_error() {
    edit_run("a").clear_checkpoint_error();
    edit_run("a").clear_failed_replica_target();
  }
};

TEST_F(ReplicaTargetTest, FailedTargetIsReplacedByOneInAFurtherRack) {
  start_racks({"ab", "cde", "fg"});
  submit_job(2);
  ASSERT_EQ(get_target(), "c");
  fail_target();
  EXPECT_EQ(get_target(), "f");
}

TEST_F(ReplicaTargetTest, OtherRackIsTriedAgainAfterADoublingBackoff) {
  start_racks({"ab", "cde"});
  submit_job(2);
  for (const int backoff_seconds : {10, 20, 40}) {
    fail_target();
    fail_target();
    clear_error();
    advance_seconds(backoff_seconds - 1);
    EXPECT_EQ(get_target(), "b");
    advance_seconds(1);
    EXPECT_NE(get_target(), "b");
  }
}

TEST_F(ReplicaTargetTest, SoleMemberInARackDoesNotReceiveAllReplicas) {
  start_racks({"abcd", "efgh"});
  submit_job(3, {.steps = 100}, "other");
  submit_job(5);
  std::map<std::string, int> source_counts;
  for (const PartitionStatus& status : get_job().generation.partitions) {
    ++source_counts[status.replica_target];
  }
  EXPECT_THAT(source_counts, testing::SizeIs(5));
}

TEST_F(ReplicaTargetTest, SenderIsBlamedOnlyOnceEveryOtherMachineHasFailed) {
  start_workers({"a", "b", "c", "d", "e", "f", "g", "h"});
  submit_job(1);
  std::set<std::string> targets;
  while (targets.size() < 7) {
    ASSERT_FALSE(state_.workers.at("a").faults.is_excluded) << targets.size();
    ASSERT_TRUE(targets.insert(get_target()).second);
    advance_seconds(9);
    fail_target();
  }
  advance_seconds(1);
  EXPECT_TRUE(state_.workers.at("a").faults.is_excluded);
}

}  // namespace
}  // namespace halograph
