#include "coordinator/leader/memory_accounting.h"

#include <fmt/format.h>

#include <algorithm>

namespace halograph {
namespace {

std::span<const uint64_t> view_values(const google::protobuf::RepeatedField<uint64_t>& values) {
  return {values.data(), static_cast<size_t>(values.size())};
}

// The layout after the pending move of the worker's job, or null unless the worker takes part in one.
const proto::Layout* find_move_layout(const Job& job, const Worker& worker) {
  const std::optional<Move>& move = job.generation.move;
  return move && std::ranges::count(move->workers, worker.info.name()) > 0 ? &move->layout : nullptr;
}

// Gives the workers of each job their ranks within one pool.
class PoolReservations {
 public:
  // Returns what `worker` adds to the pool's reservations.
  uint64_t add_worker(const ClusterState& state, const Worker& worker) {
    if (worker.job_id.empty()) {
      return 0;
    }
    const Job& job = state.jobs.at(worker.job_id);
    const proto::Layout& layout = job.record.layout();
    const proto::Layout* move_layout = find_move_layout(job, worker);
    auto& [rank, move_rank] = ranks_[&job];
    const uint64_t extra_bytes =
        worker.partition ? job.record.members(static_cast<int>(*worker.partition)).extra_memory_bytes() : 0;
    // The next generation recomputes activations if it must.
    return std::max(
        get_memory_demand(layout, layout.recomputes_activations()).get_bytes(rank++) + extra_bytes,
        move_layout != nullptr ? get_min_memory_demand(*move_layout).get_bytes(move_rank++) : 0);
  }

 private:
  std::map<const Job*, std::pair<size_t, size_t>> ranks_;
};

// Whether the worker still has a job loaded that it has been told to free.
bool has_earlier_job_loaded(const Worker& worker) {
  return worker.retained_memory_bytes > 0 && (!worker.partition || worker.loaded_job_id != worker.job_id);
}

bool is_releasing_memory(const ClusterState& state, const Worker& worker) {
  return has_earlier_job_loaded(worker) && get_unreleasable_memory_bytes(state, worker) == 0;
}

}  // namespace

std::vector<MemoryLimit> list_memory_limits(const proto::WorkerInfo& info) {
  std::vector<MemoryLimit> limits = {{info.host_id(), info.memory_bytes()}};
  const auto add_cgroup = [&](uint64_t cgroup_id, uint64_t byte_count) {
    limits.push_back({fmt::format("{}/{}", info.host_id(), cgroup_id), byte_count});
  };
  for (const proto::WorkerInfo::CgroupLimit& limit : info.outer_cgroup_limits()) {
    add_cgroup(limit.cgroup_id(), limit.memory_limit_bytes());
  }
  if (info.memory_limit_bytes() > 0) {
    add_cgroup(info.memory_cgroup_id(), info.memory_limit_bytes());
  }
  return limits;
}

MemoryDemand get_min_memory_demand(const proto::Layout& layout) {
  return {layout.worker_memory_bytes(), view_values(layout.sorted_memory_bytes())};
}

MemoryDemand get_memory_demand(const proto::Layout& layout, bool recomputes_activations) {
  return recomputes_activations || layout.activation_memory_bytes() == 0
             ? get_min_memory_demand(layout)
             : MemoryDemand{layout.worker_memory_bytes() + layout.activation_memory_bytes(),
                            view_values(layout.sorted_full_memory_bytes())};
}

uint64_t get_reserved_memory_bytes(const proto::Layout& layout) {
  return get_memory_demand(layout, layout.recomputes_activations()).largest_bytes;
}

uint64_t compute_worker_reservation(const ClusterState& state, const Worker& worker) {
  return PoolReservations().add_worker(state, worker);
}

// A silent member still has its job's reservation. A step or a read may block a release for any time.
uint64_t get_unreleasable_memory_bytes(const ClusterState& state, const Worker& worker) {
  const Timeouts timeouts = get_timeouts(state);
  const bool is_silent = worker.job_id.empty() && has_lasted(state, worker.heartbeat_time, timeouts.report);
  const bool is_overdue =
      has_earlier_job_loaded(worker) && has_lasted(state, worker.reservation_time, timeouts.grace_period);
  return worker.status != WorkerStatus::kLive || !worker.hang_reason.empty() || is_silent || is_overdue
             ? worker.retained_memory_bytes
             : 0;
}

std::map<std::string, uint64_t> compute_free_memory(const ClusterState& state, const Job& job,
                                                    const std::set<std::string>& released_job_ids) {
  std::map<std::string, uint64_t> free_bytes;
  for (const auto& [name, worker] : state.workers) {
    if (worker.status != WorkerStatus::kLost) {
      for (MemoryLimit& limit : list_memory_limits(worker.info)) {
        free_bytes.emplace(std::move(limit.pool), limit.byte_count);
      }
    }
  }
  std::map<std::string, PoolReservations> reservations;
  for (const auto& [name, worker] : state.workers) {
    const bool is_released = worker.job_id.empty() || worker.job_id == job.record.job_id() ||
                             released_job_ids.contains(worker.job_id);
    const uint64_t unreleasable_bytes = get_unreleasable_memory_bytes(state, worker);
    if (is_released && unreleasable_bytes == 0) {
      continue;
    }
    for (const MemoryLimit& limit : list_memory_limits(worker.info)) {
      const uint64_t reserved_bytes = is_released ? 0 : reservations[limit.pool].add_worker(state, worker);
      uint64_t& pool_bytes = free_bytes[limit.pool];
      pool_bytes -= std::min(pool_bytes, std::max(unreleasable_bytes, reserved_bytes));
    }
  }
  return free_bytes;
}

std::string describe_pending_release(const ClusterState& state, const Job& job,
                                     const std::vector<std::string>& workers, MemoryDemand demand) {
  struct PoolUsage {
    uint64_t added_bytes = 0;
    size_t worker_count = 0;
    std::string releasing_worker;
  };
  const std::set<std::string_view> names(workers.begin(), workers.end());
  std::map<std::string, PoolUsage> pools;
  for (const auto& [name, worker] : state.workers) {
    const bool is_selected = names.contains(name);
    const uint64_t retained_bytes = is_releasing_memory(state, worker) ? worker.retained_memory_bytes : 0;
    if (!is_selected && retained_bytes == 0) {
      continue;
    }
    for (const MemoryLimit& limit : list_memory_limits(worker.info)) {
      PoolUsage& pool = pools[limit.pool];
      // A worker frees its earlier job before it loads the next one.
      const uint64_t needed_bytes = is_selected ? demand.get_bytes(pool.worker_count++) : 0;
      pool.added_bytes += std::max(needed_bytes, retained_bytes);
      if (retained_bytes > needed_bytes) {
        pool.releasing_worker = name;
      }
    }
  }
  std::map<std::string, uint64_t> free_bytes = compute_free_memory(state, job);
  for (const auto& [name, pool] : pools) {
    if (pool.worker_count > 0 && !pool.releasing_worker.empty() && pool.added_bytes > free_bytes[name]) {
      return fmt::format("waiting for worker {} to release an earlier job", pool.releasing_worker);
    }
  }
  return "";
}

}  // namespace halograph
