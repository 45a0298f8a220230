// Limits the concurrent requests to one server.
//
// Concurrency hides latency, but thousands of connections on one full link lose up to half of all packets,
// those of heartbeats too. So the window starts at one request, grows with each fast one and is halved by
// each slow one. See journal/cold-start.md.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>

#include "common/runtime.h"

namespace halograph {

// Thread-safe.
class DownloadWindow {
 public:
  static constexpr int kMaxRequestCount = 8;

  // Blocks until the window has space.
  void begin_request();
  // A failed request has received 0 bytes.
  void end_request(uint64_t received_byte_count, Duration duration);

  int get_size() const;

 private:
  mutable std::mutex mutex_;
  std::condition_variable request_ended_;
  int request_count_ = 0;
  int size_ = 1;
};

}  // namespace halograph
