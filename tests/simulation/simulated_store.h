// A model of etcd and of the election on it, with every outcome that metadata_store.h permits.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <memory>
#include <set>

#include "coordinator/interfaces/metadata_store.h"
#include "tests/simulation/scheduler.h"

namespace halograph::simulation {

class SimulatedEtcd {
 public:
  // Whether the named coordinator reaches a majority of the members.
  using QuorumTest = std::function<bool(const std::string& name)>;

  SimulatedEtcd(Scheduler& scheduler, Duration max_latency, QuorumTest reaches_quorum);

  // The store of a new coordinator process, which campaigns until the process is killed.
  std::unique_ptr<MetadataStore> connect_process(Process& process);

  // Empty without a leader.
  std::string get_leader_name() const { return lease_ ? lease_->holder->get_name() : ""; }

  // Outages nest.
  void add_outages(int change) { outage_count_ += change; }
  // The next commit throws, and is applied at once, later or never.
  void make_next_commit_ambiguous() { is_next_commit_ambiguous_ = true; }
  // Returns to an earlier state, or to none. No coordinator may be running.
  void roll_back(bool is_emptied, bool keeps_terms_rising);
  bool has_key(const std::string& key) const { return state_.values.contains(key); }
  bool has_manifest(const std::string& job_id, int64_t step, uint64_t generation) const {
    return has_key(fmt::format("manifests/{}/{:020}-{:020}", job_id, step, generation));
  }
  // The highest step that a generation before `end_generation` has committed, or 0.
  int64_t find_committed_step(const std::string& job_id, uint64_t end_generation) const;
  // Pairs of a step and a generation.
  std::set<std::pair<int64_t, uint64_t>> list_revoked_commits(const std::string& job_id) const;
  // Whether the job's record has had a final state at any time from `start_time` on.
  bool has_been_finished_since(const std::string& job_id, Instant start_time) const;

 private:
  class Client;

  struct Lease {
    Process* holder;
    uint64_t term;
    Instant expiry_time;
  };

  struct State {
    std::map<std::string, Bytes> values;
    uint64_t last_term = 0;
  };

  bool apply_writes(uint64_t term, const std::vector<MetadataWrite>& writes);
  bool is_finished_job(const std::string& key) const;
  // Call it before the value of `key` changes.
  void record_finished_job(const std::string& key);

  Scheduler& scheduler_;
  Duration max_latency_;
  QuorumTest reaches_quorum_;
  State state_;
  std::vector<State> backups_;
  std::map<std::string, Instant> last_finished_times_;  // by the key of a job
  std::optional<Lease> lease_;
  int outage_count_ = 0;
  bool is_next_commit_ambiguous_ = false;
};

}  // namespace halograph::simulation
