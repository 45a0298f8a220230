// Joins the rounds that the workers of one generation report, and adds them to the job's profile.
//
// Workers report only durations, so their clocks need not agree. A round ends when the last worker has
// finished it, and an all-reduce when its shortest duration has passed after that. A worker's offset is how
// much later than that end it began the next round. So a delay counts once, whichever rounds it falls into on
// the different workers, and the rounds add up to the job's time. See journal/profile.md.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "common/ids.h"
#include "profile.pb.h"

namespace halograph {

// Seconds, by proto::Round::Activity.
using ActivitySeconds = std::array<double, proto::Round::Activity_ARRAYSIZE>;

struct ProfiledWorker {
  std::string worker;
  std::string machine;
  double expected_work = 1;  // Only ratios are used.
};

// What the aggregator needs of the job.
struct RoundContext {
  std::vector<ProfiledWorker> workers;  // by partition
  // Of one round of each phase: the multiply-adds of all workers, and their time at the peak rate.
  std::array<double, proto::Round::Phase_ARRAYSIZE> multiply_add_counts{};
  std::array<double, proto::Round::Phase_ARRAYSIZE> arithmetic_seconds{};
};

// Its memory does not grow with the number of rounds.
class RoundAggregator {
 public:
  // Ignores rounds that it already has. Returns whether add_complete_rounds has a round to add.
  bool add_batch(PartitionId partition, size_t partition_count, const proto::RoundBatch& batch);

  // Adds the rounds that every worker has reported, except those that `profile` already has from an earlier
  // leader. Rounds that some worker can no longer report are counted as skipped.
  void add_complete_rounds(Generation generation, const RoundContext& context, proto::JobProfile& profile);

 private:
  struct WorkerRound {
    proto::Round::Phase phase;
    ActivitySeconds seconds;
    uint64_t sent_byte_count;
  };

  struct WorkerTimeline {
    std::deque<WorkerRound> rounds;  // that are not joined yet
    uint64_t first_index = 0;
    std::array<uint64_t, proto::Round::Phase_ARRAYSIZE> earlier_round_counts{};
    double offset_seconds = 0;
    double previous_host_seconds = 0;   // which explain a positive offset
    double closest_offset_seconds = 0;  // to 0, after the all-reduces since the last calibration

    void drop_round();
  };

  void add_round(const RoundContext& context, proto::PhaseProfile& totals);
  void calibrate_offsets();
  void skip_rounds(const WorkerTimeline& latest, proto::JobProfile& profile);

  std::vector<WorkerTimeline> timelines_;  // by partition
  size_t nonempty_timeline_count_ = 0;
  uint64_t all_reduce_count_ = 0;
  // The profile lists only a few of these. By phase and partition.
  std::map<proto::Round::Phase, std::map<PartitionId, proto::LastWorker>> last_workers_;
};

}  // namespace halograph
