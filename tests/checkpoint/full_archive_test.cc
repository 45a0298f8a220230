// An archive that a crashed generation left with more than keep_count checkpoints.
#include "checkpoint/checkpoint_directory.h"
#include "checkpoint/checkpoint_writer.h"
#include "tests/checkpoint/storage_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;

// With keep_count=1, steps 10 and 20 of generation 1 fill the archive.
class FullArchiveTest : public StorageFixture {
 protected:
  FullArchiveTest() {
    writer_.set_replica_target(remote_.member);
    start_generation(1);
    attempt_checkpoint(10, /*saved_step=*/-1);
    attempt_checkpoint(20, /*saved_step=*/10);
    archive_file_system_.set_capacity(archive_file_system_.get_used_byte_count() + 100);
    start_generation(2);
  }

  void start_generation(Generation generation) {
    generation_ = generation;
    proto::Manifest manifest;
    manifest.set_job_id("job");
    manifest.set_generation(generation);
    manifest.mutable_partition_map()->set_partition_count(1);
    writer_.start_generation(
        {kJobId, generation, local_.member, ArchiveWriter(archive_file_system_, "archive", manifest, 0, 1)});
  }

  void attempt_checkpoint(Step step, Step saved_step) {
    writer_.set_saved_step(kJobId, saved_step);
    writer_.begin_checkpoint(step, CheckpointKind::kWithCaches);
    writer_.add_pieces({{"model", "weights"}, {"cache-0", Bytes(cache_.payload)}}, /*is_last=*/true);
    ASSERT_TRUE(wait_until([&] { return writer_.get_status(kJobId, generation_).attempted_step == step; }));
  }

  void wait_for_archived_step(Step step) {
    ASSERT_TRUE(wait_until([&] { return writer_.get_status(kJobId, generation_).archived_step == step; }));
  }

  void expect_entries(const std::string& first_name, const std::string& second_name) {
    EXPECT_THAT(list_archive_entries(archive_file_system_, "archive/job"),
                ElementsAre(first_name, second_name));
  }

  Generation generation_ = 0;
  MemoryFileSystem archive_file_system_;
  CheckpointWriter writer_{*local_.network, runtime_, local_.store, kResponseTimeout, [] {}};
};

TEST_F(FullArchiveTest, UnsavedEntryOfAnEarlierGenerationIsDeleted) {
  attempt_checkpoint(20, /*saved_step=*/10);
  wait_for_archived_step(20);
  expect_entries(get_archive_entry_name(10, 1), get_archive_entry_name(20, 2));
}

TEST_F(FullArchiveTest, EntryThatASavedStepReplacedIsDeleted) {
  attempt_checkpoint(30, /*saved_step=*/20);
  wait_for_archived_step(30);
  expect_entries(get_archive_entry_name(20, 1), get_archive_entry_name(30, 2));
}

TEST_F(FullArchiveTest, NothingIsDeletedWithoutASavedEntry) {
  attempt_checkpoint(30, /*saved_step=*/-1);
  expect_entries(get_archive_entry_name(10, 1), get_archive_entry_name(20, 1));
}

// A restored cluster may use a generation again that it has forgotten.
TEST_F(FullArchiveTest, EntryWithOtherPiecesDoesNotCountAsArchived) {
  start_generation(1);
  writer_.begin_checkpoint(20, CheckpointKind::kWithCaches);
  writer_.add_pieces({{"model", "other weights"}, {"cache-0", Bytes(cache_.payload)}}, /*is_last=*/true);
  ASSERT_TRUE(wait_until([&] { return writer_.get_status(kJobId, 1).attempted_step == 20; }));
  EXPECT_EQ(writer_.get_status(kJobId, 1).archived_step, -1);
  EXPECT_THAT(writer_.get_status(kJobId, 1).archive_error, testing::HasSubstr("another run"));
}

TEST_F(FullArchiveTest, SameStepOfAnotherGenerationDoesNotConfirmAPublication) {
  proto::Retention retention;
  retention.set_job_id(kJobId);
  retention.set_saved_step(20);
  retention.add_retained()->set_step(20);
  retention.mutable_retained(0)->set_generation(2);
  writer_.prune_archive(retention);
  ASSERT_TRUE(wait_until([&] { return !writer_.is_archiving(); }));
  expect_entries(get_archive_entry_name(10, 1), get_archive_entry_name(20, 1));
}

}  // namespace
}  // namespace halograph
