#include "coordinator/leader/member_capacity.h"

#include <algorithm>

#include "coordinator/leader/memory_accounting.h"
#include "coordinator/leader/worker_pool.h"

namespace halograph {
namespace {

// By pool, what each of the job's members there may reserve beyond its partition. Half of the free memory
// stays free, and the other half is divided among all workers of the pool, so that further jobs still fit.
// A sole worker runs no further job, and leaves only a quarter.
std::map<std::string, uint64_t> compute_spare_memory(const ClusterState& state, const Job& job) {
  const proto::Layout& layout = job.record.layout();
  const MemoryDemand demand = get_memory_demand(layout, layout.recomputes_activations());
  std::map<std::string, uint64_t> free_bytes = compute_free_memory(state, job);
  std::map<std::string, size_t> worker_counts;
  std::map<std::string, size_t> member_counts;
  for (const auto& [name, worker] : state.workers) {
    for (const MemoryLimit& limit : list_memory_limits(worker.info)) {
      ++worker_counts[limit.pool];
      if (worker.job_id == job.record.job_id()) {
        uint64_t& pool_bytes = free_bytes[limit.pool];
        pool_bytes -= std::min(pool_bytes, demand.get_bytes(member_counts[limit.pool]++));
      }
    }
  }
  for (auto& [pool, byte_count] : free_bytes) {
    byte_count = worker_counts.at(pool) == 1 ? byte_count / 4 * 3 : byte_count / (2 * worker_counts.at(pool));
  }
  return free_bytes;
}

void assign_block_limits(ClusterState& state, Job& job) {
  const proto::Layout& layout = job.record.layout();
  const uint64_t block_bytes = layout.block_memory_bytes();
  std::vector<uint32_t> block_counts(job.record.members_size());
  for (const PartitionId partition : layout.partition_map().block_partitions()) {
    ++block_counts.at(partition);
  }
  // Enough for a worker that is 1.5 times as fast as the mean one, and for a block that it has given away.
  const uint64_t max_extra_count =
      layout.partition_map().block_partitions_size() / block_counts.size() / 2 + 1;
  const std::map<std::string, uint64_t> spare_bytes = compute_spare_memory(state, job);
  for (PartitionId partition = 0; partition < block_counts.size(); ++partition) {
    uint64_t extra_count = max_extra_count;
    for (const MemoryLimit& limit :
         list_memory_limits(state.workers.at(get_member_name(job, partition)).info)) {
      extra_count = std::min(extra_count, spare_bytes.at(limit.pool) / block_bytes);
    }
    proto::JobMember& member = *change_record(state, job).mutable_members(static_cast<int>(partition));
    member.set_max_block_count(block_counts[partition] + extra_count);
    member.set_extra_memory_bytes(extra_count * block_bytes);
  }
}

}  // namespace

void assign_member_capacities(ClusterState& state, Job& job) {
  if (job.record.has_automatic_threads() && job.config.blocks > 0) {
    const std::map<std::string, uint32_t> core_shares = compute_core_shares(state);
    for (proto::JobMember& member : *change_record(state, job).mutable_members()) {
      member.set_thread_count(
          std::clamp<int64_t>(core_shares.at(member.member().worker()), 1, job.config.threads));
    }
  }
  const proto::Layout& layout = job.record.layout();
  if (job.config.rebalance && layout.block_memory_bytes() > 0 && job.record.members_size() > 1 &&
      layout.partition_map().block_partitions_size() > job.record.members_size()) {
    assign_block_limits(state, job);
  }
}

int64_t get_member_thread_count(const Job& job, PartitionId partition) {
  const uint32_t thread_count = job.record.members(static_cast<int>(partition)).thread_count();
  return thread_count > 0 ? thread_count : std::max<int64_t>(job.config.threads, 1);
}

}  // namespace halograph
