// Compiled alone, because the leader's Worker is ambiguous beside that of worker/worker.h.
#include "tests/simulation/simulated_store.h"

#include "common/error.h"
#include "coordinator/leader/job_entries.h"
#include "coordinator/leader/state_persistence.h"
#include "tests/simulation/outcome.h"

namespace halograph::simulation {
namespace {

constexpr Duration kLeaseDuration = 4s;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kRequestTimeout = 6s;
constexpr double kBackupProbability = 0.2;

void check_commit_limits(const std::vector<MetadataWrite>& writes) {
  size_t byte_count = 0;
  for (const MetadataWrite& write : writes) {
    byte_count += write.key.size() + write.value.value_or("").size();
  }
  if (writes.size() > 100 || byte_count > size_t{1} << 20) {
    report_violation("runtime", "a commit has {} writes and {} bytes", writes.size(), byte_count);
  }
}

}  // namespace

class SimulatedEtcd::Client final : public MetadataStore {
 public:
  Client(SimulatedEtcd& etcd, Process& process) : etcd_(etcd), process_(process) {
    process_.start_detached_thread([this] {
      for (;; process_.sleep_for(kPollInterval)) {
        run_election_round();
      }
    });
  }

  std::optional<Leadership> get_leadership() override {
    if (leadership_ && leadership_->is_self && process_.get_time() >= own_deadline_) {
      leadership_.reset();
    }
    return leadership_;
  }

  void resign_leadership(uint64_t term) override {
    if (is_leading(term)) {
      leadership_.reset();
    }
  }

  void suspend_campaigns(Duration duration) override { next_campaign_time_ = process_.get_time() + duration; }

  bool confirm_leadership(uint64_t term) override {
    wait_for_quorum();
    const bool is_current = etcd_.lease_ && etcd_.lease_->term == term && is_leading(term);
    wait_for_latency();
    return is_current;
  }

  std::map<std::string, Bytes> read_prefix(const std::string& prefix) override {
    wait_for_quorum();
    std::map<std::string, Bytes> values = etcd_.state_.values;
    std::erase_if(values, [&](const auto& entry) { return !entry.first.starts_with(prefix); });
    wait_for_latency();
    return values;
  }

  bool commit_writes(uint64_t term, const std::vector<MetadataWrite>& writes) override {
    check_commit_limits(writes);
    if (!is_leading(term)) {
      return false;
    }
    record_event("commit sent");
    if (std::exchange(etcd_.is_next_commit_ambiguous_, false)) {
      fail_ambiguously(term, writes);
    }
    wait_for_quorum();
    const bool is_applied = etcd_.apply_writes(term, writes);
    record_event(is_applied ? "commit applied" : "commit fenced");
    wait_for_latency();
    return is_applied;
  }

 private:
  bool is_leading(uint64_t term) {
    const std::optional<Leadership> leadership = get_leadership();
    return leadership && leadership->is_self && leadership->term == term;
  }

  bool has_quorum() const { return etcd_.outage_count_ == 0 && etcd_.reaches_quorum_(process_.get_name()); }

  void wait_for_latency() {
    process_.sleep_for(etcd_.scheduler_.get_random().draw_duration(200us, etcd_.max_latency_));
  }

  void wait_for_quorum() {
    wait_for_latency();
    for (const Instant deadline = process_.get_time() + kRequestTimeout; !has_quorum();) {
      if (process_.get_time() >= deadline) {
        throw_error(ErrorCode::kUnavailable, "etcd has no quorum");
      }
      process_.sleep_for(kPollInterval);
    }
  }

  [[noreturn]] void fail_ambiguously(uint64_t term, const std::vector<MetadataWrite>& writes) {
    Random& random = etcd_.scheduler_.get_random();
    etcd_.scheduler_.schedule_action(random.draw_duration(1ms, 10s), nullptr, [this, term, writes] {
      const bool is_applied =
          etcd_.lease_ && etcd_.lease_->holder == &process_ && etcd_.apply_writes(term, writes);
      record_event(is_applied ? "ambiguous commit applied" : "ambiguous commit fenced");
    });
    process_.sleep_for(random.draw_duration(1ms, kRequestTimeout));
    throw_error(ErrorCode::kTimeout, "the outcome of a commit is unknown");
  }

  void run_election_round() {
    std::optional<Lease>& lease = etcd_.lease_;
    const Instant now = process_.get_time();
    const bool believes_to_lead = get_leadership() && leadership_->is_self;
    if (!has_quorum()) {
      leadership_ = believes_to_lead ? leadership_ : std::nullopt;
      return;
    }
    const bool is_holder = lease && lease->holder == &process_;
    if (lease && (is_holder ? !believes_to_lead : has_lease_ended(*lease))) {
      lease.reset();
      leadership_.reset();
      return;
    }
    if (!lease && now < next_campaign_time_) {
      leadership_.reset();
      return;
    }
    if (!lease) {
      lease = Lease{&process_, ++etcd_.state_.last_term};
      record_event("election");
    }
    leadership_ = {lease->term, lease->holder->get_name(), lease->holder == &process_};
    if (leadership_->is_self) {
      own_deadline_ = lease->expiry_time = now + kLeaseDuration;
    }
  }

