// What the handler of one API request works with.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "common/error.h"
#include "coordinator/api/dataset_tasks.h"
#include "coordinator/interfaces/api_message.h"
#include "coordinator/leader/leader.h"

namespace halograph {

enum class Access : uint8_t { kPublic, kUser, kAdministrator };

// The token is missing, unknown or revoked. Its status is 401.
class AuthenticationError : public Error {
 public:
  explicit AuthenticationError(const std::string& message) : Error(ErrorCode::kPermissionDenied, message) {}
};

// A handler runs on the request's thread. It does slow work there, and reaches the state through
// access_state.
class ApiCall {
 public:
  ApiCall(const CoordinatorOptions& options, const CoordinatorEnvironment& environment,
          DatasetTasks& dataset_tasks, Leader& leader, const ApiRequest& request, Access access,
          std::vector<std::string> path_parameters);

  const CoordinatorOptions& get_options() const { return options_; }
  const CoordinatorEnvironment& get_environment() const { return environment_; }
  const ApiRequest& get_request() const { return request_; }
  const std::string& get_path_parameter(size_t index) const { return path_parameters_.at(index); }

  // Valid from the first access_state on.
  const proto::UserRecord& get_caller() const { return caller_; }

  // As Leader::call_with_state, after checking the caller's access. Throws kUnavailable, with the machines
  // that the leader waits for, during the rollback guard.
  void access_state(const Leader::StateFunction& function, const Leader::StatePredicate& is_ready = nullptr,
                    Instant deadline = {});

  // Like access_state, but also during the rollback guard.
  void access_unverified_state(const Leader::StateFunction& function);

  // Returns once the holders have stored the changes so far, so that those survive a rollback of the store.
  // Throws kUnavailable after a timeout, or if too few holders remain.
  void wait_for_confirmation();

  // As DatasetTasks::run_task, after access_state. A client that numbers its attempts is soon asked for
  // another, so that it does not mistake a slow dataset for a dead coordinator.
  std::any run_dataset_task(std::string subject,
                            std::function<std::any(DatasetTasks::Controls&)> compute_result);

  // As DatasetTasks::run_sweep.
  void run_sweep(const std::function<void()>& submit_sweep);

  // Resigns, and throws kUnavailable so that the client repeats the request with the next leader.
  [[noreturn]] void hand_over_request(const std::string& reason);

  // For a change that must not be repeated, within access_state: whether an earlier attempt of this request
  // has made it, and the record that this one has. That record is committed with the write of `change_key`,
  // which defaults to the key of the job that the first path parameter names.
  bool is_request_applied() const { return request_record_.is_applied(); }
  void mark_request_applied(ClusterState& state, const std::string& change_key = "");

  // Whether the client has sent this attempt after every one that a leader had seen before.
  bool is_new_attempt() const { return is_new_attempt_; }

  // Throws kInvalidArgument unless the query parameter is absent or a number in [minimum, maximum].
  template <typename Number>
  std::optional<Number> get_query_number(const std::string& name, Number minimum, Number maximum) const;

  // The body as a JSON object; an empty body is an empty object. Throws kInvalidArgument for other keys than
  // `allowed_keys`.
  nlohmann::json parse_json_body(const std::vector<std::string_view>& allowed_keys) const;

  // The job that the first path parameter names. Throws kNotFound.
  Job& get_job(ClusterState& state) const;

  // Throws kPermissionDenied unless the caller owns the job or is an administrator.
  void require_ownership(const Job& job) const;

  // get_job with require_ownership.
  Job& get_owned_job(ClusterState& state) const;

 private:
  void wait_for_holders(uint64_t index, bool (*is_stored)(const ClusterState&, uint64_t));
  void authorize_caller(const ClusterState& state);
  // Throws kConflict if the client has abandoned this attempt for a later one.
  Instant get_attempt_deadline() const;
  void register_attempt(ClusterState& state);

  const CoordinatorOptions& options_;
  const CoordinatorEnvironment& environment_;
  DatasetTasks& dataset_tasks_;
  Leader& leader_;
  const ApiRequest& request_;
  Access access_;
  std::vector<std::string> path_parameters_;
  proto::UserRecord caller_;
  std::string request_key_;  // empty without a request ID
  proto::RequestRecord request_record_;
  bool is_new_attempt_ = false;
};

ApiResponse make_json_response(const nlohmann::json& body, int status = 200);

// Each returns nothing for an absent or null key, and throws kInvalidArgument for any other unexpected value.
std::optional<bool> get_json_boolean(const nlohmann::json& object, const char* key);
std::optional<std::string> get_json_string(const nlohmann::json& object, const char* key,
                                           size_t max_byte_count);
std::optional<int64_t> get_json_integer(const nlohmann::json& object, const char* key, int64_t minimum,
                                        int64_t maximum);

}  // namespace halograph
