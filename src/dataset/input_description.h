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

// False for the empty description of weights that record none.
inline bool is_input_recorded(const DatasetInfo& training) {
  return training.feature_count > 0 || training.schema.is_typed();
}

// Of a dataset's description in a job's record.
constexpr size_t kMaxDatasetInfoBytes = size_t{168} << 10;

// Throws kInvalidArgument if `info` has categorical columns, and a description that exceeds that limit.
void check_categories_fit_job_record(const DatasetInfo& info);

}  // namespace halograph
