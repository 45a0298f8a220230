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
};

std::unique_ptr<HttpServer> serve_supervisor_status(const ClusterConfig& cluster,
                                                    const CoordinatorConfig& coordinator,
                                                    std::function<SupervisorReport()> get_status);

constexpr Duration kPeerRequestTimeout = std::chrono::seconds(1);

// Nothing if the supervisor does not answer. The request carries the coordinator table of `cluster`, because
// a supervisor cannot read a replaced coordinator's address from an etcd without a quorum.
std::optional<SupervisorReport> fetch_supervisor_status(HttpClient& client, const ClusterConfig& cluster,
                                                        const CoordinatorConfig& coordinator,
                                                        Duration timeout = kPeerRequestTimeout);

// The members as the coordinator's etcd knows them, with or without a quorum. Empty if it does not answer.
std::vector<EtcdMember> fetch_applied_members(HttpClient& client, const CoordinatorConfig& coordinator,
                                              Duration timeout = kPeerRequestTimeout);

bool is_voter_with_quorum(HttpClient& client, const CoordinatorConfig& coordinator,
                          Duration timeout = kPeerRequestTimeout);

enum class Reachability : uint8_t { kReachable, kRefused, kUnreachable };

Reachability probe_supervisor(HttpClient& client, const CoordinatorConfig& coordinator);
Reachability probe_member(HttpClient& client, const CoordinatorConfig& coordinator);

}  // namespace halograph
