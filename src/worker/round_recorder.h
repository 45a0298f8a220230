// Divides the training thread's time into the rounds of proto/profile.proto, and each round into activities.
#pragma once

#include <functional>

#include "common/scope_exit.h"
#include "profile.pb.h"
#include "worker/thread_times.h"

namespace halograph {

// Only differences of these totals have a meaning.
struct RoundCounters {
  Instant time;
  ThreadTimes thread_times;
  Duration peer_wait_time{};  // MeshStatistics::wait_time
  Duration stopped_time{};    // as in StopDetector
  uint64_t sent_byte_count = 0;
};

// Only the training thread uses it. The first round begins with its construction.
class RoundRecorder {
 public:
  RoundRecorder(Runtime& runtime, int thread_count, std::function<RoundCounters()> read_counters,
                std::function<void(proto::Round)> store_round);

  // Ends the present round, and begins the next one.
  void end_round(proto::Round::Phase phase);

  // Stores a round without times, in which only other workers have work.
  void skip_round(proto::Round::Phase phase);

  // Returns `wait()`, which blocks until shards or a checkpoint are read, or a checkpoint is saved.
  template <typename Wait>
  auto measure_storage_wait(const Wait& wait) {
    const Instant start_time = runtime_.get_time();
    const ScopeExit add_time([&] { storage_wait_time_ += runtime_.get_time() - start_time; });
    return wait();
  }

  // The time of the ended rounds in which this worker had nothing to do but to wait for its peers.
  Duration get_idle_time() const { return idle_time_; }

 private:
  Runtime& runtime_;
  const int thread_count_;
  const std::function<RoundCounters()> read_counters_;
  const std::function<void(proto::Round)> store_round_;

  RoundCounters start_counters_;
  Duration storage_wait_time_{};
  Duration unassigned_steal_time_{};
  Duration idle_time_{};
};

}  // namespace halograph
