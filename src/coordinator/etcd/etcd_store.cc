#include "coordinator/etcd/etcd_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <regex>

#include "common/background_loop.h"
#include "coordinator/etcd/leader_election.h"
#include "coordinator/etcd/member_process.h"
#include "coordinator/etcd/prefix_mirror.h"
#include "coordinator/etcd/supervisor.h"
#include "coordinator/etcd/supervisor_peers.h"
#include "net/address.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// Bounds the failover from a leader that is paused or cut off.
constexpr auto kLeaseDuration = 4s;
// Nobody could take over from a sole coordinator, so an expiry would only interrupt it.
constexpr auto kSoleCoordinatorLeaseDuration = 600s;
constexpr Duration kReelectionDelay = 2s;
constexpr Duration kReadTimeout = 6s;
// Includes a TLS handshake with another member, which takes seconds on an overloaded machine.
constexpr Duration kReplicaConfirmationTimeout = 15s;
constexpr Duration kMirrorInterval = 30s;
constexpr Duration kMirrorCheckInterval = 1s;

std::unique_ptr<EtcdSupervisor> start_supervisor(const EtcdStoreOptions& options) {
  if (!options.external_urls.empty()) {
    return nullptr;
  }
  const size_t coordinator_count = options.cluster.coordinators.size();
  if (coordinator_count != 1 && coordinator_count != 3) {
    throw_error(ErrorCode::kInvalidArgument,
                "the cluster file has {} coordinators, expected 1 or 3; other counts need --etcd URL",
                coordinator_count);
  }
  return start_etcd_supervisor(options.cluster,
                               get_coordinator_config(options.cluster, options.coordinator_name),
                               options.directory, options.member_removal_timeout);
}

// Returns `url` without a trailing slash.
std::string normalize_external_url(const std::string& url) {
  std::smatch match;
  if (!std::regex_match(url, match, std::regex("((https?)://([^/]+:[0-9]+))/?"))) {
    throw_error(ErrorCode::kInvalidArgument, "etcd URL '{}' is not of the form https://HOST:PORT", url);
  }
  if (match[2] == "http" && !is_loopback_host(parse_address(match.str(3)).host)) {
    throw_error(ErrorCode::kInvalidArgument, "etcd URL '{}' is not on loopback, so it must use https", url);
  }
  return match[1];
}

// This coordinator's member comes first.
std::vector<std::string> get_client_urls(const EtcdStoreOptions& options) {
  std::vector<std::string> urls;
  if (!options.external_urls.empty()) {
    std::ranges::transform(options.external_urls, std::back_inserter(urls), normalize_external_url);
    return urls;
  }
  for (const CoordinatorConfig& coordinator : list_coordinators(options.cluster)) {
    urls.insert(coordinator.name == options.coordinator_name ? urls.begin() : urls.end(),
                get_etcd_client_url(coordinator));
  }
  return urls;
}

HttpClientOptions make_client_options(const EtcdStoreOptions& options) {
  if (options.external_urls.empty()) {
    return make_member_client_options(options.cluster);
  }
  const auto find_file = [&](const char* name) {
    const std::filesystem::path path = options.cluster.credentials_directory / name;
    return std::filesystem::exists(path) ? path : std::filesystem::path();
  };
  return {.ca_file = find_file("etcd-ca.pem"),
          .client_certificate_file = find_file("etcd-client.pem"),
          .client_key_file = find_file("etcd-client-key.pem")};
}

class GatewayStore final : public EtcdStore {
 public:
  explicit GatewayStore(const EtcdStoreOptions& options)
      : cluster_(options.cluster),
        keys_(cluster_),
        has_coordinator_exited_(options.has_coordinator_exited),
        supervisor_(start_supervisor(options)),
        http_client_(make_client_options(options)),
        read_client_(http_client_, std::bind_front(get_client_urls, options), kReadTimeout),
        replica_client_(http_client_, std::bind_front(get_client_urls, options), kReplicaConfirmationTimeout),
        election_({.client_options = make_client_options(options),
                   .list_urls = std::bind_front(get_client_urls, options),
                   .keys = keys_,
                   .candidate_name = get_coordinator_config(cluster_, options.coordinator_name).name,
                   .lease_duration =
                       cluster_.coordinators.size() == 1 ? kSoleCoordinatorLeaseDuration : kLeaseDuration,
                   .reelection_delay = cluster_.coordinators.size() == 1 ? 0s : kReelectionDelay,
                   .has_candidate_exited = [this](const std::string& name) { return has_exited(name); },
                   .max_observation_gap = convert_to_duration(cluster_.failure_timeout_seconds),
                   .get_restart_count =
                       [this] { return supervisor_ ? supervisor_->get_cluster_restart_count() : 0; },
                   .confirm_position = std::bind_front(&GatewayStore::confirm_position, this),
                   // Without a member of its own, a coordinator may reach only one, and a commit needs two.
                   .may_campaign = [this] { return !supervisor_ || !supervisor_->is_member_waiting(); }}),
        mirror_(read_client_, keys_.data_prefix, keys_.leader_key),
        mirror_loop_(get_system_runtime(), "store-mirror") {
    if (cluster_.coordinators.size() > 1) {
      mirror_loop_.start_loop([this] { return update_mirror(); });
    }
  }

