// Members A and B have committed saved=20 while C lags at 10, and then B returns with an empty or old
// directory.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>
#include <csignal>

#include "coordinator/etcd/member_directory.h"
#include "coordinator/etcd/member_startup.h"
#include "coordinator/etcd/restart_rules.h"
#include "coordinator/etcd/supervisor_peers.h"
#include "tests/coordinator/etcd_test_cluster.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

enum class Loss { kEmpty, kOldCopy };

void PrintTo(Loss loss, std::ostream* output) { *output << (loss == Loss::kEmpty ? "Empty" : "OldCopy"); }

class EtcdRollbackTest : public testing::TestWithParam<Loss> {
 protected:
  // By default, C must remain a member however long it is paused for the writes of commit_20_without_c.
  explicit EtcdRollbackTest(Duration member_removal_timeout = 1h) : cluster_(3, member_removal_timeout) {}

  // Makes A the Raft leader.
  void start_with_saved_10() {
    cluster_.start_three_voters();
    cluster_.commit_value("saved", "10");
    a_ = cluster_.find_raft_leader(0);
    b_ = (a_ + 1) % 3;
    c_ = (a_ + 2) % 3;
    back_up_directory_of_b();
  }

  void back_up_directory_of_b() {
    for (const int index : {b_, c_}) {
      ASSERT_EQ(cluster_.make_client(index).read_value(kStoredKey).value().bytes, "10");
    }
    cluster_.back_up_directory(b_);
  }

  // Leaves C paused. The padding fills its socket buffers, so that it cannot read saved=20 from them later.
  void commit_20_without_c() {
    cluster_.signal_member(c_, SIGSTOP);
    const auto write_value = [&](const std::string& key, const Bytes& value) {
      wait_until("a write",
                 [&] { return cluster_.make_client(a_, 5s).run_transaction({}, {{{key, value}}}); });
    };
    for (int index = 0; index < 12; ++index) {
      write_value("padding", Bytes(1 << 20, 'x'));
    }
    write_value(kStoredKey, "20");
  }

  // Stops A and B before either can remove the other.
  void stop_a_and_b() {
    cluster_.signal_member(a_, SIGSTOP);
    cluster_.stop_store(b_);
    cluster_.stop_store(a_);
  }

  void lose_directory_of_b() {
    if (GetParam() == Loss::kEmpty) {
      std::filesystem::remove_all(cluster_.get_directory(b_));
    } else {
      cluster_.restore_directory(b_);
    }
  }

  // Lasts longer than a member without a quorum runs before its supervisor considers a restart.
  void expect_b_to_wait_for_a() {
    wait_until("the wait for A", [&] {
      const std::string reason = cluster_.get_store(b_).get_unavailability_reason();
      return reason.find(fmt::format("waits for coordinator-{},", a_)) != std::string::npos;
    });
    EXPECT_THROW(cluster_.make_client(c_, 5s).read_value(kStoredKey), Error);
    EXPECT_EQ(cluster_.find_member_pid(b_), 0);
  }

  void expect_20_on(const std::vector<int>& indices) {
    EXPECT_EQ(cluster_.read_value("saved"), "20");
    cluster_.wait_for_voters(indices);
    for (const int index : indices) {
      EXPECT_EQ(cluster_.make_client(index).read_value(kStoredKey).value().bytes, "20");
    }
  }

  void expect_20_after_a_restart_with_a_last() {
    commit_20_without_c();
    cluster_.kill_all_stores();
    lose_directory_of_b();
    cluster_.start_store(b_);
    cluster_.start_store(c_);
    expect_b_to_wait_for_a();

    cluster_.start_store(a_);
    expect_20_on({0, 1, 2});
  }

  EtcdTestCluster cluster_;
  int a_ = 0;
  int b_ = 1;
  int c_ = 2;
};

