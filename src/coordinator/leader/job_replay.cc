#include "coordinator/leader/job_replay.h"

#include <fmt/format.h>

#include "coordinator/leader/job_lifecycle.h"

namespace halograph {

Step get_replay_stop_step(const Job& job) {
  return job.record.replay_segments().empty() ? 0 : job.record.replay_segments(0).first_step();
}

bool advance_replay(ClusterState& state, Job& job) {
  auto& segments = *job.record.mutable_replay_segments();
  if (segments.empty() || get_saved_step(job) != segments[0].first_step()) {
    return false;
  }
  requeue_job(state, job);
  job.record.set_cache_rebuild_step(segments[0].first_step());
  *job.record.mutable_layout() = segments[0].layout();
  // The next start is no recovery.
  job.record.set_first_generation(job.record.generation() + 1);
  segments.erase(segments.begin());
  add_job_event(state, job,
                fmt::format("the replayed job rebuilt its caches at step {}, on {} workers",
                            get_saved_step(job), job.record.layout().partition_map().partition_count()));
  return true;
}

}  // namespace halograph
