// The holders' copies, the confirmation of changes, and changes of the holders.

#include <gtest/gtest-spi.h>

#include <random>

#include "tests/coordinator/holder_fixture.h"

namespace halograph {
namespace {

using testing::HasSubstr;

TEST_F(HolderTest, ChangeIsConfirmedByFiveOfEightHolders) {
  start_machines(8);
  blocked_holders_ = {"a", "b", "c"};
  EXPECT_TRUE(add_user("ada"));
  blocked_holders_.insert("d");
  EXPECT_FALSE(add_user("bob"));
}

TEST_F(HolderTest, ChangeAndFailoverSendOnlyTheChangedKeys) {
  start_machines(2);
  for (int index = 0; index < 500; ++index) {
    submit_job(3, {.steps = 10}, fmt::format("job-{}", index));
  }
  replicated_byte_count_ = 0;
  EXPECT_TRUE(add_user("ada"));
  EXPECT_LT(replicated_byte_count_, 1000);
  for (auto& [job_id, job] : state_.jobs) {
    finish_job(state_, job, proto::JobRecord::CANCELLED, "");
  }
  commit_changes();
  replicated_byte_count_ = 0;
  start_term();
  reconnect_workers({"a", "b"});
  EXPECT_TRUE(add_user("bob"));
  EXPECT_LT(replicated_byte_count_, 2000);
  expect_current_copy("b");
}

TEST_F(HolderTest, HolderThatMissedManyDeletionsReceivesAWholeCopyInParts) {
  start_machines(3);
  const auto write_keys = [&](int first_index, int end_index, const std::optional<Bytes>& value) {
    for (int index = first_index; index < end_index; ++index) {
      state_.pending.transactions.push_back({{fmt::format("key-{}", index), value}});
    }
    commit_changes();
  };
  write_keys(0, 8000, Bytes(1000, 'x'));
  blocked_holders_ = {"c"};
  write_keys(0, 5000, std::nullopt);
  const auto first_part = make_metadata_update(state_, *state_.workers.at("c").metadata).value();
  EXPECT_FALSE(first_part.has_start_position() || first_part.has_header());
  blocked_holders_.clear();
  commit_changes();
  expect_current_copy("c");
}

TEST_F(HolderTest, ChangesOfALeaderThatWritesNoHeaderReachTheHolders) {
  start_machines(2);
  proto::ClusterRecord record = state_.record;
  record.set_leader_term(record.leader_term() + 1);
  store_["cluster"] = record.SerializeAsString();
  store_["tombstones/job"] = "";
  start_term();
  reconnect_workers({"a", "b"});
  expect_current_copy("a");
}

TEST_F(HolderTest, GenerationStartsOnlyOnceItIsConfirmed) {
  start_machines(2);
  blocked_holders_ = {"b"};
  submit_job(1);
  const std::string member = get_member_name(get_job(), 0);
  EXPECT_FALSE(get_directive(member).has_assignment());
  blocked_holders_.clear();
  commit_changes();
  EXPECT_TRUE(get_directive(member).has_assignment());
}

TEST_F(HolderTest, NewLeaderReportsTheProgressOfAGenerationThatCannotBeConfirmed) {
  start_machines(2);
  submit_job(1);
  const std::string member = get_member_name(get_job(), 0);
  const std::string other_holder = member == "a" ? "b" : "a";
  start_term();
  reconnect_workers({member});
  lose_worker(other_holder);
  advance_seconds(1);
  EXPECT_THAT(get_progress()["reason"].get<std::string>(), HasSubstr("two machines"));
  start_workers({other_holder});
  advance_seconds(1);
  EXPECT_TRUE(get_directive(member).has_assignment());
}

TEST_F(RunningJobTest, ManifestReachesNoWorkerBeforeItIsConfirmed) {
  blocked_holders_ = {"b"};
  store_piece("b", take_checkpoint("a", 10));
  store_piece("a", take_checkpoint("b", 10));
  ASSERT_EQ(get_committed_step(get_job()), 10);
  EXPECT_EQ(get_directive("a").manifests_size(), 0);
  blocked_holders_.clear();
  commit_changes();
  EXPECT_EQ(get_directive("a").manifests_size(), 1);
}

TEST_F(RunningJobTest, DrainingHolderIsNotSentItsManifestAgain) {
  change_record(state_).add_draining_machines("b");
  save_checkpoint(10);
  advance_seconds(1);
  EXPECT_EQ(get_directive("b").manifests_size(), 0);
}

TEST_F(RunningJobTest, StepIsSavedAlthoughTwoOfFourHoldersFailTogether) {
  start_workers({"c", "d"});
  lose_worker("c");
  lose_worker("d");
  save_checkpoint(10);
  EXPECT_EQ(get_saved_step(get_job()), 10);
}

TEST_F(RunningJobTest, HoldersThatFailTogetherBlockSavingButNoShutdownUntilTheyAreGivenUp) {
  start_workers({"c", "d", "e"});
  for (const char* name : {"c", "d", "e"}) {
    lose_worker(name);
  }
  store_piece("b", take_checkpoint("a", 10));
  store_piece("a", take_checkpoint("b", 10));
  heartbeats_.at("b").set_is_shutting_down(true);
  send_heartbeat("b");
  EXPECT_TRUE(get_directive("b").may_exit());
  heartbeats_.at("b").set_is_shutting_down(false);
  advance_seconds(1000);
  EXPECT_THAT(get_reason(), HasSubstr("waits for machines [c, d, e], 1 of which"));
  for (const char* name : {"c", "d", "e"}) {
    EXPECT_EQ(get_directive("a").manifests_size(), 0);
    unregister_worker(state_, name);
    advance_seconds(1);
  }
  store_ordered_manifest("a");
  store_ordered_manifest("b");
  EXPECT_EQ(get_saved_step(get_job()), 10);
}

TEST_F(HolderTest, CrashedHolderLeavesTheSetAtOnce) {
  start_machines(5);
  lose_worker("e");
  advance_seconds(1);
  EXPECT_EQ(get_holder_names(), "abcd");
}

TEST_F(HolderTest, StoppedHoldersLeaveTheSetAfterTheGracePeriodDownToThree) {
  start_machines(5);
  for (const char* name : {"e", "d", "c"}) {
    heartbeats_.at(name).set_is_shutting_down(true);
    send_heartbeat(name);
    heartbeats_.at(name).set_is_shutting_down(false);
    lose_worker(name);
    advance_seconds(29);
    EXPECT_THAT(get_holder_names(), HasSubstr(name));
    advance_seconds(2);
    EXPECT_TRUE(add_user(name));
  }
  advance_seconds(1000);
  EXPECT_EQ(get_holder_names(), "abc");
  lose_worker("b");
  start_workers({"c"});
  EXPECT_TRUE(add_user("ada"));
}

class HolderShutdownTest : public HolderTest {
 protected:
  // Each letter of `names` is a worker.
  void begin_shutdown(std::string_view names) {
    for (const char name : names) {
      heartbeats_.at({name}).set_is_shutting_down(true);
      send_heartbeat({name});
      stop_released_workers();
      run_periodic_checks(state_);
      commit_changes();
    }
  }

