#include <gtest/gtest.h>

#include <random>

#include "tests/coordinator/etcd_test_cluster.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr const char* kCounterKey = "counter";

// Increments a counter through any member, and fails if it ever reads less than it has written.
class CounterWriter {
 public:
  explicit CounterWriter(EtcdTestCluster& cluster)
      : thread_(get_system_runtime().start_thread("writer", [this, &cluster] {
          for (int attempt = 0; !is_stopping_; ++attempt) {
            try {
              increment_counter(cluster.make_client(attempt % 3, 200ms));
            } catch (const Error&) {
              get_system_runtime().sleep_for(5ms);
            }
          }
        })) {}

  ~CounterWriter() { is_stopping_ = true; }

  void wait_for_increment() const {
    const int count = acknowledged_count_;
    wait_until("an increment", [&] { return acknowledged_count_ > count; });
  }

 private:
  void increment_counter(EtcdClient&& client) {
    const std::optional<EtcdValue> value = client.read_value(kCounterKey);
    const int count = value ? std::stoi(value->bytes) : 0;
    EXPECT_GE(count, acknowledged_count_);
    const EtcdCondition condition{kCounterKey, value ? std::optional(value->bytes) : std::nullopt};
    if (client.run_transaction({condition}, {{{kCounterKey, std::to_string(count + 1)}}})) {
      acknowledged_count_ = count + 1;
    }
    get_system_runtime().sleep_for(5ms);
  }

  std::atomic<int> acknowledged_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::unique_ptr<Thread> thread_;
};

// Each round loses one directory, and kills coordinators at random moments of the recovery from that.
// GoogleTest takes the seed from the clock unless --gtest_random_seed sets it.
TEST(EtcdRandomFaultsTest, NoAcknowledgedWriteIsLost) {
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  EtcdTestCluster cluster(3);
  cluster.start_all_stores();
  const CounterWriter writer(cluster);
  for (int round = 0; round < 3; ++round) {
    cluster.wait_for_voters({0, 1, 2});
    const int target_index = static_cast<int>(random() % 3);
    cluster.back_up_directory(target_index);
    writer.wait_for_increment();
    cluster.stop_store(target_index);
    cluster.restore_directory(target_index);
    if (random() % 2 == 0) {
      std::filesystem::remove_all(cluster.get_directory(target_index));
    }
    cluster.start_store(target_index);

    for (int kill_count = 0; kill_count < 4; ++kill_count) {
      get_system_runtime().sleep_for(1ms * (random() % 1000));
      const int index = static_cast<int>(random() % 4);
      if (index == 3) {
        cluster.kill_all_stores();
        cluster.start_all_stores();
      } else {
        cluster.stop_store(index);
        cluster.start_store(index);
      }
    }
    writer.wait_for_increment();
  }
  cluster.wait_for_voters({0, 1, 2});
}

}  // namespace
}  // namespace halograph
