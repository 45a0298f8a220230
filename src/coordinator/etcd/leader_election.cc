#include "coordinator/etcd/leader_election.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kElectionRequestTimeout = 2s;
// Of the election's writes. Each goes to the member that has just answered a read, because on slow disks the
// short attempts that skip a dead member would all time out, and queue further writes.
constexpr Duration kElectionWriteTimeout = 4s;
constexpr Duration kDataRequestTimeout = 6s;
constexpr Duration kResignationTimeout = 200ms;
// Covers the difference between the rates of this machine's clock and of etcd's.
constexpr Duration kLeaseMargin = 200ms;

Instant get_time() { return get_system_runtime().get_time(); }

}  // namespace

std::optional<LeaderElection::LeaderRecord> LeaderElection::LeaderRecord::parse_value(
    const EtcdValue& value) {
  try {
    const auto record = nlohmann::json::parse(value.bytes);
    return LeaderRecord{
        record.at("name"),
        record.at("term"),
        record.at("commit_count"),
        value.lease_id,
        {record.value("previous_term", uint64_t{0}), record.value("previous_commit_count", uint64_t{0})}};
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

Bytes LeaderElection::LeaderRecord::format_value() const {
  return nlohmann::json{{"name", name},
                        {"term", term},
                        {"commit_count", commit_count},
                        {"previous_term", previous_commit.term},
                        {"previous_commit_count", previous_commit.commit_count}}
      .dump();
}

LeaderElection::LeaderElection(ElectionOptions options)
    : options_(std::move(options)),
      http_client_(options_.client_options),
      election_client_(http_client_, options_.list_urls, kElectionRequestTimeout),
      data_client_(http_client_, options_.list_urls, kDataRequestTimeout),
      continuity_(options_.max_observation_gap),
      thread_(get_system_runtime().start_thread("etcd-election", [this] { run_election(); })) {}

LeaderElection::~LeaderElection() {
  stop_signal_.request_stop();
  http_client_.abort_requests();
  thread_.reset();
  if (const std::optional<LeaderRecord> record = get_own_record()) {
    try {
      HttpClient http_client(options_.client_options);
      EtcdClient(http_client, options_.list_urls, kResignationTimeout).revoke_lease(record->lease_id);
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
  const std::optional<LeaderRecord> own_record = get_own_record();
  const std::lock_guard lock(mutex_);
  if (!own_record && (!leader_ || own_deadline_)) {
    return std::nullopt;
  }
  const LeaderRecord& record = own_record ? *own_record : *leader_;
  return Leadership{record.term, record.name, own_record.has_value(), continuity_.get_min_continuous_term()};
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

void LeaderElection::suspend_campaigns(Duration duration) {
  const std::lock_guard lock(mutex_);
  next_campaign_time_ = std::max(next_campaign_time_, get_time() + duration);
}

std::optional<LeaderElection::LeaderRecord> LeaderElection::read_leader_record(EtcdClient& client) {
  const std::optional<EtcdValue> value = client.read_value(options_.keys.leader_key);
  return value ? LeaderRecord::parse_value(*value) : std::nullopt;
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

bool LeaderElection::commit_writes(uint64_t term, std::vector<EtcdWrite> writes, uint64_t data_checksum) {
  const std::lock_guard commit_lock(commit_mutex_);
  std::optional<LeaderRecord> record = get_own_record();
  if (!record || record->term != term) {
    return false;
  }
  const EtcdCondition condition{options_.keys.leader_key, record->format_value()};
  ++record->commit_count;
  writes.push_back({{options_.keys.leader_key, record->format_value()}, record->lease_id});
  const Bytes position = StorePosition{{term, record->commit_count}, data_checksum}.format_value();
  writes.push_back({{options_.keys.term_key, position}});
  writes.push_back({{options_.keys.commit_key, position}});
  try {
    const std::optional<bool> is_promotion_pending =
        data_client_.run_transaction_and_find_key({condition}, writes, options_.keys.promotion_key);
    // The comparison also fails if an earlier attempt, whose response was lost, has been applied.
    if (!is_promotion_pending.has_value() &&
        data_client_.read_value(options_.keys.leader_key).value_or(EtcdValue{}).bytes !=
            record->format_value()) {
      throw_error(ErrorCode::kUnavailable, "term={} ended during a commit", term);
    }
    // The second copy of the writes may be on a member whose log does not show yet that its promotion is
    // committed, and which could not restart the cluster. Any later entry carries that commit index.
    if (is_promotion_pending.value_or(true)) {
      data_client_.run_transaction({}, {{{options_.keys.promotion_key + "-barrier", ""}}});
    }
    options_.confirm_position(term, position);
  } catch (const Error&) {
    resign_leadership(term);
    throw;
  }
  const std::lock_guard lock(mutex_);
  if (own_deadline_ && leader_->term == term) {
    leader_ = record;
    record_observation();
  }
  return true;
}

void LeaderElection::set_leader(std::optional<LeaderRecord> leader, std::optional<Instant> own_deadline) {
  const std::lock_guard lock(mutex_);
  leader_ = std::move(leader);
  own_deadline_ = own_deadline;
  if (leader_) {
    record_observation();
  }
}

void LeaderElection::record_observation() {
  continuity_.observe_leader({leader_->term, leader_->commit_count}, leader_->previous_commit,
                             options_.get_restart_count(), get_time());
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
    record_observation();
  }
}

bool LeaderElection::is_lease_missing(uint64_t lease_id) {
  if (get_time() < next_lease_check_time_) {
    return false;
  }
  next_lease_check_time_ = get_time() + options_.lease_duration;
  return !election_client_.has_lease(lease_id);
}

void LeaderElection::observe_leader() {
  const std::string& leader_key = options_.keys.leader_key;
  if (const std::optional<EtcdValue> value = election_client_.read_value(leader_key)) {
    const std::optional<LeaderRecord> record = LeaderRecord::parse_value(*value);
    // A record with this candidate's name is left from an ended term, perhaps of an earlier process.
    if (record && record->name != options_.candidate_name) {
      set_leader(record);
      if (!options_.has_candidate_exited(record->name) && !is_lease_missing(value->lease_id)) {
        return;
      }
    } else if (record) {
      suspend_campaigns(options_.reelection_delay);
    }
    EtcdClient writer = election_client_.make_member_client(kElectionWriteTimeout);
    writer.revoke_lease(value->lease_id);
    // A key with a damaged lease ID outlasts the revocation.
    writer.run_transaction({{leader_key, value->bytes}}, {{{leader_key, std::nullopt}}});
  }
  set_leader(std::nullopt);
  if (std::unique_lock lock(mutex_); get_time() >= next_campaign_time_ && options_.may_campaign()) {
    lock.unlock();
    start_campaign();
  }
}

StorePosition LeaderElection::verify_position(const std::optional<EtcdValue>& value) {
  const auto has_term_key = [&](const std::string& url) {
    try {
      return EtcdClient(http_client_, {url}, kElectionRequestTimeout)
          .read_value(options_.keys.term_key)
          .has_value();
    } catch (const Error&) {
      return false;
    }
  };
  if (!value && (election_client_.find_prefix_range(options_.keys.data_prefix).key_count == 0 ||
                 std::ranges::none_of(options_.list_urls(), has_term_key))) {
    return {};
  }
  if (const auto position = StorePosition::parse_value(value.value_or(EtcdValue{}).bytes)) {
    return *position;
  }
  throw_error(ErrorCode::kCorruption, "the etcd key {} is damaged or missing", options_.keys.term_key);
}

void LeaderElection::start_campaign() {
  const std::string& term_key = options_.keys.term_key;
  const std::optional<EtcdValue> previous_term = election_client_.read_value(term_key);
  // Each member evaluates the comparison itself. One with damaged bytes would elect a leader on only that
  // member.
  const StorePosition position = verify_position(previous_term);
  EtcdClient writer = election_client_.make_member_client(kElectionWriteTimeout);
  const LeaderRecord record{.name = options_.candidate_name,
                            .term = select_next_term(position.commit.term),
                            .lease_id = writer.grant_lease(options_.lease_duration),
                            .previous_commit = position.commit};
  const bool has_won = writer.run_transaction(
      {{options_.keys.leader_key, std::nullopt},
       {term_key, previous_term ? std::optional(previous_term->bytes) : std::nullopt}},
      {{{options_.keys.leader_key, record.format_value()}, record.lease_id},
       {{term_key, StorePosition{{record.term, 0}, position.data_checksum}.format_value()}}});
  // The comparisons also fail if an earlier attempt, whose response was lost, has been applied.
  if (!has_won && election_client_.read_value(options_.keys.leader_key).value_or(EtcdValue{}).lease_id !=
                      record.lease_id) {
    return;
  }
  // On slow disks, the two writes have used most of the lease.
  const Instant request_time = get_time();
  if (election_client_.renew_lease(record.lease_id)) {
    set_leader(record, request_time + options_.lease_duration - kLeaseMargin);
  }
}

}  // namespace halograph
