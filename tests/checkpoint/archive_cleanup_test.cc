// The deletion of old and abandoned checkpoints in an archive.
#include <gmock/gmock.h>

#include "checkpoint/archive_writer.h"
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
    manifest.mutable_partition_map()->set_partition_count(2);
    ArchiveWriter archive(file_system_, "archive", manifest, partition, /*keep_count=*/1);
    for (const std::string& name : {std::string(kModelPieceName), get_cache_piece_name(partition)}) {
      const EncodedPiece encoded = make_piece(name, step, 1, 10'000);
      archive.add_piece(step, encoded.piece,
                        [&](PieceWriter& writer) { writer.append_bytes(get_file_contents(encoded)); });
    }
    archive.publish_if_complete(step, /*is_final=*/false);
    return archive.is_published(step);
  }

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
