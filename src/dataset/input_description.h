// What a model records about its training input.
#pragma once

#include <string>

#include "dataset/dataset.h"

namespace halograph {

// The text that a weights file and an archive carry: the names, the standardization and the preparation of
// `training`.
std::string format_input_description(const DatasetInfo& training);

// The inverse. Throws an Error or a nlohmann::json::exception for another text.
DatasetInfo parse_input_description(const std::string& text);

}  // namespace halograph
