#include "coordinator/etcd/supervisor_peers.h"

#include <nlohmann/json.hpp>

#include "common/coordinator_registry.h"
#include "coordinator/etcd/member_process.h"
#include "net/address.h"
#include "net/credentials.h"

namespace halograph {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogPosition, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberLog, cluster_id, member_id, position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SupervisorStatus, wait_id, invited_wait_ids,
                                                new_cluster_token, log, is_damaged, is_learner, is_removed,
                                                member_ids, has_failed_start, is_rebuilt, is_source)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SupervisorRequest, name, is_waiting, has_quorum, member_ids,
                                                verifies_address, status_nonce, status, lacks_voters)

namespace {

using nlohmann::json;

// Like a TLS handshake, each message exceeds an MTU of 1,500 bytes. Otherwise a link that drops larger
// packets would pass the statuses on established connections, but not those of a restarted supervisor.
std::string format_padded_message(const json& message) {
  constexpr size_t kMinMessageBytes = 1500;
  return fmt::format("{:{}}", message.dump(), kMinMessageBytes);
}

std::string get_status_url(const CoordinatorConfig& coordinator) {
  return fmt::format("https://{}/status",
                     format_address({coordinator.host, coordinator.etcd_supervisor_port}));
}

std::optional<json> fetch_json(HttpClient& client, const HttpRequest& request) {
  try {
    const HttpResponse response = client.send_request(request);
    return response.status == 200 ? std::optional(json::parse(response.body)) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

Reachability probe_url(HttpClient& client, const std::string& url) {
  try {
    client.send_request({.url = url, .timeout = kPeerRequestTimeout});
    return Reachability::kReachable;
  } catch (const ConnectionRefusedError&) {
    return Reachability::kRefused;
  } catch (const Error&) {
    return Reachability::kUnreachable;
  }
}

}  // namespace

std::unique_ptr<HttpServer> serve_supervisor_status(
    const ClusterConfig& cluster, const CoordinatorConfig& coordinator,
    std::function<std::optional<SupervisorReport>(const SupervisorRequest&)> handle_request) {
  const CredentialPaths credentials = get_credential_paths(cluster.credentials_directory);
  return start_http_server(
      {.host = get_listen_host(coordinator.host),
       .port = coordinator.etcd_supervisor_port,
       .certificate_file = credentials.node_certificate,
       .key_file = credentials.node_key,
       .client_ca_file = credentials.authority_certificate,
       .max_connection_count = 64},
      [registry = cluster.registry,
       handle_request = std::move(handle_request)](const HttpServerRequest& request) {
        if (registry) {
          registry->update_table(parse_coordinator_table(request.body));
        }
        const std::optional<SupervisorReport> report = handle_request(
            request.body.empty() ? SupervisorRequest() : json::parse(request.body).get<SupervisorRequest>());
        if (!report) {
          return HttpResponse{.status = 503};
        }
        json body = static_cast<const SupervisorStatus&>(*report);
        body["peer_statuses"] = report->peer_statuses;
        body["status_nonce"] = report->status_nonce;
        body["is_isolated"] = report->is_isolated;
        return HttpResponse{.body = format_padded_message(body)};
      });
}

std::optional<SupervisorReport> fetch_supervisor_status(HttpClient& client, const ClusterConfig& cluster,
                                                        const CoordinatorConfig& coordinator,
                                                        Duration timeout, const SupervisorRequest& request) {
  json body = json::parse(format_coordinator_table(get_coordinator_table(cluster)));
  body.update(json(request));
  const std::optional<json> status = fetch_json(client, {.method = "POST",
                                                         .url = get_status_url(coordinator),
                                                         .body = format_padded_message(body),
                                                         .timeout = timeout});
  if (!status) {
    return std::nullopt;
  }
  return SupervisorReport{status->get<SupervisorStatus>(),
                          status->value("peer_statuses", SupervisorStatuses()),
                          status->value("status_nonce", uint64_t{0}), status->value("is_isolated", false)};
}

std::vector<EtcdMember> fetch_applied_members(HttpClient& client, const CoordinatorConfig& coordinator,
                                              Duration timeout) {
  std::vector<EtcdMember> members;
  for (const json& member :
       fetch_json(client, {.url = get_etcd_peer_url(coordinator) + "/members", .timeout = timeout})
           .value_or(json())) {
    members.push_back({member.at("id"), member.at("peerURLs").at(0), member.value("isLearner", false)});
  }
  return members;
}

bool is_voter_with_quorum(HttpClient& client, const CoordinatorConfig& coordinator, Duration timeout) {
  try {
    // A learner refuses this request.
    EtcdClient(client, {get_etcd_client_url(coordinator)}, timeout).list_members();
    return true;
  } catch (const Error&) {
    return false;
  }
}

Reachability probe_supervisor(HttpClient& client, const CoordinatorConfig& coordinator) {
  return probe_url(client, get_status_url(coordinator));
}

Reachability probe_member(HttpClient& client, const CoordinatorConfig& coordinator) {
  return probe_url(client, get_etcd_peer_url(coordinator) + "/version");
}

}  // namespace halograph
