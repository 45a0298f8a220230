// A worker whose archive directory blocks, while its own disk and the leader are healthy.
#include <gmock/gmock.h>

#include "tests/checkpoint/faulty_file_system.h"
#include "tests/worker/worker_fixture.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// Worker 0 is the job's only member that blocks, when it creates a file below /blocked.
class BlockedArchiveTest : public WorkerFixture {
 protected:
  BlockedArchiveTest() {
    config_.steps = 1'000'000;
    config_.checkpoint_interval = config_.steps;
    config_.archive_directory = "/blocked";
    file_system_.before_creation = [this](const std::filesystem::path& path) {
      if (path.native().starts_with("/blocked")) {
        is_blocked_.wait(true);
      }
    };
    start_workers();
  }

  ~BlockedArchiveTest() override {
    unblock_archive();
    nodes_[0].worker.reset();
  }

  void start_blocked_worker(Duration failure_timeout, Duration shutdown_timeout) {
    WorkerNode& node = nodes_[0];
    node.worker.reset();
    node.network = make_network();
    WorkerOptions options = options_;
    options.info.set_name(get_name(0));
    options.info.set_machine(get_member(0).machine());
    options.failure_timeout = failure_timeout;
    options.shutdown_timeout = shutdown_timeout;
    WorkerEnvironment environment =
        make_worker_environment(get_system_runtime(), *node.network, file_system_);
    environment.open_dataset = [this](const auto&...) { return std::make_unique<MemoryDataset>(graph_); };
    node.worker = std::make_unique<Worker>(options, environment);
    ASSERT_TRUE(wait_until([&] { return get_heartbeat(0).worker().address() == get_member(0).address(); }));
  }

  void unblock_archive() {
    is_blocked_ = false;
    is_blocked_.notify_all();
  }

  void start_training() {
    start_generation();
    ASSERT_TRUE(wait_for_reports([](const proto::RunReport& report) { return report.step() >= 5; }));
  }

  void expect_receipt_with_archive_error() {
    ASSERT_TRUE(wait_until([&] { return get_heartbeat(0).run().has_receipt(); }));
    EXPECT_THAT(get_heartbeat(0).run().archive_error(), testing::HasSubstr("not finished"));
  }

  std::atomic<bool> is_blocked_ = true;
  FaultyFileSystem file_system_;
};

TEST_F(BlockedArchiveTest, ShutdownStillGivesAReceipt) {
  start_blocked_worker(/*failure_timeout=*/1min, /*shutdown_timeout=*/1s);
  start_training();
  nodes_[0].worker->request_shutdown();
  expect_receipt_with_archive_error();
}

TEST_F(BlockedArchiveTest, ShutdownOfAnotherMemberStillGivesAReceipt) {
  start_blocked_worker(/*failure_timeout=*/1min, /*shutdown_timeout=*/1s);
  start_training();
  nodes_[1].worker->request_shutdown();
  update_directives([](proto::Directive& directive) { directive.set_is_member_shutting_down(true); });
  expect_receipt_with_archive_error();
}

TEST_F(BlockedArchiveTest, WorkerDoesNotExitWhileItWritesTheArchive) {
  start_blocked_worker(/*failure_timeout=*/1min, /*shutdown_timeout=*/1h);
  start_training();
  nodes_[0].worker->request_shutdown();
  ASSERT_TRUE(wait_until([&] { return !file_system_.list_directory("/blocked").empty(); }));
  update_directives([](proto::Directive& directive) { directive.set_may_exit(true); });
  EXPECT_FALSE(nodes_[0].worker->wait_for_shutdown(get_system_runtime().get_time() + 500ms));
  unblock_archive();
  EXPECT_TRUE(nodes_[0].worker->wait_for_shutdown(get_system_runtime().get_time() + 1min));
}

TEST_F(BlockedArchiveTest, ArchiveOfAnotherJobIsWritten) {
  start_blocked_worker(/*failure_timeout=*/2s, /*shutdown_timeout=*/1h);
  run_until_checkpoint(5);
  EXPECT_THAT(get_heartbeat(0).run().archive_error(), testing::HasSubstr("blocked for more than"));
  job_id_ = "other";
  config_.archive_directory = "/healthy";
  run_until_checkpoint(5);
  EXPECT_EQ(get_heartbeat(0).run().archive_error(), "");
}

}  // namespace
}  // namespace halograph
