// How the archiver's thread shows that it does not hang.
#include "checkpoint/checkpoint_archiver.h"

#include "tests/checkpoint/faulty_file_system.h"
#include "tests/checkpoint/storage_fixture.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// The thread blocks in the first creation of a file, and then in the notification of the attempt's end.
class CheckpointArchiverTest : public StorageFixture {
 protected:
  CheckpointArchiverTest() {
    base_.before_creation = [this](const std::filesystem::path& /*path*/) {
      has_begun_writing_ = true;
      is_archive_blocked_.wait(true);
    };
    proto::Manifest manifest;
    manifest.set_job_id(kJobId);
    manifest.mutable_partition_map()->set_partition_count(1);
    archiver_.set_destination(ArchiveDestination{
        kJobId, 1, file_system_,
        ArchiveWriter(*file_system_, "archive", manifest, /*partition=*/0, /*keep_count=*/1)});
    archiver_.begin_checkpoint(10, CheckpointKind::kModelOnly, /*previous_saved_step=*/-1, {});
    archiver_.set_pieces({std::make_shared<EncodedPiece>(encode_piece(kModelPieceName, 10, 1, "weights"))},
                         /*is_complete=*/true);
  }

  ~CheckpointArchiverTest() override {
    clear_flag(is_archive_blocked_);
    clear_flag(is_thread_blocked_);
  }

  static void clear_flag(std::atomic<bool>& flag) {
    flag = false;
    flag.notify_all();
  }

  std::atomic<bool> has_begun_writing_ = false;
  std::atomic<bool> is_archive_blocked_ = true;
  std::atomic<bool> is_thread_blocked_ = true;
  FaultyFileSystem base_;
  std::shared_ptr<DeadlineFileSystem> file_system_ =
      std::make_shared<DeadlineFileSystem>(base_, runtime_, 24h);
  CheckpointArchiver archiver_{runtime_, local_.store, 100ms, [this] { is_thread_blocked_.wait(true); },
                               [] {}};
};

TEST_F(CheckpointArchiverTest, SlowArchivePostponesTheActivityDeadline) {
  ASSERT_TRUE(wait_until([&] { return has_begun_writing_.load(); }));
  EXPECT_GT(archiver_.get_activity_deadline(), runtime_.get_time() + 1h);
}

TEST_F(CheckpointArchiverTest, BlockedThreadKeepsANearActivityDeadlineUntilItIsIdle) {
  clear_flag(is_archive_blocked_);
  ASSERT_TRUE(wait_until([&] { return !archiver_.is_attempt_pending(); }));
  EXPECT_LT(archiver_.get_activity_deadline(), runtime_.get_time() + 10s);
  clear_flag(is_thread_blocked_);
  EXPECT_TRUE(wait_until([&] { return archiver_.get_activity_deadline() == kNoDeadline; }));
}

}  // namespace
}  // namespace halograph
