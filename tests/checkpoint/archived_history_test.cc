// A damaged or lost history piece spoils no backup.
#include <gmock/gmock.h>

#include "checkpoint/checkpoint_directory.h"
#include "checkpoint/checkpoint_writer.h"
#include "checkpoint/manifest.h"
#include "checkpoint/piece_reader.h"
#include "tests/checkpoint/storage_fixture.h"

namespace halograph {
namespace {

class ArchivedHistoryTest : public StorageFixture {
 protected:
  ArchivedHistoryTest() {
    proto::Manifest manifest = make_manifest(0);
    manifest.clear_pieces();
    manifest.mutable_partition_map()->set_partition_count(1);
    writer_.start_generation(
        {kJobId, 1, local_.member, ArchiveWriter(file_system_, "archive", manifest, 0, 1), {history_.piece}});
    writer_.set_replica_target(remote_.member);
  }

  StoredCheckpoint archive_step(Step step) {
    writer_.begin_checkpoint(step, CheckpointKind::kWithCaches);
    writer_.add_pieces({{"model", "weights"}, {"cache-0", "rows"}}, /*is_last=*/true);
    EXPECT_TRUE(wait_until([&] { return writer_.get_status(kJobId, 1).archived_step == step; }));
    return find_stored_checkpoint(file_system_, "archive");
  }

  void archive_damaged_history() {
    local_.store.store_piece(kJobId, history_);
    file_system_.overwrite_file(archive_step(10).directory / get_piece_file_name(history_.piece),
                                Bytes(history_.piece.byte_count(), 'x'));
  }

  const EncodedPiece history_ = make_piece(get_history_piece_name(1), 5);
  MemoryFileSystem file_system_;
  CheckpointWriter writer_{*local_.network, runtime_, local_.store, std::chrono::seconds(1), [] {}};
};

TEST_F(ArchivedHistoryTest, DamagedPieceIsNotLinkedIntoTheNextCheckpoint) {
  archive_damaged_history();
  EXPECT_EQ(read_piece_payload(file_system_, archive_step(20).directory, history_.piece), history_.payload);
}

TEST_F(ArchivedHistoryTest, CheckpointIsRestoredWithoutADamagedPiece) {
  archive_damaged_history();
  EXPECT_FALSE(contains_piece(find_stored_checkpoint(file_system_, "archive").manifest, history_.piece));
}

TEST_F(ArchivedHistoryTest, CheckpointIsArchivedWithoutALostPieceUntilItReturns) {
  EXPECT_FALSE(contains_piece(archive_step(10).manifest, history_.piece));
  local_.store.store_piece(kJobId, history_);
  EXPECT_TRUE(contains_piece(archive_step(20).manifest, history_.piece));
}

TEST_F(ArchivedHistoryTest, OmittedPieceIsReportedUntilACheckpointHasIt) {
  const auto get_archive_error = [&] { return writer_.get_status(kJobId, 1).archive_error; };
  archive_step(10);
  ASSERT_TRUE(wait_until([&] { return writer_.get_status(kJobId, 1).receipt.has_value(); }));
  writer_.set_saved_step(kJobId, 10);
  ASSERT_TRUE(wait_until([&] { return !writer_.is_archiving(); }));
  EXPECT_THAT(get_archive_error(), testing::HasSubstr("step 10 is archived without piece history-1"));

  local_.store.store_piece(kJobId, history_);
  archive_step(20);
  EXPECT_EQ(get_archive_error(), "");
}

}  // namespace
}  // namespace halograph
