// How long a job waits for workers or replicas before it continues without them.
#pragma once

#include <set>
#include <string>

#include "common/runtime.h"

namespace halograph {

struct ClusterState;

class GracePeriod {
 public:
  // Starts at state.now.
  explicit GracePeriod(const ClusterState& state);

  // Machines that lost power together return one by one, so each worker's first arrival restarts the period.
  // Its later ones do not, or a worker that keeps restarting would extend it forever.
  void record_arrivals(const ClusterState& state);

  bool has_expired(const ClusterState& state) const;

 private:
  Instant start_time_;
  Instant restart_time_;
  std::set<std::string> arrived_workers_;
};

}  // namespace halograph
