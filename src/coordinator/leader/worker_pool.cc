#include "coordinator/leader/worker_pool.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/checksum.h"
#include "common/random.h"
#include "coordinator/leader/candidate_probes.h"
#include "coordinator/leader/failed_placements.h"
#include "coordinator/leader/job_replay.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/policy/placement.h"

namespace halograph {
namespace {

constexpr size_t kMaxCachedPartitionCount = 4;

// By partition: a hash of the dataset and of the partition's shards.
std::vector<uint64_t> compute_partition_hashes(const Job& job) {
  const proto::PartitionMap& map = job.record.layout().partition_map();
  std::vector<uint64_t> hashes(map.partition_count(), compute_hash(job.record.dataset_checksum()));
  for (int shard = 0; shard < map.shard_partitions_size(); ++shard) {
    uint64_t& hash = hashes.at(map.shard_partitions(shard));
    hash = hash_keys(hash, shard);
  }
  return hashes;
}

PlacementCandidate make_candidate(const ClusterState& state, const Worker& worker) {
  const proto::WorkerInfo& info = worker.info;
  PlacementCandidate candidate = {info.name(), info.machine(), "", info.instruction_set(),
                                  worker.faults.fault_count + worker.faults.broken_link_count +
                                      (has_recent_fault(state, worker) ? 1 : 0)};
  for (MemoryLimit& limit : list_memory_limits(info)) {
    candidate.outer_memory_pools.push_back(std::move(limit.pool));
  }
  candidate.memory_pool = std::move(candidate.outer_memory_pools.back());
  candidate.outer_memory_pools.pop_back();
  return candidate;
}

PlacementRequest make_placement_request(const Job& job, MemoryDemand memory, size_t worker_count) {
  return {.worker_count = worker_count,
          .memory = memory,
          .instruction_set = job.record.members().empty() ? "" : job.record.members(0).instruction_set()};
}

// `request` then asks for further workers beside `workers`.
void subtract_worker_memory(const ClusterState& state, const std::vector<std::string>& workers,
                            PlacementRequest& request, std::map<std::string, uint64_t>& free_bytes) {
  for (const std::string& name : workers) {
    for (const MemoryLimit& limit : list_memory_limits(state.workers.at(name).info)) {
      uint64_t& pool_bytes = free_bytes[limit.pool];
      pool_bytes -= std::min(pool_bytes, request.memory.get_bytes(request.pool_worker_counts[limit.pool]++));
    }
  }
}

// Whether `worker_count` of `workers` can have their `memory` at once.
bool has_free_memory(const ClusterState& state, const Job& job, const std::vector<std::string>& workers,
                     MemoryDemand memory, size_t worker_count) {
  std::vector<PlacementCandidate> candidates;
  candidates.reserve(workers.size());
  for (const std::string& name : workers) {
    candidates.push_back(make_candidate(state, state.workers.at(name)));
  }
  return select_workers({worker_count, memory}, candidates, compute_free_memory(state, job)).size() ==
         worker_count;
}

bool must_recompute_activations(const ClusterState& state, const Job& job,
                                const std::vector<std::string>& workers, const proto::Layout& layout) {
  return layout.activation_memory_bytes() > 0 &&
         !has_free_memory(state, job, workers, get_memory_demand(layout, /*recomputes_activations=*/false),
                          workers.size());
}

// That of the partition's latest member, or empty if the job has not run on this many partitions.
std::string get_partition_instruction_set(const Job& job, PartitionId partition) {
  return std::cmp_equal(job.record.members_size(), job.record.layout().partition_map().partition_count())
             ? job.record.members(static_cast<int>(partition)).instruction_set()
             : "";
}

bool can_shrink(const Job& job) {
  const std::optional<Outage>& outage = job.generation.outage;
  return job.record.is_generation_running() && job.config.rebalance &&
         (!outage || outage->shrink_error.empty());
}

// By machine: the rank of its latest failed run among those of the job, from 1.
std::map<std::string, uint32_t> rank_failed_machines(const Job& job) {
  std::set<Generation> generations;
  for (const auto& [machine, generation] : job.failures.failed_generations) {
    generations.insert(generation);
  }
  std::map<std::string, uint32_t> ranks;
  for (const auto& [machine, generation] : job.failures.failed_generations) {
    ranks[machine] = std::distance(generations.begin(), generations.upper_bound(generation));
  }
  return ranks;
}

// Fills the vacancies of the partitions that had `instruction_set` with workers that have it, or if that is
// empty, any vacancy with any worker.
void assign_spares(const ClusterState& state, const Job& job, const std::string& instruction_set,
                   std::vector<std::string>& workers) {
  const std::vector<uint64_t> hashes = compute_partition_hashes(job);
  std::vector<std::string> kept_workers = workers;
  std::erase(kept_workers, "");
  std::vector<PartitionId> vacancies;
  SpareRequest request{.instruction_set = instruction_set};
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    if (workers[partition].empty() &&
        (instruction_set.empty() || get_partition_instruction_set(job, partition) == instruction_set)) {
      vacancies.push_back(partition);
      request.partition_hashes.insert(hashes[partition]);
    }
  }
  std::vector<const Worker*> spares;
  for (const std::string& name : select_idle_workers(state, job, vacancies.size(), kept_workers, request)) {
    spares.push_back(&state.workers.at(name));
  }
  for (const bool requires_cache : {true, false}) {
    for (const PartitionId partition : vacancies) {
      const auto spare = std::ranges::find_if(spares, [&](const Worker* worker) {
        return !requires_cache || std::ranges::count(worker->cached_partition_hashes, hashes[partition]) > 0;
      });
      if (workers[partition].empty() && spare != spares.end()) {
        workers[partition] = (*spare)->info.name();
        spares.erase(spare);
      }
    }
  }
}

// By instruction set: the partitions that had it. It is empty unless there are several sets.
std::map<std::string, size_t> count_mixed_instruction_sets(const Job& job) {
  std::map<std::string, size_t> counts;
  for (PartitionId partition = 0; std::cmp_less(partition, job.record.members_size()); ++partition) {
    ++counts[get_partition_instruction_set(job, partition)];
  }
  return counts.size() > 1 ? counts : std::map<std::string, size_t>();
}

}  // namespace

