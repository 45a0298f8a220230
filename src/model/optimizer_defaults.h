// The values of the settings that are "auto" unless the user gives them.
#pragma once

#include "model/model_spec.h"

namespace halograph {

// spec.config with every kAutomatic replaced by a value for its optimizer, model and dataset.
JobConfig resolve_optimizer_defaults(const ModelSpec& spec);

}  // namespace halograph