TEST_P(EtcdRollbackTest, PlainEtcdRollsBackFrom20To10) {
  std::array<std::unique_ptr<MemberProcess>, 3> members;
  const auto write_saved_step = [&](const Bytes& step) {
    wait_until("a write",
               [&] { return cluster_.make_client(a_, 2s).run_transaction({}, {{{kStoredKey, step}}}); });
  };
  for (const int index : {a_, b_, c_}) {
    members[index] = cluster_.start_plain_member(index, /*is_new_cluster=*/true);
  }
  cluster_.wait_for_cluster_version(c_);
  write_saved_step("10");
  back_up_directory_of_b();
  members[c_].reset();
  write_saved_step("20");
  members[a_].reset();
  members[b_].reset();
  lose_directory_of_b();

  members[c_] = cluster_.start_plain_member(c_, /*is_new_cluster=*/false);
  wait_until("a quorum of B and C", [&] {
    if (!members[b_] || !members[b_]->is_running()) {
      members[b_] = cluster_.start_plain_member(b_, /*is_new_cluster=*/false);
    }
    return cluster_.make_client(c_, 1s).read_value(kStoredKey).has_value();
  });
  EXPECT_EQ(cluster_.make_client(c_).read_value(kStoredKey).value().bytes, "10");
}

TEST_P(EtcdRollbackTest, KeepsTheWriteWithTheSameLeaderUp) {
  start_with_saved_10();
  cluster_.commit_value("saved", "20");
  const uint64_t old_member_id = cluster_.make_client(b_).get_member_status().member_id;
  cluster_.stop_store(b_);
  lose_directory_of_b();
  cluster_.start_store(b_);

  expect_20_on({0, 1, 2});
  EXPECT_NE(cluster_.make_client(b_).get_member_status().member_id, old_member_id);
}

TEST_P(EtcdRollbackTest, KeepsTheWriteWithANewLeaderUp) {
  start_with_saved_10();
  std::swap(a_, b_);
  cluster_.back_up_directory(b_);
  cluster_.commit_value("saved", "20");
  cluster_.stop_store(b_);
  lose_directory_of_b();
  cluster_.start_store(b_);

  expect_20_on({0, 1, 2});
}

TEST_P(EtcdRollbackTest, KeepsTheWriteWithADownAndCUp) {
  start_with_saved_10();
  commit_20_without_c();
  stop_a_and_b();
  cluster_.signal_member(c_, SIGCONT);
  lose_directory_of_b();
  cluster_.start_store(b_);
  expect_b_to_wait_for_a();
  ASSERT_LT(MemberDirectory(cluster_.get_directory(c_)).read_log().position,
            MemberDirectory(cluster_.get_directory(a_)).read_log().position);

  cluster_.start_store(a_);
  expect_20_on({0, 1, 2});
}

TEST_P(EtcdRollbackTest, KeepsTheWriteWithADownAndCStartingAfterB) {
  start_with_saved_10();
  expect_20_after_a_restart_with_a_last();
}

TEST_P(EtcdRollbackTest, KeepsTheWriteWhenAllThreeRestartAtOnce) {
  start_with_saved_10();
  commit_20_without_c();
  cluster_.kill_all_stores();
  lose_directory_of_b();
  cluster_.start_all_stores();

  expect_20_on({0, 1, 2});
}

// Beside an empty directory, a restart waits half of the removal timeout for the third coordinator.
class AbsentThirdTest : public EtcdRollbackTest {
 protected:
  AbsentThirdTest() : EtcdRollbackTest(/*member_removal_timeout=*/GetParam() == Loss::kEmpty ? 6s : 1h) {}
};

TEST_P(AbsentThirdTest, KeepsTheWriteWithCPermanentlyDown) {
  start_with_saved_10();
  cluster_.remove_voter(c_);
  cluster_.commit_value("saved", "20");
  cluster_.stop_store(b_);
  lose_directory_of_b();
  cluster_.start_store(b_);
  expect_20_on({a_, b_});

  // Both have recorded two members again, so neither waits for C.
  cluster_.kill_all_stores();
  cluster_.set_member_removal_timeout(1h);
  cluster_.start_store(a_);
  cluster_.start_store(b_);
  expect_20_on({a_, b_});
}

