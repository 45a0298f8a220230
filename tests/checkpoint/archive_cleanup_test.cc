// The deletion of old and abandoned checkpoints in an archive.
#include <gmock/gmock.h>

#include "checkpoint/archive_writer.h"
#include "checkpoint/checkpoint_directory.h"
#include "tests/checkpoint/faulty_file_system.h"
#include "tests/checkpoint/piece_factory.h"

namespace halograph {
namespace {

// A job of two partitions that keeps one checkpoint.
class ArchiveCleanupTest : public testing::Test {
 protected:
  ArchiveCleanupTest() {
    archive_partition(0, 1);
    archive_partition(1, 1);
  }

  // Returns whether the step is published afterwards.
  bool archive_partition(PartitionId partition, Step step) {
    proto::Manifest manifest = make_manifest(0);
    manifest.clear_pieces();
    manifest.set_generation(generation_);
    manifest.mutable_partition_map()->set_partition_count(2);
    ArchiveWriter archive(file_system_, "archive", manifest, partition, /*keep_count=*/1);
    for (const std::string& name : {std::string(kModelPieceName), get_cache_piece_name(partition)}) {
      const EncodedPiece encoded = make_piece(name, step, generation_, 10'000);
      archive.add_piece(step, encoded.piece,
                        [&](PieceWriter& writer) { writer.append_bytes(get_file_contents(encoded)); });
    }
    archive.publish_if_complete(step, CheckpointKind::kWithCaches, /*saved_step=*/step);
    return archive.is_published(step);
  }

  void archive_checkpoint(Step step, Generation generation) {
    generation_ = generation;
    archive_partition(0, step);
    archive_partition(1, step);
  }

  std::vector<std::string> list_entries() { return list_archive_entries(file_system_, "archive/job-1"); }

  Generation generation_ = 1;
  FaultyFileSystem file_system_;
};

TEST_F(ArchiveCleanupTest, IncompleteCheckpointsDoNotAccumulate) {
  for (Step step = 2; step <= 30; ++step) {
    archive_partition(0, step);
  }
  EXPECT_THAT(file_system_.list_directory("archive/job-1"), testing::SizeIs(3));
  EXPECT_TRUE(archive_partition(1, 29));
}

TEST_F(ArchiveCleanupTest, FullFileSystemIsFreedForTheRetry) {
  file_system_.set_capacity(2 * file_system_.get_used_byte_count() + 100);
  archive_partition(0, 2);
  EXPECT_THROW(archive_partition(0, 3), Error);
  archive_partition(0, 3);
  EXPECT_TRUE(archive_partition(1, 3));
}

// A restored cluster may continue a job from the old manifest of a machine that was off.
TEST_F(ArchiveCleanupTest, EntryStaysUntilALaterGenerationReachesItsStep) {
  archive_checkpoint(1000, 2);
  archive_checkpoint(200, 3);
  EXPECT_THAT(list_entries(),
              testing::ElementsAre(get_archive_entry_name(1000, 2), get_archive_entry_name(200, 3)));
  archive_checkpoint(1000, 3);
  EXPECT_THAT(list_entries(), testing::ElementsAre(get_archive_entry_name(1000, 3)));
}

TEST_F(ArchiveCleanupTest, ResultsStayUntilALaterGenerationPassesTheirStep) {
  archive_checkpoint(1000, 2);
  const std::string name = get_archive_entry_name(1000, 2);
  const EncodedPiece results = make_piece(get_results_piece_name(0), 1000, 2);
  PieceWriter(file_system_, "archive/job-1/" + name, results.piece, 0).write_encoded_piece(results);
  archive_checkpoint(1000, 3);
  EXPECT_THAT(list_entries(), testing::Contains(name));
  archive_checkpoint(1100, 3);
  EXPECT_THAT(list_entries(), testing::SizeIs(1));
}

TEST_F(ArchiveCleanupTest, EntryOfAForgottenGenerationDisplacesNoNewOne) {
  archive_checkpoint(100, 5);
  archive_checkpoint(200, 3);
  EXPECT_THAT(list_entries(), testing::Contains(get_archive_entry_name(200, 3)));
}

// Each operation has one timeout.
TEST_F(ArchiveCleanupTest, NoOperationRemovesSeveralFiles) {
  file_system_.before_removal = [&](const std::filesystem::path& path) {
    EXPECT_THAT(file_system_.list_directory(path), testing::IsEmpty());
  };
  archive_partition(0, 2);
  archive_partition(1, 2);
  EXPECT_THAT(file_system_.list_directory("archive/job-1"), testing::SizeIs(1));
}

}  // namespace
}  // namespace halograph
