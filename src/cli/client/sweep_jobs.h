// Operations on all jobs of a sweep. Each throws kNotFound if the sweep has none.
#pragma once

#include "cli/client/job_progress.h"

namespace halograph {

bool is_sweep_id(std::string_view id);

// Waits for all jobs to end, and then throws like wait_for_job for the first one that did not succeed.
void wait_for_sweep(ApiClient& client, const std::string& sweep_id, const WaitOptions& options);

// Returns the number of the sweep's jobs, once all have ended.
size_t cancel_sweep(ApiClient& client, const std::string& sweep_id, bool saves_first);

// Throws kConflict, and deletes nothing, if a job is unfinished.
void delete_sweep(ApiClient& client, const std::string& sweep_id);

}  // namespace halograph
