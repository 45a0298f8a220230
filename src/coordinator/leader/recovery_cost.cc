#include "coordinator/leader/recovery_cost.h"

#include <algorithm>
#include <cmath>

#include "checkpoint/piece_file.h"
#include "common/exchange_scheme.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_replay.h"
#include "coordinator/leader/job_statistics.h"
#include "exchange/corrected_coding.h"
#include "training/job_map.h"

namespace halograph {
namespace {

// Whether a recovery loses at most the steps since a keyframe, however old the saved step is.
bool do_survivors_keep_steps(const ClusterState& state, const Job& job) {
  const ExchangeScheme scheme = select_exchange_scheme(job.config);
  if ((scheme != ExchangeScheme::kExact && scheme != ExchangeScheme::kCorrected) || is_replay(job.record) ||
      job.config.node_embeddings > 0) {
    return false;
  }
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    const Worker* worker = find_member_process(state, job, partition);
    if (worker != nullptr && worker->status == WorkerStatus::kLive) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool would_survivors_save(const Job& job, bool changes_block_map) {
  const bool lacks_saved_caches =
      get_committed_step(job) > 0 &&
      (!is_same_block_map(job.manifest->partition_map(), job.record.layout().partition_map()) ||
       (job.record.totals().last_cache_rebuild_generation() == job.record.generation() &&
        job.manifest->generation() < job.record.generation()) ||
       (job.record.totals().last_cache_rebuild_generation() == job.manifest->generation() &&
        std::ranges::none_of(job.manifest->pieces(), is_cache_piece)));
  return job.config.node_embeddings == 0 &&
         (changes_block_map || job.record.summary().is_fresh() || lacks_saved_caches);
}

Step predict_survivor_step(const Job& job, bool changes_block_map) {
  Step step = compute_leading_step(job);
  if (would_survivors_save(job, changes_block_map)) {
    return step;
  }
  if (select_exchange_scheme(job.config) != ExchangeScheme::kCorrected || job.config.node_embeddings > 0) {
    return 0;
  }
  while (reads_corrected_caches(job.config, step)) {
    --step;
  }
  return step;
}

Duration estimate_recovery_cost(const Job& job, bool changes_block_map) {
  const Step repeated_step_count =
      compute_leading_step(job) -
      std::max(predict_survivor_step(job, changes_block_map), get_committed_step(job));
  const proto::JobTotals& totals = job.record.totals();
  return convert_to_duration(
      (totals.warm_startup_seconds() > 0 ? totals.warm_startup_seconds() : totals.startup_seconds()) +
      static_cast<double>(repeated_step_count) * compute_job_statistics(job).step_seconds_median());
}

void record_startup(ClusterState& state, Job& job, double seconds) {
  double warm_seconds = seconds;
  for (const PartitionStatus& status : job.generation.partitions) {
    if (status.report && status.report->statistics().phase_seconds().contains("restore")) {
      auto phase_seconds = status.report->statistics().phase_seconds();
      warm_seconds = std::min(warm_seconds, phase_seconds["setup"] + phase_seconds["restore"]);
    }
  }
  proto::JobTotals& totals = *change_record(state, job).mutable_totals();
  totals.set_startup_seconds(seconds);
  totals.set_warm_startup_seconds(warm_seconds);
}

void record_recovery(ClusterState& state, Job& job) {
  if (do_survivors_keep_steps(state, job)) {
    return;
  }
  constexpr int kMaxRecordedCount = 8;
  auto& times = *change_record(state, job).mutable_recovery_times();
  times.Add(state.wall_time);
  if (times.size() > kMaxRecordedCount) {
    times.erase(times.begin());
  }
}

// Faults come in bursts, so the window is the one that gives the highest rate. The estimate then rises with
// the first fault of a burst, and falls steadily after the last.
double estimate_fault_rate(const ClusterState& state, const Job& job) {
  constexpr double kMinWindowSeconds = 1;
  double rate = 0;
  int fault_count = job.record.recovery_times_size();
  for (const double time : job.record.recovery_times()) {
    rate = std::max(rate, fault_count-- / std::max(state.wall_time - time, kMinWindowSeconds));
  }
  // A directive is sent whenever it changes, so the rate is rounded to a power of two.
  return rate > 0 ? std::exp2(std::round(std::log2(rate))) : 0;
}

}  // namespace halograph
