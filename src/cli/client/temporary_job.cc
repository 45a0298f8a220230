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
  const auto send_change = [&](const std::string& method, std::string_view suffix, const Bytes& body) {
    client_.send_request({.method = method,
                          .url = get_job_path(job_id_, suffix),
                          .headers = {{"Content-Type", "application/json"}},
                          .body = body,
                          .timeout = 3 * kFirstAttemptTimeout},
                         kNoDeadline,
                         /*accepts_unconfirmed=*/true);
  };
  while (!has_job_ended(client_.get_json(get_job_path(job_id_, "/progress")))) {
    send_change("POST", "/cancel?wait_seconds=2", R"({"save": false})");
  }
  send_change("DELETE", "", "{}");
  is_deleted_ = true;
}

}  // namespace halograph
