// The exchange of statuses between the supervisors, over HTTPS with client certificates.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/cluster_config.h"
#include "coordinator/etcd/etcd_client.h"
#include "coordinator/etcd/restart_rules.h"
#include "net/http_server.h"

namespace halograph {

// The answer of a supervisor.
struct SupervisorReport : SupervisorStatus {
  // What it has fetched from the others during its present wait, for one whose link to the third is cut.
  SupervisorStatuses peer_statuses;
  // Nonzero if it cannot reach the port of the requesting supervisor, and now awaits its status.
  uint64_t status_nonce = 0;
  // Its member has no quorum, and its latest requests to both other supervisors have failed.
  bool is_isolated = false;
};

// What a request tells of the supervisor that sends it, whose own port may be unreachable. It may be
// outdated, so a comparison of logs uses only a status with a current nonce.
struct SupervisorRequest {
  std::string name;  // empty up to release 0.4.0
  bool is_waiting = false;
  bool has_quorum = false;
  MemberIds member_ids;
  // Asks for the status of the supervisor that the receiver reaches at the sender's address, in
  // peer_statuses.
  bool verifies_address = false;
  // If nonzero, `status` was read after a report with this nonce had arrived.
  uint64_t status_nonce = 0;
  SupervisorStatus status;
  // It waits only because two voters do not both answer it, and not for its own disk.
  bool lacks_voters = false;
};

// Without a report from `handle_request`, the request fails.
std::unique_ptr<HttpServer> serve_supervisor_status(
    const ClusterConfig& cluster, const CoordinatorConfig& coordinator,
    std::function<std::optional<SupervisorReport>(const SupervisorRequest&)> handle_request);

constexpr Duration kPeerRequestTimeout = std::chrono::seconds(1);

// Nothing if the supervisor does not answer. The request carries the coordinator table of `cluster`, because
// a supervisor cannot read a replaced coordinator's address from an etcd without a quorum.
std::optional<SupervisorReport> fetch_supervisor_status(HttpClient& client, const ClusterConfig& cluster,
                                                        const CoordinatorConfig& coordinator,
                                                        Duration timeout = kPeerRequestTimeout,
                                                        const SupervisorRequest& request = {});

// The members as the coordinator's etcd knows them, with or without a quorum. Empty if it does not answer.
std::vector<EtcdMember> fetch_applied_members(HttpClient& client, const CoordinatorConfig& coordinator,
                                              Duration timeout = kPeerRequestTimeout);

bool is_voter_with_quorum(HttpClient& client, const CoordinatorConfig& coordinator,
                          Duration timeout = kPeerRequestTimeout);

enum class Reachability : uint8_t { kReachable, kRefused, kUnreachable };

Reachability probe_supervisor(HttpClient& client, const CoordinatorConfig& coordinator);
Reachability probe_member(HttpClient& client, const CoordinatorConfig& coordinator);

}  // namespace halograph
