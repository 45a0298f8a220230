// The replacement of most holders with the votes of the standbys, and restarts of the store afterwards.
#include <random>

#include "tests/coordinator/holder_fixture.h"

namespace halograph {
namespace {

using testing::HasSubstr;
using Names = std::vector<std::string>;

class StandbyTest : public HolderTest {
 protected:
  void start_cluster(size_t machine_count) {
    store_.clear();
    heartbeats_.clear();
    metadata_copies_.clear();
    start_term();
    for (size_t index = 0; index < machine_count; ++index) {
      start_workers({fmt::format("node{}", index)});
    }
    advance_seconds(2);
    const auto holders = list_metadata_holders(state_);
    const auto standbys = list_metadata_standbys(state_);
    holders_.assign(std::views::keys(holders).begin(), std::views::keys(holders).end());
    standbys_.assign(std::views::keys(standbys).begin(), std::views::keys(standbys).end());
  }

  // The first of the initial holders and standbys.
  Names select_workers(size_t holder_count, size_t standby_count) const {
    Names names(holders_.begin(), holders_.begin() + static_cast<ptrdiff_t>(holder_count));
    std::copy_n(standbys_.begin(), standby_count, std::back_inserter(names));
    return names;
  }

  void lose_workers(const Names& names) {
    for (const std::string& name : names) {
      lose_worker(name);
    }
  }

  // The other workers are lost.
  void reconnect_only(const Names& names) {
    for (const std::string& name : names) {
      send_heartbeat(name);
    }
    for (auto& [name, worker] : state_.workers) {
      if (worker.status == WorkerStatus::kUnconfirmed) {
        lose_worker(name);
      }
    }
  }

  void restart_cluster(const std::map<std::string, Bytes>& store, const Names& names) {
    restart_on_store(store);
    reconnect_only(names);
    while (state_.rollback_guard.is_active && find_later_copy_holder(state_) != nullptr) {
      adopt_later_copy();
      reconnect_only(names);
    }
  }

