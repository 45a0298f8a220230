// The JSON form of a job's profile, which docs/reference/profile.md describes.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "control.pb.h"

namespace halograph {

// A phase's skipped rounds are assumed to be like its measured ones.
nlohmann::json format_profile(const proto::JobProfile& profile, const proto::RunStatistics& statistics,
                              double job_seconds);

}  // namespace halograph
