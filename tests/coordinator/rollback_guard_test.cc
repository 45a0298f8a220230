// What a leader does after a restart of its store.
#include <gtest/gtest-spi.h>

#include "tests/coordinator/holder_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

void expect_active_guard(const ClusterState& state, const std::string& description) {
  ASSERT_TRUE(state.rollback_guard.is_active);
  EXPECT_THAT(describe_rollback_guard(state), HasSubstr(description));
}

class RollbackGuardTest : public HolderTest {
 protected:
  // Returns the store and the disk of "a" from before "c" replaced "b", and stored the user "ada".
  std::pair<std::map<std::string, Bytes>, proto::Heartbeat> replace_b_with_c(bool is_removal_in_snapshot) {
    start_machines(2);
    lose_worker("b");
    if (is_removal_in_snapshot) {
      remove_machine("b");
    }
    std::pair snapshot(store_, heartbeats_.at("a"));
    if (!is_removal_in_snapshot) {
      remove_machine("b");
    }
    start_workers({"c"});
    advance_seconds(1);
    EXPECT_TRUE(add_user("ada"));
    EXPECT_TRUE(add_user("bob"));
    return snapshot;
  }

  void expect_wait_for_history_of_c() {
    ASSERT_FALSE(state_.rollback_guard.is_active);
    start_workers({"c"});
    advance_seconds(1000);
    expect_active_guard(state_, "machines [c] (workers [c]) hold confirmed");
    EXPECT_TRUE(metadata_copies_.at("c").contains("users/ada"));
  }

  // "c" is drained, so it has only the list of the holders "a" and "b".
  void start_two_holders_and_drained_machine() {
    change_record(state_).add_draining_machines("c");
    start_machines(3);
    ASSERT_EQ(get_holder_names(), "ab");
  }

  // The store is emptied, and "x" and "y" are its holders.
  void begin_second_history() {
    restart_on_store({});
    start_workers({"x", "y"});
    ASSERT_EQ(get_holder_names(), "xy");
  }

  // "a" and "b" return with a job that the second history lacks.
  void start_two_histories_with_jobs() {
    start_machines(2);
    submit_job(5);
    begin_second_history();
    submit_job(5, {}, "later-job");
    start_workers({"a", "b"});
  }

  // Only "a" and "c" store the user "ada". The store and "a" then return to their earlier state, and "b"
  // starts.
  void hide_change_on_c() {
    start_machines(3);
    const auto old_store = store_;
    const proto::Heartbeat old_disk = heartbeats_.at("a");
    lose_worker("b");
    ASSERT_TRUE(add_user("ada"));
    heartbeats_.at("a") = old_disk;
    restart_on_store(old_store);
    start_workers({"a", "b"});
  }
};

TEST_F(RollbackGuardTest, NoTimeoutReplacesAReply) {
  hide_change_on_c();
  advance_seconds(1000);
  expect_active_guard(state_, "waits for machines [c]");
  EXPECT_THAT(list_awaited_metadata_holders(state_), ElementsAre(Key("c")));
  start_workers({"c"});
  adopt_later_copy();
  reconnect_workers({"a", "b", "c"});
  EXPECT_TRUE(add_user("bob"));
  EXPECT_THAT(state_.users, ElementsAre(Key("ada"), Key("bob")));
  expect_current_copy("a");
}

TEST_F(RollbackGuardTest, MachineThatWasGivenUpHaltsNothingByReturning) {
  hide_change_on_c();
  proto::MetadataHeader& header = *heartbeats_.at("c").mutable_metadata_status()->mutable_copy_header();
  *header.mutable_confirmed_version() = header.version();
  remove_machine("c");
  ASSERT_TRUE(add_user("bob"));
  start_term();
  reconnect_workers({"a", "b"});
  start_workers({"c"});
  EXPECT_FALSE(state_.rollback_guard.is_active);
  expect_current_copy("c");
}

