// Elects one coordinator through a key with a lease, and fences the writes of the others.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/etcd/etcd_client.h"
#include "coordinator/etcd/stop_signal.h"

namespace halograph {

struct ElectionOptions {
  HttpClientOptions client_options;
  std::vector<std::string> urls;
  std::string key_prefix;
  std::string candidate_name;
  std::chrono::seconds lease_duration{};
  // Whether a candidate's process has certainly ended, so that its lease need not expire first.
  std::function<bool(const std::string& name)> has_candidate_exited;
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
  bool commit_writes(uint64_t term, std::vector<EtcdWrite> writes);

  // The failure of the latest request, or an empty string.
  std::string get_last_error();

  // Its value names the leader's lease and counts its commits.
  const std::string& get_leader_key() const { return leader_key_; }

 private:
  // The value of the leader key. Every commit compares it and raises commit_count, so a repeated request
  // is applied once.
  struct LeaderRecord {
    std::string name;
    uint64_t term = 0;
    uint64_t commit_count = 0;
    uint64_t lease_id = 0;

    static LeaderRecord parse_value(const EtcdValue& value);
    Bytes format_value() const;
  };

  void run_election();
  void renew_lease(const LeaderRecord& record);
  void observe_leader();
  void start_campaign();
  void set_leader(std::optional<LeaderRecord> leader, std::optional<Instant> own_deadline = {});
  // The record of this candidate's term while that lasts.
  std::optional<LeaderRecord> get_own_record();
  std::optional<LeaderRecord> read_leader_record(EtcdClient& client);

  const ElectionOptions options_;
  const std::string leader_key_;
  HttpClient http_client_;
  EtcdClient election_client_;
  EtcdClient data_client_;
  StopSignal stop_signal_;
  std::mutex commit_mutex_;
  std::atomic<Instant> next_campaign_time_ = Instant::min();

  std::mutex mutex_;
  std::optional<LeaderRecord> leader_;
  // Set while leader_ is this candidate: when its term ends unless the lease is renewed.
  std::optional<Instant> own_deadline_;
  std::string last_error_;

  std::unique_ptr<Thread> thread_;
};

}  // namespace halograph
