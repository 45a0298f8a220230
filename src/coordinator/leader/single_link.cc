#include "coordinator/leader/single_link.h"

#include <algorithm>

#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_pool.h"

namespace halograph {
namespace {

// Far above the round trip of a healthy local network.
constexpr double kMinSlowRoundTripSeconds = 0.01;
// A busy host delays the network's threads about as much as the training thread.
constexpr double kMinRoundTripToRunQueueRatio = 6;
constexpr double kMinWaitToBusyRatio = 3;

bool is_waiting_for_link(const PartitionTiming& timing) {
  return timing.round_trip_seconds > kMinSlowRoundTripSeconds &&
         timing.wait_seconds > kMinWaitToBusyRatio * timing.busy_seconds;
}

bool is_link_slow(std::span<const PartitionTiming> timings) {
  return std::ranges::all_of(timings, is_waiting_for_link) &&
         std::min(timings[0].round_trip_seconds, timings[1].round_trip_seconds) >
             kMinRoundTripToRunQueueRatio *
                 std::max(timings[0].run_queue_seconds, timings[1].run_queue_seconds);
}

// No suspect is named unless a trial can follow.
bool can_replace_member(const ClusterState& state, const Job& job, PartitionId partition) {
  const std::vector<std::string> spares = select_idle_workers(
      state, job, 1, {get_member_name(job, 1 - partition)},
      {.instruction_set = job.record.members(static_cast<int>(partition)).instruction_set()});
  return job.config.rebalance && !spares.empty() &&
         !has_recent_fault(state, state.workers.at(spares.front()));
}

}  // namespace

void attribute_single_link(const ClusterState& state, Job& job, std::span<PartitionTiming> timings) {
  if (timings.size() != 2 ||
      job.record.members(0).member().machine() == job.record.members(1).member().machine()) {
    return;
  }
  SlowLink& link = job.slow_link;
  if (!is_link_slow(timings)) {
    if (has_lasted(state, link.last_slow_time, get_timeouts(state).grace_period)) {
      link = {};
    }
    return;
  }
  link.last_slow_time = state.now;
  const std::vector<std::string> members = {get_member_name(job, 0), get_member_name(job, 1)};
  if (link.first_ends.empty()) {
    link.first_ends = members;
  }
  const PartitionId suspect = members[1] == link.first_ends[1] ? 1 : 0;
  if (members[suspect] == link.first_ends[suspect] && can_replace_member(state, job, suspect)) {
    timings[1 - suspect].round_trip_seconds = 0;
  }
}

bool is_move_speculative(const Job& job, const Move& move) {
  return move.has_slow_link && job.record.members_size() == 2 && !job.slow_link.first_ends.empty();
}

bool does_move_keep_digest(const ClusterState& state, const Job& job, const Move& move) {
  return move.targets.empty() &&
         std::ranges::equal(move.workers, job.record.members(),
                            [&](const std::string& name, const proto::JobMember& member) {
                              return state.workers.at(name).info.instruction_set() ==
                                     member.instruction_set();
                            });
}

}  // namespace halograph