bool is_worker_compatible(const Worker& worker, const Job& job) {
  const auto& members = job.record.members();
  return has_leader_build(worker) && describe_dataset_error(worker, job).empty() &&
         describe_avoided_worker(worker, job).empty() &&
         (!is_replay(job.record) || members.empty() ||
          std::ranges::find(members, worker.info.instruction_set(), &proto::JobMember::instruction_set) !=
              members.end());
}

bool can_run_partition(const Worker& worker, const Job& job, PartitionId partition) {
  return is_worker_compatible(worker, job) &&
         (!is_replay(job.record) ||
          worker.info.instruction_set() == get_partition_instruction_set(job, partition));
}

std::string describe_missing_instruction_set(const ClusterState& state, const Job& job) {
  if (!is_replay(job.record)) {
    return "";
  }
  for (const auto& entry : count_mixed_instruction_sets(job)) {
    const size_t worker_count = std::ranges::count_if(state.workers, [&](const auto& item) {
      return is_worker_usable(state, item.second) && item.second.info.instruction_set() == entry.first;
    });
    if (worker_count < entry.second) {
      return fmt::format(
          "the replay needs {} workers with instruction set {}, but the cluster has {} usable ones",
          entry.second, entry.first, worker_count);
    }
  }
  return "";
}

std::vector<std::string> select_idle_workers(const ClusterState& state, const Job& job, size_t worker_count,
                                             const std::vector<std::string>& kept_workers,
                                             const SpareRequest& spare_request) {
  const std::set<std::string_view> kept_names(kept_workers.begin(), kept_workers.end());
  std::map<std::string, uint32_t> failure_ranks = rank_failed_machines(job);
  std::vector<PlacementCandidate> candidates;
  for (const auto& [name, worker] : state.workers) {
    if (worker.job_id.empty() && !kept_names.contains(name) && is_worker_usable(state, worker) &&
        is_worker_compatible(worker, job) &&
        (spare_request.instruction_set.empty() ||
         worker.info.instruction_set() == spare_request.instruction_set)) {
      candidates.push_back(make_candidate(state, worker));
      candidates.back().fault_count += failure_ranks[worker.info.machine()];
      candidates.back().is_silent =
          !kept_workers.empty() && has_lasted(state, worker.heartbeat_time, get_timeouts(state).report);
      candidates.back().has_cached_shards =
          std::ranges::any_of(worker.cached_partition_hashes,
                              [&](uint64_t hash) { return spare_request.partition_hashes.contains(hash); });
    }
  }
  if (candidates.empty() || worker_count == 0) {
    return {};
  }
  std::ranges::stable_partition(candidates, &PlacementCandidate::has_cached_shards);
  // Neighboring partitions then share a machine.
  std::ranges::stable_sort(candidates, {}, &PlacementCandidate::machine);
  std::map<std::string, uint64_t> free_bytes = compute_free_memory(state, job);
  PlacementRequest request = make_placement_request(
      job, spare_request.memory.value_or(get_min_memory_demand(job.record.layout())), worker_count);
  subtract_worker_memory(state, kept_workers, request, free_bytes);
  request.link_failure_counts = job.failed_placements.link_failure_counts;
  request.rejects_failed_links = can_shrink(job);
  for (const std::string& name : kept_workers) {
    request.kept_machines.push_back(state.workers.at(name).info.machine());
  }
  return select_workers(request, candidates, std::move(free_bytes));
}

