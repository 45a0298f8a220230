#include "coordinator/leader/job_statistics.h"

#include <algorithm>
#include <numeric>

#include "common/median.h"
#include "net/transport.h"

namespace halograph {
namespace {

uint64_t count_steps(const proto::RunStatistics& statistics) {
  return statistics.stale_step_count() + statistics.fresh_step_count();
}

// Both parts only grow with the job's work.
std::pair<uint64_t, uint64_t> count_steps_and_bytes(const proto::RunStatistics& statistics) {
  const auto& byte_counts = statistics.sent_byte_counts();
  return {count_steps(statistics), std::reduce(byte_counts.begin(), byte_counts.end())};
}

void add_counts_and_memory(const proto::RunStatistics& part, proto::RunStatistics& total) {
  auto& byte_counts = *total.mutable_sent_byte_counts();
  byte_counts.Resize(kTrafficClassCount, 0);
  for (int index = 0; index < std::min(byte_counts.size(), part.sent_byte_counts_size()); ++index) {
    byte_counts[index] += part.sent_byte_counts(index);
  }
  total.set_stale_step_boundary_bytes(total.stale_step_boundary_bytes() + part.stale_step_boundary_bytes());
  total.set_fresh_step_boundary_bytes(total.fresh_step_boundary_bytes() + part.fresh_step_boundary_bytes());
  total.set_moved_block_count(total.moved_block_count() + part.moved_block_count());
  total.set_loaded_block_count(total.loaded_block_count() + part.loaded_block_count());
  total.set_peak_memory_bytes(std::max(total.peak_memory_bytes(), part.peak_memory_bytes()));
}

proto::RunStatistics combine_partitions(const std::vector<PartitionStatus>& partitions) {
  proto::RunStatistics total;
  std::vector<double> medians;
  std::vector<double> percentiles;
  std::vector<double> first_step_times;
  for (const PartitionStatus& partition : partitions) {
    if (!partition.report) {
      continue;
    }
    const proto::RunStatistics& part = partition.report->statistics();
    add_counts_and_memory(part, total);
    total.set_stale_step_count(std::max(total.stale_step_count(), part.stale_step_count()));
    total.set_fresh_step_count(std::max(total.fresh_step_count(), part.fresh_step_count()));
    for (const auto& [phase, seconds] : part.phase_seconds()) {
      double& highest_seconds = (*total.mutable_phase_seconds())[phase];
      highest_seconds = std::max(highest_seconds, seconds);
    }
    medians.push_back(part.step_seconds_median());
    percentiles.push_back(part.step_seconds_p99());
    first_step_times.push_back(part.first_fresh_step_seconds());
  }
  total.set_step_seconds_median(compute_median(medians));
  total.set_step_seconds_p99(compute_median(percentiles));
  // The partition that started last waited for no other.
  total.set_first_fresh_step_seconds(first_step_times.empty() ? 0 : std::ranges::min(first_step_times));
  return total;
}

}  // namespace

proto::RunStatistics compute_job_statistics(const Job& job) {
  proto::RunStatistics total = job.record.totals().statistics();
  const proto::RunStatistics part = job.record.is_generation_running()
                                        ? combine_partitions(job.generation.partitions)
                                        : proto::RunStatistics();
  add_counts_and_memory(part, total);
  // Quantiles do not combine exactly. The median is that of the side with more steps, and the 99th
  // percentile the higher one.
  if (count_steps(part) > count_steps(total)) {
    total.set_step_seconds_median(part.step_seconds_median());
  }
  total.set_step_seconds_p99(std::max(total.step_seconds_p99(), part.step_seconds_p99()));
  if (part.first_fresh_step_seconds() > 0) {
    total.set_first_fresh_step_seconds(part.first_fresh_step_seconds());
  }
  total.set_stale_step_count(total.stale_step_count() + part.stale_step_count());
  total.set_fresh_step_count(total.fresh_step_count() + part.fresh_step_count());
  for (const auto& [phase, seconds] : part.phase_seconds()) {
    (*total.mutable_phase_seconds())[phase] += seconds;
  }
  // A new leader lacks the reports of the workers that stopped before its term.
  const proto::RunStatistics& committed = job.record.totals().committed_statistics();
  const auto [step_count, byte_count] = count_steps_and_bytes(total);
  const auto [committed_step_count, committed_byte_count] = count_steps_and_bytes(committed);
  return step_count < committed_step_count || byte_count < committed_byte_count ? committed : total;
}

}  // namespace halograph
