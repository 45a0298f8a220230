// Read errors lose no file and count as no replica, and failed deletions are repeated.
#include <climits>

#include "checkpoint/manifest.h"
#include "checkpoint/store_maintainer.h"
#include "common/files.h"
#include "tests/checkpoint/faulty_file_system.h"
#include "tests/checkpoint/storage_fixture.h"

namespace halograph {
namespace {

class DiskErrorTest : public StorageFixture {
 protected:
  DiskErrorTest() {
    store_.store_piece(kJobId, cache_);
    retention_.set_job_id(kJobId);
    retention_.set_saved_step(20);
  }

  int count_reported_pieces() const { return store_.get_inventory().at(0).pieces_size(); }

  FaultyFileSystem file_system_;
  ReplicaStore store_{file_system_, "worker", [] {}};
  proto::Retention retention_;
};

// A directory opens as a file does, and its read fails.
TEST(SystemReadErrorTest, IsNotReportedAsCorruption) {
  const TemporaryDirectory directory;
  write_file_atomically(directory.get_path() / "entry", "");
  EXPECT_THAT([&] { get_system_file_system().read_range(directory.get_path(), 0, 1); },
              throws_error(ErrorCode::kIo, "read"));
}

TEST_F(DiskErrorTest, OneFailedReadIsRepeated) {
  file_system_.read_error_count = 1;
  EXPECT_TRUE(store_.read_payload(kJobId, cache_.piece) == cache_.payload);
  EXPECT_EQ(count_reported_pieces(), 1);
}

TEST_F(DiskErrorTest, UnreadablePieceIsNoReplicaUntilTheDiskRecovers) {
  file_system_.read_error_count = INT_MAX;
  const StoreMaintainer maintainer(*local_.network, runtime_, store_, kResponseTimeout);
  ASSERT_TRUE(wait_until([&] { return count_reported_pieces() == 0; }));
  EXPECT_EQ(store_.get_inventory().at(0).unreadable_pieces_size(), 1);
  file_system_.read_error_count = 0;
  EXPECT_TRUE(wait_until([&] { return count_reported_pieces() == 1; }));
}

TEST_F(DiskErrorTest, RetentionDeletesAnUnreadablePiece) {
  file_system_.read_error_count = INT_MAX;
  EXPECT_THROW(store_.verify_checksum(kJobId, cache_.piece), Error);
  store_.apply_retention(retention_);
  EXPECT_EQ(file_system_.get_used_byte_count(), 0);
}

TEST_F(DiskErrorTest, FailedDeletionIsRepeated) {
  file_system_.before_removal = [is_first = true](const std::filesystem::path& /*path*/) mutable {
    if (std::exchange(is_first, false)) {
      throw Error(ErrorCode::kIo, "unlink: Input/output error");
    }
  };
  store_.take_unflushed_job_ids();
  store_.apply_retention(retention_);
  ASSERT_GT(file_system_.get_used_byte_count(), 0);
  ASSERT_TRUE(store_.take_unflushed_job_ids().contains(kJobId));
  store_.flush_metadata(kJobId);
  EXPECT_EQ(file_system_.get_used_byte_count(), 0);
}

TEST_F(DiskErrorTest, AbandonedCopyDoesNotCancelThePendingDeletionOfItsPiece) {
  *retention_.add_surplus_pieces() = cache_.piece;
  store_.withdraw_released_files(retention_);
  store_.create_writer(kJobId, cache_.piece).reset();
  store_.flush_metadata(kJobId);
  EXPECT_EQ(file_system_.get_used_byte_count(), 0);
}

// Reads return the intact cached pages until those are evicted.
TEST_F(DiskErrorTest, VerificationsFindDamageBehindThePageCache) {
  file_system_.before_eviction = [&](const std::filesystem::path& path) {
    Bytes contents = get_file_contents(cache_);
    contents.back() ^= 1;
    file_system_.overwrite_file(path, contents);
  };
  EXPECT_THAT([&] { store_.scrub_piece(kJobId, cache_.piece, [](uint64_t /*byte_count*/) {}); },
              throws_error(ErrorCode::kNotFound, "damaged"));
  store_.store_piece(kJobId, cache_);
  EXPECT_THAT([&] { store_.verify_checksum(kJobId, cache_.piece); },
              throws_error(ErrorCode::kNotFound, "damaged"));
}

TEST_F(DiskErrorTest, UnreadableDirectoryOrInodeHidesOnlyItsOwnPiecesUntilItRecovers) {
  const EncodedPiece model = make_piece("model", 10, 1, 100);
  store_.store_piece(kJobId, model);
  store_.store_piece("other", model);
  const std::filesystem::path cache_path = "worker" / get_piece_path(kJobId, cache_.piece);
  for (const std::filesystem::path& damaged_path : {cache_path, cache_path.parent_path()}) {
    file_system_.before_lookup = [&](const std::filesystem::path& path) {
      if (path == damaged_path) {
        throw Error(ErrorCode::kIo, "Bad message");
      }
    };
    ReplicaStore store(file_system_, "worker", [] {});
    EXPECT_TRUE(store.has_piece("other", model.piece));
    EXPECT_EQ(store.has_piece(kJobId, model.piece), damaged_path == cache_path);
    EXPECT_FALSE(store.has_piece(kJobId, cache_.piece));
    file_system_.before_lookup = [](const std::filesystem::path& /*path*/) {};
    store.repeat_incomplete_listings();
    store.flush_metadata(kJobId);
    EXPECT_TRUE(store.has_piece(kJobId, cache_.piece));
  }
}

TEST_F(DiskErrorTest, RevokedManifestGivesWayToTheSavedOneAlsoAfterARestart) {
  const auto make_manifest = [](Step step) {
    proto::Manifest manifest;
    manifest.set_job_id(kJobId);
    manifest.set_step(step);
    manifest.set_generation(1);
    *manifest.add_pieces() = make_piece("model", step, 1, 100).piece;
    return manifest;
  };
  store_.raise_manifest(make_manifest(30));
  store_.flush_metadata(kJobId);
  proto::CheckpointId& commit = *retention_.add_revoked_commits();
  commit.set_step(30);
  commit.set_generation(1);
  store_.withdraw_released_files(retention_);
  store_.raise_manifest(make_manifest(10));
  store_.flush_metadata(kJobId);
  EXPECT_EQ(store_.get_highest_manifest_step(kJobId), 10);
  const ReplicaStore restarted_store(file_system_, "worker", [] {});
  EXPECT_EQ(restarted_store.get_highest_manifest_step(kJobId), 10);
  EXPECT_TRUE(restarted_store.has_piece(kJobId, cache_.piece));
}

}  // namespace
}  // namespace halograph