  // Returns the concatenated names of the live workers.
  std::string stop_released_workers() {
    std::string live_names;
    for (const auto& [name, worker] : state_.workers) {
      if (get_directive(name).may_exit()) {
        lose_worker(name);
      }
      live_names += worker.status == WorkerStatus::kLive ? name : "";
    }
    return live_names;
  }
};

TEST_F(HolderShutdownTest, MajorityThatShutsDownIsReplacedBeforeItExits) {
  start_machines(8);
  begin_shutdown("cdefgh");
  EXPECT_EQ(stop_released_workers(), "abfgh");
  advance_seconds(2);
  EXPECT_EQ(stop_released_workers(), "ab");
  EXPECT_TRUE(add_user("ada"));
}

TEST_F(HolderShutdownTest, ClusterThatShutsDownKeepsItsHoldersAndExitsAtOnce) {
  start_machines(8);
  begin_shutdown("abcdefgh");
  EXPECT_EQ(stop_released_workers(), "");
  EXPECT_EQ(get_holder_names(), "abcdefgh");
}

TEST_F(HolderShutdownTest, BlockedReplacementDelaysAnExitOnlyForATimeout) {
  start_machines(5);
  blocked_holders_ = {"a"};
  begin_shutdown("cde");
  advance_seconds(11);
  EXPECT_EQ(stop_released_workers(), "ab");
}

TEST_F(HolderShutdownTest, ClusterThatIsStoppedMachineByMachineKeepsTheLastThree) {
  for (std::string names : {"abcde", "edcba", "cadeb", "abcdefgh"}) {
    store_.clear();
    heartbeats_.clear();
    start_term();
    start_machines(static_cast<int>(names.size()));
    for (const char name : names) {
      begin_shutdown({&name, 1});
      for (int second = 0; second < 2; ++second) {
        advance_seconds(1);
        stop_released_workers();
      }
    }
    names.erase(0, names.size() - get_holder_names().size());
    std::ranges::sort(names);
    EXPECT_EQ(get_holder_names(), names);
  }
}

// "x", "y" and "z" are next holders beside "a", "b" and "c", and store nothing.
class BlockedNextHoldersTest : public HolderTest {
 protected:
  BlockedNextHoldersTest() {
    start_machines(3);
    blocked_holders_ = {"x", "y", "z"};
    start_workers({"x", "y", "z"});
  }
};

TEST_F(BlockedNextHoldersTest, NewMachinesThatStoreNothingAreDroppedUntilTheyDo) {
  ASSERT_FALSE(add_user("ada"));
  advance_seconds(25);
  EXPECT_EQ(get_holder_names(), "abc");
  EXPECT_TRUE(add_user("bob"));
  blocked_holders_.clear();
  while (store_metadata(state_.workers.at("x"), /*is_holder=*/true)) {
  }
  advance_seconds(2);
  EXPECT_EQ(get_holder_names(), "abcx");
}

TEST_F(BlockedNextHoldersTest, NewLeaderDropsNextHoldersThatStoreNothing) {
  start_term();
  reconnect_workers({"a", "b", "c", "x", "y", "z"});
  advance_seconds(12);
  EXPECT_TRUE(add_user("ada"));
  EXPECT_EQ(get_holder_names(), "abc");
}

TEST_F(BlockedNextHoldersTest, FailoverAfterARestartOfTheStoreDropsNoNextHolders) {
  for (const bool is_store_continuous : {false, true}) {
    start_term(is_store_continuous);
    reconnect_workers({"a", "b", "c", "x", "y", "z"});
    advance_seconds(100);
    EXPECT_THAT(describe_missing_holders(state_), HasSubstr("waits for machines [x, y, z]"));
  }
}

// Expected to fail (docs/known-issues.md): a lost commit may have promoted the next holders.
TEST_F(BlockedNextHoldersTest, ChangeIsConfirmedAfterARestartBesideNextHoldersThatStoreNothing) {
  start_term(/*is_store_continuous=*/false);
  reconnect_workers({"a", "b", "c", "x", "y", "z"});
  advance_seconds(100);
  const bool is_confirmed = add_user("ada");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_confirmed), "is_confirmed");
}

