// Restarts in which the log's other voters are absent, so that the source replaces them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <csignal>

#include "common/scope_exit.h"
#include "coordinator/etcd/member_maintenance.h"
#include "coordinator/etcd/member_monitor.h"
#include "coordinator/etcd/member_startup.h"
#include "coordinator/etcd/supervisor_peers.h"
#include "tests/coordinator/etcd_test_cluster.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// Of coordinator 0, which starts as a source only once another supervisor has reached it.
SupervisorStatus fetch_status_as_peer(EtcdTestCluster& cluster) {
  const ClusterConfig& config = cluster.get_config();
  return fetch_supervisor_status(cluster.get_http_client(), config, config.coordinators[0], 10s,
                                 {.name = config.coordinators[2].name, .is_waiting = true})
      .value_or(SupervisorReport{});
}

void wait_for_stop_decision(SupervisedMember& member) {
  std::atomic<bool> has_returned = false;
  const std::unique_ptr<Thread> thread = get_system_runtime().start_thread("monitor", [&] {
    monitor_member(member);
    has_returned = true;
  });
  const ScopeExit stop_monitor([&] { member.stop_signal.request_stop(); });
  wait_until("the supervisor to stop its member", [&] { return has_returned.load(); });
}

// Coordinators 0 and 1 are the only voters, and only they have saved=20.
class TwoVotersTest : public testing::Test {
 protected:
  TwoVotersTest() {
    cluster_.start_three_voters();
    cluster_.remove_voter(2);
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
  // These supervisors record no learner, which is therefore never promoted.
  cluster_.kill_all_stores();
  std::array supervisors{cluster_.serve_fixed_status(0, {}), cluster_.serve_fixed_status(1, {})};
  // The survivor sees a learner that runs, also if the learner's supervisor stops its member first.
  ClusterConfig config = cluster_.get_config();
  config.coordinators[2].etcd_supervisor_port += 100;
  const std::unique_ptr<HttpServer> learner_supervisor = serve_supervisor_status(
      config, config.coordinators[2], [](const SupervisorRequest&) { return SupervisorReport{}; });
  SupervisedMember survivor(config, config.coordinators[0], cluster_.get_directory(0), 6s);
  survivor.process.emplace(cluster_.make_member_options(0, /*is_new_cluster=*/false));
  const std::unique_ptr<MemberProcess> voter = cluster_.start_plain_member(1, /*is_new_cluster=*/false);
  cluster_.start_store(2);
  wait_until("the learner", [&] {
    return std::ranges::any_of(cluster_.make_client(0, 2s).list_members(), [](const EtcdMember& member) {
      return member.is_learner && member.has_started;
    });
  });

  voter->send_signal(SIGSTOP);
  supervisors[1].reset();
  wait_for_stop_decision(survivor);
  ASSERT_TRUE(survivor.process->is_running());
  wait_until("the stop of the learner", [&] { return cluster_.find_member_pid(2) == 0; });
  survivor.process.reset();
  supervisors[0].reset();
  cluster_.start_store(0);
  expect_continuation_without_coordinator_1();

  voter->send_signal(SIGCONT);
  wait_until("the exit of the replaced voter", [&] { return !voter->is_running(); });
  EXPECT_TRUE(voter->was_removed());
}

TEST_F(TwoVotersTest, VoterReturnsAfterItsReplacementByAPeerThatNeverStarts) {
  cluster_.stop_store(1);
  std::atomic<uint64_t> wait_id = 1;
  // It waits again after each invitation.
  const auto handle_request = [&](const SupervisorRequest& request) {
    wait_id += !request.is_waiting && request.member_ids.contains("coordinator-2") ? 1 : 0;
    return SupervisorReport{{.wait_id = wait_id}};
  };
  const std::unique_ptr<HttpServer> supervisor =
      serve_supervisor_status(cluster_.get_config(), cluster_.get_config().coordinators[2], handle_request);
  wait_until("the replacement",
             [&] { return fetch_status_as_peer(cluster_).member_ids.contains("coordinator-2"); });

  cluster_.start_store(1);

  cluster_.wait_for_voters({0, 1});
  EXPECT_EQ(cluster_.read_value("saved"), "20");
}

TEST_F(TwoVotersTest, VoterThatAnswersOnlyRaftIsReplaced) {
  cluster_.stop_store(1);
  CoordinatorConfig coordinator = cluster_.get_config().coordinators[1];
  coordinator.etcd_client_port = 0;  // The kernel chooses one, which nobody knows.
  const MemberProcess voter({.credentials_directory = cluster_.get_config().credentials_directory,
                             .data_directory = MemberDirectory(cluster_.get_directory(1)).get_data_path(),
                             .coordinator = coordinator,
                             .initial_members = cluster_.get_config().coordinators});
  cluster_.make_client(0).list_members();

  cluster_.start_store(2);

  expect_continuation_without_coordinator_1();
}

TEST_F(TwoVotersTest, LogOfAnUntestedEtcdVersionIsNotRewritten) {
  cluster_.kill_all_stores();
  // The real program still needs the earlier name of a flag.
  const EtcdScript script(fmt::format(R"([ "$1" = --version ] && echo "etcd Version: 3.7.0" && exit
exec {} $(echo "$@" | sed s/--peer-skip/--experimental-peer-skip/))",
                                      find_etcd_program().native()));
  const ScopeExit stop_stores([&] { cluster_.kill_all_stores(); });
  const MemberDirectory directory(cluster_.get_directory(0));
  const LogPosition position = directory.read_log().position;
  {
    SupervisedMember source = cluster_.make_supervised_member(0);
    const std::unique_ptr<HttpServer> peer = serve_supervisor_status(
        source.cluster, source.cluster.coordinators[2], [&](const SupervisorRequest&) {
          source.handle_status_request({.name = "coordinator-2", .is_waiting = true});
          return SupervisorReport{{.wait_id = 1}};
        });
    ASSERT_TRUE(start_member_safely(source));
    ASSERT_TRUE(source.process->is_running());
    EXPECT_THAT(source.get_status().invited_wait_ids, testing::IsEmpty());
  }
  EXPECT_EQ(directory.read_log().position, position);

