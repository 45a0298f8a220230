#include "dataset/download_window.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

namespace halograph {
namespace {

using namespace std::chrono_literals;

// Returns the largest window of a client whose requests share `bytes_per_second`, once it has settled.
int find_max_size(uint64_t request_bytes, Duration latency, double bytes_per_second) {
  DownloadWindow window;
  int max_size = 0;
  for (int index = 0; index < 40; ++index) {
    window.begin_request();
    window.end_request(request_bytes,
                       latency + convert_to_duration(window.get_size() * request_bytes / bytes_per_second));
    max_size = index < 20 ? 0 : std::max(max_size, window.get_size());
  }
  return max_size;
}

TEST(DownloadWindowTest, HidesLatencyWithManyRequestsButAddsOnlyOneToAFullLink) {
  EXPECT_EQ(find_max_size(2 << 20, 1ms, 50e6), DownloadWindow::kMaxRequestCount);
  EXPECT_EQ(find_max_size(2 << 20, 2s, 50e6), DownloadWindow::kMaxRequestCount);
  EXPECT_EQ(find_max_size(4 << 10, 300ms, 50e6), DownloadWindow::kMaxRequestCount);
  EXPECT_EQ(find_max_size(2 << 20, 1ms, 1e6), 3);
  EXPECT_EQ(find_max_size(200 << 10, 1ms, 150e3), 1);
}

TEST(DownloadWindowTest, FailingRequestsRunOneAtATime) {
  DownloadWindow window;
  std::atomic<int> running_count = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < 200; ++index) {
        window.begin_request();
        EXPECT_EQ(++running_count, 1);
        std::this_thread::yield();
        --running_count;
        window.end_request(0, 1ms);
      }
    });
  }
}

}  // namespace
}  // namespace halograph
