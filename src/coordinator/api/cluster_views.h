// Names for the state of a worker.
#pragma once

#include <array>
#include <string_view>

#include "coordinator/leader/cluster_state.h"
#include "coordinator/leader/worker_exclusion.h"

namespace halograph {

constexpr std::array<std::string_view, 7> kWorkerStateNames = {
    "idle", "busy", "draining", "shutting_down", "connecting", "lost", "excluded"};

inline std::string_view get_worker_state_name(const ClusterState& state, const Worker& worker) {
  if (worker.status != WorkerStatus::kLive) {
    return worker.status == WorkerStatus::kLost ? "lost" : "connecting";
  }
  if (!is_worker_in_service(state, worker)) {
    return worker.is_shutting_down ? "shutting_down" : "draining";
  }
  if (is_worker_faulty(worker) || (worker.job_id.empty() && !has_leader_build(worker))) {
    return "excluded";
  }
  return worker.job_id.empty() ? "idle" : "busy";
}

}  // namespace halograph
