// The workers and the memory that are available to a job.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"
#include "coordinator/leader/memory_accounting.h"

namespace halograph {

// Whether the worker has the leader's build, no dataset error and, for a replay that has run, one of its
// instruction sets, and the job does not avoid it.
bool is_worker_compatible(const Worker& worker, const Job& job);

// The same for a partition of the running job. A replay needs the instruction set of that very partition.
bool can_run_partition(const Worker& worker, const Job& job, PartitionId partition);

// Why the cluster cannot give each partition of a replay on mixed instruction sets its own, or empty.
std::string describe_missing_instruction_set(const ClusterState& state, const Job& job);

struct SpareRequest {
  // Of equally reliable workers, those are preferred that have one of these partitions cached.
  std::set<uint64_t> partition_hashes;
  std::string instruction_set;  // required, unless it is empty
  // Of the kept and selected workers, instead of that of the job's layout.
  std::optional<MemoryDemand> memory;
};

// Up to `worker_count` idle workers for `job`, beside `kept_workers`, whose hosts have the memory.
std::vector<std::string> select_idle_workers(const ClusterState& state, const Job& job, size_t worker_count,
                                             const std::vector<std::string>& kept_workers,
                                             const SpareRequest& spare_request = {});

// Puts idle workers in the empty entries of `workers`, which is indexed by the job's partitions, as far as
// there are any. A worker gets a partition that it has loaded before. Returns whether all are filled.
bool fill_vacancies(const ClusterState& state, const Job& job, std::vector<std::string>& workers);

// One worker for each partition of `layout`: the job's own members first, then workers that are idle or
// belong to `released_job_ids`. It is empty if there are too few whose hosts have the memory.
std::vector<std::string> select_workers_for_layout(const ClusterState& state, const Job& job,
                                                   const proto::Layout& layout,
                                                   const std::set<std::string>& released_job_ids = {});

// Notes that the job's members load their partitions, which their machines then cache in memory or on disk.
void record_cached_partitions(ClusterState& state, const Job& job);

// Whether the hosts of `workers` can hold `layout` beside the other jobs.
bool has_memory_for_layout(const ClusterState& state, const Job& job, const std::vector<std::string>& workers,
                           const proto::Layout& layout);

// Whether `workers` could take all partitions of the job, once it neither avoids nor excludes any of them.
bool can_workers_hold_job(const ClusterState& state, const Job& job, std::vector<std::string> workers);

// Sets layout.recomputes_activations if the hosts of `workers` can hold `layout` only then.
void choose_recomputation(const ClusterState& state, const Job& job, const std::vector<std::string>& workers,
                          proto::Layout& layout);

// Why a generation with `layout` must not start on `workers` yet, or empty. See describe_pending_release.
std::string find_memory_delay(const ClusterState& state, const Job& job,
                              const std::vector<std::string>& workers, const proto::Layout& layout);

// Each worker's cores divided by the workers that share them. Workers that are lost count too, so a crash
// does not change a job's threads.
std::map<std::string, uint32_t> compute_core_shares(const ClusterState& state);

// The job's settings, with the automatic ones as its first start on `workers` freezes them.
JobConfig resolve_config_for_workers(const ClusterState& state, const Job& job,
                                     const std::vector<std::string>& workers);

// The memory of the worker's cgroup, or of its host.
uint64_t get_memory_limit(const proto::WorkerInfo& info);

// What the cluster would offer without any job. It counts the workers that are not lost or leaving, and are
// compatible with `job`.
class ClusterCapacity {
 public:
  explicit ClusterCapacity(const ClusterState& state, const Job& job = {});

  size_t get_worker_count() const { return worker_count_; }
  uint64_t get_largest_memory_limit() const { return largest_memory_limit_; }

  // How many workers can have their `memory` at once.
  size_t count_fitting_workers(MemoryDemand memory) const;

 private:
  struct MemoryPool {
    uint64_t memory_bytes = 0;
    std::optional<size_t> outer_index;  // of the pool that contains it, which precedes it
    uint64_t worker_count = 0;          // without those of inner pools
  };

  std::vector<MemoryPool> pools_;
  uint64_t largest_memory_limit_ = 0;
  size_t worker_count_ = 0;
};

}  // namespace halograph
