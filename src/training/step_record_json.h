// The JSON form of a step, in history.jsonl and in the API.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "training.pb.h"

namespace halograph {

nlohmann::ordered_json format_step_record(const proto::StepRecord& record);

}  // namespace halograph
