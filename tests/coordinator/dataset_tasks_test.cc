#include "coordinator/api/dataset_tasks.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <future>
#include <numeric>
#include <random>

#include "common/api_condition.h"
#include "tests/support/error_matchers.h"
#include "tests/support/wait_until.h"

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

// Each task computes until the test ends it.
class TurnTest : public testing::Test {
 protected:
  void start_task(DatasetTasks& tasks, size_t index) {
    const auto compute_result = [this, index](DatasetTasks::Controls& controls) {
      ++started_count_;
      controls.wait_for_turn();
      {
        const std::lock_guard lock(mutex_);
        max_computing_count_ = std::max(max_computing_count_.load(), ++computing_count_);
      }
      is_computing_[index] = true;
      EXPECT_TRUE(wait_until([&] { return !is_computing_[index] || controls.is_cancelled; }));
      --computing_count_;
      return std::any();
    };
    EXPECT_THROW(tasks.run_task({std::to_string(index), std::to_string(index), Instant(), compute_result}),
                 ApiConditionError);
  }

  std::mutex mutex_;
  std::array<std::atomic<bool>, 40> is_computing_{};
  std::atomic<size_t> started_count_ = 0;
  std::atomic<size_t> computing_count_ = 0;
  std::atomic<size_t> max_computing_count_ = 0;
};

TEST_F(TurnTest, FortyTasksComputeTwoAtATimeAndAllFinish) {
  DatasetTasks tasks(get_system_runtime(), std::chrono::hours(1));
  for (size_t index = 0; index < is_computing_.size(); ++index) {
    start_task(tasks, index);
  }
  ASSERT_TRUE(wait_until([&] { return started_count_ == is_computing_.size() && computing_count_ >= 2; }));
  std::mt19937 random(1);
  for (size_t ended_count = 0; ended_count < is_computing_.size(); ++ended_count) {
    ASSERT_TRUE(wait_until([&] {
      std::vector<size_t> indices(is_computing_.size());
      std::iota(indices.begin(), indices.end(), 0);
      std::ranges::shuffle(indices, random);
      return std::ranges::any_of(indices, [&](size_t index) { return is_computing_[index].exchange(false); });
    }));
  }
  EXPECT_EQ(max_computing_count_, DatasetTasks::kMaxComputingTaskCount);
}

TEST_F(TurnTest, BlockedTasksLoseTheirTurns) {
  DatasetTasks tasks(get_system_runtime(), std::chrono::seconds(2));
  for (size_t index = 0; index < 4; ++index) {
    start_task(tasks, index);
  }
  EXPECT_TRUE(wait_until([&] { return computing_count_ == 4; }));
}

TEST_F(TurnTest, DestructorCancelsWaitingTasks) {
  {
    DatasetTasks tasks(get_system_runtime(), std::chrono::hours(1));
    for (size_t index = 0; index < 4; ++index) {
      start_task(tasks, index);
    }
    ASSERT_TRUE(wait_until([&] { return started_count_ == 4 && computing_count_ == 2; }));
  }
  EXPECT_EQ(max_computing_count_, 2);
}

TEST_F(DatasetTasksTest, ThirdSweepWaitsUntilAnotherHasEndedOrFailed) {
  DatasetTasks tasks(get_system_runtime());
  const auto run_sweep = [&](const std::function<void()>& submit_sweep) {
    tasks.run_sweep(Instant(), submit_sweep);
  };
  const auto count_sweep = [&] { ++completed_count_; };
  run_sweep([&] {
    run_sweep([&] { EXPECT_THROW(run_sweep(count_sweep), ApiConditionError); });
    EXPECT_THROW(run_sweep([] { throw std::bad_alloc(); }), std::bad_alloc);
    run_sweep(count_sweep);
  });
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
