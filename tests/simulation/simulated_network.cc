#include "tests/simulation/simulated_network.h"

#include <deque>
#include <list>
#include <optional>

#include "common/error.h"
#include "net/address.h"
#include "tests/simulation/outcome.h"

namespace halograph::simulation {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kLinkIdleTimeout = 30s;
constexpr double kLatencySpikeProbability = 0.002;

}  // namespace

class Fabric::HostNetwork final : public Network {
 public:
  HostNetwork(Fabric& fabric, Process& process, HostPort address)
      : fabric(fabric), process(process), address(std::move(address)) {}

  std::string get_address() const override { return format_address(address); }

  void set_service_handler(Service service, std::shared_ptr<ConnectionHandler> handler) override {
    service_handlers[service] = std::move(handler);
  }

  std::shared_ptr<Connection> open_connection(const std::string& remote_address, Service service,
                                              std::shared_ptr<ConnectionHandler> handler) override;

  Fabric& fabric;
  Process& process;
  const HostPort address;
  std::map<Service, std::shared_ptr<ConnectionHandler>> service_handlers;
  std::list<std::shared_ptr<Endpoint>> open_endpoints;
};

// One end of a connection, with the segments that it has sent and that have not arrived.
class Fabric::Endpoint final : public Connection, public std::enable_shared_from_this<Endpoint> {
 public:
  Endpoint(HostNetwork& network, std::string remote_host, std::shared_ptr<ConnectionHandler> handler)
      : fabric_(network.fabric),
        network_(network),
        remote_host_(std::move(remote_host)),
        handler_(std::move(handler)) {}

  void start_handshake(uint16_t port, Service service) {
    send_segment([this, port, service] { arrive_at_listener(port, service); });
    fabric_.scheduler_.schedule_action(kHandshakeTimeout, &network_.process, [reference = weak_from_this()] {
      if (const auto endpoint = reference.lock(); endpoint && !endpoint->is_established_) {
        endpoint->close_connection();
      }
    });
  }

  void send_message(SharedMessage message) override {
    check_invariant(message.get_size() <= kMaxMessageBytes, "a message is within kMaxMessageBytes");
    if (is_closed_) {
      return;
    }
    if (!is_established_) {
      early_messages_.push_back(std::move(message));
      return;
    }
    if (sends_directives_ && fabric_.observe_directive_) {
      fabric_.observe_directive_(remote_host_, message.copy_bytes());
    }
    sent_byte_count_ += message.get_size();
    send_segment([this, message = std::move(message)] {
      if (peer_->is_closed_) {
        // The reset that a closed socket, or a restarted host, sends in reply.
        peer_->send_close();
      } else {
        peer_->post_input([peer = peer_.get(), message] { peer->deliver_message(message.copy_bytes()); });
      }
    });
  }

  void close_connection() override {
    if (!is_closed_) {
      abandon_socket();
      send_close();
      post_input([this] { deliver_close(CloseReason::kBroken); });
    }
  }

  uint64_t get_sent_byte_count() const override { return sent_byte_count_; }

  ConnectionPhase get_phase() const override {
    return is_established_ ? ConnectionPhase::kOpen
           : is_connected_ ? ConnectionPhase::kAuthenticating
                           : ConnectionPhase::kConnecting;
  }

  bool is_host_responsive(Duration timeout) const override {
    const bool is_acknowledged = segments_.empty() && !is_acknowledgment_lost_;
    return !is_closed_ && get_phase() != ConnectionPhase::kConnecting &&
           (is_acknowledged || fabric_.scheduler_.get_time() - acknowledgment_time_ < timeout);
  }

  // The latest segments may not have left the process.
  void abandon_socket() {
    is_closed_ = true;
    segments_.resize(fabric_.scheduler_.get_random().draw_integer(0, static_cast<int>(segments_.size())));
  }

  void send_close() {
    send_segment([this] {
      if (peer_) {
        peer_->receive_close(CloseReason::kBroken);
      }
    });
  }

  void transmit_after(Duration delay) {
    is_transmitting_ = true;
    fabric_.scheduler_.schedule_action(delay, nullptr,
                                       [endpoint = shared_from_this()] { endpoint->transmit_segments(); });
  }

 private:
  using Action = std::function<void()>;

  void send_segment(Action arrive) {
    segments_.push_back(std::move(arrive));
    if (!is_transmitting_) {
      transmit_after(fabric_.draw_latency(network_.address.host, remote_host_));
    }
  }