TEST_F(RollbackGuardTest, FiveOfEightRestartedHoldersAreAReadQuorumUnlessOneIsEmpty) {
  start_machines(8);
  restart_on_store(store_);
  heartbeats_.erase("a");
  start_workers({"a", "b", "c", "d", "e"});
  EXPECT_TRUE(state_.rollback_guard.is_active);
  start_workers({"f"});
  EXPECT_FALSE(state_.rollback_guard.is_active);
}

TEST_F(RollbackGuardTest, HoldersThatKeptRunningNeedNoFurtherReply) {
  start_machines(3);
  restart_on_store(store_);
  reconnect_workers({"a", "b"});
  EXPECT_TRUE(add_user("ada"));
}

TEST_F(RollbackGuardTest, ReplacedHoldersRevealTheirSuccessors) {
  start_machines(2);
  const auto old_store = store_;
  start_workers({"c", "d"});
  for (const char* machine : {"a", "b"}) {
    change_record(state_).add_draining_machines(machine);
  }
  advance_seconds(1);
  ASSERT_EQ(get_holder_names(), "cd");
  ASSERT_TRUE(add_user("ada"));
  restart_on_store(old_store);
  start_workers({"a", "b"});
  adopt_later_copy();
  reconnect_workers({"a", "b"});
  expect_active_guard(state_, "waits for machines [c, d]");
}

TEST_F(RollbackGuardTest, EmptiedStoreLearnsTheHoldersFromAnyWorker) {
  start_two_holders_and_drained_machine();
  restart_on_store({});
  start_workers({"c", "x", "y"});
  expect_active_guard(state_, "waits for machines [a, b]");
  remove_machine("a");
  remove_machine("b");
  advance_seconds(3);
  EXPECT_TRUE(add_user("ada"));
}

TEST_F(RollbackGuardTest, EmptiedStoreAcceptsNoJobBeforeLiveWorkersCanConnect) {
  for (int term = 0; term < 2; ++term) {
    start_term(/*is_store_continuous=*/false);
    state_.config.is_simulated = false;
    start_workers({"c", "d"});
    ASSERT_FALSE(state_.rollback_guard.is_active);
    EXPECT_THROW(require_initialized_store(state_), Error);
  }
  advance_seconds(3);
  EXPECT_NO_THROW(require_initialized_store(state_));
}

TEST_F(RollbackGuardTest, RemovalReplacesABootstrapOnlyIfAListNamesTheMachine) {
  start_two_holders_and_drained_machine();
  const auto restart_without_marker = [&](const std::map<std::string, Bytes>& store) {
    restart_on_store(store);
    state_.rollback_guard.may_bootstrap = false;
  };
  restart_without_marker({});
  start_workers({"x", "y", "z"});
  restart_without_marker(store_);
  start_workers({"x", "y"});
  ASSERT_TRUE(does_guard_await_machine(state_, "z"));
  remove_machine("z");
  EXPECT_FALSE(state_.rollback_guard.is_active);
  EXPECT_EQ(get_holder_names(), "");
  restart_without_marker(store_);
  start_workers({"x", "y"});
  EXPECT_EQ(get_holder_names(), "");

  start_workers({"c"});
  remove_machine("a");
  remove_machine("b");
  EXPECT_TRUE(add_user("ada"));
}

TEST_F(RollbackGuardTest, StoreWithoutHoldersRestartsWithoutOneOfFiveMachines) {
  state_.config.is_simulated = false;
  start_machines(5);
  ASSERT_EQ(get_holder_names(), "");
  restart_on_store(store_);
  start_machines(4);
  EXPECT_TRUE(add_user("ada"));
}

TEST_F(RollbackGuardTest, HistoryWithoutJobsOrUsersGivesWayToAnEarlierOne) {
  start_machines(2);
  add_user("ada");
  submit_job(5);
  begin_second_history();
  start_workers({"a"});
  adopt_later_copy();
  reconnect_workers({"x", "y", "a", "b"});
  EXPECT_FALSE(state_.rollback_guard.is_active);
  EXPECT_THAT(state_.users, ElementsAre(Key("ada")));
  EXPECT_TRUE(state_.jobs.contains(kJobId));
}

