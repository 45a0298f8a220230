#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

class SlowTransferTest : public LeaderTest {
 protected:
  SlowTransferTest() {
    start_workers({"a", "b", "c", "d"});
    submit_job(4);
  }

  std::string get_target(const std::string& name) { return get_directive(name).replica_target().worker(); }

  // Reports `sent_byte_count` of 1000 bytes after 10 s. Returns whether the leader changes the target.
  bool report_transfer(const std::string& name, uint64_t sent_byte_count, double paced_seconds = 0) {
    const std::string target = get_target(name);
    proto::ReplicaTransfer& transfer = *edit_run(name).mutable_cache_transfer();
    transfer.set_target(target);
    transfer.set_sent_byte_count(sent_byte_count);
    transfer.set_remaining_byte_count(1000 - sent_byte_count);
    transfer.set_seconds(10);
    transfer.set_paced_seconds(paced_seconds);
    send_heartbeat(name);
    run_periodic_checks(state_);
    commit_changes();
    return get_target(name) != target;
  }
};

TEST_F(SlowTransferTest, ASlowTargetIsReplacedOnceHalfOfTheTransfersHaveEndedAndAtMostTwice) {
  report_transfer("b", 1000);
  EXPECT_FALSE(report_transfer("a", 100));
  report_transfer("a", 900);
  report_transfer("c", 1000);
  EXPECT_TRUE(report_transfer("a", 100));
  EXPECT_TRUE(report_transfer("a", 100));
  EXPECT_FALSE(report_transfer("a", 100));
}

TEST_F(SlowTransferTest, ATransferContinuesIfANewOneWouldNotEndMuchSooner) {
  report_transfer("b", 1000);
  report_transfer("c", 1000);
  EXPECT_FALSE(report_transfer("a", 400));
  EXPECT_FALSE(report_transfer("a", 100, /*paced_seconds=*/100));
  EXPECT_TRUE(report_transfer("a", 300));
}

}  // namespace
}  // namespace halograph
