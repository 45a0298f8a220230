#include "net/peer_mesh.h"

#include <algorithm>
#include <map>
#include <unordered_map>

#include "net/address.h"
#include "net/mailbox.h"
#include "net/peer_link.h"
#include "net/round_trip.h"

namespace halograph {
namespace {

constexpr int kMinProbesPerTimeout = 4;
constexpr int kMaintenanceRoundsPerProbe = 4;
// With this many handshakes in progress, a mesh makes no optional attempt.
constexpr size_t kBusyHandshakeCount = 8;
constexpr size_t kRoundTripSampleCount = 32;

using LinkId = std::pair<PartitionId, Lane>;

bool is_loopback_address(const std::string& address) { return is_loopback_host(parse_address(address).host); }

std::vector<PartitionId> find_first_on_each_host(const std::vector<std::string>& addresses) {
  std::unordered_map<std::string, PartitionId> first_partitions;
  std::vector<PartitionId> result(addresses.size());
  for (PartitionId partition = 0; partition < addresses.size(); ++partition) {
    // Without parsing, because the address of a peer that is never used need not be valid.
    const std::string host = addresses[partition].substr(0, addresses[partition].rfind(':'));
    result[partition] = first_partitions.try_emplace(host, partition).first->second;
  }
  return result;
}

// What a TCP connection adds to `frame_byte_count` bytes: the length prefix and TLS 1.3 records.
size_t get_framing_byte_count(size_t frame_byte_count, bool uses_tls) {
  constexpr size_t kLengthPrefixBytes = 4;
  constexpr size_t kRecordPayloadBytes = 16 << 10;
  constexpr size_t kRecordOverheadBytes = 22;
  return kLengthPrefixBytes +
         (uses_tls ? (frame_byte_count / kRecordPayloadBytes + 1) * kRecordOverheadBytes : 0);
}

// The links of one mesh. Thread-safe.
class LinkTable final : public ConnectionPool::User {
 public:
  LinkTable(ConnectionPool& pool, Runtime& runtime, MeshMembership membership)
      : pool_(pool),
        runtime_(runtime),
        membership_(std::move(membership)),
        probe_interval_(std::min(kDefaultProbeInterval, membership_.failure_timeout / kMinProbesPerTimeout)),
        max_optional_attempt_delay_(membership_.failure_timeout * 3 / 4),
        mailbox_(runtime),
        maintenance_condition_(runtime.make_condition_variable()),
        last_maintenance_time_(runtime.get_time()) {}

  const MeshMembership& get_membership() const { return membership_; }
  Mailbox& get_mailbox() const { return mailbox_; }

  void send_message(LinkId id, uint8_t tag, Bytes message, TrafficClass traffic) {
    const std::lock_guard lock(mutex_);
    const Instant now = runtime_.get_time();
    Link& link = get_link(id, now);
    const size_t frame_byte_count = link.stream.send_message(tag, std::move(message), now);
    traffic_.add_bytes(traffic, frame_byte_count + get_framing_byte_count(frame_byte_count, link.uses_tls));
    connect_if_due(id, link, now);
  }

  void request_connection(LinkId id) {
    const std::lock_guard lock(mutex_);
    const Instant now = runtime_.get_time();
    Link& link = get_link(id, now);
    link.stream.request_connection();
    connect_if_due(id, link, now);
  }

  void set_awaited(LinkId id, bool is_awaited) {
    const std::lock_guard lock(mutex_);
    const Instant now = runtime_.get_time();
    if (id.first != membership_.partition) {
      Link& link = get_link(id, now);
      link.stream.set_awaited(is_awaited, now);
      connect_if_due(id, link, now);
    }
    finished_wait_time_ += now - wait_start_.value_or(now);
    wait_start_ = is_awaited ? std::optional(now) : std::nullopt;
  }

  void adopt_connections(std::vector<IdleConnection> connections) override {
    const std::lock_guard lock(mutex_);
    const Instant now = runtime_.get_time();
    for (IdleConnection& idle : connections) {
      const auto peer =
          std::ranges::find(membership_.addresses, idle.address) - membership_.addresses.begin();
      if (is_peer(peer)) {
        const LinkId id(peer, idle.lane);
        send_mesh_header(id, *idle.connection);
        get_link(id, now).stream.add_unanswered_connection(std::move(idle.connection), now);
      } else {
        idle.connection->close_connection();
      }
    }
  }