TEST_F(RollbackGuardTest, HistoryWithOnlyUsersIsNeitherOverwrittenNorMerged) {
  start_machines(2);
  add_user("ada");
  begin_second_history();
  ASSERT_TRUE(add_user("bob"));
  start_workers({"a", "b"});
  advance_seconds(1000);
  expect_active_guard(state_, "machines [a, b] (workers [a, b]) hold confirmed");
  EXPECT_TRUE(metadata_copies_.at("a").contains("users/ada"));
  EXPECT_THAT(state_.users, ElementsAre(Key("bob")));
}

TEST_F(RollbackGuardTest, RemovalGivesUpNoHistoryOfAnotherMachine) {
  auto [store, disk] = replace_b_with_c(/*is_removal_in_snapshot=*/false);
  heartbeats_.at("a") = disk;
  restart_on_store(store);
  start_workers({"a"});
  remove_machine("b");
  expect_wait_for_history_of_c();
}

TEST_F(RollbackGuardTest, RemovalInASnapshotGivesUpNoHistoryOfAnotherMachine) {
  auto [store, disk] = replace_b_with_c(/*is_removal_in_snapshot=*/true);
  heartbeats_.at("a") = disk;
  restart_on_store(store);
  start_workers({"a"});
  expect_wait_for_history_of_c();
}

TEST_F(RollbackGuardTest, ListOfAWorkerWithoutACopyRevealsAHiddenHistory) {
  change_record(state_).add_draining_machines("d");
  auto [store, disk] = replace_b_with_c(/*is_removal_in_snapshot=*/true);
  start_workers({"d"});
  ASSERT_EQ(get_holder_names(), "ac");
  heartbeats_.at("a") = disk;
  restart_on_store(store);
  start_workers({"a"});
  start_workers({"d"});
  expect_active_guard(state_, "lacks confirmed changes that machines [a, c]");
  remove_machine("c");
  EXPECT_FALSE(state_.rollback_guard.is_active);
}

TEST_F(RollbackGuardTest, StoreIsNotServedEmptyWhileAListNamesALostVersion) {
  start_two_holders_and_drained_machine();
  ASSERT_TRUE(add_user("ada"));
  restart_on_store({});
  heartbeats_.erase("a");
  heartbeats_.erase("b");
  start_workers({"c", "a", "b"});
  advance_seconds(1000);
  expect_active_guard(state_, "lacks confirmed changes that machines [a, b]");
  ASSERT_TRUE(does_guard_await_machine(state_, "a"));
  remove_machine("a");
  EXPECT_TRUE(!state_.rollback_guard.is_active && state_.users.empty());
}

TEST_F(RollbackGuardTest, ListOfAVersionThatWasNeverConfirmedHaltsNothing) {
  start_machines(2);
  restart_on_store({});
  for (const char* name : {"a", "b"}) {
    proto::MetadataStatus& status = *heartbeats_.at(name).mutable_metadata_status();
    status.clear_copy_header();
    status.clear_position();
    status.mutable_holder_list()->mutable_header()->clear_confirmed_version();
  }
  start_workers({"a", "b"});
  EXPECT_TRUE(add_user("ada"));
}

TEST_F(RollbackGuardTest, RemovalOfADivergedMachineOutlastsAFailover) {
  start_two_histories_with_jobs();
  remove_machine("a");
  start_term();
  reconnect_workers({"x", "y", "b", "a"});
  EXPECT_THAT(describe_rollback_guard(state_), HasSubstr("machines [b] (workers [b]) hold confirmed"));
}

TEST_F(RollbackGuardTest, HistoryThatWasGivenUpIsNotRestoredByALaterRollback) {
  start_machines(2);
  add_user("ada");
  restart_on_store({});
  change_record(state_).add_draining_machines("a");
  start_workers({"x", "y"});
  add_user("bob");
  start_workers({"a"});
  remove_machine("a");
  ASSERT_EQ(get_holder_names(), "xy");
  restart_on_store({});
  start_workers({"a"});
  ASSERT_TRUE(state_.rollback_guard.is_active);
  ASSERT_EQ(find_later_copy_holder(state_), nullptr);
  start_workers({"x"});
  adopt_later_copy();
  reconnect_workers({"a", "x", "y"});
  EXPECT_FALSE(state_.rollback_guard.is_active);
  EXPECT_THAT(state_.users, ElementsAre(Key("bob")));
}

