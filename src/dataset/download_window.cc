#include "dataset/download_window.h"

#include <algorithm>

namespace halograph {
namespace {

// A request is slow if it takes longer than a distant server and one poor connection explain.
constexpr double kMaxLatencySeconds = 0.4;
constexpr double kMinBytesPerSecond = 500e3;

}  // namespace

void DownloadWindow::begin_request() {
  std::unique_lock lock(mutex_);
  request_ended_.wait(lock, [&] { return request_count_ < size_; });
  ++request_count_;
}

void DownloadWindow::end_request(uint64_t received_byte_count, Duration duration) {
  const bool is_fast = received_byte_count > 0 &&
                       convert_to_seconds(duration) <=
                           kMaxLatencySeconds + static_cast<double>(received_byte_count) / kMinBytesPerSecond;
  const std::lock_guard lock(mutex_);
  size_ = std::clamp(is_fast ? size_ + 1 : size_ / 2, 1, kMaxRequestCount);
  --request_count_;
  request_ended_.notify_all();
}

int DownloadWindow::get_size() const {
  const std::lock_guard lock(mutex_);
  return size_;
}

}  // namespace halograph