bool fill_vacancies(const ClusterState& state, const Job& job, std::vector<std::string>& workers) {
  const std::map<std::string, size_t> instruction_sets = count_mixed_instruction_sets(job);
  for (const auto& [instruction_set, partition_count] : instruction_sets) {
    assign_spares(state, job, instruction_set, workers);
  }
  if (instruction_sets.empty() || !is_replay(job.record)) {
    assign_spares(state, job, "", workers);
  }
  return std::ranges::count(workers, "") == 0;
}

std::vector<std::string> select_workers_for_layout(const ClusterState& state, const Job& job,
                                                   const proto::Layout& layout,
                                                   const std::set<std::string>& released_job_ids) {
  std::vector<PlacementCandidate> members;
  std::vector<PlacementCandidate> others;
  for (const auto& [name, worker] : state.workers) {
    const bool is_member = worker.job_id == job.record.job_id();
    if ((is_member || worker.job_id.empty() || released_job_ids.contains(worker.job_id)) &&
        is_worker_usable(state, worker) && is_worker_compatible(worker, job)) {
      (is_member ? members : others).push_back(make_candidate(state, worker));
    }
  }
  const size_t partition_count = layout.partition_map().partition_count();
  PlacementRequest request = make_placement_request(job, get_min_memory_demand(layout), partition_count);
  std::map<std::string, uint64_t> free_bytes = compute_free_memory(state, job, released_job_ids);
  std::vector<std::string> workers = select_workers(request, members, free_bytes);
  subtract_worker_memory(state, workers, request, free_bytes);
  request.worker_count -= workers.size();
  std::ranges::move(select_workers(request, others, std::move(free_bytes)), std::back_inserter(workers));
  return workers.size() == partition_count ? workers : std::vector<std::string>();
}

void record_cached_partitions(ClusterState& state, const Job& job) {
  const std::vector<uint64_t> hashes = compute_partition_hashes(job);
  for (PartitionId partition = 0; partition < hashes.size(); ++partition) {
    const std::string& name = get_member_name(job, partition);
    std::vector<uint64_t>& cached_hashes = state.workers.at(name).cached_partition_hashes;
    if (std::erase(cached_hashes, hashes[partition]) == 0) {
      state.pending.changed_workers.insert(name);
    }
    cached_hashes.insert(cached_hashes.begin(), hashes[partition]);
    cached_hashes.resize(std::min(cached_hashes.size(), kMaxCachedPartitionCount));
  }
}

