// The key partition_maps of a submission.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "common/job_config.h"
#include "dataset/dataset.h"
#include "metadata.pb.h"

namespace halograph {

// `config` is resolved. The first segment, if there is one, has its whole map and is in force at the job's
// `start_step`. Throws kInvalidArgument.
std::vector<proto::ReplaySegment> plan_replay_segments(const nlohmann::json& partition_maps,
                                                       const Dataset& dataset, const JobConfig& config,
                                                       Step start_step, uint64_t replay_state_bytes);

}  // namespace halograph
