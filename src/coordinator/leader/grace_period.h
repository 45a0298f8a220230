// Measures how long a job has waited for workers or replicas. wait_limit.h decides when that is enough.
#pragma once

#include <set>
#include <string>

#include "common/runtime.h"

namespace halograph {

struct ClusterState;

class GracePeriod {
 public:
  // Starts at state.now. `earlier_wait_time` counts only towards get_wait_time.
  explicit GracePeriod(const ClusterState& state, Duration earlier_wait_time = {});

  // Machines that lost power together return one by one, so each worker's first arrival restarts the period.
  // Its later ones do not, or a worker that keeps restarting would extend it forever.
  void record_arrivals(const ClusterState& state);

  Instant get_expiry_time(const ClusterState& state) const;
  bool has_expired(const ClusterState& state) const;
  Duration get_wait_time(const ClusterState& state) const;

 private:
  Instant start_time_;
  Instant restart_time_;
  Duration earlier_wait_time_;
  std::set<std::string> arrived_workers_;
};

}  // namespace halograph
