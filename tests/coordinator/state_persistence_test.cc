// What the leader writes to the metadata store, and what the next leader reads.
#include <gmock/gmock.h>

#include <ranges>

#include "coordinator/leader/checkpoint_commit.h"
#include "tests/coordinator/leader_fixture.h"
#include "tests/support/error_matchers.h"
#include "training/model_state.h"

namespace halograph {
namespace {

using testing::Contains;
using testing::Key;
using testing::Not;
using testing::StartsWith;

constexpr int kShardCount = 40'000;
constexpr int kHistoryPieceCount = 122;

// A job on workers "a" and "b" with a large partition map, the longest history and a full event log.
class StatePersistenceTest : public LeaderTest {
 protected:
  StatePersistenceTest() {
    start_workers({"a", "b"});
    submit_job(2);
    change_record_in_memory(get_job()).mutable_layout()->mutable_partition_map()->clear_shard_partitions();
    change_record_in_memory(get_job())
        .mutable_layout()
        ->mutable_partition_map()
        ->mutable_shard_partitions()
        ->Resize(kShardCount, 1);
    save_checkpoints(250);
  }

  void save_checkpoints(int checkpoint_count) {
    for (int index = 0; index < checkpoint_count; ++index) {
      proto::Manifest manifest;
      manifest.set_job_id(kJobId);
      manifest.set_step(kHistoryPieceCount + ++checkpoint_count_);
      manifest.set_generation(1);
      *manifest.mutable_partition_map() = get_job().record.layout().partition_map();
      manifest.set_config_json(get_job().record.config_json());
      *manifest.add_pieces() = encode_piece(std::string(kModelPieceName), manifest.step(), 1, "").piece;
      for (Step step = 1; step <= kHistoryPieceCount; ++step) {
        *manifest.add_pieces() = encode_piece(get_history_piece_name(step), step, 1, "").piece;
      }
      commit_manifest(state_, get_job(), manifest);
      commit_changes();
      for (const char* name : {"a", "b"}) {
        edit_stored_job(name).clear_pieces();
        *edit_stored_job(name).add_pieces() = manifest.pieces(0);
        store_ordered_manifest(name);
      }
      ASSERT_TRUE(is_manifest_saved(get_job()));
    }
  }

  int checkpoint_count_ = 0;
};

// etcd keeps thousands of transactions in memory.
TEST_F(StatePersistenceTest, CheckpointRewritesNeitherPartitionMapNorHistoryNorEvents) {
  written_byte_count_ = 0;
  save_checkpoints(100);
  EXPECT_LT(written_byte_count_ / 100, 3000);
}

TEST_F(StatePersistenceTest, NextLeaderReadsTheSameRecordAndManifest) {
  const Bytes record = serialize_message(get_job().record);
  const Bytes manifest = serialize_message(get_job().manifest.value());
  start_term();
  EXPECT_EQ(serialize_message(get_job().record), record);
  EXPECT_EQ(serialize_message(get_job().manifest.value()), manifest);
}

TEST_F(StatePersistenceTest, UnsavedManifestKeepsTheSegmentsOfTheSavedOne) {
  proto::Manifest manifest = get_job().manifest.value();
  manifest.set_step(manifest.step() + 1);
  manifest.mutable_partition_map()->set_shard_partitions(0, 0);
  commit_manifest(state_, get_job(), manifest);
  commit_changes();
  start_term();
  EXPECT_EQ(get_job().manifest.value().partition_map().shard_partitions(0), 0);
  EXPECT_EQ(get_job().previous_manifest.value().partition_map().shard_partitions(0), 1);
}

TEST_F(StatePersistenceTest, NoSegmentOutlivesItsUseAcrossLeaders) {
  const size_t key_count = store_.size();
  start_term();
  send_heartbeat("a");
  send_heartbeat("b");
  save_checkpoints(100);
  EXPECT_EQ(store_.size(), key_count);

  finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "cancelled");
  commit_changes();
  delete_job(state_, kJobId);
  commit_changes();
  for (const char* prefix : {"jobs/", "manifests/", "segments/"}) {
    EXPECT_THAT(store_, Not(Contains(Key(StartsWith(prefix)))));
  }
}

TEST_F(StatePersistenceTest, MissingSegmentIsReported) {
  store_.erase(store_.lower_bound("segments/"));
  EXPECT_THAT([&] { start_term(); }, throws_error(ErrorCode::kCorruption, "missing key segments/job/"));
}

TEST_F(LeaderTest, DatasetDescriptionIsStoredOnceForAsLongAsAJobUsesIt) {
  const std::string info(100'000, 'x');
  const auto count_stored_infos = [&] { return std::ranges::count(store_ | std::views::values, info); };
  start_workers({"a", "b"});
  for (const char* job_id : {"first", "second"}) {
    submit_job(3, {}, job_id);
    set_dataset_info(state_, state_.jobs.at(job_id), info);
    finish_job(state_, state_.jobs.at(job_id), proto::JobRecord::CANCELLED, "");
  }
  commit_changes();
  EXPECT_LT(written_byte_count_, 2 * info.size());
  delete_job(state_, "first");
  commit_changes();
  start_term();
  EXPECT_EQ(get_dataset_info(state_, state_.jobs.at("second")), info);
  auto store_without_job = store_;
  delete_job(state_, "second");
  commit_changes();
  EXPECT_EQ(count_stored_infos(), 0);

  store_ = std::move(store_without_job);
  store_.erase("jobs/second");
  ASSERT_EQ(count_stored_infos(), 1);
  start_term();
  EXPECT_EQ(count_stored_infos(), 0);
}

class MockStore : public MetadataStore {
 public:
  MOCK_METHOD(std::optional<Leadership>, get_leadership, (), (override));
  MOCK_METHOD(void, resign_leadership, (uint64_t), (override));
  MOCK_METHOD(void, suspend_campaigns, (Duration), (override));
  MOCK_METHOD(bool, confirm_leadership, (uint64_t), (override));
  MOCK_METHOD((std::map<std::string, Bytes>), read_prefix, (const std::string&), (override));
  MOCK_METHOD(bool, commit_writes, (uint64_t, const std::vector<MetadataWrite>&), (override));
};

TEST_F(RunningJobTest, DamagedHolderListIsNotCopiedFromTheStore) {
  MockStore store;
  EXPECT_CALL(store, read_prefix).WillRepeatedly(testing::ReturnPointee(&store_));
  EXPECT_EQ(read_metadata_header(store).holders_size(), 2);
  store_.at("header").back() ^= 1;
  EXPECT_THROW(read_metadata_header(store), Error);
}

}  // namespace
}  // namespace halograph
