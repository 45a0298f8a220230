#include "worker/link_prober.h"

#include <algorithm>

namespace halograph {

LinkProber::LinkProber(Network& network, Runtime& runtime, Duration timeout)
    : network_(network), runtime_(runtime), timeout_(timeout) {
  inbox_->close_inbox();
}

void LinkProber::update_probe(const proto::ProbeOrder& order, Duration interval, proto::ProbeErrors& errors) {
  const Instant now = runtime_.get_time();
  const bool has_passed =
      order.peer_addresses().empty() || std::ranges::any_of(connections_, [](const auto& connection) {
        return connection->get_phase() != ConnectionPhase::kConnecting;
      });
  if (has_passed || (!connections_.empty() && now >= start_time_ + timeout_)) {
    is_isolated_ = !has_passed;
    close_connections();
  }
  if (connections_.empty() && now >= start_time_ + interval) {
    for (const std::string& address : order.peer_addresses()) {
      start_time_ = now;
      connections_.push_back(network_.open_connection(address, Service::kProbe, inbox_));
    }
  }
  errors.set_is_isolated(is_isolated_);
}

void LinkProber::close_connections() {
  for (const std::shared_ptr<Connection>& connection : std::exchange(connections_, {})) {
    connection->close_connection();
  }
}

}  // namespace halograph
