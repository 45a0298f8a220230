// The gateway encodes bytes in base64 and 64-bit integers as strings, and omits false, zero and empty fields.
// It ignores unknown fields, so a misspelled name silently changes a request.
#include "coordinator/etcd/etcd_client.h"

#include <google/protobuf/stubs/strutil.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace halograph {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

// A paused member accepts a request and never answers, so the first attempts are short.
constexpr Duration kFirstAttemptTimeout = 500ms;
// A large request gets more time, since etcd's gateway decodes it slowly on a busy machine.
constexpr double kMinBytesPerSecond = 512 << 10;
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kMaxTimePerKey = 200us;
// A read falls back to small pages if the values are too large.
constexpr size_t kPageKeyCount = 2048;
constexpr size_t kSmallPageKeyCount = 64;
constexpr size_t kMaxResponseBytes = kSmallPageKeyCount * (size_t{2} << 20);

std::string encode_base64(const Bytes& bytes) {
  std::string text;
  google::protobuf::Base64Escape(bytes, &text);
  return text;
}

Bytes get_bytes(const json& object, const char* name) {
  Bytes bytes;
  if (!google::protobuf::Base64Unescape(object.value(name, ""), &bytes)) {
    throw_error(ErrorCode::kCorruption, "etcd returned a field '{}' that is not base64", name);
  }
  return bytes;
}

uint64_t get_integer(const json& object, const char* name) { return std::stoull(object.value(name, "0")); }

json format_id(uint64_t id) { return {{"ID", std::to_string(id)}}; }

// The lowest key above every key with `prefix`; for etcd, a null byte means no upper bound.
std::string get_prefix_end(std::string prefix) {
  prefix.erase(prefix.find_last_not_of('\xff') + 1);
  if (prefix.empty()) {
    return {'\0'};
  }
  ++prefix.back();
  return prefix;
}

json format_range(const EtcdRange& range) {
  return {{"key", encode_base64(range.begin)},
          {"range_end", encode_base64(range.end)},
          {"revision", std::to_string(range.revision)}};
}

json format_condition(const EtcdCondition& condition) {
  const std::string key = encode_base64(condition.key);
  if (condition.value) {
    return {{"key", key}, {"target", "VALUE"}, {"value", encode_base64(*condition.value)}};
  }
  return {{"key", key}, {"target", "CREATE"}, {"create_revision", "0"}};
}

json format_write(const EtcdWrite& write) {
  json operation = {{"key", encode_base64(write.key)}};
  if (!write.value) {
    return {{"request_delete_range", operation}};
  }
  operation["value"] = encode_base64(*write.value);
  operation["lease"] = std::to_string(write.lease_id);
  return {{"request_put", operation}};
}

json format_transaction(const std::vector<EtcdCondition>& conditions, const std::vector<EtcdWrite>& writes) {
  json request = {{"compare", json::array()}, {"success", json::array()}};
  std::ranges::transform(conditions, std::back_inserter(request["compare"]), format_condition);
  std::ranges::transform(writes, std::back_inserter(request["success"]), format_write);
  return request;
}

std::vector<EtcdMember> parse_members(const json& response) {
  std::vector<EtcdMember> members;
  for (const json& member : response.at("members")) {
    members.push_back({get_integer(member, "ID"), member.at("peerURLs").at(0),
                       member.value("isLearner", false), member.contains("clientURLs")});
  }
  return members;
}

ErrorCode classify_failure(const HttpResponse& response) {
  if (response.body.find("not supported for learner") != std::string::npos) {
    return ErrorCode::kUnavailable;
  }
  switch (response.status) {
    case 400:
    case 409:
    case 412:
      return ErrorCode::kConflict;
    case 404:
      // A member without the JSON gateway answers in plain text.
      return response.body.starts_with('{') ? ErrorCode::kNotFound : ErrorCode::kUnavailable;
    case 429:
      return ErrorCode::kResourceExhausted;
    default:
      return ErrorCode::kUnavailable;
  }
}

json parse_response(const std::string& url, const HttpResponse& response) {
  json body = json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  // A streaming method reports its failure with status 200.
  if (response.status != 200 || !body.is_object() || body.contains("error")) {
    throw_error(classify_failure(response), "POST {}: status {}: {:.200}", url, response.status,
                response.body);
  }
  return body;
}

}  // namespace

EtcdClient::EtcdClient(HttpClient& http_client, std::vector<std::string> urls, Duration timeout)
    : EtcdClient(http_client, [urls = std::move(urls)] { return urls; }, timeout) {}

EtcdClient::EtcdClient(HttpClient& http_client, EtcdUrlSource list_urls, Duration timeout)
    : http_client_(http_client), list_urls_(std::move(list_urls)), timeout_(timeout) {}

