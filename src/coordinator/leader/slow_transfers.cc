#include "coordinator/leader/slow_transfers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace halograph {
namespace {

// After this many, the slow link is probably the sender's own.
constexpr size_t kMaxSlowTargetCount = 2;
// The new target may still be receiving another partition's replica.
constexpr double kMinSpeedup = 2;

double compute_bytes_per_second(const proto::ReplicaTransfer& transfer) {
  return static_cast<double>(transfer.sent_byte_count()) / transfer.seconds();
}

// Of the partitions that have sent their caches of `step`, or 0 while they are fewer than half.
double compute_median_rate(const Job& job, Step step) {
  std::vector<double> rates;
  for (const PartitionStatus& status : job.generation.partitions) {
    if (status.report && status.report->begun_checkpoint_step() == step) {
      const proto::ReplicaTransfer& transfer = status.report->cache_transfer();
      if (transfer.seconds() > 0 && transfer.remaining_byte_count() == 0) {
        rates.push_back(compute_bytes_per_second(transfer));
      }
    }
  }
  std::ranges::sort(rates);
  return 2 * rates.size() < job.generation.partitions.size() ? 0 : rates[rates.size() / 2];
}

}  // namespace

void replace_slow_replica_targets(const ClusterState& state, Job& job) {
  const Timeouts timeouts = get_timeouts(state);
  std::map<Step, double> median_rates;
  for (PartitionStatus& status : job.generation.partitions) {
    std::vector<std::string>& slow_targets = status.slow_replica_targets;
    if (!status.report || slow_targets.size() >= kMaxSlowTargetCount ||
        std::ranges::count(slow_targets, status.replica_target) > 0) {
      continue;
    }
    const proto::ReplicaTransfer& transfer = status.report->cache_transfer();
    if (transfer.target() != status.replica_target ||
        transfer.seconds() < convert_to_seconds(timeouts.report)) {
      continue;
    }
    const Step step = status.report->begun_checkpoint_step();
    if (!median_rates.contains(step)) {
      median_rates[step] = compute_median_rate(job, step);
    }
    const double rate = compute_bytes_per_second(transfer);
    const double remaining_seconds = static_cast<double>(transfer.remaining_byte_count()) / rate;
    const auto byte_count = static_cast<double>(transfer.sent_byte_count() + transfer.remaining_byte_count());
    if (remaining_seconds > convert_to_seconds(timeouts.report) &&
        remaining_seconds > kMinSpeedup * transfer.paced_seconds() &&
        remaining_seconds * median_rates[step] > kMinSpeedup * byte_count) {
      spdlog::info("job {}: replica target {} receives {:.3g} bytes per second, and the median one {:.3g}",
                   job.record.job_id(), status.replica_target, rate, median_rates[step]);
      slow_targets.push_back(status.replica_target);
      status.target_fault_time = state.now;
      job.generation.replica_plan_version = 0;
    }
  }
}

}  // namespace halograph