  ~GatewayStore() override { http_client_.abort_requests(); }

  std::optional<Leadership> get_leadership() override { return election_.get_leadership(); }

  void resign_leadership(uint64_t term) override { election_.resign_leadership(term); }

  void suspend_campaigns(Duration duration) override { election_.suspend_campaigns(duration); }

  // Callers share a read that starts after their calls. A thousand long polls that end together would
  // otherwise open a connection to etcd each.
  bool confirm_leadership(uint64_t term) override {
    const uint64_t earlier_count = confirmation_count_;
    const std::lock_guard lock(confirmation_mutex_);
    if (confirmation_count_ == earlier_count || confirmation_term_ != term) {
      ++confirmation_count_;
      confirmation_term_ = term;
      confirmation_ =
          std::async(std::launch::deferred, [this, term] { return election_.confirm_leadership(term); });
    }
    return confirmation_.get();
  }

  std::map<std::string, Bytes> read_prefix(const std::string& prefix) override {
    if (!prefix.empty()) {
      return remove_data_prefix(
          PrefixMirror(read_client_, keys_.data_prefix + prefix, keys_.leader_key).read_contents());
    }
    const std::optional<Leadership> leadership = election_.get_leadership();
    const std::lock_guard lock(checksum_mutex_);
    return load_data(leadership && leadership->is_self ? leadership->term : 0);
  }

  bool commit_writes(uint64_t term, const std::vector<MetadataWrite>& writes) override {
    const std::optional<Leadership> leadership = election_.get_leadership();
    if (!leadership || !leadership->is_self || leadership->term != term) {
      return false;
    }
    const std::lock_guard lock(checksum_mutex_);
    if (checksum_term_ != term) {
      load_data(term);
    }
    // etcd rejects a transaction that writes a key twice, so only the last write of each is sent.
    std::map<std::string, const MetadataWrite*> last_writes;
    for (const MetadataWrite& write : writes) {
      last_writes[write.key] = &write;
    }
    std::vector<EtcdWrite> etcd_writes;
    etcd_writes.reserve(last_writes.size());
    for (const auto& [key, write] : last_writes) {
      etcd_writes.push_back({{keys_.data_prefix + key, write->value}});
      // A commit that fails ends the term, and with it the use of the checksum.
      update_checksum(etcd_writes.back());
    }
    return election_.commit_writes(term, std::move(etcd_writes), data_checksum_);
  }

  void remove_member(const std::string& coordinator_name) override {
    if (!supervisor_) {
      return;
    }
    for (const CoordinatorConfig& other : list_coordinators(cluster_)) {
      if (other.name != coordinator_name && !is_voter_with_quorum(http_client_, other)) {
        throw_error(ErrorCode::kUnavailable,
                    "the etcd member of {} does not vote; start it before {} is replaced", other.name,
                    coordinator_name);
      }
    }
    const std::string peer_url = get_etcd_peer_url(get_coordinator_config(cluster_, coordinator_name));
    for (const EtcdMember& member : read_client_.list_members()) {
      if (member.peer_url == peer_url) {
        read_client_.remove_member(member.id);
      }
    }
  }

  void abort_reads() override { http_client_.abort_requests(); }

  std::string get_unavailability_reason() override {
    if (std::string reason = supervisor_ ? supervisor_->get_wait_reason() : ""; !reason.empty()) {
      return reason;
    }
    const std::string error = election_.get_last_error();
    return error.empty() ? "the coordinators are electing a leader" : "etcd is unavailable: " + error;
  }

 private:
  // One member's response proves no write, because a damaged member may be the only one that applied it.
  void confirm_position(uint64_t term, const Bytes& position_prefix) {
    // This coordinator may win the next election, and cannot lead until this call has ended.
    const auto has_later_term = [&](const Bytes& value) {
      return StorePosition::parse_value(value).value_or(StorePosition{}).commit.term > term;
    };
    if (supervisor_ && cluster_.coordinators.size() > 1 &&
        !replica_client_.confirm_on_two_members(keys_.term_key, position_prefix, has_later_term)) {
      throw_error(ErrorCode::kUnavailable, "a later term began before term={} had confirmed its write", term);
    }
  }