TEST_F(RollbackGuardTest, HolderThatSendsNoPartGivesWayToOneWithTheSameCopy) {
  start_machines(2);
  restart_on_store({});
  reconnect_workers({"a", "b"});
  advance_seconds(9);
  send_copy_part("a", 0);
  advance_seconds(9);
  EXPECT_EQ(find_later_copy_holder(state_)->info.name(), "a");
  advance_seconds(2);
  EXPECT_EQ(find_later_copy_holder(state_)->info.name(), "b");
}

TEST_F(RollbackGuardTest, PartsOfDifferentCopiesAreNeverMixed) {
  start_machines(3);
  add_user("ada");
  restart_on_store({});
  reconnect_workers({"b"});
  send_copy_part("b", 0);
  reconnect_workers({"a"});
  EXPECT_EQ(find_later_copy_holder(state_)->info.name(), "b");
  lose_worker("b");
  for (size_t index = 1; index < metadata_copies_.at("a").size(); ++index) {
    send_copy_part("a", index);
  }
  EXPECT_FALSE(state_.rollback_guard.later_copy.header);
  adopt_later_copy();
  EXPECT_THAT(state_.users, ElementsAre(Key("ada")));
}

TEST_F(RollbackGuardTest, SecondHistoryIsNotOverwrittenBeforeItIsGivenUp) {
  start_two_histories_with_jobs();
  advance_seconds(1000);
  expect_active_guard(state_, "machines [a, b] (workers [a, b]) hold confirmed");
  EXPECT_TRUE(metadata_copies_.at("a").contains("jobs/job"));
  remove_machine("a");
  remove_machine("b");
  advance_seconds(1);
  EXPECT_THAT(state_.jobs, ElementsAre(Key("later-job")));
  expect_current_copy("a");
}

TEST_F(RollbackGuardTest, OnlyAValidSignatureRestoresUsers) {
  start_machines(2);
  add_user("ada");
  submit_job(5);
  proto::UserRecord forged_user = state_.users.at("ada");
  forged_user.set_is_administrator(true);
  metadata_copies_.at("b").at("users/ada") = forged_user.SerializeAsString();
  for (const auto& [holder, key] : {std::pair("a", ""), {"a", "another key"}, {"b", ""}}) {
    const bool is_signed = std::string(holder) + key == "a";
    restart_on_store({});
    state_.user_signing_key = key;
    send_heartbeat(holder);
    if (!is_signed) {
      EXPECT_FALSE(send_later_copy());
      EXPECT_THAT(describe_rollback_guard(state_), HasSubstr("Unsigned users"));
      remove_machine(holder);
    }
    adopt_later_copy();
    EXPECT_EQ(state_.users.contains("ada"), is_signed);
    EXPECT_TRUE(state_.jobs.contains(kJobId));
  }
}

TEST_F(RollbackGuardTest, ReplacedTokenVerifiesACopyUntilTheStoreKnowsItsSuccessor) {
  start_machines(2);
  auto old_store = store_;
  add_user("ada");
  for (const bool knows_new_token : {false, true}) {
    restart_on_store(old_store);
    state_.previous_signing_keys = {"first key", std::exchange(state_.user_signing_key, "new key")};
    if (knows_new_token) {
      retire_previous_signing_keys(state_);
    }
    send_heartbeat("a");
    EXPECT_EQ(send_later_copy(), !knows_new_token);
  }
}

TEST_F(RollbackGuardTest, InterruptedAdoptionIsRepeated) {
  start_machines(2);
  for (int index = 0; index < 150; ++index) {
    submit_job(5, {}, fmt::format("job-{}", index));
  }
  restart_on_store({});
  send_heartbeat("a");
  commit_transactions({make_later_copy_writes().at(0)});
  restart_on_store(store_);
  start_workers({"x", "y"});
  EXPECT_TRUE(state_.rollback_guard.is_active);
  send_heartbeat("a");
  adopt_later_copy();
  reconnect_workers({"a", "b"});
  EXPECT_FALSE(state_.rollback_guard.is_active);
  EXPECT_EQ(state_.jobs.size(), 150);
}

