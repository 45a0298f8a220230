#include "coordinator/etcd/leader_election.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kElectionRequestTimeout = 2s;
constexpr Duration kDataRequestTimeout = 6s;
constexpr Duration kResignationTimeout = 200ms;
// Covers the difference between the rates of this machine's clock and of etcd's.
constexpr Duration kLeaseMargin = 200ms;

Instant get_time() { return get_system_runtime().get_time(); }

// The wall clock usually keeps terms rising even if the stored one has been lost.
uint64_t select_next_term(const std::optional<EtcdValue>& previous_term) {
  const uint64_t milliseconds = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  return std::max<uint64_t>(milliseconds, previous_term ? std::stoull(previous_term->bytes) + 1 : 1);
}

}  // namespace

LeaderElection::LeaderRecord LeaderElection::LeaderRecord::parse_value(const EtcdValue& value) {
  const auto record = nlohmann::json::parse(value.bytes);
  return {record.at("name"), record.at("term"), record.at("commit_count"), value.lease_id};
}

Bytes LeaderElection::LeaderRecord::format_value() const {
  return nlohmann::json{{"name", name}, {"term", term}, {"commit_count", commit_count}}.dump();
}

LeaderElection::LeaderElection(ElectionOptions options)
    : options_(std::move(options)),
      leader_key_(options_.key_prefix + "leader"),
      http_client_(options_.client_options),
      election_client_(http_client_, options_.urls, kElectionRequestTimeout),
      data_client_(http_client_, options_.urls, kDataRequestTimeout),
      thread_(get_system_runtime().start_thread("etcd-election", [this] { run_election(); })) {}

LeaderElection::~LeaderElection() {
  stop_signal_.request_stop();
  http_client_.abort_requests();
  thread_.reset();
  if (const std::optional<LeaderRecord> record = get_own_record()) {
    try {
      HttpClient http_client(options_.client_options);
      EtcdClient(http_client, options_.urls, kResignationTimeout).revoke_lease(record->lease_id);
    } catch (const Error& error) {
      spdlog::debug("the leader lease is left to expire: {}", error.what());
    }
  }
}

std::optional<LeaderElection::LeaderRecord> LeaderElection::get_own_record() {
  const std::lock_guard lock(mutex_);
  if (own_deadline_ && get_time() >= *own_deadline_) {
    own_deadline_.reset();
    leader_.reset();
  }
  return own_deadline_ ? leader_ : std::nullopt;
}

std::optional<Leadership> LeaderElection::get_leadership() {
  if (const std::optional<LeaderRecord> record = get_own_record()) {
    return Leadership{record->term, record->name, /*is_self=*/true};
  }
  const std::lock_guard lock(mutex_);
  if (!leader_ || own_deadline_) {
    return std::nullopt;
  }
  return Leadership{leader_->term, leader_->name, /*is_self=*/false};
}

std::string LeaderElection::get_last_error() {
  const std::lock_guard lock(mutex_);
  return last_error_;
}

void LeaderElection::resign_leadership(uint64_t term) {
  // observe_leader then revokes the lease.
  const std::lock_guard lock(mutex_);
  if (own_deadline_ && leader_->term == term) {
    own_deadline_.reset();
    leader_.reset();
  }
}

void LeaderElection::suspend_campaigns(Duration duration) { next_campaign_time_ = get_time() + duration; }

std::optional<LeaderElection::LeaderRecord> LeaderElection::read_leader_record(EtcdClient& client) {
  const std::optional<EtcdValue> value = client.read_value(leader_key_);
  return value ? std::optional(LeaderRecord::parse_value(*value)) : std::nullopt;
}

bool LeaderElection::confirm_leadership(uint64_t term) {
  const std::optional<LeaderRecord> own_record = get_own_record();
  if (!own_record || own_record->term != term) {
    return false;
  }
  const std::optional<LeaderRecord> record = read_leader_record(data_client_);
  if (record && record->term == term && record->commit_count >= own_record->commit_count) {
    return true;
  }
  resign_leadership(term);
  return false;
}

bool LeaderElection::commit_writes(uint64_t term, std::vector<EtcdWrite> writes) {
  const std::lock_guard commit_lock(commit_mutex_);
  std::optional<LeaderRecord> record = get_own_record();
  if (!record || record->term != term) {
    return false;
  }
  const EtcdCondition condition{leader_key_, record->format_value()};
  ++record->commit_count;
  writes.push_back({{leader_key_, record->format_value()}, record->lease_id});
  try {
    // The comparison also fails if an earlier attempt, whose response was lost, has been applied.
    if (!data_client_.run_transaction({condition}, writes) &&
        data_client_.read_value(leader_key_).value_or(EtcdValue{}).bytes != record->format_value()) {
      throw_error(ErrorCode::kUnavailable, "term={} ended during a commit", term);
    }
  } catch (const Error&) {
    resign_leadership(term);
    throw;
  }
  const std::lock_guard lock(mutex_);
  if (own_deadline_ && leader_->term == term) {
    leader_ = record;
  }
  return true;
}

void LeaderElection::set_leader(std::optional<LeaderRecord> leader, std::optional<Instant> own_deadline) {
  const std::lock_guard lock(mutex_);
  leader_ = std::move(leader);
  own_deadline_ = own_deadline;
}

void LeaderElection::run_election() {
  do {
    std::string error_message;
    const std::optional<LeaderRecord> own_record = get_own_record();
    try {
      own_record ? renew_lease(*own_record) : observe_leader();
    } catch (const std::exception& error) {
      error_message = error.what();
      if (!own_record) {
        set_leader(std::nullopt);
      }
    }
    const std::lock_guard lock(mutex_);
    last_error_ = error_message;
  } while (stop_signal_.sleep_for(kPollInterval));
}

void LeaderElection::renew_lease(const LeaderRecord& record) {
  const Instant request_time = get_time();
  if (!election_client_.renew_lease(record.lease_id)) {
    resign_leadership(record.term);
  }
  const std::lock_guard lock(mutex_);
  if (own_deadline_) {
    own_deadline_ = request_time + options_.lease_duration - kLeaseMargin;
  }
}

void LeaderElection::observe_leader() {
  if (const std::optional<LeaderRecord> record = read_leader_record(election_client_)) {
    // A record with this candidate's name is left from an ended term, perhaps of an earlier process.
    if (record->name != options_.candidate_name) {
      set_leader(record);
      if (!options_.has_candidate_exited(record->name)) {
        return;
      }
    }
    election_client_.revoke_lease(record->lease_id);
  }
  set_leader(std::nullopt);
  if (get_time() >= next_campaign_time_.load()) {
    start_campaign();
  }
}

void LeaderElection::start_campaign() {
  const std::string term_key = options_.key_prefix + "term";
  const std::optional<EtcdValue> previous_term = election_client_.read_value(term_key);
  const Instant request_time = get_time();
  const LeaderRecord record{.name = options_.candidate_name,
                            .term = select_next_term(previous_term),
                            .lease_id = election_client_.grant_lease(options_.lease_duration)};
  const bool has_won = election_client_.run_transaction(
      {{leader_key_, std::nullopt},
       {term_key, previous_term ? std::optional(previous_term->bytes) : std::nullopt}},
      {{{leader_key_, record.format_value()}, record.lease_id}, {{term_key, std::to_string(record.term)}}});
  if (has_won) {
    set_leader(record, request_time + options_.lease_duration - kLeaseMargin);
  }
}

}  // namespace halograph
