#include "cli/client/temporary_job.h"

#include "cli/client/job_progress.h"
#include "cli/interruption.h"
#include "cli/notice.h"

namespace halograph {

TemporaryJob::TemporaryJob(ApiClient& client, const Submission& submission)
    : client_(client), job_id_(submit_job(client, submission)) {}

TemporaryJob::~TemporaryJob() {
  if (is_deleted_ || !is_interrupted()) {
    return;
  }
  try {
    run_without_interruption([this] { delete_job(); });
  } catch (const std::exception& error) {
    print_notice("warning: job {} stays on the cluster: {}", job_id_, error.what());
  }
}

void TemporaryJob::delete_job() {
  nlohmann::json progress = client_.get_json(get_job_path(job_id_, "/progress"));
  while (!has_job_ended(progress)) {
    progress = client_.send_json("POST", get_job_path(job_id_, "/cancel?wait_seconds=2"), {{"save", false}});
  }
  client_.send_json("DELETE", get_job_path(job_id_));
  is_deleted_ = true;
}

}  // namespace halograph
