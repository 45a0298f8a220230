#include "worker/hang_detector.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace halograph {
namespace {

// The training thread blocks for up to one timeout on the worker's disk.
constexpr int kBlockedTimeouts = 3;
// An endless loop uses CPU time, as the serial parts of a set-up do. Those take far less than this.
constexpr std::chrono::minutes kSerialComputationTimeout{30};

}  // namespace

// A longer interval means that the whole process was paused.
Duration HangDetector::take_interval(std::optional<Instant>& sample_time, Instant now) const {
  return std::min(now - std::exchange(sample_time, now).value_or(now), failure_timeout_ / 2);
}

void HangDetector::add_checkpoint_sample(Instant now, Instant activity_deadline) {
  const Duration interval = take_interval(checkpoint_sample_time_, now);
  checkpoint_overdue_time_ = now < activity_deadline ? Duration{} : checkpoint_overdue_time_ + interval;
}

void HangDetector::add_sample(Instant now, bool is_waiting, const ComputeProgress& progress) {
  const Duration interval = take_interval(sample_time_, now);
  const bool has_advanced = is_waiting || progress.task_version != progress_.task_version;
  const bool has_run = has_advanced || progress.cpu_time != progress_.cpu_time;
  time_without_task_ = has_advanced ? Duration{} : time_without_task_ + interval;
  time_without_cpu_ = has_run ? Duration{} : time_without_cpu_ + interval;
  progress_ = progress;
}

std::string HangDetector::get_hang_reason() const {
  if (const Duration timeout = kBlockedTimeouts * failure_timeout_; time_without_cpu_ >= timeout) {
    return fmt::format("its training thread has had work but no CPU time for {:g} s; restart the worker",
                       convert_to_seconds(timeout));
  }
  if (const Duration timeout = kBlockedTimeouts * failure_timeout_; checkpoint_overdue_time_ >= timeout) {
    return fmt::format("its checkpoint has made no progress for {:g} s; restart the worker",
                       convert_to_seconds(timeout));
  }
  if (time_without_task_ >= kSerialComputationTimeout) {
    return fmt::format(
        "its training thread has run for {} minutes without finishing a task; restart the worker",
        kSerialComputationTimeout.count());
  }
  return "";
}

}  // namespace halograph
