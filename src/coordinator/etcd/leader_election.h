// Elects one coordinator through a key with a lease, and fences the writes of the others.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/etcd/continuity_tracker.h"
#include "coordinator/etcd/etcd_client.h"
#include "coordinator/etcd/stop_signal.h"

namespace halograph {

struct ElectionOptions {
  HttpClientOptions client_options;
  EtcdUrlSource list_urls;
  StoreKeys keys;
  std::string candidate_name;
  std::chrono::seconds lease_duration{};
  // Delays the next campaign of a candidate that removes its own ended term, so that another one wins. The
  // cause of that end may be a fault of this machine.
  Duration reelection_delay{};
  // Whether a candidate's process has certainly ended, so that its lease need not expire first.
  std::function<bool(const std::string& name)> has_candidate_exited;
  // Both as in ContinuityTracker.
  Duration max_observation_gap{};
  std::function<uint64_t()> get_restart_count;
  // Receives the term and the value of the term key after each commit, and throws if the commit must not be
  // confirmed.
  std::function<void(uint64_t, const Bytes&)> confirm_position = [](uint64_t, const Bytes&) {};
  std::function<bool()> may_campaign = [] { return true; };
};

// The methods are those of MetadataStore. The destructor resigns.
class LeaderElection {
 public:
  explicit LeaderElection(ElectionOptions options);
  ~LeaderElection();

  std::optional<Leadership> get_leadership();
  void resign_leadership(uint64_t term);
  void suspend_campaigns(Duration duration);
  bool confirm_leadership(uint64_t term);
  // `data_checksum` is that of the data after the writes.
  bool commit_writes(uint64_t term, std::vector<EtcdWrite> writes, uint64_t data_checksum);

  // The failure of the latest request, or an empty string.
  std::string get_last_error();

 private:
  // The value of the leader key. Every commit compares it and raises commit_count, so a repeated request
  // is applied once.
  struct LeaderRecord {
    std::string name;
    uint64_t term = 0;
    uint64_t commit_count = 0;
    uint64_t lease_id = 0;
    CommitId previous_commit;  // the store's latest one when the term began

    // Returns nothing if `value` is not a record.
    static std::optional<LeaderRecord> parse_value(const EtcdValue& value);
    Bytes format_value() const;
  };

  void run_election();
  void renew_lease(const LeaderRecord& record);
  void observe_leader();
  // Whether the lease of a leader key is found not to exist. Asks etcd once per lease_duration.
  bool is_lease_missing(uint64_t lease_id);
  void start_campaign();
  // Parses `value` of the term key. Throws kCorruption if it is damaged, or missing on only some members.
  StorePosition verify_position(const std::optional<EtcdValue>& value);
  void set_leader(std::optional<LeaderRecord> leader, std::optional<Instant> own_deadline = {});
  // Needs mutex_, and a leader_ that the store has just confirmed.
  void record_observation();
  // The record of this candidate's term while that lasts.
  std::optional<LeaderRecord> get_own_record();
  std::optional<LeaderRecord> read_leader_record(EtcdClient& client);

  const ElectionOptions options_;
  HttpClient http_client_;
  EtcdClient election_client_;
  EtcdClient data_client_;
  StopSignal stop_signal_;
  std::mutex commit_mutex_;
  Instant next_lease_check_time_ = Instant::min();  // used only by thread_

  std::mutex mutex_;
  Instant next_campaign_time_ = Instant::min();
  ContinuityTracker continuity_;
  std::optional<LeaderRecord> leader_;
  // Set while leader_ is this candidate: when its term ends unless the lease is renewed.
  std::optional<Instant> own_deadline_;
  std::string last_error_;

  std::unique_ptr<Thread> thread_;
};

}  // namespace halograph
