#include "coordinator/api/dataset_tasks.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <future>

#include "common/api_condition.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class DatasetTasksTest : public testing::Test {
 protected:
  DatasetTasks::Request make_blocking_request(const std::string& key, Instant deadline = kNoDeadline) {
    return {key, "dataset /blocked", deadline, [this, future = future_](DatasetTasks::Controls&) {
              future.wait();
              return std::any(++completed_count_);
            }};
  }

  std::promise<void> release_;
  std::shared_future<void> future_ = release_.get_future();
  std::atomic<int> completed_count_ = 0;
};

TEST_F(DatasetTasksTest, AttemptsOfOneRequestShareATask) {
  DatasetTasks tasks(get_system_runtime());
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_THROW(tasks.run_task(make_blocking_request("key", get_system_runtime().get_time())),
                 ApiConditionError);
  }
  release_.set_value();
  EXPECT_EQ(std::any_cast<int>(tasks.run_task({.key = "key", .subject = "dataset /blocked"})), 1);
}

TEST_F(DatasetTasksTest, BlockedLocationIsNamedAndHoldsOneThread) {
  {
    DatasetTasks tasks(get_system_runtime(), std::chrono::milliseconds(20));
    for (const char* key : {"first", "second"}) {
      EXPECT_THAT([&] { tasks.run_task(make_blocking_request(key)); },
                  ThrowsMessage<Error>(HasSubstr("dataset /blocked has made no progress")));
    }
    release_.set_value();
  }
  EXPECT_EQ(completed_count_, 1);
}

class RuntimeWithoutThreads final : public Runtime {
 public:
  Instant get_time() override { return {}; }
  void sleep_for(Duration /*duration*/) override {}
  std::unique_ptr<Thread> start_thread(const std::string& name, std::function<void()> /*body*/) override {
    throw_error(ErrorCode::kResourceExhausted, "pthread_create of thread {}", name);
  }
  std::unique_ptr<ConditionVariable> make_condition_variable() override {
    return get_system_runtime().make_condition_variable();
  }
  uint64_t generate_random_number() override { return 0; }
};

// Expected failure: see journal/bugs/failed-allocation-refused-a-valid-submission.md.
TEST_F(DatasetTasksTest, RequestMayBeRepeatedIfItsThreadCannotStart) {
  RuntimeWithoutThreads runtime;
  DatasetTasks tasks(runtime);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT([&] { tasks.run_task(make_blocking_request("key")); },
                                      throws_error(ErrorCode::kUnavailable, "")),
                          "run_task");
}

}  // namespace
}  // namespace halograph