  // Refusing the headers of other jobs and generations fences their senders.
  bool handle_mesh_header(const std::shared_ptr<Connection>& connection, const MeshHeader& header) override {
    if (header.job_id != membership_.job_id || header.generation != membership_.generation ||
        header.receiver != membership_.partition) {
      return false;
    }
    const std::lock_guard lock(mutex_);
    const LinkId id(header.sender, header.lane);
    const auto entry = connection_links_.find(connection.get());
    if (!is_peer(header.sender) || (entry != connection_links_.end() && entry->second != id)) {
      connection->close_connection();
      return false;
    }
    const Instant now = runtime_.get_time();
    Link& link = get_link(id, now);
    if (entry == connection_links_.end()) {
      send_mesh_header(id, *connection);
    }
    // A slow answer shows that handshakes queue, here or at the peers.
    if (const std::optional<Instant> request_time = std::exchange(link.request_time, std::nullopt)) {
      const Duration delay = std::min(2 * (now - *request_time), max_optional_attempt_delay_);
      next_optional_attempt_time_ = std::max(next_optional_attempt_time_, now + delay);
    }
    link.stream.add_answered_connection(connection, now);
    return true;
  }

  void handle_frame(const std::shared_ptr<Connection>& connection, Bytes frame) override {
    std::unique_lock lock(mutex_);
    const LinkId id = connection_links_.at(connection.get());
    auto delivery = links_.at(id).stream.receive_frame(connection, std::move(frame), runtime_.get_time());
    if (delivery.round_trip_time) {
      round_trip_times_[round_trip_count_++ % kRoundTripSampleCount] = {id.first, *delivery.round_trip_time};
    }
    lock.unlock();
    if (auto& tagged = delivery.tagged_message) {
      mailbox_.push_message({id.first, id.second, tagged->first}, std::move(tagged->second));
    }
  }

  void handle_close(const std::shared_ptr<Connection>& connection) override {
    const std::lock_guard lock(mutex_);
    if (const auto entry = connection_links_.extract(connection.get())) {
      links_.at(entry.mapped()).stream.remove_connection(connection, runtime_.get_time());
      maintenance_condition_->notify_all();
    }
  }

  std::vector<IdleConnection> release_connections() override {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    std::vector<IdleConnection> connections;
    for (auto& [id, link] : std::exchange(links_, {})) {
      if (std::shared_ptr<Connection> connection = link.stream.release_connection()) {
        connections.push_back({std::move(connection), membership_.addresses[id.first], id.second});
      }
    }
    maintenance_condition_->notify_all();
    return connections;
  }

  // Probes and reconnects until release_connections.
  void maintain_links() {
    std::unique_lock lock(mutex_);
    while (!is_stopped_) {
      const Instant now = runtime_.get_time();
      const Duration pause = get_pause(now);
      observe_links(now, pause);
      last_maintenance_time_ = now;
      Instant deadline = now + probe_interval_ / kMaintenanceRoundsPerProbe;
      for (auto& [id, link] : links_) {
        link.stream.probe_if_silent(now);
        connect_if_due(id, link, now);
        deadline = std::min(deadline, get_connect_time(link, now));
      }
      maintenance_condition_->wait_for_notification(lock, deadline);
    }
  }

  std::vector<PartitionId> get_unreachable_peers(Duration timeout) const {
    const std::lock_guard lock(mutex_);
    const Instant now = runtime_.get_time();
    std::vector<PartitionId> peers;
    bool has_silent_link = false;
    for (const auto& [id, link] : links_) {
      const bool is_silent = link.stream.get_silence(now) - get_pause(now) >= timeout;
      has_silent_link |= is_silent;
      if ((is_silent || link.stream.is_connecting()) && (peers.empty() || peers.back() != id.first)) {
        peers.push_back(id.first);
      }
    }
    return has_silent_link ? peers : std::vector<PartitionId>();
  }

