// A dataset that blocks or fails on a worker.
#include <future>

#include "common/scope_exit.h"
#include "tests/worker/worker_fixture.h"
#include "worker/shard_loader.h"

namespace halograph {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class DatasetFaultTest : public WorkerFixture {
 protected:
  DatasetFaultTest() {
    start_workers();
    environment_.open_dataset = [this](const std::string& location, const DatasetOptions& options) {
      if (location.ends_with("blocked")) {
        ++dataset_open_count_;
        std::shared_future(future_).wait();
        // A test releases the read before its loader ends.
        EXPECT_TRUE(wait_until([&] { return options.is_cancelled->load(); }));
      }
      return std::make_unique<MemoryDataset>(graph_);
    };
  }

  proto::Assignment assign_dataset(const std::string& location) const {
    proto::Assignment assignment = make_assignment(0);
    assignment.set_dataset_location(location);
    assignment.set_dataset_checksum(location);
    return assignment;
  }

  std::promise<void> release_;
  std::shared_future<void> future_ = release_.get_future();
  std::unique_ptr<Network> loader_network_ = make_network();
  WorkerEnvironment environment_ =
      make_worker_environment(get_system_runtime(), *loader_network_, nodes_[0].file_system);
};

TEST_F(DatasetFaultTest, AbortedLoadAndPrefetchOfABlockedDatasetDelayNoOtherDataset) {
  ShardLoader loader(environment_, "", std::chrono::hours(1), [] {});
  const ScopeExit release_reads([&] { release_.set_value(); });
  EXPECT_THAT(
      [&] {
        loader.load_shards(assign_dataset("blocked"), {0}, 1,
                           [] { throw_error(ErrorCode::kAborted, "ended"); });
      },
      ThrowsMessage<Error>("ended"));
  loader.prefetch_shards(assign_dataset("blocked"));
  EXPECT_FALSE(
      loader.load_shards(assign_dataset("healthy"), {0}, 1, [] {}).block_shards.at(0).shards.empty());
}

TEST_F(DatasetFaultTest, RepeatedLoadsOfABlockedDatasetTimeOutAndHoldOneThread) {
  {
    ShardLoader loader(environment_, "", std::chrono::milliseconds(1), [] {});
    const ScopeExit release_reads([&] { release_.set_value(); });
    for (int attempt = 0; attempt < 3; ++attempt) {
      EXPECT_THAT([&] { loader.load_shards(assign_dataset("blocked"), {0}, 1, [] {}); },
                  ThrowsMessage<Error>(HasSubstr("blocked for more than")));
    }
  }
  EXPECT_EQ(dataset_open_count_, 1);
}

TEST_F(DatasetFaultTest, DownloadWithoutACompletedBlockFailsWithADoublingTimeout) {
  ShardLoader loader(environment_, "", std::chrono::milliseconds(1), [] {}, std::chrono::milliseconds(100));
  const ScopeExit release_reads([&] { release_.set_value(); });
  int poll_count = 0;
  const auto limit_poll_count = [&] {
    if (++poll_count > 50) {
      throw_error(ErrorCode::kAborted, "the download did not time out");
    }
  };
  for (const char* expected_text : {"completed in 0.1 s", "completed in 0.2 s", "completed in 0.4 s"}) {
    EXPECT_THAT([&] { loader.load_shards(assign_dataset("http://blocked"), {0}, 1, limit_poll_count); },
                ThrowsMessage<Error>(HasSubstr(expected_text)));
  }
}

TEST_F(DatasetFaultTest, NoErrorOfOneMachinesDatasetIsPermanent) {
  run_open_hook_ = [] { throw_error(ErrorCode::kInvalidArgument, "HTTP status 407"); };
  start_generation();
  ASSERT_TRUE(wait_for_reports(
      [](const proto::RunReport& report) { return report.phase() == proto::RunReport::FAILED; }));
  EXPECT_FALSE(get_heartbeat(0).run().is_error_permanent());
  EXPECT_TRUE(get_heartbeat(0).run().is_input_unavailable());
}

}  // namespace
}  // namespace halograph