  // Returns all data. Nobody else changes it during `own_term`, which is 0 for a follower.
  std::map<std::string, Bytes> load_data(uint64_t own_term) {
    // The campaign is confirmed here, where a slow member does not delay the renewal of the lease.
    if (own_term != 0) {
      confirm_position(own_term, fmt::format("{} ", own_term));
    }
    std::map<std::string, Bytes> data = read_verified_data(own_term);
    entry_hashes_.clear();
    data_checksum_ = 0;
    for (const auto& [key, value] : data) {
      update_checksum({keys_.data_prefix + key, value});
    }
    checksum_term_ = own_term;
    return data;
  }

  void update_checksum(const MetadataWrite& write) {
    if (const auto entry = entry_hashes_.extract(write.key)) {
      data_checksum_ -= entry.mapped();
    }
    if (write.value) {
      data_checksum_ += entry_hashes_[write.key] = compute_entry_hash(write.key, *write.value);
    }
  }

  // A member that has not applied the campaign of `min_term` has diverged, and its data may be outdated.
  std::map<std::string, Bytes> read_verified_data(uint64_t min_term) {
    const std::lock_guard lock(mirror_mutex_);
    const std::map<std::string, Bytes>& contents = mirror_.read_contents();
    if (!supervisor_ ||
        (matches_data_checksum(read_client_, keys_, contents, mirror_.get_revision()) &&
         read_store_position(read_client_, keys_.term_key, mirror_.get_revision()).commit.term >= min_term)) {
      return remove_data_prefix(contents);
    }
    mirror_.discard_copy();
    std::vector<std::map<std::string, Bytes>> copies;
    for (const CoordinatorConfig& coordinator : list_coordinators(cluster_)) {
      if (std::optional<MemberData> data = read_member_data(http_client_, cluster_, coordinator);
          data && data->term >= min_term) {
        if (data->is_intact) {
          return remove_data_prefix(data->contents);
        }
        copies.push_back(std::move(data->contents));
      }
    }
    // A change that two members share was made through etcd, as by an operator.
    if (const auto copy = std::ranges::adjacent_find(copies); copy != copies.end()) {
      return remove_data_prefix(*copy);
    }
    throw_error(ErrorCode::kUnavailable, "the data fails its checksum on all {} etcd members that answered",
                copies.size());
  }

  std::map<std::string, Bytes> remove_data_prefix(const std::map<std::string, Bytes>& contents) const {
    std::map<std::string, Bytes> values;
    for (const auto& [key, value] : contents) {
      values.emplace_hint(values.end(), key.substr(keys_.data_prefix.size()), value);
    }
    return values;
  }

  Instant update_mirror() {
    try {
      if (election_.get_leadership()) {
        const std::lock_guard lock(mirror_mutex_);
        if (get_system_runtime().get_time() >= next_mirror_time_ || !mirror_.has_usable_copy()) {
          mirror_.read_contents();
          next_mirror_time_ = get_system_runtime().get_time() + kMirrorInterval;
        }
      }
    } catch (const Error& error) {
      spdlog::debug("cannot update the copy of the metadata store: {}", error.what());
    }
    return get_system_runtime().get_time() + kMirrorCheckInterval;
  }

  bool has_exited(const std::string& name) {
    if (!supervisor_) {
      const std::optional<CoordinatorConfig> coordinator = find_coordinator_config(cluster_, name);
      if (coordinator && !has_coordinator_exited_(*coordinator)) {
        running_leader_ = coordinator;
        return false;
      }
      // An address that has always refused may be outdated.
      return coordinator && coordinator == running_leader_;
    }
    return cluster_.coordinators.size() == 1 ||
           probe_supervisor(http_client_, get_coordinator_config(cluster_, name)) == Reachability::kRefused;
  }

  const ClusterConfig cluster_;
  const StoreKeys keys_;
  const std::function<bool(const CoordinatorConfig&)> has_coordinator_exited_;
  std::optional<CoordinatorConfig> running_leader_;  // Only the election's thread uses it.
  const std::unique_ptr<EtcdSupervisor> supervisor_;
  HttpClient http_client_;
  EtcdClient read_client_;
  EtcdClient replica_client_;
  LeaderElection election_;
  std::mutex mirror_mutex_;
  PrefixMirror mirror_;
  Instant next_mirror_time_;
  BackgroundLoop mirror_loop_;

  std::mutex checksum_mutex_;
  uint64_t checksum_term_ = 0;
  std::map<std::string, uint64_t> entry_hashes_;
  uint64_t data_checksum_ = 0;

  std::mutex confirmation_mutex_;
  std::atomic<uint64_t> confirmation_count_ = 0;
  uint64_t confirmation_term_ = 0;
  std::shared_future<bool> confirmation_;  // the latest result or exception
};

}  // namespace

std::unique_ptr<EtcdStore> start_etcd_store(const EtcdStoreOptions& options) {
  std::ranges::for_each(options.external_urls, normalize_external_url);
  return std::make_unique<GatewayStore>(options);
}

}  // namespace halograph