  void transmit_segments() {
    // Without a peer, the first segment is the request to connect.
    const bool is_blocked =
        !peer_ && fabric_.blocked_connections_.contains({network_.address.host, remote_host_});
    if (!segments_.empty() && (is_blocked || !fabric_.can_deliver(network_.address.host, remote_host_))) {
      fabric_.blocked_endpoints_.emplace_back(shared_from_this(), fabric_.scheduler_.get_time());
      return;
    }
    if (const Duration delay = fabric_.open_link(network_.address.host, remote_host_); delay > 0s) {
      transmit_after(delay);
      return;
    }
    is_acknowledgment_lost_ = !fabric_.can_deliver(remote_host_, network_.address.host);
    if (!is_acknowledgment_lost_) {
      acknowledgment_time_ = fabric_.scheduler_.get_time();
    }
    // A burst arrives together, so that latency does not limit throughput.
    for (bool is_first = true;
         !segments_.empty() && (is_first || fabric_.scheduler_.get_random().draw_chance(0.8));
         is_first = false) {
      const Action arrive = std::move(segments_.front());
      segments_.pop_front();
      arrive();
    }
    is_transmitting_ = false;
    if (!segments_.empty()) {
      transmit_after(fabric_.draw_latency(network_.address.host, remote_host_));
    }
  }

  void arrive_at_listener(uint16_t port, Service service) {
    const auto listener = fabric_.networks_.find(remote_host_);
    if (listener == fabric_.networks_.end() || listener->second->address.port != port) {
      // The refusal needs the way back.
      if (fabric_.can_deliver(remote_host_, network_.address.host)) {
        receive_close(CloseReason::kRefused);
      }
      return;
    }
    peer_ = std::make_shared<Endpoint>(*listener->second, network_.address.host, nullptr);
    peer_->peer_ = shared_from_this();
    is_connected_ = !is_acknowledgment_lost_;
    peer_->network_.open_endpoints.push_back(peer_);
    peer_->post_input([peer = peer_.get(), service] { peer->accept_connection(service); });
  }

  void accept_connection(Service service) {
    if (is_closed_) {
      return;
    }
    handler_ = network_.service_handlers[service];
    sends_directives_ = service == Service::kControl;
    is_established_ = true;
    if (!handler_) {
      deliver_close(CloseReason::kRejected);
      send_segment([this] { peer_->receive_close(CloseReason::kRejected); });
      return;
    }
    send_segment([this] { peer_->post_input([peer = peer_.get()] { peer->finish_handshake(); }); });
  }

  void finish_handshake() {
    is_established_ = true;
    for (SharedMessage& message : std::exchange(early_messages_, {})) {
      send_message(std::move(message));
    }
  }

  // Runs `input` on the network's thread of this endpoint's process, after every earlier input.
  void post_input(Action input) {
    inputs_.push_back(std::move(input));
    fabric_.scheduler_.schedule_action({}, &network_.process, [endpoint = shared_from_this()] {
      const Action next_input = std::move(endpoint->inputs_.front());
      endpoint->inputs_.pop_front();
      next_input();
    });
  }

  void receive_close(CloseReason reason) {
    if (!is_closed_) {
      post_input([this, reason] { deliver_close(reason); });
    }
  }

  void deliver_message(const Bytes& message) {
    try {
      if (!is_closed_) {
        handler_->handle_message(shared_from_this(), message);
      }
    } catch (const std::exception& error) {
      // No simulated peer sends a malformed message.
      report_violation("runtime", "a handler of {} threw: {}", network_.address.host, error.what());
    }
  }

  void deliver_close(CloseReason reason) {
    is_closed_ = true;
    network_.open_endpoints.remove(shared_from_this());
    if (const std::shared_ptr<ConnectionHandler> handler = std::exchange(handler_, nullptr)) {
      handler->handle_close(shared_from_this(), reason);
    }
  }

  Fabric& fabric_;
  HostNetwork& network_;
  const std::string remote_host_;
  std::shared_ptr<ConnectionHandler> handler_;
  std::shared_ptr<Endpoint> peer_;
  bool is_connected_ = false;
  bool is_established_ = false;
  bool is_closed_ = false;
  bool sends_directives_ = false;
  bool is_transmitting_ = false;
  bool is_acknowledgment_lost_ = false;  // of the last delivered segment
  Instant acknowledgment_time_{};
  uint64_t sent_byte_count_ = 0;
  std::vector<SharedMessage> early_messages_;
  std::deque<Action> segments_;
  std::deque<Action> inputs_;
};

