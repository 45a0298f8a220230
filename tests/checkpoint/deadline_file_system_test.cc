#include "checkpoint/deadline_file_system.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "common/files.h"
#include "tests/support/error_matchers.h"
#include "tests/support/wait_until.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// Opening a FIFO blocks until its other end is opened, as a call on a frozen disk does until the thaw.
class DeadlineFileSystemTest : public testing::Test {
 protected:
  DeadlineFileSystemTest() { EXPECT_EQ(::mkfifo(fifo_path_.c_str(), 0600), 0); }

  bool can_list_directory() {
    try {
      file_system_.list_directory(directory_.get_path());
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  TemporaryDirectory directory_;
  std::filesystem::path fifo_path_ = directory_.get_path() / "fifo";
  std::filesystem::path file_path_ = directory_.get_path() / "file";
  int failure_count_ = 0;
  DeadlineFileSystem file_system_{
      get_system_file_system(), get_system_runtime(), 1s,
      [this](const Error&, const std::filesystem::path&, uint64_t) { ++failure_count_; }};
};

TEST_F(DeadlineFileSystemTest, WritesALargeFileInBlocks) {
  Bytes contents;
  const std::unique_ptr<WritableFile> file = file_system_.create_file(file_path_);
  file->bypass_page_cache();
  for (const char letter : {'a', 'b', 'c'}) {
    const Bytes part(1'500'001, letter);
    file->append_bytes(part);
    contents += part;
  }
  file->sync_to_disk();
  EXPECT_TRUE(read_file(file_path_) == contents);
}

TEST_F(DeadlineFileSystemTest, BlockedWriteFailsLaterOperationsButNotReadsAndLeavesNoFile) {
  write_file_atomically(file_path_, "replica");
  EXPECT_THAT([&] { file_system_.create_file(fifo_path_); },
              throws_error(ErrorCode::kTimeout, "fifo: blocked"));
  EXPECT_THAT([&] { file_system_.remove_path(file_path_); },
              throws_error(ErrorCode::kTimeout, "fifo: blocked"));
  EXPECT_EQ(file_system_.read_range(file_path_, 0, 7), "replica");
  EXPECT_EQ(failure_count_, 1);

  const File other_end(fifo_path_, O_RDONLY);
  ASSERT_TRUE(wait_until([&] { return can_list_directory(); }));
  EXPECT_THAT(file_system_.list_directory(directory_.get_path()), testing::IsEmpty());
}

TEST(DeadlineExecutorTest, ProgressExtendsTheTimeout) {
  std::atomic<uint64_t> progress_count = 0;
  const auto make_progress = [&] {
    for (; progress_count < 150; ++progress_count) {
      get_system_runtime().sleep_for(10ms);
    }
  };
  DeadlineExecutor executor(get_system_runtime());
  executor.run_operation("count", 1s, make_progress, &progress_count);
  EXPECT_EQ(progress_count, 150);
}

}  // namespace
}  // namespace halograph