TEST_P(EtcdRollbackTest, WaitsForAMemberThatRejoinedAfterTheCopyWasMade) {
  cluster_.start_three_voters();
  cluster_.remove_voter(a_);
  cluster_.commit_value("saved", "10");
  back_up_directory_of_b();
  cluster_.start_store(a_);
  cluster_.wait_for_voters({0, 1, 2});
  expect_20_after_a_restart_with_a_last();
}

INSTANTIATE_TEST_SUITE_P(Losses, EtcdRollbackTest, testing::Values(Loss::kEmpty, Loss::kOldCopy),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(Losses, AbsentThirdTest, testing::Values(Loss::kEmpty, Loss::kOldCopy),
                         testing::PrintToStringParamName());

TEST(EtcdCreationTest, EveryMemberVotesFromTheStart) {
  EtcdTestCluster cluster(3);
  cluster.start_all_stores();
  std::vector<EtcdMember> first_members;
  wait_until("the first member", [&] {
    for (const CoordinatorConfig& coordinator : cluster.get_config().coordinators) {
      first_members =
          std::max(first_members, fetch_applied_members(cluster.get_http_client(), coordinator),
                   [](const auto& left, const auto& right) { return left.size() < right.size(); });
    }
    return first_members.size() == 3;
  });
  cluster.wait_for_leader();
  wait_until("every member's start", [&] {
    return std::ranges::count(cluster.make_client(0).list_members(), true, &EtcdMember::has_started) == 3;
  });
  // A member that was replaced, and was a learner meanwhile, would have another ID.
  for (const EtcdMember& member : cluster.make_client(0).list_members()) {
    EXPECT_THAT(first_members, testing::Contains(testing::Field(&EtcdMember::id, member.id)));
  }
}

TEST(EtcdRestartTest, ReplacesTheMostAdvancedMemberIfItsDatabaseIsDamaged) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  cluster.commit_value("saved", "20");
  cluster.kill_all_stores();
  SupervisorStatuses statuses;
  for (int index = 0; index < 3; ++index) {
    statuses[std::to_string(index)] = {.wait_id = 1,
                                       .log = MemberDirectory(cluster.get_directory(index)).read_log()};
  }
  const MemberDirectory source(cluster.get_directory(std::stoi(select_restart_source(statuses).value())));
  File(source.get_data_path() / "member/snap/db", O_WRONLY).write_at(0, Bytes(8192, 'x'));
  cluster.start_all_stores();

  EXPECT_EQ(cluster.read_value("saved"), "20");
  cluster.wait_for_voters({0, 1, 2});
}

TEST(EtcdRestartTest, ALearnerWithoutALogIsNoSecondLossBesideADamagedDatabase) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  cluster.commit_value("saved", "20");
  cluster.remove_voter(2);
  {
    SupervisedMember learner = cluster.make_supervised_member(2);
    wait_until("the learner to start", [&] { return start_member_safely(learner); });
    cluster.kill_all_stores();
  }
  std::filesystem::remove_all(MemberDirectory(cluster.get_directory(2)).get_data_path());
  std::filesystem::resize_file(MemberDirectory(cluster.get_directory(1)).get_data_path() / "member/snap/db",
                               8192);
  cluster.start_all_stores();

  EXPECT_EQ(cluster.read_value("saved"), "20");
  cluster.wait_for_voters({0, 1, 2});
}

TEST(EtcdRestartTest, AnOldCopyOfTwoMembersAndANewLearnerWaitForTheThird) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  cluster.remove_voter(2);
  cluster.commit_value("saved", "10");
  cluster.back_up_directory(0);
  cluster.start_store(2);
  cluster.wait_for_voters({0, 1, 2});
  cluster.remove_voter(1);
  cluster.commit_value("saved", "20");
  {
    SupervisedMember learner = cluster.make_supervised_member(1);
    wait_until("the learner to start", [&] { return start_member_safely(learner); });
    learner.process.reset();
    cluster.kill_all_stores();
  }
  cluster.restore_directory(0);
  cluster.start_store(0);
  cluster.start_store(1);
  EXPECT_THROW(cluster.make_client(0, 10s).read_value(kStoredKey), Error);

  cluster.start_store(2);
  EXPECT_EQ(cluster.read_value("saved"), "20");
}

