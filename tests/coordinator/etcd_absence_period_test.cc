// The periods of docs/operations/etcd.md for which two coordinators wait for the third, with the default
// options. The rules get the time as an argument, so no test depends on the speed of the host.
#include <gtest/gtest.h>

#include "coordinator/etcd/member_monitor.h"
#include "tests/coordinator/etcd_test_cluster.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// Coordinator 0 has recorded the voters 0 and 1. The supervisor of coordinator 1 is down.
class AbsencePeriodTest : public testing::Test {
 protected:
  AbsencePeriodTest() {
    member_.update_status(
        [](SupervisorStatus& status) { status.member_ids = {{"coordinator-0", 1}, {"coordinator-1", 2}}; });
  }

  // Fetches until `status_count` supervisors count as present. That begins between the two recorded times.
  void fetch_statuses(size_t status_count) {
    wait_until("the statuses", [&] {
      earliest_time_ = get_system_runtime().get_time();
      statuses_ = member_.fetch_statuses();
      latest_time_ = get_system_runtime().get_time();
      return statuses_.size() == status_count;
    });
  }

  void expect_omission_after(Duration period) {
    EXPECT_FALSE(member_.may_omit_third(earliest_time_ + period - 1ms));
    EXPECT_TRUE(member_.may_omit_third(latest_time_ + period));
  }

  EtcdTestCluster cluster_{3};
  SupervisedMember member_ = cluster_.make_supervised_member(0);
  SupervisorStatuses statuses_;
  Instant earliest_time_;
  Instant latest_time_;
};

TEST_F(AbsencePeriodTest, VoterStopsAndRestartsBesideAWaitingPeerAfter15Seconds) {
  const auto peer = cluster_.serve_fixed_status(2, {{.wait_id = 1}});
  fetch_statuses(2);

  expect_omission_after(15s);
  EXPECT_FALSE(should_stop_member(member_, statuses_, 15s, earliest_time_ + 14s));
  EXPECT_TRUE(should_stop_member(member_, statuses_, 15s, latest_time_ + 15s));
}

TEST_F(AbsencePeriodTest, VoterStopsBesideARunningLearnerAfter30SecondsWithoutAQuorum) {
  const auto peer = cluster_.serve_fixed_status(2, {});
  fetch_statuses(2);

  EXPECT_FALSE(should_stop_member(member_, statuses_, 30s, latest_time_ + 30s));
  EXPECT_TRUE(should_stop_member(member_, statuses_, 30s + 1ms, latest_time_ + 30s));
}

TEST_F(AbsencePeriodTest, ThirdThatReachesNobodyIsOmittedAfter15Seconds) {
  SupervisorReport isolated_report{{.wait_id = 1}};
  isolated_report.is_isolated = true;
  const auto peer = cluster_.serve_fixed_status(2, {{.wait_id = 2}});
  const auto third = cluster_.serve_fixed_status(1, isolated_report);
  // It counts as absent only once the peer has answered too.
  const Instant start_time = get_system_runtime().get_time();
  wait_until("the omission of the third", [&] {
    fetch_statuses(2);
    return statuses_.contains("coordinator-2");
  });
  earliest_time_ = start_time;

  expect_omission_after(15s);
}

TEST_F(AbsencePeriodTest, ThirdThatAnswersAgainIsNotOmitted) {
  const auto peer = cluster_.serve_fixed_status(2, {{.wait_id = 1}});
  fetch_statuses(2);
  const auto third = cluster_.serve_fixed_status(1, {{.wait_id = 2}});
  fetch_statuses(3);

  EXPECT_FALSE(member_.may_omit_third(latest_time_ + 1h));
}

}  // namespace
}  // namespace halograph