  MeshStatistics get_statistics() const {
    const std::lock_guard lock(mutex_);
    const size_t sample_count = std::min(round_trip_count_, kRoundTripSampleCount);
    return {
        .wait_time = finished_wait_time_ + (wait_start_ ? runtime_.get_time() - *wait_start_ : Duration{}),
        .round_trip_time = compute_typical_round_trip(std::span(round_trip_times_).first(sample_count)),
        .boundary_byte_count = traffic_.get_counts()[static_cast<size_t>(TrafficClass::kBoundary)],
        .opened_connection_count = opened_connection_count_,
        .blocked_time = blocked_time_};
  }

  // What the sockets carried beyond the messages (handshakes, acknowledgments, resends) counts as set-up.
  TrafficCounts get_sent_byte_counts() const {
    const std::lock_guard lock(mutex_);
    TrafficCounts counts = traffic_.get_counts();
    uint64_t other_byte_count = 0;
    for (const auto& [id, link] : links_) {
      other_byte_count += link.stream.get_socket_byte_count();
    }
    for (const uint64_t count : counts) {
      other_byte_count -= std::min(other_byte_count, count);
    }
    counts[static_cast<size_t>(TrafficClass::kSetup)] += other_byte_count;
    return counts;
  }

 private:
  struct Link {
    PeerLink stream;
    bool uses_tls;
    std::optional<Instant> request_time;  // of the link's creation or latest attempt, until the peer answers
  };

  void observe_links(Instant now, Duration pause) {
    opened_connection_count_ = pending_handshake_count_ = 0;
    bool is_blocked = pause == Duration{} && mailbox_.is_consumer_waiting();
    for (auto& [id, link] : links_) {
      link.stream.discount_pause(pause, now);
      link.stream.record_partial_frames(now);
      link.stream.detect_stall(now);
      opened_connection_count_ += link.stream.get_opening_count();
      pending_handshake_count_ += link.stream.has_pending_handshake() ? 1 : 0;
      is_blocked &= link.stream.get_payload_time() < last_maintenance_time_;
    }
    blocked_time_ = is_blocked ? blocked_time_ + (now - last_maintenance_time_) : Duration{};
  }

  Instant get_connect_time(const Link& link, Instant now) const {
    const Instant connect_time = link.stream.get_connect_time();
    const bool is_busy = pending_handshake_count_ >= kBusyHandshakeCount || now < next_optional_attempt_time_;
    const bool may_answer =
        link.stream.is_connected() && link.stream.get_silence(now) < max_optional_attempt_delay_;
    return (is_busy || may_answer) && connect_time <= now && link.stream.is_attempt_optional() ? kNoDeadline
                                                                                               : connect_time;
  }

  // Maintenance that is late by a whole probe interval means that the process itself was paused.
  Duration get_pause(Instant now) const {
    const Duration delay = now - last_maintenance_time_;
    return delay >= probe_interval_ ? delay : Duration{};
  }

  bool is_peer(size_t partition) const {
    return partition != membership_.partition && partition < membership_.addresses.size();
  }

  Link& get_link(LinkId id, Instant now) {
    auto entry = links_.find(id);
    if (entry == links_.end()) {
      const PartitionId peer = id.first;
      check_invariant(is_peer(peer), "peer is a member");
      // The parity spreads the client side of the handshakes evenly over the partitions.
      const bool connects_first = (membership_.partition < peer) == ((membership_.partition + peer) % 2 == 0);
      const bool uses_tls = !is_loopback_address(membership_.addresses[peer]);
      entry = links_.emplace(id, Link{PeerLink(connects_first, now, probe_interval_), uses_tls, now}).first;
    }
    return entry->second;
  }

  void send_mesh_header(LinkId id, Connection& connection) {
    connection.send_message(encode_mesh_header(
        {membership_.job_id, membership_.generation, membership_.partition, id.first, id.second}));
    connection_links_[&connection] = id;
  }

  void connect_if_due(LinkId id, Link& link, Instant now) {
    if (get_connect_time(link, now) <= now) {
      ++pending_handshake_count_;
      link.request_time = now;
      std::shared_ptr<Connection> connection = pool_.open_connection(membership_.addresses[id.first]);
      send_mesh_header(id, *connection);
      link.stream.add_unanswered_connection(std::move(connection), now);
    }
  }