TEST_F(RollbackGuardTest, TermRisesAboveThatOfALostLeader) {
  start_machines(2);
  const auto old_store = store_;
  start_term();
  reconnect_workers({"a"});
  const uint64_t lost_term = state_.record.leader_term();
  store_ = old_store;
  start_term(/*is_store_continuous=*/false);
  ASSERT_EQ(state_.record.leader_term(), lost_term);
  start_workers({"a", "b"});
  EXPECT_GT(state_.record.leader_term(), lost_term);
}

// A job that has saved step 10 on the holders "a" and "b", and was then cancelled.
class RolledBackJobTest : public RollbackGuardTest {
 protected:
  RolledBackJobTest() {
    start_machines(2);
    store_without_job_ = store_;
    submit_job(2);
    report_step("a", 0);
    report_step("b", 0);
    save_checkpoint(10);
    store_of_running_job_ = store_;
    finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");
    commit_changes();
  }

  void recover_from_rollback(std::map<std::string, Bytes> store) {
    restart_on_store(std::move(store));
    reconnect_workers({"a", "b"});
    adopt_later_copy();
    reconnect_workers({"a", "b"});
    ASSERT_FALSE(state_.rollback_guard.is_active);
  }

  std::map<std::string, Bytes> store_without_job_;
  std::map<std::string, Bytes> store_of_running_job_;
};

TEST_F(RolledBackJobTest, ResumedJobShrinksOnlyIfItHasRun) {
  *change_record(state_, get_job()).mutable_layout() = make_test_layout(3);
  enqueue_job(state_, get_job(), state_.now);
  commit_changes();
  recover_from_rollback(store_of_running_job_);
  // No generation starts before it is confirmed, so this one belongs to a history that was given up.
  edit_stored_job("b").set_highest_generation(get_job().record.first_generation());
  advance_seconds(60);
  ASSERT_EQ(get_job().record.state(), proto::JobRecord::QUEUED);
  EXPECT_FALSE(get_job().generation.move);

  start_workers({"c"});
  ASSERT_TRUE(get_job().record.is_generation_running());
  lose_worker("c");
  requeue_job(state_, get_job());
  commit_changes();
  recover_from_rollback(store_of_running_job_);
  advance_seconds(60);
  EXPECT_TRUE(get_job().generation.move);
}

TEST_F(RolledBackJobTest, GenerationOfAFinishedJobDoesNotFallInASecondRollback) {
  const Generation generation = get_job().record.generation() + 5;
  edit_stored_job("b").set_highest_generation(generation);
  recover_from_rollback({});
  ASSERT_EQ(get_job().record.generation(), generation);
  heartbeats_.at("b").clear_stored_jobs();
  recover_from_rollback({});
  EXPECT_EQ(get_job().record.generation(), generation);
  EXPECT_EQ(get_job_state_name(get_job()), "cancelled");
}

TEST_F(RolledBackJobTest, NoFileIsReleasedUntilTheMissingHolderReplies) {
  restart_on_store(store_);
  start_workers({"a"});
  store_piece("a", encode_piece("results-0", 50, 1, "payload").piece);
  advance_seconds(1000);
  EXPECT_EQ(get_directive("a").retentions_size(), 0);
  restart_on_store(store_);
  reconnect_workers({"a"});
  advance_seconds(1000);
  EXPECT_EQ(get_directive("a").retentions_size(), 0);
  start_workers({"b"});
  EXPECT_EQ(get_directive("a").retentions_size(), 1);
}

TEST_F(RolledBackJobTest, OldStoreWithEvictedTombstonesDeletesNoLaterJob) {
  restart_on_store(store_without_job_);
  change_record(state_).set_evicted_sequence_number(1000);
  start_workers({"a", "b"});
  advance_seconds(1000);
  EXPECT_EQ(get_directive("a").retentions_size(), 0);
  adopt_later_copy();
  reconnect_workers({"a", "b"});
  EXPECT_EQ(get_saved_step(get_job()), 10);
}

