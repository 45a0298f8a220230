// Tests whether this worker can connect to one of the peers of a ProbeOrder, and to each of its link ends.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control.pb.h"
#include "net/connection_inbox.h"

namespace halograph {

// For the control thread; no method blocks. The references must outlive the prober.
class LinkProber {
 public:
  // A probe fails if no peer accepts a connection within `timeout`.
  LinkProber(Network& network, Runtime& runtime, Duration timeout);

  // Starts each probe whose predecessor began `interval` ago, and adds the latest results to `errors`.
  void update_probe(const proto::ProbeOrder& order, Duration interval, proto::ProbeErrors& errors);

 private:
  struct Probe {
    Probe() = default;
    Probe(const Probe&) = delete;
    Probe& operator=(const Probe&) = delete;
    ~Probe() { close_connections(); }

    void close_connections();

    std::vector<std::shared_ptr<Connection>> connections;  // of the pending attempt
    Instant start_time = Instant::min();
    bool has_failed = false;
  };

  // Returns whether the latest attempt reached none of `addresses`.
  bool advance_probe(Probe& probe, const std::vector<std::string>& addresses, Duration interval);

  Network& network_;
  Runtime& runtime_;
  Duration timeout_;
  // It is closed, because the phase of a connection is the result.
  std::shared_ptr<ConnectionInbox> inbox_ = std::make_shared<ConnectionInbox>([] {});
  Probe peer_probe_;
  std::map<std::string, Probe> link_end_probes_;  // by address
};

}  // namespace halograph
