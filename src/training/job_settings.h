// How the settings that a user gives combine with those of the job that a new one continues or repeats.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "common/job_config.h"

namespace halograph {

// Whether `value` leaves the choice of `field` to the program, whatever the field's type.
bool is_automatic_value(const JobConfigField& field, const nlohmann::json& value);

// Whether the admission may have replaced the precision int16 of `given` by the one in `admitted`.
bool is_int16_replaced(const nlohmann::json& admitted, const nlohmann::json& given);

// `inherited`, overridden by `given`. An automatic value overrides nothing, so the flags of a job's first
// command always give its stored settings. If `is_continuation`, an automatic value of a setting that does
// not affect the saved state, such as steps, is a request for its default.
nlohmann::json merge_job_settings(nlohmann::json inherited, const nlohmann::json& given,
                                  bool is_continuation = false);

}  // namespace halograph
