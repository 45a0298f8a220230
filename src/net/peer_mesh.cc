#include "net/peer_mesh.h"

#include <algorithm>
#include <map>
#include <unordered_map>

#include "net/address.h"
#include "net/mailbox.h"
#include "net/peer_link.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaintenanceInterval = 250ms;
// Maintenance that runs later than this means that the process itself was paused.
constexpr Duration kMinPause = 1s;
constexpr size_t kRoundTripSampleCount = 128;

using LinkId = std::pair<PartitionId, Lane>;

bool is_loopback_address(const std::string& address) { return is_loopback_host(parse_address(address).host); }

// What a TCP connection adds to `frame_byte_count` bytes: the length prefix and TLS 1.3 records.
size_t get_framing_byte_count(size_t frame_byte_count, bool uses_tls) {
  constexpr size_t kLengthPrefixBytes = 4;
  constexpr size_t kRecordPayloadBytes = 16 << 10;
  constexpr size_t kRecordOverheadBytes = 22;
  return kLengthPrefixBytes +
         (uses_tls ? (frame_byte_count / kRecordPayloadBytes + 1) * kRecordOverheadBytes : 0);
}

// The links of one mesh. The network may call it after the mesh is destroyed, so it is shared. Thread-safe.
class LinkTable final : public ConnectionHandler, public std::enable_shared_from_this<LinkTable> {
 public:
  LinkTable(Network& network, Runtime& runtime, MeshMembership membership)
      : network_(network),
        runtime_(runtime),
        membership_(std::move(membership)),
        mailbox_(runtime),
        maintenance_condition_(runtime.make_condition_variable()),
        last_maintenance_time_(runtime.get_time()) {}

  const MeshMembership& get_membership() const { return membership_; }
  Mailbox& get_mailbox() { return mailbox_; }

  void send_message(LinkId id, uint8_t tag, ByteView message, TrafficClass traffic) {
    const std::lock_guard lock(mutex_);
    const Instant now = runtime_.get_time();
    Link& link = get_link(id, now);
    const size_t frame_byte_count = link.stream.send_message(tag, message, now);
    traffic_.add_bytes(traffic, frame_byte_count + get_framing_byte_count(frame_byte_count, link.uses_tls));
    connect_if_due(id, link, now);
  }

  void set_awaited(LinkId id, bool is_awaited) {
    const std::lock_guard lock(mutex_);
    const Instant now = runtime_.get_time();
    Link& link = get_link(id, now);
    link.stream.set_awaited(is_awaited, now);
    if (wait_start_) {
      finished_wait_time_ += now - *wait_start_;
    }
    wait_start_ = is_awaited ? std::optional(now) : std::nullopt;
    connect_if_due(id, link, now);
  }

  void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override {
    std::unique_lock lock(mutex_);
    const auto entry = connection_links_.find(connection.get());
    if (is_stopped_ || entry == connection_links_.end()) {
      accept_connection(connection, message);
      return;
    }
    const LinkId id = entry->second;
    auto delivery = links_.at(id).stream.receive_frame(connection, std::move(message), runtime_.get_time());
    if (delivery.round_trip_time) {
      round_trip_times_[round_trip_count_++ % kRoundTripSampleCount] = *delivery.round_trip_time;
    }
    lock.unlock();
    if (auto& tagged = delivery.tagged_message) {
      mailbox_.push_message({id.first, id.second, tagged->first}, std::move(tagged->second));
    }
  }

  void handle_close(const std::shared_ptr<Connection>& connection, CloseReason /*reason*/) override {
    const std::lock_guard lock(mutex_);
    if (const auto entry = connection_links_.extract(connection.get()); entry && !is_stopped_) {
      links_.at(entry.mapped()).stream.remove_connection(connection, runtime_.get_time());
      maintenance_condition_->notify_all();
    }
  }

  // Probes and reconnects until stop_links.
  void maintain_links() {
    std::unique_lock lock(mutex_);
    while (!is_stopped_) {
      const Instant now = runtime_.get_time();
      const Duration pause = get_pause(now);
      last_maintenance_time_ = now;
      Instant deadline = now + kMaintenanceInterval;
      for (auto& [id, link] : links_) {
        link.stream.discount_pause(pause, now);
        link.stream.probe_if_silent(now);
        connect_if_due(id, link, now);
        deadline = std::min(deadline, link.stream.get_connect_time());
      }
      maintenance_condition_->wait_for_notification(lock, deadline);
    }
  }

  void stop_links() {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    for (auto& [id, link] : std::exchange(links_, {})) {
      link.stream.close_connections();
    }
    maintenance_condition_->notify_all();
  }

  std::vector<PartitionId> get_unreachable_peers(Duration timeout) const {
    const std::lock_guard lock(mutex_);
    const Instant now = runtime_.get_time();
    std::vector<PartitionId> peers;
    for (const auto& [id, link] : links_) {
      if (link.stream.get_silence(now) - get_pause(now) >= timeout &&
          (peers.empty() || peers.back() != id.first)) {
        peers.push_back(id.first);
      }
    }
    return peers;
  }

  MeshStatistics get_statistics() const {
    const std::lock_guard lock(mutex_);
    std::array samples = round_trip_times_;
    const size_t sample_count = std::min(round_trip_count_, kRoundTripSampleCount);
    std::nth_element(samples.begin(), samples.begin() + sample_count / 2, samples.begin() + sample_count);
    return {
        .wait_time = finished_wait_time_ + (wait_start_ ? runtime_.get_time() - *wait_start_ : Duration{}),
        .round_trip_time = std::max(samples[sample_count / 2], Duration{})};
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
  };

