#include "tests/worker/worker_fixture.h"

namespace halograph {
namespace {

using testing::HasSubstr;

class WorkerRecoveryTest : public WorkerFixture {
 protected:
  WorkerRecoveryTest() {
    start_workers();
    reference_weights_ = compute_reference_weights();
  }

  void expect_reference_result() {
    const proto::ModelState state = wait_for_final_model();
    EXPECT_TRUE(state.weights() == reference_weights_);
    EXPECT_EQ(state.optimizer_step_count(), config_.steps);
    ASSERT_EQ(state.history_size(), config_.steps);
    for (int index = 0; index < state.history_size(); ++index) {
      EXPECT_EQ(state.history(index).step(), index + 1);
      EXPECT_LE(state.history(index).max_staleness(), config_.staleness);
    }
    EXPECT_FALSE(get_heartbeat(members_[0]).run().rebuilt_caches());
  }

  void order_prefetch_by_spare() {
    members_[1] = kSpareIndex;
    proto::Assignment upcoming = make_assignment(1);
    upcoming.set_generation(generation_ + 1);
    leader_->update_directive(get_name(kSpareIndex), [&](proto::Directive& directive) {
      *directive.mutable_upcoming_assignment() = upcoming;
    });
  }

  void damage_piece(size_t index, const proto::Piece& piece) {
    nodes_[index].file_system.overwrite_file(get_job_path() / get_piece_file_name(piece),
                                             Bytes(piece.byte_count(), 'x'));
  }

  proto::RunReport wait_for_failure(size_t index) const {
    EXPECT_TRUE(wait_until([&] {
      const proto::RunReport report = get_heartbeat(index).run();
      return report.generation() == generation_ && report.phase() == proto::RunReport::FAILED;
    }));
    return get_heartbeat(index).run();
  }

