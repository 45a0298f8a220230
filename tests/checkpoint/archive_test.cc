#include <thread>

#include "checkpoint/archive_writer.h"
#include "checkpoint/checkpoint_directory.h"
#include "checkpoint/manifest.h"
#include "checkpoint/piece_reader.h"
#include "common/files.h"
#include "tests/checkpoint/piece_factory.h"
#include "tests/support/error_matchers.h"
#include "tests/support/memory_file_system.h"

namespace halograph {
namespace {

using testing::ElementsAre;

constexpr uint32_t kPartitionCount = 3;

void add_piece(ArchiveWriter& archive, Step step, const EncodedPiece& encoded) {
  archive.add_piece(step, encoded.piece,
                    [&](PieceWriter& writer) { writer.append_bytes(get_file_contents(encoded)); });
}

void archive_partition(FileSystem& file_system, const std::filesystem::path& directory, PartitionId partition,
                       Step step, const std::string& job_id = kJobId, Generation generation = 1) {
  proto::Manifest manifest;
  manifest.set_job_id(job_id);
  manifest.set_generation(generation);
  manifest.mutable_partition_map()->set_partition_count(kPartitionCount);
  ArchiveWriter writer(file_system, directory, manifest, partition, /*keep_count=*/2);
  if (partition == 0) {
    add_piece(writer, step, make_piece(kModelPieceName, step));
  }
  add_piece(writer, step, make_piece(get_cache_piece_name(partition), step));
  writer.publish_if_complete(step, CheckpointKind::kWithCaches);
}

class ArchiveTest : public testing::Test {
 protected:
  void archive_checkpoint(Step step, const std::string& job_id = kJobId, Generation generation = 1) {
    for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
      archive_partition(file_system_, "archive", partition, step, job_id, generation);
    }
  }

  Step find_step(const std::filesystem::path& path) {
    return find_stored_checkpoint(file_system_, path).manifest.step();
  }

