// Connections that behave like TCP: ordered, delayed, held up by a cut and reset by a host that has
// restarted.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "net/network.h"
#include "tests/simulation/scheduler.h"

namespace halograph::simulation {

// Every worker and coordinator is a host of its own, so that a single link can be cut.
class Fabric {
 public:
  Fabric(Scheduler& scheduler, Duration max_latency) : scheduler_(scheduler), max_latency_(max_latency) {}

  // The network of a new process on `host`. The fabric owns it.
  Network& attach_process(Process& process, const std::string& host, uint16_t port);
  // Closes the connections of the host's process, which has ended. A host without power tells no peer.
  void detach_process(const std::string& host);

  void set_power(const std::string& host, bool has_power);

  // Cuts have one direction, and nest.
  void cut_link(const std::string& source, const std::string& destination);
  void heal_link(const std::string& source, const std::string& destination);
  bool can_deliver(const std::string& source, const std::string& destination) const;

  // As a firewall does: `host` accepts no connection from `source`, but may open one to it. These nest too.
  void block_connections(const std::string& source, const std::string& host);
  void unblock_connections(const std::string& source, const std::string& host);

  // Adds `delay` to every segment from or to the host. One host has a slow link at a time.
  void slow_down_link(const std::string& host, Duration delay);

  // As an overlay network does: a link between two of `hosts` opens at its first segment, and again after 30
  // s without one. A host opens one link at a time, each in about `open_time`.
  void open_links_on_demand(const std::vector<std::string>& hosts, Duration open_time);

  // Resets each connection of the host with `probability`.
  void reset_connections(const std::string& host, double probability);

  // It is called when a coordinator sends `message` on a control connection of `host`.
  using DirectiveObserver = std::function<void(const std::string& host, const Bytes& message)>;
  void set_directive_observer(DirectiveObserver observe_directive) {
    observe_directive_ = std::move(observe_directive);
  }

 private:
  class Endpoint;
  class HostNetwork;

  Duration draw_latency(const std::string& source, const std::string& destination);
  void retransmit_blocked_segments();
  // Returns the time until the link is open.
  Duration open_link(const std::string& source, const std::string& destination);

  Scheduler& scheduler_;
  Duration max_latency_;
  DirectiveObserver observe_directive_;
  std::string slow_host_;
  Duration slow_link_delay_{};
  Duration link_open_time_{};
  // By on-demand host: when it has opened all the links that were requested so far.
  std::map<std::string, Instant> link_queue_end_times_;
  // By pair of on-demand hosts: when the link opens, or when it last carried a segment.
  std::map<std::pair<std::string, std::string>, Instant> link_use_times_;
  // Of the running processes, by host.
  std::map<std::string, HostNetwork*> networks_;
  std::vector<std::shared_ptr<HostNetwork>> all_networks_;
  std::set<std::string> unpowered_hosts_;
  std::multiset<std::pair<std::string, std::string>> cuts_;
  std::multiset<std::pair<std::string, std::string>> blocked_connections_;
  // With the time since which each has been blocked.
  std::vector<std::pair<std::shared_ptr<Endpoint>, Instant>> blocked_endpoints_;
};

}  // namespace halograph::simulation
