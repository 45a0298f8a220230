#include "coordinator/api/api_call.h"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>
#include <regex>

#include "common/api_condition.h"
#include "common/checksum.h"
#include "common/json_parser.h"
#include "common/sweep.h"
#include "coordinator/api/tokens.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/rollback_guard.h"
#include "coordinator/leader/state_persistence.h"

namespace halograph {
namespace {

constexpr size_t kMaxQuotedBytes = 100;

void throw_if_guard_is_active(const ClusterState& state) {
  if (state.rollback_guard.is_active) {
    throw Error(ErrorCode::kUnavailable, describe_rollback_guard(state));
  }
}

}  // namespace

ApiCall::ApiCall(const CoordinatorOptions& options, const CoordinatorEnvironment& environment,
                 DatasetTasks& dataset_tasks, Leader& leader, const ApiRequest& request, Access access,
                 std::vector<std::string> path_parameters)
    : options_(options),
      environment_(environment),
      dataset_tasks_(dataset_tasks),
      leader_(leader),
      request_(request),
      access_(access),
      path_parameters_(std::move(path_parameters)) {}

void ApiCall::access_state(const Leader::StateFunction& function, const Leader::StatePredicate& is_ready,
                           Instant deadline) {
  leader_.call_with_state(
      [&](ClusterState& state) {
        authorize_caller(state);
        throw_if_guard_is_active(state);
        register_attempt(state);
        function(state);
      },
      is_ready, deadline);
}

void ApiCall::access_unverified_state(const Leader::StateFunction& function) {
  leader_.call_with_state([&](ClusterState& state) {
    authorize_caller(state);
    register_attempt(state);
    function(state);
  });
}

// The change may have revoked the caller's own token, so this does not authorize the caller again.
void ApiCall::wait_for_confirmation() {
  uint64_t index = 0;
  leader_.call_with_state([&](ClusterState& state) { index = state.replication.log.get_last_index(); });
  wait_for_holders(index, is_index_confirmed);
  wait_for_holders(index, is_confirmation_stored);
}

void ApiCall::wait_for_holders(uint64_t index, bool (*is_stored)(const ClusterState&, uint64_t)) {
  constexpr Duration kReplicationTimeout = std::chrono::seconds(20);
  leader_.call_with_state(
      [&](ClusterState& state) {
        throw_if_guard_is_active(state);
        if (!is_stored(state, index)) {
          const std::string error = describe_missing_quorum(state);
          throw ApiConditionError(
              ErrorCode::kUnavailable, kUnconfirmedCondition,
              "the change is in effect, but a rollback of the metadata store could still undo it: " +
                  (error.empty() ? "too few workers have stored it yet; retry the request" : error));
        }
        request_confirmation_commit(state, index);
      },
      [&](const ClusterState& state) {
        return state.rollback_guard.is_active || is_stored(state, index) ||
               !describe_missing_quorum(state).empty();
      },
      environment_.runtime.get_time() + kReplicationTimeout);
}

// Only a client that numbers its attempts is known to repeat a request that is in progress.
Instant ApiCall::get_attempt_deadline() const {
  constexpr Duration kAttemptDuration = std::chrono::seconds(2);
  return request_.request_attempt.empty() || request_.method == "GET"
             ? kNoDeadline
             : environment_.runtime.get_time() + kAttemptDuration;
}

void ApiCall::run_sweep(const std::function<void()>& submit_sweep) {
  dataset_tasks_.run_sweep(get_attempt_deadline(), submit_sweep);
}

std::any ApiCall::run_dataset_task(std::string subject,
                                   std::function<std::any(DatasetTasks::Controls&)> compute_result) {
  return dataset_tasks_.run_task({.key = request_key_,
                                  .subject = std::move(subject),
                                  .deadline = get_attempt_deadline(),
                                  .compute_result = std::move(compute_result)});
}

void ApiCall::hand_over_request(const std::string& reason) {
  leader_.hand_over_term(reason);
  throw_error(ErrorCode::kUnavailable, "{}; another coordinator takes over, so retry the request", reason);
}

void ApiCall::register_attempt(ClusterState& state) {
  const std::string& attempt = request_.request_attempt;
  if (attempt.empty() || request_.method == "GET") {
    return;
  }
  static const std::regex attempt_pattern("([-0-9A-Za-z]+)/([0-9]{1,9})");
  std::smatch match;
  if (attempt.size() > kMaxQuotedBytes || !std::regex_match(attempt, match, attempt_pattern)) {
    throw_error(ErrorCode::kInvalidArgument,
                "Halograph-Attempt is '{}', expected ID/NUMBER in at most {} bytes, with letters, digits and "
                "- in the ID",
                abbreviate_text(attempt, kMaxQuotedBytes), kMaxQuotedBytes);
  }
  request_key_ = compute_checksum(
      fmt::format("{} {} {} {}", caller_.name(), match.str(1), request_.method, request_.path));
  if (const auto entry = state.requests.find(request_key_); entry != state.requests.end()) {
    request_record_ = entry->second;
  }
  const uint64_t attempt_number = std::stoull(match.str(2));
  if (attempt_number < request_record_.attempt_number()) {
    throw_error(ErrorCode::kConflict, "attempt {} of this request is superseded by attempt {}",
                attempt_number, request_record_.attempt_number());
  }
  if (attempt_number > request_record_.attempt_number()) {
    is_new_attempt_ = true;
    request_record_.set_attempt_number(attempt_number);
    put_request(state, request_key_, request_record_);
  }
}

void ApiCall::mark_request_applied(ClusterState& state, const std::string& change_key) {
  if (!request_key_.empty()) {
    request_record_.set_is_applied(true);
    put_request(state, request_key_, request_record_,
                change_key.empty() ? get_job_key(get_path_parameter(0)) : change_key);
  }
}

void ApiCall::authorize_caller(const ClusterState& state) {
  if (access_ == Access::kPublic) {
    return;
  }
  if (is_administrator_token(options_, request_.token)) {
    caller_.set_name(std::string(kAdministratorName));
    caller_.set_is_administrator(true);
    return;
  }
  // The store may have lost the user, or the revocation of this token.
  throw_if_guard_is_active(state);
  const Bytes token_hash = compute_sha256(request_.token);
  const auto user = std::ranges::find_if(
      state.users, [&](const auto& item) { return is_equal_secret(item.second.token_hash(), token_hash); });
  if (user == state.users.end()) {
    require_initialized_store(state);
    throw AuthenticationError("the token is revoked; ask an administrator for a new one");
  }
  caller_ = user->second;
  if (access_ == Access::kAdministrator && !caller_.is_administrator()) {
    throw_error(ErrorCode::kPermissionDenied, "user {} is not an administrator", caller_.name());
  }
}

template <typename Number>
std::optional<Number> ApiCall::get_query_number(const std::string& name, Number minimum,
                                                Number maximum) const {
  const auto entry = request_.query.find(name);
  if (entry == request_.query.end()) {
    return std::nullopt;
  }
  const std::string& text = entry->second;
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || !(value >= minimum && value <= maximum)) {
    throw_error(ErrorCode::kInvalidArgument, "query parameter {} is '{}', expected a number from {} to {}",
                name, abbreviate_text(text, kMaxQuotedBytes), minimum, maximum);
  }
  return value;
}

