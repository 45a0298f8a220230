// A job that only the command that submits it has a use for.
#pragma once

#include <string>

#include "cli/client/submission.h"

namespace halograph {

class TemporaryJob {
 public:
  TemporaryJob(ApiClient& client, const Submission& submission);
  TemporaryJob(const TemporaryJob&) = delete;
  TemporaryJob& operator=(const TemporaryJob&) = delete;
  // Deletes the job if the command was interrupted. After an error, the job stays with its logs and results.
  ~TemporaryJob();

  const std::string& get_job_id() const { return job_id_; }

  // Cancels the job first, unless it has ended.
  void delete_job();

 private:
  ApiClient& client_;
  const std::string job_id_;
  bool is_deleted_ = false;
};

}  // namespace halograph