TEST_F(RollbackGuardTest, HolderThatRestartedUnderTheGuardStaysRestartedForTheNextLeader) {
  start_machines(3);
  for (int term = 0; term < 2; ++term) {
    restart_on_store(store_);
    term == 0 ? start_workers({"a", "b"}) : reconnect_workers({"a", "b"});
    advance_seconds(11);
    EXPECT_TRUE(state_.rollback_guard.is_active);
  }
}

TEST_F(RunningJobTest, FilesOfADeletedJobAreDeletedAfterTheEvictionOfItsTombstone) {
  save_checkpoint(10);
  lose_worker("b");
  finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");
  delete_job(state_, kJobId);
  for (int index = 0; state_.tombstones.contains(kJobId); ++index) {
    state_.jobs[std::to_string(index)];
    delete_job(state_, std::to_string(index));
  }
  start_workers({"b"});
  EXPECT_TRUE(get_directive("b").retentions().at(0).is_deleted());
}

class UpgradedStoreTest : public RunningJobTest {
 protected:
  // Removes what release 0.3.0 did not write.
  void load_earlier_store(std::map<std::string, Bytes> store) {
    store_ = std::move(store);
    store_.erase("header");
    store_.erase("header-checksum");
    store_.erase("versions");
    store_["machines"] = "";
    start_term(/*is_store_continuous=*/false);
  }

  void restore_earlier_worker_files() {
    for (auto& [name, heartbeat] : heartbeats_) {
      heartbeat.clear_metadata_status();
      heartbeat.mutable_metadata_status()->mutable_holder_list()->set_cluster_id("test");
    }
  }

  void upgrade_on_store(std::map<std::string, Bytes> store) {
    restore_earlier_worker_files();
    load_earlier_store(std::move(store));
    start_workers({"a", "b"});
    advance_seconds(11);
  }

  // Upgrades without worker "c", which starts once the store has evicted the tombstones up to
  // `evicted_sequence_number`. It has a manifest of a job that the store lacks.
  void start_late_worker(uint64_t evicted_sequence_number, uint64_t submission_sequence_number) {
    heartbeats_["c"];
    upgrade_on_store(store_);
    change_record(state_).set_evicted_sequence_number(evicted_sequence_number);
    edit_stored_job("c").set_job_id("unknown-job");
    edit_stored_job("c").set_manifest_step(20);
    edit_stored_job("c").set_submission_sequence_number(submission_sequence_number);
    start_workers({"c"});
  }
};

TEST_F(UpgradedStoreTest, StoreThatLacksASavedStepOrItsJobIsNotServed) {
  const auto store_without_step = store_;
  auto store_without_job = store_;
  store_without_job.erase("jobs/job");
  save_checkpoint(10);
  const auto latest_store = store_;
  for (const auto& store : {store_without_step, store_without_job}) {
    upgrade_on_store(store);
    EXPECT_EQ(get_directive("a").retentions_size(), 0);
    expect_active_guard(state_, "manifests of jobs [job]");
  }
  upgrade_on_store(latest_store);
  EXPECT_FALSE(state_.rollback_guard.is_active);
}

TEST_F(UpgradedStoreTest, StoreThatLacksAGenerationIsNotServed) {
  edit_stored_job("a").set_highest_generation(get_job().record.generation() + 1);
  upgrade_on_store(store_);
  expect_active_guard(state_, "manifests of jobs [job]");
}

TEST_F(UpgradedStoreTest, LateWorkerWithALaterManifestKeepsItsFiles) {
  save_checkpoint(10);
  heartbeats_["c"];
  upgrade_on_store(store_);
  ASSERT_FALSE(state_.rollback_guard.is_active);
  edit_stored_job("c").set_manifest_step(20);
  start_workers({"c"});
  EXPECT_EQ(get_directive("c").retentions_size(), 0);
  expect_active_guard(state_, "manifests of jobs [job]");
}