TEST_F(RunningJobTest, StepIsSavedOnlyOnceTheHoldersHaveStoredItsConfirmation) {
  store_piece("b", take_checkpoint("a", 10));
  const proto::Piece piece = take_checkpoint("b", 10);
  blocked_holders_ = {"a", "b"};
  store_piece("a", piece);
  const auto store_one_update = [&] {
    for (auto& [name, worker] : state_.workers) {
      store_metadata(worker, /*is_holder=*/true);
    }
    commit_changes();
  };
  store_one_update();
  store_ordered_manifest("a");
  store_ordered_manifest("b");
  EXPECT_LT(get_saved_step(get_job()), 10);
  store_one_update();
  EXPECT_EQ(get_saved_step(get_job()), 10);
  for (const auto& [name, heartbeat] : heartbeats_) {
    EXPECT_GE(heartbeat.metadata_status().copy_header().confirmed_version().index(),
              get_job().manifest_index);
  }
}

TEST_F(HolderTest, HoldersThatStopStoringAreReplaced) {
  start_machines(8);
  for (const char* name : {"a", "b", "c", "d", "e"}) {
    blocked_holders_.insert(name);
    EXPECT_TRUE(add_user(name));
    advance_seconds(12);
  }
  EXPECT_EQ(get_holder_names(), "fgh");
}

TEST_F(HolderTest, ErrorNamesAHolderThatStoresNothing) {
  start_machines(3);
  blocked_holders_ = {"b", "c"};
  ASSERT_FALSE(add_user("ada"));
  advance_seconds(12);
  EXPECT_THAT(describe_missing_holders(state_), HasSubstr("waits for machines [b, c], 1 of which"));
  blocked_holders_.clear();
  EXPECT_TRUE(add_user("bob"));
  EXPECT_EQ(describe_missing_quorum(state_), "");
}

TEST_F(HolderTest, WorkerOfAnEarlierReleaseCountsForNoWriteQuorum) {
  start_machines(1);
  proto::WorkerInfo& info = *heartbeats_["b"].mutable_worker() = heartbeats_.at("a").worker();
  info.set_name("b");
  info.set_machine("b");
  send_heartbeat("b");
  advance_seconds(1);
  EXPECT_THROW(require_write_quorum(state_), Error);
  start_workers({"c"});
  EXPECT_TRUE(add_user("ada"));
  EXPECT_EQ(get_holder_names(), "ac");
}

