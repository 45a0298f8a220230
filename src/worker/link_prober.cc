#include "worker/link_prober.h"

#include <algorithm>

namespace halograph {

LinkProber::LinkProber(Network& network, Runtime& runtime, Duration timeout)
    : network_(network), runtime_(runtime), timeout_(timeout) {
  inbox_->close_inbox();
}

void LinkProber::update_probe(const proto::ProbeOrder& order, Duration interval, proto::ProbeErrors& errors) {
  errors.set_is_isolated(
      advance_probe(peer_probe_, {order.peer_addresses().begin(), order.peer_addresses().end()}, interval));
  std::erase_if(link_end_probes_, [&](const auto& item) {
    return std::ranges::count(order.link_end_addresses(), item.first) == 0;
  });
  for (const std::string& address : order.link_end_addresses()) {
    if (advance_probe(link_end_probes_[address], {address}, interval)) {
      errors.add_unreachable_link_ends(address);
    }
  }
}

bool LinkProber::advance_probe(Probe& probe, const std::vector<std::string>& addresses, Duration interval) {
  const Instant now = runtime_.get_time();
  const bool has_passed =
      addresses.empty() || std::ranges::any_of(probe.connections, [](const auto& connection) {
        return connection->get_phase() != ConnectionPhase::kConnecting;
      });
  if (has_passed || (!probe.connections.empty() && now >= probe.start_time + timeout_)) {
    probe.has_failed = !has_passed;
    probe.close_connections();
  }
  if (probe.connections.empty() && now >= probe.start_time + interval) {
    for (const std::string& address : addresses) {
      probe.start_time = now;
      probe.connections.push_back(network_.open_connection(address, Service::kProbe, inbox_));
    }
  }
  return probe.has_failed;
}

void LinkProber::Probe::close_connections() {
  for (const std::shared_ptr<Connection>& connection : std::exchange(connections, {})) {
    connection->close_connection();
  }
}

}  // namespace halograph
