// Tests whether this worker can connect to one of the peers of a ProbeOrder.
#pragma once

#include <vector>

#include "control.pb.h"
#include "net/connection_inbox.h"

namespace halograph {

// For the control thread; no method blocks. The references must outlive the prober.
class LinkProber {
 public:
  // A probe fails if no peer accepts a connection within `timeout`.
  LinkProber(Network& network, Runtime& runtime, Duration timeout);
  LinkProber(const LinkProber&) = delete;
  LinkProber& operator=(const LinkProber&) = delete;
  ~LinkProber() { close_connections(); }

  // Starts a probe if its predecessor began `interval` ago, and adds the latest result to `errors`.
  void update_probe(const proto::ProbeOrder& order, Duration interval, proto::ProbeErrors& errors);

 private:
  void close_connections();

  Network& network_;
  Runtime& runtime_;
  Duration timeout_;
  // It is closed, because the phase of a connection is the result.
  std::shared_ptr<ConnectionInbox> inbox_ = std::make_shared<ConnectionInbox>([] {});
  std::vector<std::shared_ptr<Connection>> connections_;  // of the pending probe
  Instant start_time_ = Instant::min();
  bool is_isolated_ = false;
};

}  // namespace halograph