TEST_F(HolderTest, NewMachineReplacesOneOfTwoOnlyOnceThatIsGivenUp) {
  start_machines(2);
  lose_worker("b");
  start_workers({"c"});
  advance_seconds(1000);
  EXPECT_FALSE(add_user("ada"));
  EXPECT_THAT(describe_missing_quorum(state_), HasSubstr("waits for machines [b]"));
  remove_machine("b");
  advance_seconds(1);
  EXPECT_TRUE(add_user("ada"));
  EXPECT_EQ(get_holder_names(), "ac");
}

TEST_F(HolderTest, ChangeOfHoldersIsAbandonedIfTheNextOnesFail) {
  start_machines(3);
  change_record(state_).add_draining_machines("c");
  blocked_holders_ = {"b"};
  advance_seconds(1);
  EXPECT_FALSE(add_user("ada"));
  lose_worker("b");
  change_record(state_).clear_draining_machines();
  advance_seconds(1);
  EXPECT_TRUE(add_user("ada"));
}

TEST_F(HolderTest, DrainWaitsUntilTheRecordOfAQueuedJobIsOnTwoOtherMachines) {
  start_machines(2);
  submit_job(5);
  change_record(state_).add_draining_machines("b");
  advance_seconds(1);
  EXPECT_THAT(describe_holder_dependency(state_, "b"), HasSubstr("two other machines"));
  start_workers({"c"});
  EXPECT_EQ(describe_holder_dependency(state_, "b"), "");
  expect_current_copy("c");
}

TEST_F(HolderTest, DrainOfOneOfTwoHoldersWaitsAlsoWithoutJobs) {
  start_machines(2);
  change_record(state_).add_draining_machines("b");
  advance_seconds(1);
  EXPECT_THAT(describe_holder_dependency(state_, "b"), HasSubstr("two other machines"));
}

TEST_F(HolderTest, MachineKeepsItsVoteWhenOneOfItsWorkersIsLost) {
  start_machines(2);
  heartbeats_["b2"].mutable_metadata_status();
  *heartbeats_["b2"].mutable_worker() = heartbeats_.at("b").worker();
  heartbeats_["b2"].mutable_worker()->set_name("b2");
  send_heartbeat("b2");
  advance_seconds(1);
  blocked_holders_ = {"a"};
  EXPECT_FALSE(add_user("ada"));
  blocked_holders_.clear();
  lose_worker("b");
  EXPECT_TRUE(add_user("ada"));
}

class LargeClusterTest : public HolderTest {
 protected:
  LargeClusterTest() {
    for (int index = 1; index <= 64; ++index) {
      start_workers({names_.emplace_back(fmt::format("node{}", index))});
    }
    advance_seconds(2);
  }

  // Loses the first 16 of names_, and returns how many of them were holders.
  size_t lose_quarter() {
    const Holders holders = list_metadata_holders(state_);
    return std::ranges::count_if(names_ | std::views::take(16), [&](const std::string& name) {
      lose_worker(name);
      return holders.contains(name);
    });
  }

  void expect_eight_current_holders() {
    EXPECT_EQ(list_metadata_holders(state_).size(), 8);
    for (const auto& [name, machine] : list_metadata_holders(state_)) {
      expect_current_copy(name);
    }
  }

  void restart_quarter() {
    for (const std::string& name : names_ | std::views::take(16)) {
      start_workers({name});
    }
    advance_seconds(2);
  }

  std::vector<std::string> names_;
};

TEST_F(LargeClusterTest, HoldersOfALostRackAreReplaced) {
  for (int rack = 0; rack < 4; ++rack) {
    EXPECT_EQ(lose_quarter(), 2);
    advance_seconds(1);
    EXPECT_TRUE(add_user("ada"));
    expect_eight_current_holders();
    restart_quarter();
    std::ranges::rotate(names_, names_.begin() + 16);
  }
}

TEST_F(LargeClusterTest, RandomQuarterBlocksNoChange) {
  std::mt19937 random(1);
  size_t max_lost_holder_count = 0;
  for (int round = 0; round < 30; ++round) {
    std::ranges::shuffle(names_, random);
    max_lost_holder_count = std::max(max_lost_holder_count, lose_quarter());
    advance_seconds(1);
    EXPECT_TRUE(add_user("ada"));
    expect_eight_current_holders();
    restart_quarter();
  }
  EXPECT_GE(max_lost_holder_count, 4);
}

}  // namespace
}  // namespace halograph
