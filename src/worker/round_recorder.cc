#include "worker/round_recorder.h"

#include <algorithm>
#include <array>

namespace halograph {
namespace {

using proto::Round;

// Moves up to `limit` out of `source`, and returns it.
Duration take_time(Duration& source, Duration limit) {
  const Duration part = std::clamp(limit, Duration{}, source);
  source -= part;
  return part;
}

}  // namespace

RoundRecorder::RoundRecorder(Runtime& runtime, int thread_count, std::function<RoundCounters()> read_counters,
                             std::function<void(Round)> store_round)
    : runtime_(runtime),
      thread_count_(thread_count),
      read_counters_(std::move(read_counters)),
      store_round_(std::move(store_round)),
      start_counters_(read_counters_()) {}

void RoundRecorder::end_round(Round::Phase phase) {
  const RoundCounters start = std::exchange(start_counters_, read_counters_());
  const RoundCounters& end = start_counters_;
  const ThreadTimes times = end.thread_times - start.thread_times;
  const Duration storage_wait_time = std::exchange(storage_wait_time_, {});
  if (times.steal_time > Duration{}) {
    unassigned_steal_time_ = times.steal_time;
  }

  Duration remainder = end.time - start.time;
  Duration computing = take_time(remainder, times.cpu_time);
  Duration run_queue = take_time(remainder, times.run_queue_time);
  Duration host = take_time(remainder, end.stopped_time - start.stopped_time);
  host += take_time(remainder, take_time(unassigned_steal_time_, remainder));
  Duration disk = take_time(remainder, storage_wait_time);
  Duration waiting = take_time(remainder, end.peer_wait_time - start.peer_wait_time);
  // Outside its waits, the thread sleeps only until its pool has finished.
  (thread_count_ > 1 || end.thread_times.cpu_time == Duration{} ? computing : host) += remainder;

  // The other threads take the core from the training thread, or work while it waits for them.
  Duration background = take_time(run_queue, times.background_cpu_time);
  background += take_time(waiting, times.background_cpu_time - background);
  background += take_time(disk, times.background_cpu_time - background);

  std::array<Duration, Round::Activity_ARRAYSIZE> activities{};
  activities[Round::COMPUTING] = computing;
  activities[phase == Round::LOADING ? Round::COMPUTING : Round::SENDING] += background;
  activities[Round::DISK] = disk;
  activities[phase == Round::ALL_REDUCES ? Round::WAITING_FOR_WORKERS : Round::WAITING_FOR_ROWS] = waiting;
  activities[Round::HOST] = host + run_queue;
  idle_time_ += waiting;

  Round round;
  round.set_phase(phase);
  round.mutable_activity_seconds()->Reserve(Round::Activity_ARRAYSIZE);
  for (const Duration duration : activities) {
    round.add_activity_seconds(static_cast<float>(convert_to_seconds(duration)));
  }
  round.set_sent_byte_count(end.sent_byte_count - std::min(start.sent_byte_count, end.sent_byte_count));
  store_round_(std::move(round));
}

void RoundRecorder::skip_round(Round::Phase phase) {
  Round round;
  round.set_phase(phase);
  store_round_(std::move(round));
}

}  // namespace halograph