std::shared_ptr<Connection> Fabric::HostNetwork::open_connection(const std::string& remote_address,
                                                                 Service service,
                                                                 std::shared_ptr<ConnectionHandler> handler) {
  const HostPort remote = parse_address(remote_address);
  const auto endpoint = std::make_shared<Endpoint>(*this, remote.host, std::move(handler));
  open_endpoints.push_back(endpoint);
  endpoint->start_handshake(remote.port, service);
  return endpoint;
}

Network& Fabric::attach_process(Process& process, const std::string& host, uint16_t port) {
  all_networks_.push_back(std::make_shared<HostNetwork>(*this, process, HostPort{host, port}));
  return *(networks_[host] = all_networks_.back().get());
}

void Fabric::detach_process(const std::string& host) {
  for (const std::shared_ptr<Endpoint>& endpoint : networks_.extract(host).mapped()->open_endpoints) {
    endpoint->abandon_socket();
    if (!unpowered_hosts_.contains(host)) {
      endpoint->send_close();
    }
  }
}

void Fabric::block_connections(const std::string& source, const std::string& host) {
  blocked_connections_.emplace(source, host);
}

void Fabric::unblock_connections(const std::string& source, const std::string& host) {
  blocked_connections_.extract({source, host});
  retransmit_blocked_segments();
}

void Fabric::set_power(const std::string& host, bool has_power) {
  if (has_power) {
    unpowered_hosts_.erase(host);
    retransmit_blocked_segments();
  } else {
    unpowered_hosts_.insert(host);
  }
}

void Fabric::cut_link(const std::string& source, const std::string& destination) {
  cuts_.emplace(source, destination);
}

void Fabric::heal_link(const std::string& source, const std::string& destination) {
  cuts_.erase(cuts_.find({source, destination}));
  retransmit_blocked_segments();
}

bool Fabric::can_deliver(const std::string& source, const std::string& destination) const {
  return !unpowered_hosts_.contains(source) && !unpowered_hosts_.contains(destination) &&
         (cuts_.empty() || !cuts_.contains({source, destination}));
}

void Fabric::reset_connections(const std::string& host, double probability) {
  if (const auto network = networks_.find(host); network != networks_.end()) {
    for (const std::shared_ptr<Endpoint>& endpoint : network->second->open_endpoints) {
      if (scheduler_.get_random().draw_chance(probability)) {
        endpoint->close_connection();
      }
    }
  }
}

void Fabric::slow_down_link(const std::string& host, Duration delay) {
  slow_host_ = host;
  slow_link_delay_ = delay;
}

void Fabric::open_links_on_demand(const std::vector<std::string>& hosts, Duration open_time) {
  link_open_time_ = open_time;
  for (const std::string& host : hosts) {
    link_queue_end_times_[host] = scheduler_.get_time();
  }
}

Duration Fabric::open_link(const std::string& source, const std::string& destination) {
  if (!link_queue_end_times_.contains(source) || !link_queue_end_times_.contains(destination)) {
    return {};
  }
  const Instant now = scheduler_.get_time();
  Instant& use_time = link_use_times_[std::minmax(source, destination)];
  if (now > use_time + kLinkIdleTimeout) {
    for (const std::string& host : {source, destination}) {
      Instant& end_time = link_queue_end_times_.at(host);
      end_time = std::max(end_time, now) +
                 scheduler_.get_random().draw_duration(link_open_time_ / 2, link_open_time_ * 3 / 2);
      use_time = std::max(use_time, end_time);
    }
    if (use_time > now + kHandshakeTimeout) {
      record_event("link took over 10 s to open");
    }
  }
  use_time = std::max(use_time, now);
  return use_time - now;
}

Duration Fabric::draw_latency(const std::string& source, const std::string& destination) {
  Random& random = scheduler_.get_random();
  return random.draw_duration(20us, random.draw_chance(kLatencySpikeProbability) ? 300ms : max_latency_) +
         (source == slow_host_ || destination == slow_host_ ? slow_link_delay_ : Duration{});
}

void Fabric::retransmit_blocked_segments() {
  // TCP's retransmission timer has grown during the cut, so old segments can arrive long after new ones.
  for (const auto& [endpoint, block_time] : std::exchange(blocked_endpoints_, {})) {
    const Duration max_delay = std::clamp<Duration>(scheduler_.get_time() - block_time, 200ms, 30s);
    endpoint->transmit_after(scheduler_.get_random().draw_duration(max_delay / 20, max_delay));
  }
}

}  // namespace halograph::simulation
