// No worker computes with a row that is more than the job's staleness bound older than its step.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <tuple>

#include "common/ids.h"

namespace halograph::simulation {

// Reads the row traces of all workers. A version stamp counts only if that frame was really sent and
// received.
class StalenessChecker {
 public:
  // `first_step` is the step from which the line's generation started.
  void check_trace_line(const std::string& job_id, int64_t staleness_bound, Step first_step,
                        std::string_view line);

 private:
  // The job, the generation, the sender, the receiver and the version.
  using FrameId = std::tuple<std::string, Generation, PartitionId, PartitionId, Step>;

  std::map<FrameId, std::set<std::string>> sent_checksums_;
  // With the channel and the phase.
  std::set<std::tuple<FrameId, std::string, size_t>> received_rows_;
};

}  // namespace halograph::simulation