bool has_memory_for_layout(const ClusterState& state, const Job& job, const std::vector<std::string>& workers,
                           const proto::Layout& layout) {
  return has_free_memory(state, job, workers, get_min_memory_demand(layout), workers.size());
}

bool can_workers_hold_job(const ClusterState& state, const Job& job, std::vector<std::string> workers) {
  std::erase_if(workers, [&](const std::string& name) {
    const Worker& worker = state.workers.at(name);
    return !has_leader_build(worker) || !worker.storage_error.empty() ||
           !describe_dataset_error(worker, job).empty();
  });
  const proto::Layout& layout = job.record.layout();
  return has_free_memory(state, job, workers, get_min_memory_demand(layout),
                         layout.partition_map().partition_count());
}

void choose_recomputation(const ClusterState& state, const Job& job, const std::vector<std::string>& workers,
                          proto::Layout& layout) {
  layout.set_recomputes_activations(must_recompute_activations(state, job, workers, layout));
}

std::string find_memory_delay(const ClusterState& state, const Job& job,
                              const std::vector<std::string>& workers, const proto::Layout& layout) {
  return describe_pending_release(
      state, job, workers,
      get_memory_demand(layout, must_recompute_activations(state, job, workers, layout)));
}

std::map<std::string, uint32_t> compute_core_shares(const ClusterState& state) {
  std::map<CoreSet, uint32_t> worker_counts;
  for (const auto& [name, worker] : state.workers) {
    ++worker_counts[get_core_set(worker)];
  }
  std::map<std::string, uint32_t> core_shares;
  for (const auto& [name, worker] : state.workers) {
    core_shares[name] = worker.info.core_count() / worker_counts[get_core_set(worker)];
  }
  return core_shares;
}

JobConfig resolve_config_for_workers(const ClusterState& state, const Job& job,
                                     const std::vector<std::string>& workers) {
  const std::map<std::string, uint32_t> core_shares = compute_core_shares(state);
  const auto get_share = [&](const std::string& name) { return core_shares.at(name); };
  const auto [smallest, largest] = std::ranges::minmax_element(workers, {}, get_share);
  // With blocks, the thread count is a limit, below which each member uses its own cores.
  return resolve_job_config(job.config,
                            static_cast<int>(get_share(job.config.blocks > 0 ? *largest : *smallest)));
}

uint64_t get_memory_limit(const proto::WorkerInfo& info) {
  return info.memory_limit_bytes() > 0 ? info.memory_limit_bytes() : info.memory_bytes();
}

ClusterCapacity::ClusterCapacity(const ClusterState& state, const Job& job) {
  std::map<std::string, size_t> pool_indices;
  for (const auto& [name, worker] : state.workers) {
    if (worker.status != WorkerStatus::kLost && !worker.is_shutting_down && !is_worker_faulty(worker) &&
        !is_machine_draining(state, worker.info.machine()) && is_worker_compatible(worker, job)) {
      std::optional<size_t> pool_index;
      for (const MemoryLimit& limit : list_memory_limits(worker.info)) {
        const auto [entry, is_new] = pool_indices.emplace(limit.pool, pools_.size());
        if (is_new) {
          pools_.push_back({limit.byte_count, pool_index});
        }
        pool_index = entry->second;
      }
      ++pools_[pool_index.value_or(0)].worker_count;
      ++worker_count_;
      largest_memory_limit_ = std::max(largest_memory_limit_, get_memory_limit(worker.info));
    }
  }
}

size_t ClusterCapacity::count_fitting_workers(MemoryDemand memory) const {
  size_t worker_count = 0;
  std::vector<size_t> inner_counts(pools_.size());
  for (size_t index = pools_.size(); index-- > 0;) {
    const MemoryPool& pool = pools_[index];
    (pool.outer_index ? inner_counts[*pool.outer_index] : worker_count) +=
        memory.count_fitting_workers(pool.memory_bytes, pool.worker_count + inner_counts[index]);
  }
  return worker_count;
}

}  // namespace halograph
