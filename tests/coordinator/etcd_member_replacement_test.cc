// Restarts in which the log's other voters are absent, so that the source replaces them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <csignal>

#include "coordinator/etcd/member_maintenance.h"
#include "coordinator/etcd/supervisor_peers.h"
#include "tests/coordinator/etcd_test_cluster.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr auto& wait_until = EtcdTestCluster::wait_until;
constexpr const char* kStoredKey = "halograph/test/data/saved";

// Coordinators 0 and 1 are the only voters, and only they have saved=20.
class TwoVotersTest : public testing::Test {
 protected:
  TwoVotersTest() {
    cluster_.start_all_stores();
    cluster_.wait_for_voters({0, 1, 2});
    cluster_.stop_store(2);
    cluster_.wait_for_voters({0, 1});
    cluster_.commit_value("saved", "20");
  }

  void expect_continuation_without_coordinator_1() {
    cluster_.wait_for_voters({0, 2});
    EXPECT_EQ(cluster_.read_value("saved"), "20");
    cluster_.commit_value("saved", "30");
  }

  void expect_return_of_coordinator_1() {
    cluster_.wait_for_voters({0, 1, 2});
    EXPECT_EQ(cluster_.make_client(1).read_value(kStoredKey).value().bytes, "30");
  }

  EtcdTestCluster cluster_{3, /*member_removal_timeout=*/6s};
};

TEST_F(TwoVotersTest, CoordinatorWithoutAMemberReplacesAFailedVoter) {
  cluster_.stop_store(1);
  cluster_.start_store(2);
  expect_continuation_without_coordinator_1();

  cluster_.start_store(1);
  expect_return_of_coordinator_1();
}

TEST_F(TwoVotersTest, LastWriteOutlastsAPowerCutAndTheReplacement) {
  cluster_.kill_all_stores();
  std::filesystem::remove_all(cluster_.get_directory(2));
  cluster_.start_store(0);
  cluster_.start_store(2);
  expect_continuation_without_coordinator_1();

  // The log of the replaced voter must not outrank the others.
  cluster_.kill_all_stores();
  cluster_.start_all_stores();
  expect_return_of_coordinator_1();
}

TEST_F(TwoVotersTest, RunningLearnerReplacesAVoterThatIsOnlyPaused) {
  // This supervisor records no learner, which is therefore never promoted.
  cluster_.stop_store(1);
  std::unique_ptr<HttpServer> supervisor =
      serve_supervisor_status(cluster_.get_config(), cluster_.get_config().coordinators[1],
                              [](const SupervisorRequest&) { return SupervisorReport{}; });
  const std::unique_ptr<MemberProcess> voter = cluster_.start_plain_member(1, /*is_new_cluster=*/false);
  cluster_.start_store(2);
  wait_until("the learner", [&] {
    return std::ranges::any_of(cluster_.make_client(0, 2s).list_members(), [](const EtcdMember& member) {
      return member.is_learner && member.has_started;
    });
  });

  voter->send_signal(SIGSTOP);
  supervisor.reset();
  expect_continuation_without_coordinator_1();

  voter->send_signal(SIGCONT);
  wait_until("the exit of the replaced voter", [&] { return !voter->is_running(); });
  EXPECT_TRUE(voter->was_removed());
}

// The member has one of two votes, so its log has its own removal.
TEST(RaftLogTest, ReplacementOverridesTheRemovalOfItsOwnMember) {
  EtcdTestCluster cluster(3);
  const std::vector<CoordinatorConfig>& coordinators = cluster.get_config().coordinators;
  const MemberDirectory directory(cluster.get_directory(0));
  std::array processes{cluster.start_plain_member(0, /*is_new_cluster=*/true),
                       cluster.start_plain_member(1, /*is_new_cluster=*/true)};
  cluster.wait_for_cluster_version(0);
  const std::vector<EtcdMember> members = cluster.make_client(0).list_members();
  const EtcdMember own_member{directory.read_log().member_id, get_etcd_peer_url(coordinators[0])};
  const EtcdMember peer{7, get_etcd_peer_url(coordinators[2])};
  cluster.make_client(1).run_transaction({}, {{{kStoredKey, "20"}}});
  cluster.make_client(1).remove_member(own_member.id);
  processes = {};

  replace_log_members(directory.get_data_path(), members, own_member, peer);

  directory.write_member_ids({{coordinators[0].name, own_member.id}, {coordinators[2].name, peer.id}});
  cluster.start_store(0);
  cluster.start_store(2);
  cluster.wait_for_voters({0, 2});
  EXPECT_EQ(cluster.make_client(2).read_value(kStoredKey).value().bytes, "20");
}

}  // namespace
}  // namespace halograph
