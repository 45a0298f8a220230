// Lets a replacement worker build its trainer while the other partitions keep theirs.
//
// The messages of make_trainer are a function of the dataset, the settings and the partition map. So a
// partition that has a trainer does not take part again: it resends what it sent the first time. See
// journal/worker-recovery-and-memory.md.
#pragma once

#include <vector>

#include "net/transport.h"

namespace halograph {

// A larger log is discarded, because a partition of that size loads for much longer than the others set up.
constexpr size_t kMaxSetupLogBytes = size_t{128} << 20;

// The log has each sent row's features, and often their aggregate too. If those are much wider than the
// hidden rows, it would be a large part of a worker's memory, so only a small one is kept.
constexpr size_t get_max_setup_log_bytes(int64_t feature_count, int64_t hidden_width) {
  return feature_count > 2 * hidden_width ? size_t{4} << 20 : kMaxSetupLogBytes;
}

// The messages that one partition sent to the others during its set-up. Not thread-safe.
class SetupLog {
 public:
  SetupLog() = default;
  explicit SetupLog(size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  // Calls `set_up` with a view of `transport` that logs every message, and delivers only those for the
  // partitions that are set in `is_building`. The view is valid during the call.
  void record_setup(Transport& transport, const std::vector<bool>& is_building,
                    const std::function<void(Transport&)>& set_up);

  // Requires is_complete() if any partition is building.
  void resend_messages(Transport& transport, const std::vector<bool>& is_building) const;

  bool is_complete() const { return byte_count_ <= max_byte_count_; }

 private:
  class LoggingTransport;

  void add_message(QueueId queue, const Bytes& message);

  size_t max_byte_count_ = kMaxSetupLogBytes;
  size_t byte_count_ = 0;
  std::vector<std::pair<QueueId, Bytes>> messages_;
};

// A collective call. Returns, by partition, whether it must build its trainer. `log` is that of this
// partition's trainer, or null if it has none that fits. If some must build and a log is incomplete, all do.
std::vector<bool> agree_on_building_partitions(Transport& transport, const SetupLog* log);

}  // namespace halograph