  Bytes reference_weights_;
};

TEST_F(WorkerRecoveryTest, SurvivorsKeepTheirGraphAndReachTheSameWeights) {
  start_generation(run_until_checkpoint(17));
  expect_reference_result();
  EXPECT_EQ(dataset_open_count_, kMemberCount);
}

TEST_F(WorkerRecoveryTest, ResumesAfterEveryMachineLosesPower) {
  const proto::Manifest manifest = run_until_checkpoint(17);
  for (WorkerNode& node : nodes_) {
    node.worker.reset();
  }
  update_directives([](proto::Directive& directive) { directive.Clear(); });
  start_workers();
  start_generation(manifest);
  expect_reference_result();
}

TEST_F(WorkerRecoveryTest, ASpareRestoresFromTheSecondReplica) {
  const proto::Manifest manifest = run_until_checkpoint(17);
  nodes_[1].worker.reset();
  members_[1] = kSpareIndex;
  start_generation(manifest);
  expect_reference_result();
  EXPECT_EQ(dataset_open_count_, kMemberCount + 1) << "only the spare loads its shards";
}

TEST_F(WorkerRecoveryTest, DamagedLocalPiecesAreReplacedByTheirReplicas) {
  const proto::Manifest manifest = run_until_checkpoint(17);
  damage_piece(1, *find_piece(manifest, "cache-1"));
  damage_piece(1, *find_piece(manifest, "model"));
  damage_piece(2, *find_piece(manifest, "model"));
  start_generation(manifest);
  expect_reference_result();
}

TEST_F(WorkerRecoveryTest, RebuildsCachesOnlyWhenTheLeaderOmitsTheLostPiece) {
  proto::Manifest manifest = run_until_checkpoint(17);
  const proto::Piece lost_piece = *find_piece(manifest, "cache-1");
  damage_piece(1, lost_piece);
  damage_piece(2, lost_piece);
  start_generation(manifest);
  const proto::RunReport failure = wait_for_failure(1);
  EXPECT_THAT(failure.error(), HasSubstr("restore piece cache-1 of step 17"));
  EXPECT_FALSE(failure.is_error_permanent());

  manifest.mutable_pieces()->erase(std::ranges::find(manifest.pieces(), "cache-1", &proto::Piece::name));
  start_generation(manifest);
  EXPECT_EQ(wait_for_final_model().history_size(), config_.steps);
  EXPECT_TRUE(get_heartbeat(0).run().rebuilt_caches());
}

TEST_F(WorkerRecoveryTest, ExtendingAFinishedJobEqualsTheLongerJob) {
  const Step total_steps = std::exchange(config_.steps, 23);
  start_generation();
  const proto::Manifest manifest = wait_for_manifest(23);
  config_.steps = total_steps;
  start_generation(manifest);
  expect_reference_result();
}

TEST_F(WorkerRecoveryTest, ARunRestoredAtItsLastStepSendsAFinalReceipt) {
  start_generation();
  start_generation(wait_for_manifest(config_.steps));
  expect_reference_result();
}

// A model that computes its first halo rows sends both directions in one frame.
enum class HeldFrames : uint8_t { kEmbeddings, kGradients, kBoth };

// The parameters are the sender, the receiver's distance from it, and the frames.
class HeldFramesTest : public WorkerRecoveryTest,
                       public testing::WithParamInterface<std::tuple<PartitionId, PartitionId, HeldFrames>> {
};

INSTANTIATE_TEST_SUITE_P(EveryStream, HeldFramesTest,
                         testing::Combine(testing::Values(0, 1, 2), testing::Values(1, 2),
                                          testing::Values(HeldFrames::kEmbeddings, HeldFrames::kGradients,
                                                          HeldFrames::kBoth)));

TEST_P(HeldFramesTest, AReaderWaitsAndReachesTheSameWeights) {
  const auto [sender, distance, frames] = GetParam();
  const bool has_gradients = frames == HeldFrames::kGradients;
  config_.input_projection = frames != HeldFrames::kBoth;
  reference_weights_ = compute_reference_weights();
  run_until_checkpoint(12);
  gate_.close_gate({sender, static_cast<PartitionId>((sender + distance) % kMemberCount), has_gradients});
  update_directives([](proto::Directive& directive) { directive.set_pause_at_checkpoint(false); });
  ASSERT_TRUE(wait_for_reports([](const proto::RunReport& report) { return report.step() > 12; }));
  ASSERT_TRUE(wait_until([&] { return gate_.get_held_frame_count() > 0; }));
  get_system_runtime().sleep_for(std::chrono::milliseconds(500));

  for (const size_t index : members_) {
    EXPECT_LE(get_heartbeat(index).run().step(), 12 + config_.staleness);
    EXPECT_LE(get_heartbeat(index).run().max_staleness(), config_.staleness);
  }
  update_directives([](proto::Directive& directive) { directive.set_saved_step(12); });
  gate_.open_gate();
  expect_reference_result();
}

TEST_F(WorkerRecoveryTest, ARestartedWorkerDoesNotRejoinItsGeneration) {
  run_until_checkpoint(17);
  start_worker(1);
  EXPECT_THAT(wait_for_failure(1).error(), HasSubstr("already seen generation 1"));
}

TEST_F(WorkerRecoveryTest, RefusesToRestoreAStepBelowAStoredManifest) {
  const proto::Manifest old_manifest = run_until_checkpoint(10);
  pause_step_ = 20;
  start_generation(old_manifest);
  const proto::Manifest manifest = wait_for_manifest(20);
  leader_->update_directive(get_name(1),
                            [&](proto::Directive& directive) { *directive.add_manifests() = manifest; });
  ASSERT_TRUE(wait_until([&] { return get_heartbeat(1).stored_jobs(0).manifest_step() == 20; }));

  start_generation(old_manifest);
  EXPECT_THAT(wait_for_failure(1).error(), HasSubstr("step 20 was saved"));
}

TEST_F(WorkerRecoveryTest, ReportsTheSummaryOfItsSnapshot) {
  const proto::Manifest manifest = run_until_checkpoint(17);
  const proto::RunReport report = get_heartbeat(members_[0]).run();
  start_generation(manifest);
  EXPECT_EQ(report.snapshot_step(), manifest.step());
  EXPECT_EQ(report.snapshot_summary().loss(),
            wait_for_final_model().history(static_cast<int>(manifest.step()) - 1).loss());
}

TEST_F(WorkerRecoveryTest, AFailedRunLeavesTheWorkerUsable) {
  run_open_hook_ = [] { throw std::bad_alloc(); };
  start_generation();
  for (const size_t index : members_) {
    EXPECT_THAT(wait_for_failure(index).error(), HasSubstr("out of memory"));
  }
  run_open_hook_ = [] { throw_error(ErrorCode::kCorruption, "a block has a wrong checksum"); };
  start_generation();
  for (const size_t index : members_) {
    EXPECT_TRUE(wait_for_failure(index).is_dataset_damaged());
    EXPECT_FALSE(wait_for_failure(index).is_error_permanent());
  }
  run_open_hook_ = [] {};
  start_generation();
  expect_reference_result();
}

// Their memory is not reserved before the running generation has ended.
TEST_F(WorkerRecoveryTest, SpareKeepsNoShardsThatItReadAheadOfAMove) {
  const proto::Manifest manifest = run_until_checkpoint(17);
  order_prefetch_by_spare();
  ASSERT_TRUE(
      wait_until([&] { return get_heartbeat(kSpareIndex).prepared_generation() == generation_ + 1; }));
  dataset_open_count_ = 0;
  start_generation(manifest);
  expect_reference_result();
  EXPECT_EQ(dataset_open_count_, 1);
}

TEST_F(WorkerRecoveryTest, LoadsAfterAnUnfinishedPrefetchOfItsShards) {
  const proto::Manifest manifest = run_until_checkpoint(17);
  dataset_open_count_ = 0;
  run_open_hook_ = [this] {
    EXPECT_TRUE(wait_until([&] { return get_heartbeat(kSpareIndex).run().opened_connection_count() > 0; }));
  };
  order_prefetch_by_spare();
  ASSERT_TRUE(wait_until([&] { return dataset_open_count_ == 1; }));
  start_generation(manifest);
  expect_reference_result();
  EXPECT_EQ(dataset_open_count_, 2);
}

}  // namespace
}  // namespace halograph