  Duration get_pause(Instant now) const {
    const Duration delay = now - last_maintenance_time_;
    return delay >= kMinPause ? delay : Duration{};
  }

  Link& get_link(LinkId id, Instant now) {
    auto entry = links_.find(id);
    if (entry == links_.end()) {
      const PartitionId peer = id.first;
      check_invariant(peer != membership_.partition && peer < membership_.addresses.size(),
                      "peer is a member");
      // The parity spreads the client side of the handshakes evenly over the partitions.
      const bool connects_first = (membership_.partition < peer) == ((membership_.partition + peer) % 2 == 0);
      const bool uses_tls = !is_loopback_address(membership_.addresses[peer]);
      entry = links_.emplace(id, Link{PeerLink(connects_first, now), uses_tls}).first;
    }
    return entry->second;
  }

  // The first message on a connection. Its last two fields are the sender and the lane.
  Bytes make_greeting_prefix(PartitionId receiver) const {
    Bytes greeting;
    ByteWriter writer(greeting);
    writer.write_sized(membership_.job_id);
    writer.write_varint(membership_.generation);
    writer.write_varint(receiver);
    return greeting;
  }

  void connect_if_due(LinkId id, Link& link, Instant now) {
    if (link.stream.get_connect_time() > now) {
      return;
    }
    auto connection =
        network_.open_connection(membership_.addresses[id.first], Service::kMesh, shared_from_this());
    Bytes greeting = make_greeting_prefix(id.first);
    ByteWriter writer(greeting);
    writer.write_varint(membership_.partition);
    writer.write_value(id.second);
    connection->send_message(std::move(greeting));
    connection_links_[connection.get()] = id;
    link.stream.add_opened_connection(std::move(connection), now);
  }

  // Closing connections of other jobs and generations fences their senders.
  void accept_connection(const std::shared_ptr<Connection>& connection, ByteView greeting) {
    const Bytes prefix = make_greeting_prefix(membership_.partition);
    if (is_stopped_ || !greeting.starts_with(prefix)) {
      connection->close_connection();
      return;
    }
    ByteReader reader(greeting.substr(prefix.size()), "mesh greeting");
    const uint64_t peer = reader.read_varint();
    const auto lane = reader.read_value<uint8_t>();
    reader.expect_end();
    if (peer >= membership_.addresses.size() || peer == membership_.partition || lane >= kLaneCount) {
      throw_error(ErrorCode::kCorruption, "mesh greeting has partition={} and lane={}, which name no link",
                  peer, lane);
    }
    const LinkId id(peer, static_cast<Lane>(lane));
    const Instant now = runtime_.get_time();
    connection_links_[connection.get()] = id;
    get_link(id, now).stream.add_accepted_connection(connection, now);
  }

  Network& network_;
  Runtime& runtime_;
  const MeshMembership membership_;
  Mailbox mailbox_;
  TrafficCounter traffic_;

  mutable std::mutex mutex_;
  std::unique_ptr<ConditionVariable> maintenance_condition_;
  Instant last_maintenance_time_;
  bool is_stopped_ = false;
  std::map<LinkId, Link> links_;
  std::unordered_map<const Connection*, LinkId> connection_links_;
  std::optional<Instant> wait_start_;
  Duration finished_wait_time_{};
  std::array<Duration, kRoundTripSampleCount> round_trip_times_{};
  size_t round_trip_count_ = 0;
};

class NetworkMesh final : public PeerMesh {
 public:
  NetworkMesh(Network& network, Runtime& runtime, MeshMembership membership)
      : network_(network),
        is_single_host_(std::ranges::all_of(membership.addresses, is_loopback_address)),
        links_(std::make_shared<LinkTable>(network, runtime, std::move(membership))) {
    maintenance_thread_ = runtime.start_thread("mesh", [this] { links_->maintain_links(); });
    network.set_service_handler(Service::kMesh, links_);
  }

  ~NetworkMesh() override {
    network_.set_service_handler(Service::kMesh, nullptr);
    links_->stop_links();
  }

  PartitionId get_partition() const override { return links_->get_membership().partition; }

  uint32_t get_partition_count() const override { return links_->get_membership().addresses.size(); }

  bool is_single_host() const override { return is_single_host_; }

  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    links_->send_message({peer, lane}, tag, message, traffic);
  }

  Bytes receive_message(PartitionId peer, Lane lane, uint8_t tag) override {
    Mailbox& mailbox = links_->get_mailbox();
    std::optional<Bytes> message = mailbox.try_pop_message({peer, lane, tag});
    if (!message) {
      links_->set_awaited({peer, lane}, true);
      message = mailbox.pop_message({peer, lane, tag});
      links_->set_awaited({peer, lane}, false);
    }
    return std::move(*message);
  }

  void abort_transport() override { links_->get_mailbox().abort_waits(); }

  TrafficCounts get_sent_byte_counts() const override { return links_->get_sent_byte_counts(); }

  std::vector<PartitionId> get_unreachable_peers(Duration timeout) const override {
    return links_->get_unreachable_peers(timeout);
  }

  MeshStatistics get_statistics() const override { return links_->get_statistics(); }

 private:
  Network& network_;
  bool is_single_host_;
  std::shared_ptr<LinkTable> links_;
  std::unique_ptr<Thread> maintenance_thread_;
};

}  // namespace

std::unique_ptr<PeerMesh> make_peer_mesh(Network& network, Runtime& runtime, MeshMembership membership) {
  return std::make_unique<NetworkMesh>(network, runtime, std::move(membership));
}

}  // namespace halograph
