// The first generation's checkpoint is never committed, so only the survivors' memory has its step.
#include "tests/worker/worker_fixture.h"

namespace halograph {
namespace {

class SurvivorCheckpointTest : public WorkerFixture {
 protected:
  static constexpr Step kLastStep = 17;

  SurvivorCheckpointTest() { start_workers(); }

  void replace_member_with_spare(PartitionId partition) {
    nodes_[std::exchange(members_[partition], kSpareIndex)].worker.reset();
  }

  void remove_last_member() {
    nodes_[members_.back()].worker.reset();
    members_.pop_back();
  }

  proto::Manifest wait_for_survivor_manifest() {
    proto::Manifest manifest = wait_for_manifest(kLastStep);
    EXPECT_THAT(manifest.pieces(), testing::ElementsAre(testing::Property(&proto::Piece::name, "model")));
    for (const size_t index : members_) {
      EXPECT_EQ(get_heartbeat(index).run().phase(), proto::RunReport::LOADING);
      EXPECT_EQ(get_heartbeat(index).run().step(), kLastStep);
    }
    return manifest;
  }

  proto::ModelState commit_and_finish() {
    update_directives([](proto::Directive& directive) { directive.set_saved_step(kLastStep); });
    proto::ModelState state = wait_for_final_model();
    EXPECT_EQ(state.optimizer_step_count(), config_.steps);
    EXPECT_EQ(state.history(kLastStep - 1).generation(), 1);
    EXPECT_EQ(state.history(kLastStep).generation(), generation_);
    EXPECT_EQ(state.history(kLastStep).max_staleness(), 0);
    return state;
  }
};

TEST_F(SurvivorCheckpointTest, AJobWithoutCachesRepeatsNoStepAndKeepsItsWeights) {
  config_.synchronous_steps = 30;
  const Bytes reference_weights = compute_reference_weights();
  run_until_checkpoint(kLastStep);
  replace_member_with_spare(0);
  start_generation();
  wait_for_survivor_manifest();
  EXPECT_TRUE(commit_and_finish().weights() == reference_weights);
  EXPECT_FALSE(get_heartbeat(kSpareIndex).run().rebuilt_caches());
}

TEST_F(SurvivorCheckpointTest, AJobThatKeepsItsCachesAndMapReturnsToTheSavedStep) {
  const Bytes reference_weights = compute_reference_weights();
  run_until_checkpoint(kLastStep);
  replace_member_with_spare(0);
  start_generation();
  const proto::ModelState state = wait_for_final_model();
  EXPECT_EQ(state.history(0).generation(), 2);
  EXPECT_TRUE(state.weights() == reference_weights);
}

TEST_F(SurvivorCheckpointTest, ASecondFaultBeforeTheCommitLosesNoStep) {
  run_until_checkpoint(kLastStep);
  remove_last_member();
  start_generation();
  wait_for_survivor_manifest();
  replace_member_with_spare(0);
  start_generation();
  wait_for_survivor_manifest();
  EXPECT_TRUE(commit_and_finish().has_numerical_change());
}

TEST_F(SurvivorCheckpointTest, ASecondFaultAfterTheCommitRestoresIt) {
  run_until_checkpoint(kLastStep);
  remove_last_member();
  start_generation();
  const proto::Manifest manifest = wait_for_survivor_manifest();
  replace_member_with_spare(0);
  start_generation(manifest);
  commit_and_finish();
  EXPECT_TRUE(get_heartbeat(kSpareIndex).run().rebuilt_caches());
}

TEST_F(SurvivorCheckpointTest, AJobWhoseSavedStepHasNoUsableCachesRepeatsNoStepOnItsMap) {
  constexpr Step kSavedStep = 5;
  proto::Manifest manifest = run_until_checkpoint(kSavedStep);
  manifest.clear_partition_map();
  pause_step_ = kLastStep;
  start_generation(manifest);
  wait_for_manifest(std::exchange(pause_step_, 0));
  replace_member_with_spare(0);
  start_generation(manifest);
  wait_for_survivor_manifest();
}

TEST_F(SurvivorCheckpointTest, AStaleJobReturnsToASavedFreshStepWithoutCachesAndKeepsItsWeights) {
  config_.synchronous_steps = 10;
  const Bytes reference_weights = compute_reference_weights();
  proto::Manifest manifest = run_until_checkpoint(5);
  auto& pieces = *manifest.mutable_pieces();
  pieces.erase(std::remove_if(pieces.begin(), pieces.end(), is_cache_piece), pieces.end());
  pause_step_ = kLastStep;
  start_generation(manifest);
  wait_for_manifest(std::exchange(pause_step_, 0));
  replace_member_with_spare(0);
  start_generation(manifest);
  EXPECT_TRUE(wait_for_final_model().weights() == reference_weights);
}

TEST_F(SurvivorCheckpointTest, StepsWithOtherSettingsAreDiscarded) {
  run_until_checkpoint(kLastStep);
  remove_last_member();
  config_.learning_rate = 0.003;
  start_generation();
  EXPECT_EQ(wait_for_final_model().history(0).generation(), 2);
}

}  // namespace
}  // namespace halograph
