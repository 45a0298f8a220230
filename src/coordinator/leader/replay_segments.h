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
// The elements are block maps. One of config.blocks blocks is placed on at most `worker_count` workers.
std::vector<proto::ReplaySegment> plan_replay_segments(const nlohmann::json& partition_maps,
                                                       const Dataset& dataset, const JobConfig& config,
                                                       uint32_t worker_count, Step start_step,
                                                       uint64_t replay_state_bytes);

}  // namespace halograph