json EtcdClient::call_method(const std::string& method, const json& request, Duration extra_time,
                             const std::function<bool(size_t, const json&)>& is_final) {
  Runtime& runtime = get_system_runtime();
  const std::vector<std::string> urls = list_urls_();
  HttpRequest http_request{.method = "POST", .body = request.dump(), .max_response_bytes = kMaxResponseBytes};
  const Duration transfer_time =
      extra_time + convert_to_duration(static_cast<double>(http_request.body.size()) / kMinBytesPerSecond);
  const Instant deadline = runtime.get_time() + timeout_ + transfer_time;
  for (Duration attempt_timeout = (urls.size() > 1 ? kFirstAttemptTimeout : timeout_) + transfer_time;;) {
    size_t url_index = url_index_;
    http_request.url = fmt::format("{}/v3/{}", urls[url_index], method);
    http_request.timeout = std::min(attempt_timeout, std::max(deadline - runtime.get_time(), kRetryInterval));
    try {
      json response = parse_response(http_request.url, http_client_.send_request(http_request));
      if (!is_final || is_final(url_index, response)) {
        return response;
      }
      url_index_.compare_exchange_strong(url_index, (url_index + 1) % urls.size());
      continue;
    } catch (const Error& error) {
      // A certificate that fails its verification is the fault of one member.
      const ErrorCode code =
          error.get_code() == ErrorCode::kPermissionDenied ? ErrorCode::kUnavailable : error.get_code();
      if (code == ErrorCode::kTimeout) {
        attempt_timeout += attempt_timeout / 2;
      } else if (code != ErrorCode::kUnavailable) {
        throw;
      }
      url_index_.compare_exchange_strong(url_index, (url_index + 1) % urls.size());
      if (runtime.get_time() + 2 * kRetryInterval >= deadline) {
        throw Error(code, error.what());
      }
    }
    runtime.sleep_for(kRetryInterval);
  }
}

EtcdClient EtcdClient::make_member_client(Duration timeout) {
  return {http_client_, std::vector{list_urls_()[url_index_]}, timeout};
}

void EtcdClient::call_method_ignoring(ErrorCode code, const std::string& method, const json& request) {
  try {
    call_method(method, request);
  } catch (const Error& error) {
    if (error.get_code() != code) {
      throw;
    }
  }
}

std::optional<EtcdValue> EtcdClient::read_value(const std::string& key, uint64_t revision) {
  const json response =
      call_method("kv/range", {{"key", encode_base64(key)}, {"revision", std::to_string(revision)}});
  if (!response.contains("kvs")) {
    return std::nullopt;
  }
  const json& entry = response["kvs"].at(0);
  return EtcdValue{get_bytes(entry, "value"), get_integer(entry, "lease")};
}

bool EtcdClient::confirm_on_two_members(const std::string& key, const Bytes& value_prefix,
                                        const std::function<bool(const Bytes&)>& is_superseding) {
  std::optional<size_t> first_index;
  bool is_superseded = false;
  call_method("kv/range", {{"key", encode_base64(key)}}, {}, [&](size_t url_index, const json& response) {
    const Bytes value = response.contains("kvs") ? get_bytes(response["kvs"].at(0), "value") : "";
    is_superseded = is_superseding(value);
    if (is_superseded) {
      return true;
    }
    if (url_index == first_index || !value.starts_with(value_prefix)) {
      throw_error(ErrorCode::kUnavailable, "fewer than two etcd members confirm the latest write of {}", key);
    }
    if (!first_index) {
      first_index = url_index;
      return false;
    }
    // The next call starts with the same two members, so a paused third one delays only one call.
    if ((*first_index + 1) % list_urls_().size() == url_index) {
      url_index_ = *first_index;
    }
    return true;
  });
  return !is_superseded;
}

EtcdRange EtcdClient::find_prefix_range(const std::string& prefix) {
  return count_keys({prefix, get_prefix_end(prefix)});
}

EtcdRange EtcdClient::count_keys(EtcdRange range) {
  json request = format_range(range);
  request["count_only"] = true;
  const json response = call_method("kv/range", request);
  range.key_count = get_integer(response, "count");
  range.revision = range.revision != 0 ? range.revision : get_integer(response.at("header"), "revision");
  return range;
}