TEST_F(UpgradedStoreTest, LateWorkerWithAJobWhoseTombstoneWasEvictedHaltsNothing) {
  start_late_worker(/*evicted_sequence_number=*/1, /*submission_sequence_number=*/0);
  EXPECT_FALSE(state_.rollback_guard.is_active);
}

TEST_F(UpgradedStoreTest, LateWorkerKeepsAnUnknownJobThatFollowsEveryEvictedTombstone) {
  start_late_worker(/*evicted_sequence_number=*/20'000, /*submission_sequence_number=*/40'000);
  EXPECT_EQ(get_directive("c").retentions_size(), 0);
  expect_active_guard(state_, "manifests of jobs [unknown-job]");
}

TEST_F(UpgradedStoreTest, LateWorkerKeepsAJobOfTheLostStoreAfterLaterTombstonesWereEvicted) {
  start_late_worker(/*evicted_sequence_number=*/50'000, state_.record.sequence_number() + 1);
  EXPECT_EQ(get_directive("c").retentions_size(), 0);
  expect_active_guard(state_, "manifests of jobs [unknown-job]");
}

TEST_F(UpgradedStoreTest, LateWorkerDeletesTheLastJobBeforeTheUpgradeAfterItsTombstoneWasEvicted) {
  start_late_worker(/*evicted_sequence_number=*/50'000, state_.record.sequence_number());
  EXPECT_TRUE(get_directive("c").retentions().at(0).is_deleted());
}

// Expected to fail (docs/known-issues.md): the job equals one that was deleted.
TEST_F(UpgradedStoreTest, LateWorkerKeepsAJobWhoseSequenceNumberTheRestoredStoreReusedBeforeTheUpgrade) {
  change_record(state_).set_sequence_number(45'000);
  commit_changes();
  start_late_worker(/*evicted_sequence_number=*/50'000, /*submission_sequence_number=*/40'000);
  const proto::Directive directive = get_directive("c");
  const bool is_deleted = std::ranges::any_of(directive.retentions(),
                                              [](const auto& retention) { return retention.is_deleted(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_deleted), "is_deleted");
}

TEST_F(UpgradedStoreTest, HistoryThatBeganEmptyReplacesNeitherTheStoreNorAList) {
  const auto earlier_store = std::exchange(store_, {});
  restore_earlier_worker_files();
  start_term(/*is_store_continuous=*/false);
  start_workers({"x", "y"});
  ASSERT_FALSE(state_.rollback_guard.is_active);
  start_workers({"a"});
  expect_active_guard(state_, "machines [a] (workers [a]) hold confirmed");

  load_earlier_store(earlier_store);
  start_workers({"x", "y", "a", "b"});
  advance_seconds(11);
  EXPECT_FALSE(state_.rollback_guard.is_active);
  EXPECT_TRUE(state_.jobs.contains(kJobId));
}

TEST_F(UpgradedStoreTest, StoreWithEvictedTombstonesDeletesNoJobThatItLacks) {
  change_record(state_).set_evicted_sequence_number(1);
  commit_changes();
  auto store_without_job = store_;
  store_without_job.erase("jobs/job");
  save_checkpoint(10);
  upgrade_on_store(store_without_job);
  EXPECT_EQ(get_directive("a").retentions_size(), 0);
  EXPECT_THAT(describe_rollback_guard(state_), HasSubstr("manifests of jobs [job]"));
}

TEST_F(RunningJobTest, FilesOfAnAbandonedHistoryAreDeletedAndItsGenerationIsNotReused) {
  save_checkpoint(10);
  start_workers({"c"});
  edit_stored_job("c").set_manifest_step(20);
  edit_stored_job("c").set_highest_generation(7);
  send_heartbeat("c");
  EXPECT_TRUE(get_directive("c").retentions().at(0).is_deleted());
  EXPECT_EQ(get_job().record.generation(), 8);
  // Step 20 may now be the only checkpoint.
  lose_worker("a");
  lose_worker("b");
  EXPECT_EQ(get_directive("c").retentions_size(), 0);
}

}  // namespace
}  // namespace halograph