  MemoryFileSystem file_system_;
};

TEST_F(ArchiveTest, ACheckpointIsAbsentUntilEveryPartitionHasWritten) {
  archive_partition(file_system_, "archive", 2, 10);
  archive_partition(file_system_, "archive", 0, 10);
  EXPECT_THAT([&] { find_step("archive"); }, throws_error(ErrorCode::kNotFound, "holds no checkpoint"));
  archive_partition(file_system_, "archive", 1, 10);
  file_system_.lose_power();

  const StoredCheckpoint checkpoint = find_stored_checkpoint(file_system_, "archive");
  ASSERT_EQ(checkpoint.manifest.pieces_size(), 1 + kPartitionCount);
  for (const proto::Piece& piece : checkpoint.manifest.pieces()) {
    EXPECT_EQ(read_piece_payload(file_system_, checkpoint.directory, piece), make_piece("any", 10).payload);
  }
}

TEST_F(ArchiveTest, KeepsTheLatestCheckpointsAndNoAbandonedOne) {
  archive_checkpoint(9);
  archive_partition(file_system_, "archive", 0, 50);
  archive_checkpoint(100);
  archive_checkpoint(1000);
  EXPECT_THAT(file_system_.list_directory("archive/job-1"),
              ElementsAre("step-0000000100-generation-000001", "step-0000001000-generation-000001"));
  EXPECT_EQ(find_step("archive/job-1"), 1000);
  EXPECT_EQ(find_step("archive/job-1/step-0000000100-generation-000001"), 100);
}

TEST_F(ArchiveTest, ALaterGenerationReplacesHigherStepsThatWereNeverSaved) {
  archive_checkpoint(110);
  archive_checkpoint(120);
  archive_partition(file_system_, "archive", 0, 130);
  archive_checkpoint(105, kJobId, /*generation=*/2);
  EXPECT_THAT(file_system_.list_directory("archive/job-1"),
              ElementsAre("step-0000000105-generation-000002", "step-0000000120-generation-000001"));
  EXPECT_EQ(find_step("archive/job-1"), 105);

  // A worker of the first generation that was paused finishes late.
  archive_checkpoint(140);
  archive_checkpoint(150);
  EXPECT_EQ(find_step("archive/job-1"), 105);
}

TEST_F(ArchiveTest, WritesAHistoryPieceOnceAndListsItInEveryLaterCheckpoint) {
  const EncodedPiece history = make_piece(get_history_piece_name(1), 10);
  proto::Manifest manifest = make_manifest(0);
  manifest.clear_pieces();
  ArchiveWriter archive(file_system_, "archive", manifest, 0, /*keep_count=*/2);
  int write_count = 0;
  for (const Step step : {10, 20, 30}) {
    archive.add_piece(step, history.piece, [&](PieceWriter& writer) {
      ++write_count;
      writer.append_bytes(get_file_contents(history));
    });
    archive_partition(file_system_, "archive", 0, step);
    archive_partition(file_system_, "archive", 1, step);
    EXPECT_FALSE(archive.is_published(step));
    archive_partition(file_system_, "archive", 2, step);
  }
  file_system_.lose_power();
  const StoredCheckpoint checkpoint = find_stored_checkpoint(file_system_, "archive");
  EXPECT_EQ(checkpoint.manifest.step(), 30);
  EXPECT_TRUE(contains_piece(checkpoint.manifest, history.piece));
  EXPECT_EQ(read_piece_payload(file_system_, checkpoint.directory, history.piece), history.payload);
  EXPECT_EQ(write_count, 1);
}

TEST_F(ArchiveTest, ConfirmsACheckpointOnlyOnceItsNameIsDurable) {
  archive_checkpoint(10);
  ArchiveWriter archive(file_system_, "archive", make_manifest(0), 0, /*keep_count=*/2);
  file_system_.rename_path("archive/job-1/" + get_archive_entry_name(10, 1),
                           "archive/job-1/" + get_archive_entry_name(20, 1));
  file_system_.set_sync_failures(false, true);
  EXPECT_THROW(archive.sync_published_checkpoint(20), Error);
  file_system_.set_sync_failures(false, false);
  EXPECT_TRUE(archive.sync_published_checkpoint(20));
  file_system_.lose_power();
  EXPECT_TRUE(archive.is_published(20));
}

TEST_F(ArchiveTest, AsksWhichJobIsMeant) {
  archive_checkpoint(10, "job-1");
  archive_checkpoint(20, "job-2");
  EXPECT_THAT([&] { find_step("archive"); }, throws_error(ErrorCode::kInvalidArgument, "job-1, job-2"));
}

TEST_F(ArchiveTest, FindsAnExportedCheckpointAndNamesAMissingPiece) {
  const std::filesystem::path directory = std::filesystem::path("run") / kExportedCheckpointName;
  create_durable_directory(file_system_, directory);
  write_checkpoint_manifest(file_system_, directory, make_manifest(10));
  EXPECT_THAT([&] { find_step("run"); }, throws_error(ErrorCode::kCorruption, "is missing"));
  const EncodedPiece model = make_piece(kModelPieceName, 10);
  PieceWriter(file_system_, directory, model.piece).write_encoded_piece(model);
  EXPECT_EQ(find_step("run"), 10);
}

TEST_F(ArchiveTest, FindsTheLaterOfAnExportAndTheArchiveOfItsJob) {
  archive_checkpoint(20);
  for (const std::filesystem::path path : {"archive/job-1", "archive"}) {
    for (const auto& [job_id, step, expected_step] :
         {std::tuple("job-1", 10, 20), std::tuple("job-1", 30, 30), std::tuple("job-2", 10, 10)}) {
      const std::filesystem::path directory = path / kExportedCheckpointName;
      file_system_.remove_path(directory);
      create_durable_directory(file_system_, directory);
      proto::Manifest manifest = make_manifest(step);
      manifest.set_job_id(job_id);
      write_checkpoint_manifest(file_system_, directory, manifest);
      EXPECT_EQ(locate_stored_checkpoint(file_system_, path).manifest.step(), expected_step) << path;
      EXPECT_EQ(locate_stored_checkpoint(file_system_, directory).manifest.step(), step);
    }
  }
}

// Calls `after_next_rename` once.
class InterruptedFileSystem final : public MemoryFileSystem {
 public:
  void rename_path(const std::filesystem::path& source, const std::filesystem::path& target) override {
    MemoryFileSystem::rename_path(source, target);
    std::exchange(after_next_rename, [] {})();
  }

  std::function<void()> after_next_rename = [] {};
};

TEST(ArchiveRaceTest, AnotherPartitionPublishesBetweenTheRenameAndTheSyncOfTheLastPiece) {
  InterruptedFileSystem file_system;
  archive_partition(file_system, "archive", 0, 10);
  archive_partition(file_system, "archive", 1, 10);
  file_system.after_next_rename = [&] { archive_partition(file_system, "archive", 1, 10); };
  EXPECT_NO_THROW(archive_partition(file_system, "archive", 2, 10));
  file_system.lose_power();
  EXPECT_EQ(file_system.list_directory(find_stored_checkpoint(file_system, "archive").directory).size(),
            2 + kPartitionCount);
}

TEST(SystemArchiveTest, PartitionsThatFinishTogetherPublishOneCheckpoint) {
  const TemporaryDirectory directory;
  FileSystem& file_system = get_system_file_system();
  for (Step step = 1; step <= 30; ++step) {
    {
      std::vector<std::jthread> threads;
      threads.reserve(kPartitionCount);
      for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
        threads.emplace_back([&, partition] {
          EXPECT_NO_THROW(archive_partition(file_system, directory.get_path(), partition, step));
        });
      }
    }
    const StoredCheckpoint checkpoint = find_stored_checkpoint(file_system, directory.get_path());
    EXPECT_EQ(checkpoint.manifest.step(), step);
    EXPECT_EQ(file_system.list_directory(checkpoint.directory).size(), 2 + kPartitionCount);
  }
}

}  // namespace
}  // namespace halograph