// etcd does not flush a commit index alone, so each restart commits the removal again, and forgets it again.
TEST(EtcdRestartTest, RegainsAQuorumAfterACrashDuringARemoval) {
  for (const int removed_index : {0, 1}) {
    EtcdTestCluster cluster(3);
    std::array<std::unique_ptr<MemberProcess>, 3> members;
    for (int index = 0; index < 3; ++index) {
      members[index] = cluster.start_plain_member(index, /*is_new_cluster=*/true);
    }
    EtcdClient client = cluster.make_client(1 - removed_index);
    cluster.make_client(2).list_members();
    members[2].reset();
    client.run_transaction({}, {{{kStoredKey, "20"}}});
    client.remove_member(cluster.make_client(removed_index).get_member_status().member_id);
    members = {};
    cluster.start_all_stores();

    EXPECT_EQ(cluster.read_value("saved"), "20");
    cluster.wait_for_voters({0, 1, 2});
  }
}

TEST(EtcdRestartTest, RejoinsFromASnapshotAndThenRestartsTheCluster) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  cluster.stop_store(2);
  cluster.commit_value("saved", "20");
  // etcd keeps 5,000 entries below a snapshot for members that lag.
  std::vector<std::unique_ptr<Thread>> writers(32);
  for (auto& writer : writers) {
    writer = get_system_runtime().start_thread("writer", [&] {
      for (int index = 0; index < 200; ++index) {
        wait_until("a write",
                   [&] { return cluster.make_client(0, 5s).run_transaction({}, {{{"padding", "x"}}}); });
      }
    });
  }
  writers.clear();
  cluster.start_store(2);
  cluster.wait_for_voters({0, 1, 2});
  cluster.kill_all_stores();
  EXPECT_GT(MemberDirectory(cluster.get_directory(2)).read_log().position.index, 6400);
  std::filesystem::remove_all(cluster.get_directory(0));
  cluster.start_all_stores();

  EXPECT_EQ(cluster.read_value("saved"), "20");
  cluster.wait_for_voters({0, 1, 2});
}

TEST(EtcdRestartTest, TwoMembersRestartWithoutTheThirdAlthoughOneDirectoryIsOld) {
  EtcdTestCluster cluster(3, /*member_removal_timeout=*/6s);
  cluster.start_three_voters();
  cluster.back_up_directory(0);
  cluster.commit_value("saved", "20");
  ASSERT_EQ(cluster.make_client(1).read_value(kStoredKey).value().bytes, "20");
  cluster.kill_all_stores();
  cluster.restore_directory(0);
  cluster.start_store(0);
  cluster.start_store(1);
  EXPECT_EQ(cluster.read_value("saved"), "20");
  cluster.commit_value("saved", "30");

  cluster.start_store(2);
  cluster.wait_for_voters({0, 1, 2});
  EXPECT_EQ(cluster.make_client(2).read_value(kStoredKey).value().bytes, "30");
}

TEST(EtcdRestartTest, ARunningMemberAndARestartedOneContinueWithoutTheThird) {
  EtcdTestCluster cluster(3, /*member_removal_timeout=*/6s);
  cluster.start_three_voters();
  cluster.commit_value("saved", "20");
  cluster.signal_member(2, SIGSTOP);
  cluster.stop_store(1);
  cluster.stop_store(2);
  cluster.start_store(1);

  EXPECT_EQ(cluster.read_value("saved"), "20");
  cluster.wait_for_voters({0, 1});
}

SupervisorStatus make_waiting_status(LogPosition position, MemberIds member_ids = {},
                                     uint64_t cluster_id = 1) {
  return {.wait_id = 1,
          .log = {.cluster_id = cluster_id, .position = position},
          .member_ids = std::move(member_ids)};
}

TEST(EtcdRestartRulesTest, ComparesTermsBeforeIndices) {
  EXPECT_EQ(select_restart_source({{"a", make_waiting_status({2, 90})},
                                   {"b", make_waiting_status({3, 20})},
                                   {"c", make_waiting_status({3, 19})}}),
            "b");
}

