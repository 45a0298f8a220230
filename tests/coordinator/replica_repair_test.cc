// The targets of copies, and of repeated attempts.
#include <gmock/gmock.h>

#include "checkpoint/manifest.h"
#include "coordinator/leader/replica_status.h"
#include "tests/coordinator/replica_fixture.h"

namespace halograph {
namespace {

TEST_F(RetainedCheckpointTest, RepairTriesAWorkerOfAnotherJobIfTheIdleOneCannotCopy) {
  lose_worker("a");
  state_.workers.at("b").job_id = state_.workers.at("c").job_id = kJobId;
  submit_job(1, {.steps = 100}, "other-job");
  state_.workers.at("b").job_id = state_.workers.at("c").job_id = "";
  ASSERT_EQ(state_.workers.at("d").job_id, "other-job");
  advance_seconds(1);
  EXPECT_EQ(std::ranges::count_if(get_directive("d").copy_orders(), is_cache_piece, &proto::CopyOrder::piece),
            0);

  for (int second = 0; second < 3600; ++second) {
    advance_seconds(1);
    const proto::Directive directive = get_directive("d");
    for (const proto::CopyOrder& order : directive.copy_orders()) {
      store_piece("d", order.piece());
    }
  }

  EXPECT_THAT(list_replicated_steps({"b", "d"}), testing::ElementsAre(10, 20));
}

TEST_F(RetainedCheckpointTest, GrowingClusterBringsEachModelAndTheManifestToFiveMachines) {
  execute_orders();
  start_workers({"e", "f"});
  execute_orders();
  for (const proto::Piece& piece : pieces_) {
    EXPECT_THAT(state_.replicas.get_piece_holders(kJobId, piece).size(),
                testing::Conditional(is_cache_piece(piece), 2, testing::Ge(5)));
  }
  EXPECT_GE(state_.replicas.get_manifest_holders(*get_job().manifest).size(), 5);
  EXPECT_THAT(state_.repair_job_ids, testing::IsEmpty());
}

TEST_F(RetainedCheckpointTest, RepairLeavesTheReserveFreeAndContinuesOnceThereIsSpace) {
  const auto set_free_bytes = [&](const std::string& name, uint64_t free_bytes) {
    heartbeats_.at(name).mutable_disk_space()->set_capacity_bytes(4000);
    heartbeats_.at(name).mutable_disk_space()->set_free_bytes(free_bytes);
  };
  set_free_bytes("c", 1000);
  set_free_bytes("d", 500);
  lose_worker("a");
  execute_orders();
  EXPECT_THAT(
      edit_stored_job("c").pieces(),
      testing::AllOf(testing::SizeIs(2), testing::Each(testing::Property(&proto::Piece::name, "model"))));
  EXPECT_THAT(edit_stored_job("d").pieces(), testing::IsEmpty());

  set_free_bytes("d", 2000);
  advance_seconds(1);
  EXPECT_EQ(get_directive("d").copy_orders().at(0).reserved_disk_bytes(), 500);
  execute_orders();
  EXPECT_THAT(list_replicated_steps({"b", "d"}), testing::ElementsAre(10, 20));
}

TEST_F(RetainedCheckpointTest, OnlyTheSecondReplicaOfAnIrreplaceableFileUsesTheWholeReserve) {
  const proto::Piece history =
      encode_piece(get_history_piece_name(1), 20, get_job().manifest->generation(), "records").piece;
  *get_job().manifest->add_pieces() = *pieces_.Add() = history;
  store_piece("b", history);
  for (const char* name : {"c", "d"}) {
    heartbeats_.at(name).mutable_disk_space()->set_capacity_bytes(4000);
    heartbeats_.at(name).mutable_disk_space()->set_free_bytes(400);
  }
  lose_worker("a");
  advance_seconds(1);
  for (const char* name : {"c", "d"}) {
    EXPECT_THAT(get_directive(name).copy_orders(),
                testing::Each(testing::Property(&proto::CopyOrder::reserved_disk_bytes, 0)));
  }
  execute_orders();
  for (const proto::Piece& piece : pieces_) {
    EXPECT_THAT(state_.replicas.get_piece_holders(kJobId, piece),
                testing::SizeIs(is_cache_piece(piece) ? 1 : 2))
        << piece.name();
  }
  EXPECT_GE(state_.replicas.get_manifest_holders(*get_job().manifest).size(), 2);
}

TEST_F(RetainedCheckpointTest, FurtherReplicasFollowOnceFullDisksHaveSpace) {
  for (const uint64_t free_bytes : {0, 2000}) {
    for (const char* name : {"c", "d"}) {
      heartbeats_.at(name).mutable_disk_space()->set_capacity_bytes(4000);
      heartbeats_.at(name).mutable_disk_space()->set_free_bytes(free_bytes);
    }
    execute_orders();
    EXPECT_THAT(state_.replicas.get_piece_holders(kJobId, *find_piece(*get_job().manifest, kModelPieceName)),
                testing::SizeIs(free_bytes == 0 ? 2 : 4));
  }
  EXPECT_THAT(state_.repair_backlog, testing::IsEmpty());
}

TEST_F(RunningJobTest, RepairOfFinishedJobsDoesNotDelayASave) {
  for (int index = 0; index < 20; ++index) {
    const std::string job_id = fmt::format("finished-{}", index);
    submit_job(2, {.steps = 1}, job_id);
    finish_job(state_, state_.jobs.at(job_id), proto::JobRecord::CANCELLED, "");
    state_.jobs.at(job_id).manifest.emplace().set_job_id(job_id);
  }
  store_piece("b", take_checkpoint("a", 10));
  store_piece("a", take_checkpoint("b", 10));
  advance_seconds(1);
  EXPECT_THAT(get_directive("a").manifests(),
              testing::AllOf(testing::SizeIs(8),
                             testing::Contains(testing::Property(&proto::Manifest::job_id, kJobId))));
}

TEST_F(RunningJobTest, PartitionZeroMayUseTheReserveForTheHistoryThatItArchives) {
  save_checkpoint(10);
  const proto::Piece history =
      encode_piece(get_history_piece_name(1), 10, get_job().record.generation(), "records").piece;
  *get_job().manifest->add_pieces() = history;
  store_piece("b", history);
  heartbeats_.at("a").mutable_disk_space()->set_capacity_bytes(4000);
  heartbeats_.at("a").mutable_disk_space()->set_free_bytes(400);
  advance_seconds(1);
  EXPECT_THAT(get_directive("a").copy_orders(),
              testing::ElementsAre(testing::Property(&proto::CopyOrder::reserved_disk_bytes, 0)));
}

TEST_F(LeaderTest, JobThatHasJustSavedRestartsWithoutOneRackAndWithOneOldDisk) {
  for (const auto& [rack, names] : {std::pair{"0", "ae"}, {"1", "bf"}, {"2", "cg"}, {"3", "dh"}}) {
    for (const char name : std::string_view(names)) {
      heartbeats_[std::string(1, name)].mutable_worker()->set_rack(rack);
    }
  }
  start_workers({"a", "b"});
  submit_job(2);
  start_workers({"c", "d", "e", "f", "g", "h"});
  advance_seconds(60);
  const proto::Heartbeat old_heartbeat = heartbeats_.at("b");
  store_piece("b", take_checkpoint("a", 10));
  store_piece("a", take_checkpoint("b", 10));
  for (const auto& [name, worker] : state_.workers) {
    if (!get_directive(name).manifests().empty()) {
      store_ordered_manifest(name);
    }
  }
  ASSERT_EQ(get_progress()["saved_step"], 10);

  // The power fails before any worker has executed a further order.
  start_term(/*is_store_continuous=*/false);
  heartbeats_.at("b") = old_heartbeat;
  start_workers({"b", "c", "d", "f", "g", "h"});
  advance_seconds(10);
  lose_worker("a");
  lose_worker("e");
  advance_seconds(600);

  EXPECT_EQ(get_progress()["state"], "recovering") << get_progress()["reason"];
  EXPECT_EQ(get_progress()["saved_step"], 10);
}

TEST_F(RunningJobTest, RepairLeavesRoomForTheNextSave) {
  save_checkpoint(10);
  auto& pieces = *edit_stored_job("a").mutable_pieces();
  const uint64_t piece_bytes = pieces.rbegin()->byte_count();
  pieces.RemoveLast();
  proto::DiskSpace& disk_space = *heartbeats_.at("a").mutable_disk_space();
  disk_space.set_capacity_bytes(4000);
  disk_space.set_free_bytes(1000 + 3 * piece_bytes - 1);
  advance_seconds(1);
  EXPECT_THAT(get_directive("a").copy_orders(), testing::IsEmpty());
  disk_space.set_free_bytes(1000 + 3 * piece_bytes);
  advance_seconds(1);
  EXPECT_THAT(get_directive("a").copy_orders(), testing::SizeIs(1));
}

TEST_F(LeaderTest, NewCheckpointsDoNotKeepARepairOnItsFirstTarget) {
  start_workers({"a", "b"});
  JobConfig config{.steps = 1000};
  config.keep_checkpoints = 100;
  submit_job(2, config);
  save_checkpoint(1);
  save_checkpoint(2);
  start_workers({"c", "d"});
  auto& pieces = *edit_stored_job("b").mutable_pieces();
  pieces.erase(pieces.begin());

  std::set<std::string> targets;
  for (Step step = 3; step < 80; ++step) {
    advance_seconds(5);
    for (const char* name : {"b", "c", "d"}) {
      if (!get_directive(name).copy_orders().empty()) {
        targets.insert(name);
      }
    }
    store_piece("b", take_checkpoint("a", step));
    store_piece("a", take_checkpoint("b", step));
    for (const char* name : {"a", "b", "c", "d"}) {
      if (!get_directive(name).manifests().empty()) {
        store_ordered_manifest(name);
      }
    }
    ASSERT_EQ(get_saved_step(get_job()), step);
  }

  EXPECT_GT(targets.size(), 1);
}

TEST_F(RetainedCheckpointTest, RollingRestartAddsNoReplicaOfTheWeights) {
  start_workers({"e", "f", "g", "h"});
  execute_orders();
  const proto::Piece model = *find_piece(*get_job().manifest, kModelPieceName);
  const Holders holders = state_.replicas.get_piece_holders(kJobId, model);
  const auto shut_down_worker = [&](const std::string& name) {
    heartbeats_.at(name).set_is_shutting_down(true);
    send_heartbeat(name);
    heartbeats_.at(name).set_is_shutting_down(false);
    lose_worker(name);
    advance_seconds(120);
    execute_orders();
  };
  for (const auto& [name, machine] : holders) {
    shut_down_worker(name);
    start_workers({name});
  }
  EXPECT_EQ(state_.replicas.get_piece_holders(kJobId, model), holders);

  shut_down_worker(holders.rbegin()->first);
  advance_seconds(600);
  execute_orders();
  EXPECT_GE(state_.replicas.get_piece_holders(kJobId, model).size(), holders.size());
}

TEST_F(RetainedCheckpointTest, CrashesAddNoReplicaOfTheWeights) {
  start_workers({"e", "f", "g", "h"});
  execute_orders();
  const proto::Piece model = *find_piece(*get_job().manifest, kModelPieceName);
  const Holders holders = state_.replicas.get_piece_holders(kJobId, model);
  for (const auto& [name, machine] : holders) {
    lose_worker(name);
    execute_orders();
    start_workers({name});
  }
  execute_orders();
  EXPECT_EQ(state_.replicas.get_piece_holders(kJobId, model).size(), holders.size());
}

TEST_F(RetainedCheckpointTest, CachesInOneOfTwoRacksAreUnderReplicated) {
  execute_orders();
  for (const auto& [name, rack] :
       {std::pair{"a", "first"}, {"b", "first"}, {"c", "second"}, {"d", "second"}}) {
    heartbeats_.at(name).mutable_worker()->set_rack(rack);
    start_workers({name});
  }
  EXPECT_FALSE(compute_replica_status(state_, get_job()).is_safe());
  execute_orders();
  EXPECT_TRUE(compute_replica_status(state_, get_job()).is_safe());
}

}  // namespace
}  // namespace halograph
