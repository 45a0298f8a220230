// Progress reports of long operations on datasets.
#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <string>
#include <string_view>

namespace halograph {

// Receives the name of the current phase and the completed share of the whole operation, from 0 to 1.
// Calls come from any thread, but never concurrently. An exception that it throws cancels the operation,
// which then removes its temporary files.
using ProgressCallback = std::function<void(std::string_view phase, double completed_share)>;

// Converts the work of consecutive phases to one share. Thread-safe.
class ProgressMeter {
 public:
  // `callback` may be empty.
  explicit ProgressMeter(ProgressCallback callback) : callback_(std::move(callback)) {}

  // The share reaches `end_share` after `expected_work` units of work, and stays there.
  void begin_phase(std::string name, double end_share, uint64_t expected_work);
  void add_work(uint64_t work);

 private:
  ProgressCallback callback_;
  std::mutex mutex_;
  std::string phase_name_;
  double begin_share_ = 0;
  double end_share_ = 0;
  uint64_t expected_work_ = 0;
  uint64_t completed_work_ = 0;
};

}  // namespace halograph
