// Validates, plans and queues the jobs of one request.
#pragma once

#include <nlohmann/json.hpp>

#include "coordinator/api/api_call.h"

namespace halograph {

struct SubmissionRequest {
  // One body of POST /v1/jobs per job. All have the same dataset.
  std::vector<nlohmann::json> bodies;
  std::string checksum;  // of the request's body
  bool is_sweep = false;
};

struct SubmissionResult {
  std::vector<std::string> job_ids;  // in the order of the bodies
  std::string sweep_id;
  std::vector<std::string> notes;
};

// Queues no job unless all are valid. A repetition with the same Idempotency-Key adds only the missing ones.
SubmissionResult submit_jobs(ApiCall& call, const SubmissionRequest& request);

}  // namespace halograph