  ConnectionPool& pool_;
  Runtime& runtime_;
  const MeshMembership membership_;
  const Duration probe_interval_;
  const Duration max_optional_attempt_delay_;
  mutable Mailbox mailbox_;
  TrafficCounter traffic_;

  mutable std::mutex mutex_;
  std::unique_ptr<ConditionVariable> maintenance_condition_;
  Instant last_maintenance_time_;
  bool is_stopped_ = false;
  std::map<LinkId, Link> links_;
  std::unordered_map<const Connection*, LinkId> connection_links_;
  Instant next_optional_attempt_time_ = Instant::min();
  std::optional<Instant> wait_start_;
  Duration finished_wait_time_{};
  std::array<RoundTripSample, kRoundTripSampleCount> round_trip_times_{};
  size_t round_trip_count_ = 0;
  // As of the last maintenance.
  uint64_t opened_connection_count_ = 0;
  size_t pending_handshake_count_ = 0;  // with the attempts since then
  Duration blocked_time_{};
};

class NetworkMesh final : public PeerMesh {
 public:
  NetworkMesh(ConnectionPool& pool, Runtime& runtime, MeshMembership membership)
      : pool_(pool),
        runtime_(runtime),
        first_on_host_(find_first_on_each_host(membership.addresses)),
        links_(pool, runtime, std::move(membership)) {
    maintenance_thread_ = runtime.start_thread("mesh", [this] { links_.maintain_links(); });
    pool.attach_user(links_);
  }

  ~NetworkMesh() override {
    abort_transport();
    pool_.detach_user();
  }

  PartitionId get_partition() const override { return links_.get_membership().partition; }

  uint32_t get_partition_count() const override { return links_.get_membership().addresses.size(); }

  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    if (peer == get_partition()) {
      links_.get_mailbox().push_message({peer, lane, tag}, std::move(message));
    } else {
      links_.send_message({peer, lane}, tag, std::move(message), traffic);
    }
  }

  void post_receive(QueueId queue, ReceiveHandler handler) override {
    add_receive(queue, std::move(handler), /*is_eager=*/false);
  }

  void post_eager_receive(QueueId queue, ReceiveHandler handler) override {
    add_receive(queue, std::move(handler), /*is_eager=*/true);
  }

  void wait_for_receives(QueueId queue, const std::function<bool()>& is_done) override {
    Mailbox& mailbox = links_.get_mailbox();
    if (!mailbox.run_handlers(queue, is_done, /*may_block=*/false)) {
      links_.set_awaited({queue.peer, queue.lane}, true);
      mailbox.run_handlers(queue, is_done, /*may_block=*/true);
      links_.set_awaited({queue.peer, queue.lane}, false);
    }
  }

  void abort_transport() override { links_.get_mailbox().abort_waits(); }

  TrafficCounts get_sent_byte_counts() const override { return links_.get_sent_byte_counts(); }

  Instant get_time() const override { return runtime_.get_time(); }

  PartitionId get_first_on_host(PartitionId partition) const override { return first_on_host_[partition]; }

  std::vector<PartitionId> get_unreachable_peers(Duration timeout) const override {
    return links_.get_unreachable_peers(timeout);
  }

  bool is_waiting_for_messages() const override { return links_.get_mailbox().is_consumer_waiting(); }

  MeshStatistics get_statistics() const override { return links_.get_statistics(); }

 private:
  void add_receive(QueueId queue, ReceiveHandler handler, bool is_eager) {
    if (queue.peer != get_partition()) {
      links_.request_connection({queue.peer, queue.lane});
    }
    links_.get_mailbox().post_receive(queue, std::move(handler), is_eager);
  }

  ConnectionPool& pool_;
  Runtime& runtime_;
  std::vector<PartitionId> first_on_host_;  // by partition
  LinkTable links_;
  std::unique_ptr<Thread> maintenance_thread_;
};

}  // namespace

std::unique_ptr<PeerMesh> make_peer_mesh(ConnectionPool& pool, Runtime& runtime, MeshMembership membership) {
  return std::make_unique<NetworkMesh>(pool, runtime, std::move(membership));
}

}  // namespace halograph