  // The end of a process is noticed early only sometimes, as when its host still answers.
  bool has_lease_ended(const Lease& lease) {
    return process_.get_time() > lease.expiry_time || lease.holder->get_name() == process_.get_name() ||
           (lease.holder->is_killed() && etcd_.scheduler_.get_random().draw_chance(0.05));
  }

  SimulatedEtcd& etcd_;
  Process& process_;
  std::optional<Leadership> leadership_;
  Instant own_deadline_;
  Instant next_campaign_time_ = Instant::min();
};

SimulatedEtcd::SimulatedEtcd(Scheduler& scheduler, Duration max_latency, QuorumTest reaches_quorum)
    : scheduler_(scheduler),
      max_latency_(max_latency),
      reaches_quorum_(std::move(reaches_quorum)),
      backups_(1) {}

std::unique_ptr<MetadataStore> SimulatedEtcd::connect_process(Process& process) {
  return std::make_unique<Client>(*this, process);
}

void SimulatedEtcd::roll_back(bool is_emptied, bool keeps_terms_rising) {
  for (const auto& [key, value] : state_.values) {
    record_finished_job(key);
  }
  const uint64_t last_term = state_.last_term;
  state_ = is_emptied ? State{} : scheduler_.get_random().draw_element(backups_);
  if (keeps_terms_rising) {
    state_.last_term = std::max(state_.last_term, last_term);
  }
  lease_.reset();
}

int64_t SimulatedEtcd::find_committed_step(const std::string& job_id, uint64_t end_generation) const {
  const std::string prefix = fmt::format("manifests/{}/", job_id);
  int64_t step = 0;
  for (const auto& [key, value] : state_.values) {
    if (key.starts_with(prefix) &&
        std::stoull(key.substr(key.find('-', prefix.size()) + 1)) < end_generation) {
      step = std::stoll(key.substr(prefix.size()));
    }
  }
  return step;
}

std::set<std::pair<int64_t, uint64_t>> SimulatedEtcd::list_revoked_commits(const std::string& job_id) const {
  if (!has_key(get_job_key(job_id))) {
    return {};
  }
  proto::JobEntry entry;
  entry.ParseFromString(state_.values.at(get_job_key(job_id)));
  const proto::JobRecord record = join_job_record(entry, [&](const std::string& checksum) {
    return ByteView(state_.values.at(fmt::format("segments/{}/{}", job_id, checksum)));
  });
  std::set<std::pair<int64_t, uint64_t>> commits;
  for (const proto::CheckpointId& commit : record.revoked_commits()) {
    commits.emplace(commit.step(), commit.generation());
  }
  return commits;
}

bool SimulatedEtcd::has_been_finished_since(const std::string& job_id, Instant start_time) const {
  const std::string key = get_job_key(job_id);
  const auto time = last_finished_times_.find(key);
  return is_finished_job(key) || (time != last_finished_times_.end() && time->second >= start_time);
}

bool SimulatedEtcd::is_finished_job(const std::string& key) const {
  if (!key.starts_with(get_job_key("")) || !has_key(key)) {
    return false;
  }
  proto::JobEntry entry;
  entry.ParseFromString(state_.values.at(key));
  // The state is in the entry itself, and the other segments may arrive in a later transaction.
  const proto::JobRecord::State state =
      join_job_record(entry, [](const std::string& /*checksum*/) { return ByteView(); }).state();
  return state == proto::JobRecord::SUCCEEDED || state == proto::JobRecord::FAILED ||
         state == proto::JobRecord::CANCELLED;
}

void SimulatedEtcd::record_finished_job(const std::string& key) {
  if (is_finished_job(key)) {
    last_finished_times_[key] = scheduler_.get_time();
  }
}

bool SimulatedEtcd::apply_writes(uint64_t term, const std::vector<MetadataWrite>& writes) {
  if (!lease_ || lease_->term != term) {
    return false;
  }
  if (scheduler_.get_random().draw_chance(kBackupProbability)) {
    backups_.push_back(state_);
  }
  for (const MetadataWrite& write : writes) {
    record_finished_job(write.key);
    if (write.value) {
      state_.values[write.key] = *write.value;
    } else {
      state_.values.erase(write.key);
    }
  }
  return true;
}

}  // namespace halograph::simulation
