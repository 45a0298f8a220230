#include "coordinator/leader/grace_period.h"

#include <algorithm>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

GracePeriod::GracePeriod(const ClusterState& state, Duration earlier_wait_time)
    : start_time_(state.now), restart_time_(state.now), earlier_wait_time_(earlier_wait_time) {}

void GracePeriod::record_arrivals(const ClusterState& state) {
  for (const auto& [name, worker] : state.workers) {
    if (worker.status == WorkerStatus::kLive && worker.status_time >= start_time_ &&
        arrived_workers_.insert(name).second) {
      restart_time_ = std::max(restart_time_, worker.status_time);
      earlier_wait_time_ = {};
    }
  }
}

Instant GracePeriod::get_expiry_time(const ClusterState& state) const {
  return restart_time_ + get_timeouts(state).grace_period;
}

bool GracePeriod::has_expired(const ClusterState& state) const { return state.now >= get_expiry_time(state); }

Duration GracePeriod::get_wait_time(const ClusterState& state) const {
  return earlier_wait_time_ + (state.now - restart_time_);
}

}  // namespace halograph
