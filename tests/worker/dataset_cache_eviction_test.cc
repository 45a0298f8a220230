#include <gtest/gtest.h>

#include "tests/support/memory_file_system.h"
#include "tests/support/wait_until.h"
#include "worker/storage_monitor.h"

namespace halograph {
namespace {

TEST(DatasetCacheEvictionTest, FullDiskRemovesTheDatasetCache) {
  MemoryFileSystem file_system;
  file_system.set_capacity(1000);
  create_durable_directory(file_system, "worker/dataset-cache");
  file_system.create_file("worker/dataset-cache/entry.range")->append_bytes(Bytes(500, 'x'));
  StorageMonitor monitor(file_system, get_system_runtime(), "worker", std::chrono::seconds(10), [] {});
  const auto write_piece = [&] {
    monitor.get_file_system().create_file("worker/piece")->append_bytes(Bytes(600, 'x'));
  };
  EXPECT_THROW(write_piece(), Error);
  ASSERT_TRUE(wait_until([&] {
    proto::Heartbeat heartbeat;
    monitor.fill_heartbeat(heartbeat);
    return heartbeat.storage_error().empty();
  }));
  EXPECT_NO_THROW(write_piece());
}

}  // namespace
}  // namespace halograph