std::map<std::string, Bytes> EtcdClient::read_range(const EtcdRange& range, uint64_t min_revision,
                                                    bool omits_values) {
  json request = format_range(range);
  request.update({{"limit", kPageKeyCount},
                  {"min_mod_revision", std::to_string(min_revision)},
                  {"keys_only", omits_values}});
  std::map<std::string, Bytes> values;
  while (true) {
    json page;
    try {
      page = call_method("kv/range", request, range.key_count * kMaxTimePerKey);
    } catch (const Error& error) {
      const bool may_be_too_large =
          error.get_code() == ErrorCode::kResourceExhausted || error.get_code() == ErrorCode::kTimeout;
      if (!may_be_too_large ||
          std::min(request["limit"].get<uint64_t>(), range.key_count) <= kSmallPageKeyCount) {
        throw;
      }
      request["limit"] = kSmallPageKeyCount;
      continue;
    }
    for (const json& entry : page["kvs"]) {
      values[get_bytes(entry, "key")] = get_bytes(entry, "value");
    }
    if (!page.value("more", false)) {
      return values;
    }
    request["key"] = encode_base64(values.rbegin()->first + '\0');
  }
}

bool EtcdClient::run_transaction(const std::vector<EtcdCondition>& conditions,
                                 const std::vector<EtcdWrite>& writes) {
  return call_method("kv/txn", format_transaction(conditions, writes)).value("succeeded", false);
}

std::optional<bool> EtcdClient::run_transaction_and_find_key(const std::vector<EtcdCondition>& conditions,
                                                             const std::vector<EtcdWrite>& writes,
                                                             const std::string& key) {
  json request = format_transaction(conditions, writes);
  request["success"].push_back({{"request_range", {{"key", encode_base64(key)}}}});
  const json response = call_method("kv/txn", request);
  if (!response.value("succeeded", false)) {
    return std::nullopt;
  }
  return response.at("responses").back().at("response_range").contains("kvs");
}

uint64_t EtcdClient::grant_lease(std::chrono::seconds time_to_live) {
  return get_integer(call_method("lease/grant", {{"TTL", time_to_live.count()}}), "ID");
}

bool EtcdClient::renew_lease(uint64_t lease_id) {
  return call_method("lease/keepalive", format_id(lease_id)).at("result").contains("TTL");
}

bool EtcdClient::has_lease(uint64_t lease_id) {
  return call_method("lease/timetolive", format_id(lease_id)).contains("grantedTTL");
}

void EtcdClient::revoke_lease(uint64_t lease_id) {
  call_method_ignoring(ErrorCode::kNotFound, "lease/revoke", format_id(lease_id));
}

std::vector<EtcdMember> EtcdClient::list_members() {
  // etcd 3.4 lists members from local state, so the same member must first serve a linearizable read.
  const auto get_member_id = [](const json& response) { return response.at("header").at("member_id"); };
  for (;;) {
    const json read_response = call_method("kv/range", {{"key", encode_base64("/")}});
    const json list_response = call_method("cluster/member/list", json::object());
    if (get_member_id(read_response) == get_member_id(list_response)) {
      return parse_members(list_response);
    }
  }
}

std::vector<EtcdMember> EtcdClient::add_learner(const std::string& peer_url) {
  return parse_members(
      call_method("cluster/member/add", {{"peerURLs", json::array({peer_url})}, {"isLearner", true}}));
}

void EtcdClient::promote_learner(uint64_t member_id) {
  call_method("cluster/member/promote", format_id(member_id));
}

void EtcdClient::remove_member(uint64_t member_id) {
  call_method_ignoring(ErrorCode::kNotFound, "cluster/member/remove", format_id(member_id));
}

void EtcdClient::commit_large_entry() {
  constexpr size_t kLargeEntryBytes = 16 << 10;
  // The deletion of an absent key changes no revision.
  run_transaction({}, {{{std::string(kLargeEntryBytes, 'x'), std::nullopt}}});
}

EtcdMemberStatus EtcdClient::get_member_status() {
  const json response = call_method("maintenance/status", json::object());
  const json& header = response.at("header");
  return {
      .member_id = get_integer(header, "member_id"),
      .leader_id = get_integer(response, "leader"),
      .revision = get_integer(header, "revision"),
      .commit_index = get_integer(response, "raftIndex"),
      .database_bytes = get_integer(response, "dbSize"),
      .used_database_bytes = get_integer(response, "dbSizeInUse"),
      .has_space_alarm = response.value("errors", json::array()).dump().find("NOSPACE") != std::string::npos};
}

void EtcdClient::compact_history(uint64_t revision) {
  call_method_ignoring(ErrorCode::kConflict, "kv/compaction",
                       {{"revision", std::to_string(revision)}, {"physical", true}});
}

void EtcdClient::reclaim_space(const EtcdMemberStatus& status) {
  call_method("maintenance/defragment", json::object());
  if (status.has_space_alarm) {
    // An alarm may name a member that has since been replaced.
    json response = call_method("maintenance/alarm", {{"action", "GET"}});
    for (json& alarm : response["alarms"]) {
      if (alarm.value("alarm", "") == "NOSPACE") {
        alarm["action"] = "DEACTIVATE";
        call_method("maintenance/alarm", alarm);
      }
    }
  }
}

}  // namespace halograph