TEST(EtcdRestartRulesTest, NeverSelectsALearner) {
  SupervisorStatuses statuses = {{"a", make_waiting_status({2, 21})},
                                 {"b", make_waiting_status({2, 20})},
                                 {"c", make_waiting_status({})}};
  statuses["a"].is_learner = true;
  EXPECT_EQ(select_restart_source(statuses), "b");
}

TEST(EtcdRestartRulesTest, SelectsARemovedMemberOnlyIfNoOtherHasItsTerm) {
  SupervisorStatuses statuses = {{"a", make_waiting_status({3, 21})},
                                 {"b", make_waiting_status({3, 20})},
                                 {"c", make_waiting_status({2, 10})}};
  statuses["a"].is_removed = true;
  EXPECT_EQ(select_restart_source(statuses), "b");
  statuses["b"] = make_waiting_status({});
  EXPECT_EQ(select_restart_source(statuses), "a");
}

// Expected to fail (docs/known-issues.md): if its log shows the removal as committed, it exits at every
// start.
TEST(EtcdRestartRulesTest, DoesNotSelectARemovedMemberBesideTwoEmptyDirectories) {
  SupervisorStatuses statuses = {
      {"a", make_waiting_status({3, 21})}, {"b", make_waiting_status({})}, {"c", make_waiting_status({})}};
  statuses["a"].is_removed = true;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(select_restart_source(statuses), "a"), "select_restart_source");
}

TEST(EtcdRestartRulesTest, InvitesALaggingMemberRatherThanOneThatFailedToStart) {
  SupervisorStatus advanced = make_waiting_status({2, 20});
  EXPECT_TRUE(is_preferred_restart_peer(advanced, make_waiting_status({2, 10})));
  advanced.has_failed_start = true;
  EXPECT_TRUE(is_preferred_restart_peer(make_waiting_status({2, 10}), advanced));
}

TEST(EtcdRestartRulesTest, PartnerThatWaitsAgainCanGiveTheSourceNoQuorum) {
  SupervisorStatuses statuses = {
      {"a", {.invited_wait_ids = {1}}}, {"b", {.wait_id = 1}}, {"c", {.wait_id = 2}}};
  EXPECT_TRUE(has_active_peer(statuses, "a"));
  statuses["b"].wait_id = 0;
  EXPECT_TRUE(has_active_peer(statuses, "a"));
  statuses["b"].wait_id = 3;
  EXPECT_FALSE(has_active_peer(statuses, "a"));
}

TEST(EtcdRestartRulesTest, OutvotesACopyFromAnEarlierCluster) {
  EXPECT_EQ(select_restart_source({{"a", make_waiting_status({9, 900}, {}, /*cluster_id=*/2)},
                                   {"b", make_waiting_status({2, 10})},
                                   {"c", make_waiting_status({2, 11})}}),
            "c");
}

TEST(EtcdRestartRulesTest, OmitsTheThirdOnlyIfTheMostAdvancedLogDoes) {
  const MemberIds two_members = {{"a", 1}, {"b", 2}};
  const MemberIds three_members = {{"a", 1}, {"b", 2}, {"c", 3}};
  const auto select_source = [](const MemberIds& members_of_a, const MemberIds& members_of_b) {
    return select_restart_source({{"a", make_waiting_status({2, 20}, members_of_a)},
                                  {"b", make_waiting_status({2, 10}, members_of_b)}});
  };
  EXPECT_EQ(select_source(two_members, three_members), "a");
  EXPECT_EQ(select_source(three_members, two_members), std::nullopt);
  EXPECT_EQ(select_source({{"a", 1}, {"c", 3}}, two_members), std::nullopt);
  EXPECT_EQ(select_source({}, two_members), std::nullopt);
}

