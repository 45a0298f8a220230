#include "coordinator/leader/spare_prefetch.h"

#include <algorithm>

#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/worker_pool.h"

namespace halograph {
namespace {

void add_job_prefetches(const ClusterState& state, const Job& job,
                        std::map<std::string, JobPartition>& prefetches) {
  std::vector<std::string> workers;
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    const bool is_silent =
        job.generation.partitions[partition].report && !has_recent_report(state, job, partition);
    workers.push_back(is_silent ? "" : get_member_name(job, partition));
  }
  if (std::ranges::count(workers, "") == 0) {
    return;
  }
  fill_vacancies(state, job, workers);
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    if (!workers[partition].empty() && workers[partition] != get_member_name(job, partition)) {
      prefetches.emplace(workers[partition], JobPartition(job.record.job_id(), partition));
    }
  }
}

}  // namespace

void plan_spare_prefetches(ClusterState& state) {
  std::map<std::string, JobPartition> prefetches;  // by spare
  for (const std::string& job_id : state.unfinished_job_ids) {
    if (const Job& job = state.jobs.at(job_id);
        job.record.is_generation_running() && !job.generation.outage) {
      add_job_prefetches(state, job, prefetches);
    }
  }
  for (auto& [name, worker] : state.workers) {
    const JobPartition partition = prefetches.contains(name) ? prefetches.at(name) : JobPartition();
    if (std::exchange(worker.prefetched_partition, partition) != partition) {
      state.pending.outdated_workers.insert(name);
    }
  }
}

}  // namespace halograph
