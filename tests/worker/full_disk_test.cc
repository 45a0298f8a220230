#include <gtest/gtest.h>

#include "tests/support/memory_file_system.h"
#include "tests/support/wait_until.h"
#include "worker/storage_monitor.h"

namespace halograph {
namespace {

bool wait_for_recovery(const StorageMonitor& monitor) {
  return wait_until([&] {
    proto::Heartbeat heartbeat;
    monitor.fill_heartbeat(heartbeat);
    return heartbeat.storage_error().empty();
  });
}

TEST(FullDiskTest, RemovesTheDatasetCache) {
  MemoryFileSystem file_system;
  file_system.set_capacity(1000);
  create_durable_directory(file_system, "worker/dataset-cache");
  file_system.create_file("worker/dataset-cache/entry.range")->append_bytes(Bytes(500, 'x'));
  StorageMonitor monitor(file_system, get_system_runtime(), "worker", std::chrono::seconds(10), [] {});
  const auto write_piece = [&] {
    monitor.get_file_system().create_file("worker/piece")->append_bytes(Bytes(600, 'x'));
  };
  EXPECT_THROW(write_piece(), Error);
  ASSERT_TRUE(wait_for_recovery(monitor));
  EXPECT_NO_THROW(write_piece());
}

TEST(FullDiskTest, TheErrorOfAnUploadEndsWithoutAFurtherDirective) {
  MemoryFileSystem file_system;
  file_system.set_capacity(1000);
  create_durable_directory(file_system, "worker/jobs/upload");
  StorageMonitor monitor(file_system, get_system_runtime(), "worker", std::chrono::seconds(1), [] {});
  proto::Directive directive;
  directive.mutable_writing_jobs()->add_job_ids("running");
  monitor.apply_directive(directive);
  const auto file = monitor.get_file_system().create_file("worker/jobs/upload/piece");
  EXPECT_THROW(file->append_bytes(Bytes(2000, 'x')), Error);
  EXPECT_TRUE(wait_for_recovery(monitor));
}

}  // namespace
}  // namespace halograph