  Names holders_;
  Names standbys_;
};

TEST_F(StandbyTest, StandbysGetNoCopyWhileTheHoldersHaveAQuorum) {
  start_cluster(40);
  EXPECT_EQ(standbys_.size(), 24);
  metadata_copies_.clear();
  blocked_holders_ = {holders_[0], holders_[1], holders_[2]};
  EXPECT_TRUE(add_user("ada"));
  advance_seconds(5);
  EXPECT_EQ(metadata_copies_.size(), 5);
}

TEST_F(StandbyTest, ClusterReplacesUpToSixHoldersWhileHalfOfTheMachinesRemain) {
  for (const auto& [holder_count, standby_count, is_replaced] :
       {std::tuple(4, 0, true), {6, 2, true}, {4, 4, true}, {4, 5, false}, {7, 0, false}}) {
    SCOPED_TRACE(fmt::format("holder_count={} standby_count={}", holder_count, standby_count));
    start_cluster(16);
    lose_workers(select_workers(holder_count, standby_count));
    advance_seconds(2);
    EXPECT_EQ(add_user("ada"), is_replaced);
    EXPECT_EQ(describe_missing_quorum(state_).empty(), is_replaced);
    EXPECT_NE(list_metadata_holders(state_).contains(holders_[0]), is_replaced);
  }
}

TEST_F(StandbyTest, NewLeaderReplacesHoldersThatFailedWithItsPredecessor) {
  for (const bool is_store_continuous : {true, false}) {
    start_cluster(16);
    Names names = standbys_;
    names.insert(names.end(), holders_.begin() + 4, holders_.end());
    start_term(is_store_continuous);
    reconnect_only(names);
    advance_seconds(12);
    EXPECT_TRUE(add_user("ada"));
    EXPECT_FALSE(list_metadata_holders(state_).contains(holders_[0]));
  }
}

TEST_F(StandbyTest, SilentHoldersDelayAChangeForLessThanTheFailureTimeout) {
  start_cluster(16);
  blocked_holders_ = {holders_.begin(), holders_.begin() + 4};
  const uint64_t index = get_pending_index(state_);
  ASSERT_FALSE(add_user("ada"));
  advance_seconds(3);
  EXPECT_FALSE(is_index_confirmed(state_, index));
  advance_seconds(1);
  EXPECT_TRUE(is_index_confirmed(state_, index));
}

// The five holders alone are a read quorum of the holders, and none of them shows the user.
TEST_F(StandbyTest, ReplacedHoldersAndAnOldDiskDoNotHideARollback) {
  start_cluster(16);
  const auto old_store = store_;
  const proto::MetadataStatus old_status = heartbeats_.at(holders_[4]).metadata_status();
  lose_workers(select_workers(4, 0));
  advance_seconds(2);
  ASSERT_TRUE(add_user("ada"));
  *heartbeats_.at(holders_[4]).mutable_metadata_status() = old_status;
  heartbeats_.at(holders_[4]).mutable_metadata_status()->set_is_continuous(false);
  restart_cluster(old_store, select_workers(5, 0));
  ASSERT_TRUE(state_.rollback_guard.is_active);
  EXPECT_THAT(describe_rollback_guard(state_), HasSubstr(holders_[7]));
  restart_cluster(old_store, select_workers(8, 8));
  EXPECT_FALSE(state_.rollback_guard.is_active);
  EXPECT_TRUE(state_.users.contains("ada"));
}

// Every holder replies, but of the two that stored the user, one has an old disk and the other an empty one.
TEST_F(StandbyTest, HoldersThatLostTheirCopiesDoNotReplaceAbsentStandbys) {
  start_cluster(16);
  const auto old_store = store_;
  const proto::MetadataStatus old_status = heartbeats_.at(holders_[6]).metadata_status();
  lose_workers(select_workers(6, 0));
  advance_seconds(2);
  ASSERT_TRUE(add_user("ada"));
  *heartbeats_.at(holders_[6]).mutable_metadata_status() = old_status;
  heartbeats_.at(holders_[6]).mutable_metadata_status()->set_is_continuous(false);
  heartbeats_.at(holders_[7]).mutable_metadata_status()->Clear();
  restart_cluster(old_store, holders_);
  ASSERT_TRUE(state_.rollback_guard.is_active);
  EXPECT_THAT(describe_rollback_guard(state_), HasSubstr(standbys_[0]));
  restart_cluster(old_store, select_workers(8, 8));
  EXPECT_FALSE(state_.rollback_guard.is_active);
  EXPECT_TRUE(state_.users.contains("ada"));
}

TEST_F(StandbyTest, RemovalOfHoldersDoesNotGiveUpTheCopiesOfStandbys) {
  for (const bool is_store_empty : {false, true}) {
    SCOPED_TRACE(fmt::format("is_store_empty={}", is_store_empty));
    start_cluster(16);
    const auto old_store = is_store_empty ? std::map<std::string, Bytes>() : store_;
    lose_workers(select_workers(6, 0));
    advance_seconds(2);
    ASSERT_TRUE(add_user("ada"));
    restart_cluster(old_store, select_workers(6, 0));
    for (const Names& names : {Names{holders_[6], holders_[7]}, standbys_}) {
      for (const std::string& name : names) {
        ASSERT_TRUE(does_guard_await_machine(state_, name)) << name;
        remove_machine(name);
      }
    }
    EXPECT_FALSE(state_.rollback_guard.is_active) << describe_rollback_guard(state_);
  }
}

// Groups of workers fail and return, the store returns to any earlier state, and one machine has old disks.
TEST_F(StandbyTest, NoRollbackLosesAUserThatWasConfirmedWithoutMostHolders) {
  int replacement_count = 0;
  int restoration_count = 0;
  int refusal_count = 0;
  for (int seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    start_cluster(9 + seed % 12);
    Names names = select_workers(holders_.size(), standbys_.size());
    const std::string old_machine = names[random() % names.size()];
    std::vector stores = {store_};
    std::vector disks = {
        std::pair(heartbeats_[old_machine].metadata_status(), metadata_copies_[old_machine])};
    Names users;
    for (int round = 0; round < 6; ++round) {
      // The lost workers are those that alone return after the rollback.
      std::ranges::shuffle(names, random);
      Names lost_names(names.begin(),
                       names.begin() + static_cast<ptrdiff_t>(4 + random() % (names.size() - 5)));
      const Holders holders = list_metadata_holders(state_);
      lose_workers(lost_names);
      advance_seconds(static_cast<int>(random() % 3));
      if (const std::string user = fmt::format("user-{}", round); add_user(user)) {
        users.push_back(user);
        const auto is_holder = [&](const std::string& name) { return holders.contains(name); };
        replacement_count += std::ranges::count_if(lost_names, is_holder) >= 4 ? 1 : 0;
      }
      stores.push_back(store_);
      disks.emplace_back(heartbeats_[old_machine].metadata_status(), metadata_copies_[old_machine]);
      proto::MetadataStatus& status = *heartbeats_[old_machine].mutable_metadata_status();
      std::tie(status, metadata_copies_[old_machine]) = disks[random() % disks.size()];
      status.set_is_continuous(false);
      lost_names.push_back(old_machine);
      const auto store = stores[random() % stores.size()];
      for (const Names& running_names : {lost_names, names}) {
        restart_cluster(store, running_names);
        if (state_.rollback_guard.is_active) {
          ASSERT_NE(running_names, names) << describe_rollback_guard(state_);
          ++refusal_count;
          continue;
        }
        restoration_count += running_names != names ? 1 : 0;
        for (const std::string& user : users) {
          ASSERT_TRUE(state_.users.contains(user)) << user;
        }
        advance_seconds(2);
      }
    }
  }
  EXPECT_GT(std::min({replacement_count, restoration_count, refusal_count}), 30);
}

}  // namespace
}  // namespace halograph