  cluster_.start_all_stores();
  EXPECT_EQ(cluster_.read_value("saved"), "20");
}

TEST_F(TwoVotersTest, LaterReplacementOutranksRepeatedEarlierOnes) {
  cluster_.kill_all_stores();
  const auto replace_members = [&](int index) {
    const MemberDirectory directory(cluster_.get_directory(index));
    replace_log_members(directory.get_data_path(), {}, {directory.read_log().member_id}, {.id = 7});
    return directory.read_log().position;
  };
  replace_members(0);
  const LogPosition position = replace_members(0);
  // Real replacements are seconds apart.
  get_system_runtime().sleep_for(10ms);

  EXPECT_GT(replace_members(1), position);
}

// Members 0 and 2 have committed saved=20 and a removal, but etcd does not flush a commit index alone.
class ForgottenRemovalTest : public testing::Test {
 protected:
  void remove_member_and_crash(int removed_index) {
    const std::array processes{cluster_.start_plain_member(0, /*is_new_cluster=*/true),
                               cluster_.start_plain_member(2, /*is_new_cluster=*/true)};
    cluster_.wait_for_cluster_version(0);
    EtcdClient client = cluster_.make_client(2 - removed_index);
    members_ = client.list_members();
    for (const EtcdMember& member : members_) {
      member_ids_[find_coordinator(cluster_.get_config(), member).name] = member.id;
    }
    client.run_transaction({}, {{{kStoredKey, "20"}}});
    client.remove_member(member_ids_.at(coordinators_[removed_index].name));
  }

  EtcdTestCluster cluster_{3, /*member_removal_timeout=*/4s};
  const std::vector<CoordinatorConfig>& coordinators_ = cluster_.get_config().coordinators;
  const MemberDirectory directory_{cluster_.get_directory(0)};
  std::vector<EtcdMember> members_;
  MemberIds member_ids_;
};

TEST_F(ForgottenRemovalTest, PeerThatHasSeenItsRemovalIsReplaced) {
  remove_member_and_crash(2);
  directory_.write_member_ids(member_ids_);
  const SupervisorStatus status{.wait_id = 1,
                                .log = {directory_.read_log().cluster_id,
                                        member_ids_.at(coordinators_[2].name),
                                        {.term = 1, .index = 1}},
                                .is_removed = true};
  const std::unique_ptr<HttpServer> supervisor = cluster_.serve_fixed_status(2, {status});

  cluster_.start_store(0);

  wait_until("the invitation",
             [&] { return fetch_status_as_peer(cluster_).invited_wait_ids.contains(status.wait_id); });
  EXPECT_NE(directory_.read_member_ids().at(coordinators_[2].name), status.log.member_id);
}

TEST_F(ForgottenRemovalTest, ReplacementOverridesTheRemovalOfItsOwnMember) {
  remove_member_and_crash(0);
  const EtcdMember own_member{member_ids_.at(coordinators_[0].name), get_etcd_peer_url(coordinators_[0])};
  const EtcdMember peer{7, get_etcd_peer_url(coordinators_[2])};

  replace_log_members(directory_.get_data_path(), members_, own_member, peer);

  directory_.write_member_ids({{coordinators_[0].name, own_member.id}, {coordinators_[2].name, peer.id}});
  std::filesystem::remove_all(cluster_.get_directory(2));
  cluster_.start_store(0);
  cluster_.start_store(2);
  cluster_.wait_for_voters({0, 2});
  EXPECT_EQ(cluster_.make_client(2).read_value(kStoredKey).value().bytes, "20");
}

}  // namespace
}  // namespace halograph
