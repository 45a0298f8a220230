// The errors of the HTTP API from which a client recovers by itself. A reply names one in its key
// `condition`.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "common/error.h"

namespace halograph {

// The leader advances with the request, and a further attempt waits for the same work.
constexpr std::string_view kInProgressCondition = "in_progress";
// A worker that received a part of the upload is gone. A new upload goes to other workers.
constexpr std::string_view kUploadLostCondition = "upload_lost";
// The change is in effect, but too few workers have stored it to survive a rollback of the metadata store.
constexpr std::string_view kUnconfirmedCondition = "unconfirmed";
// No worker has the requested piece any more.
constexpr std::string_view kPieceLostCondition = "piece_lost";

class ApiConditionError : public Error {
 public:
  ApiConditionError(ErrorCode code, std::string_view condition, const std::string& message,
                    std::set<std::string> upload_ids = {})
      : Error(code, message), condition_(condition), upload_ids_(std::move(upload_ids)) {}

  const std::string& get_condition() const { return condition_; }
  // The lost uploads of a submission.
  const std::set<std::string>& get_upload_ids() const { return upload_ids_; }

 private:
  std::string condition_;
  std::set<std::string> upload_ids_;
};

}  // namespace halograph
