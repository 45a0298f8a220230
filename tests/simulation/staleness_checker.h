// No worker computes with a row that is more than the job's staleness bound older than its step.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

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

  // The job, the generation, the sender, the receiver and the channel.
  using StreamId = std::tuple<std::string, Generation, PartitionId, PartitionId, std::string>;

  // What the frames of the corrected exchange imply.
  struct CorrectedRows {
    Step frame_version = -1;
    std::vector<Step> versions;  // by row; first_step - 1 stands for any version from a checkpoint
  };

  void check_corrections(const std::string& job_id, Step first_step, const nlohmann::json& record);
  void check_corrected_use(const std::string& job_id, int64_t staleness_bound, Step first_step,
                           const nlohmann::json& record);

  std::map<StreamId, CorrectedRows> corrected_rows_;
  std::map<FrameId, std::set<std::string>> sent_checksums_;
  // With the channel and the phase.
  std::set<std::tuple<FrameId, std::string, size_t>> received_rows_;
};

}  // namespace halograph::simulation