template std::optional<int64_t> ApiCall::get_query_number(const std::string&, int64_t, int64_t) const;
template std::optional<double> ApiCall::get_query_number(const std::string&, double, double) const;

nlohmann::json ApiCall::parse_json_body(const std::vector<std::string_view>& allowed_keys) const {
  nlohmann::json body =
      request_.body.empty() ? nlohmann::json::object() : parse_json(request_.body, "the body");
  if (!body.is_object()) {
    throw_error(ErrorCode::kInvalidArgument, "the body has type {}, expected an object", body.type_name());
  }
  for (const auto& item : body.items()) {
    if (std::ranges::count(allowed_keys, item.key()) == 0) {
      throw_error(ErrorCode::kInvalidArgument, "the body has the key '{}', expected only [{}]",
                  abbreviate_text(item.key(), kMaxQuotedBytes), fmt::join(allowed_keys, ", "));
    }
  }
  return body;
}

Job& ApiCall::get_job(ClusterState& state) const {
  if (get_path_parameter(0).starts_with(kSweepIdPrefix)) {
    throw_error(ErrorCode::kNotFound,
                "'{0}' is the ID of a sweep, expected that of a job; `halograph list {0}` shows its jobs",
                abbreviate_text(get_path_parameter(0), kMaxQuotedBytes));
  }
  const auto entry = state.jobs.find(get_path_parameter(0));
  if (entry == state.jobs.end()) {
    require_initialized_store(state);
  }
  if (entry == state.jobs.end() || entry->second.record.state() == proto::JobRecord::UPLOADING) {
    throw_error(ErrorCode::kNotFound, "job '{}' does not exist; `halograph list` shows the jobs",
                abbreviate_text(get_path_parameter(0), kMaxQuotedBytes));
  }
  return entry->second;
}

Job& ApiCall::get_owned_job(ClusterState& state) const {
  Job& job = get_job(state);
  require_ownership(job);
  return job;
}

void ApiCall::require_ownership(const Job& job) const {
  if (!caller_.is_administrator() && job.record.owner() != caller_.name()) {
    throw_error(ErrorCode::kPermissionDenied,
                "job {} belongs to {}; only they or an administrator can change it", job.record.job_id(),
                job.record.owner());
  }
}

ApiResponse make_json_response(const nlohmann::json& body, int status) {
  return {.status = status, .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

std::optional<bool> get_json_boolean(const nlohmann::json& object, const char* key) {
  const nlohmann::json value = object.value(key, nlohmann::json());
  if (!value.is_null() && !value.is_boolean()) {
    throw_error(ErrorCode::kInvalidArgument, "{} is {}, expected true or false", key,
                abbreviate_text(value.dump(), kMaxQuotedBytes));
  }
  return value.is_null() ? std::nullopt : std::optional(value.get<bool>());
}

std::optional<std::string> get_json_string(const nlohmann::json& object, const char* key,
                                           size_t max_byte_count) {
  if (!object.contains(key) || object[key].is_null()) {
    return std::nullopt;
  }
  const auto* text = object[key].get_ptr<const std::string*>();
  if (text == nullptr || text->size() > max_byte_count || text->find('\0') != std::string::npos) {
    throw_error(ErrorCode::kInvalidArgument, "{} is {}, expected a string of at most {} bytes without NUL",
                key, abbreviate_text(object[key].dump(), kMaxQuotedBytes), max_byte_count);
  }
  return *text;
}

std::optional<int64_t> get_json_integer(const nlohmann::json& object, const char* key, int64_t minimum,
                                        int64_t maximum) {
  if (!object.contains(key) || object[key].is_null()) {
    return std::nullopt;
  }
  const nlohmann::json& value = object[key];
  if (!value.is_number_integer() || value.get<double>() < minimum || value.get<double>() > maximum) {
    throw_error(ErrorCode::kInvalidArgument, "{} is {}, expected an integer from {} to {}", key,
                abbreviate_text(value.dump(), kMaxQuotedBytes), minimum, maximum);
  }
  return value.get<int64_t>();
}

}  // namespace halograph
