#include "common/directory_lock.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <thread>

namespace halograph {
namespace {

int64_t count_open_descriptors(const std::filesystem::path& path) {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
    std::error_code ignored_error;
    return std::filesystem::equivalent(entry.path(), path, ignored_error);
  });
}

TEST(DirectoryLockTest, AWaiterLocksTheNewFileAfterTheHolderRemovedTheDirectory) {
  const TemporaryDirectory parent;
  const std::filesystem::path directory = parent.get_path() / "staging";
  DirectoryLock first_lock(directory);
  auto waiter = std::async(std::launch::async, [&] { return DirectoryLock(directory); });
  while (count_open_descriptors(directory / "lock") < 2) {
    std::this_thread::yield();
  }

  first_lock.remove_directory();

  const DirectoryLock second_lock = waiter.get();
  EXPECT_EQ(find_lock_holder(directory), ::getpid());
}

}  // namespace
}  // namespace halograph