TEST(EtcdRestartRulesTest, OmitsTheThirdBesideAnotherMemberIdOnlyIfThatMemberHasVoted) {
  SupervisorStatuses statuses = {{"a", make_waiting_status({2, 20}, {{"a", 1}, {"b", 2}})},
                                 {"b", make_waiting_status({2, 10})}};
  statuses["b"].log.member_id = 2;
  EXPECT_EQ(select_restart_source(statuses), "a");
  statuses["b"].log.member_id = 4;
  EXPECT_EQ(select_restart_source(statuses), std::nullopt);
  statuses["b"].member_ids = {{"a", 1}, {"b", 4}, {"c", 3}};
  EXPECT_EQ(select_restart_source(statuses), "a");
}

TEST(EtcdRestartRulesTest, TwoRecordedMembersDoNotRestartWhileTheThirdIsASource) {
  SupervisorStatuses statuses = {
      {"a", make_waiting_status({2, 10}, {{"a", 1}, {"b", 2}})}, {"b", make_waiting_status({})}, {"c", {}}};
  EXPECT_EQ(select_restart_source(statuses), "a");
  statuses["c"].is_source = true;
  EXPECT_EQ(select_restart_source(statuses), std::nullopt);
}

TEST(EtcdRestartRulesTest, RecordOfTwoMembersBesideAnEmptyDirectoryMayBeThatOfAReplacedVoter) {
  SupervisorStatuses statuses = {{"a", make_waiting_status({2, 10}, {{"a", 1}, {"b", 2}})},
                                 {"b", make_waiting_status({})}};
  EXPECT_EQ(select_restart_source(statuses), std::nullopt);
  EXPECT_EQ(select_restart_source(statuses, /*may_omit_third=*/true), "a");
  statuses["c"].member_ids = {{"b", 2}, {"c", 3}};
  EXPECT_EQ(select_restart_source(statuses, /*may_omit_third=*/true), std::nullopt);
}

TEST(EtcdRestartRulesTest, TwoCoordinatorsRestartFromTheLogOfAVoter) {
  SupervisorStatuses statuses = {{"a", make_waiting_status({2, 10}, {{"a", 1}, {"b", 2}})},
                                 {"c", make_waiting_status({2, 11})}};
  EXPECT_EQ(select_restart_source(statuses), std::nullopt);
  EXPECT_EQ(select_restart_source(statuses, /*may_omit_third=*/true), "a");
  statuses["a"] = make_waiting_status({});
  EXPECT_EQ(select_restart_source(statuses, /*may_omit_third=*/true), std::nullopt);
}

TEST(EtcdRestartRulesTest, OmitsOnlyAThirdThatDoesNotAnswer) {
  const MemberIds three_members = {{"a", 1}, {"b", 2}, {"c", 3}};
  SupervisorStatuses statuses = {{"a", make_waiting_status({2, 20}, three_members)},
                                 {"b", make_waiting_status({2, 10}, three_members)}};
  EXPECT_EQ(select_restart_source(statuses, /*may_omit_third=*/true), "a");
  statuses["c"] = {};
  EXPECT_EQ(select_restart_source(statuses, /*may_omit_third=*/true), std::nullopt);
}

TEST(EtcdRestartRulesTest, NeverSelectsAMemberWithoutWhichBothOthersHaveContinued) {
  const MemberIds two_members = {{"a", 1}, {"b", 2}};
  EXPECT_EQ(select_restart_source({{"a", make_waiting_status({3, 21}, two_members)},
                                   {"b", make_waiting_status({3, 20}, two_members)},
                                   {"c", make_waiting_status({3, 90}, {{"a", 1}, {"b", 2}, {"c", 3}})}}),
            "a");
}

TEST(EtcdRestartRulesTest, WaitsForARunningMemberAndForASecondLoss) {
  SupervisorStatuses statuses = {{"a", make_waiting_status({2, 20})},
                                 {"b", make_waiting_status({2, 10})},
                                 {"c", make_waiting_status({})}};
  EXPECT_EQ(select_restart_source(statuses), "a");
  statuses["a"].is_damaged = true;
  EXPECT_EQ(select_restart_source(statuses), std::nullopt);
  statuses["a"] = {};
  EXPECT_EQ(select_restart_source(statuses), std::nullopt);
}

}  // namespace
}  // namespace halograph
