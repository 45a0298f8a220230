// The JSON form of a step, in history.jsonl and in the API.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "training.pb.h"

namespace halograph {

nlohmann::ordered_json format_step_record(const proto::StepRecord& record);

// The keys that a corrected step has in the history and in the progress.
nlohmann::ordered_json format_correction_statistics(const proto::CorrectionStatistics& statistics);

}  // namespace halograph
