// The replacement of a coordinator at another address. See journal/coordinator-replacement.md.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/coordinator_registry.h"
#include "coordinator/api/handlers.h"
#include "coordinator/leader/metadata_replication.h"
#include "net/address.h"
#include "net/credentials.h"

namespace halograph {
namespace {

constexpr size_t kMaxHostBytes = 253;
constexpr Duration kProbeTimeout = std::chrono::seconds(1);

void validate_address(const CoordinatorTable& table, const CoordinatorConfig& replacement) {
  validate_host(replacement.host);
  for (const CoordinatorConfig& other : table.coordinators) {
    require_same_scope(replacement.host, other.host);
    if (other.name != replacement.name && other.host == replacement.host &&
        std::abs(other.http_port - replacement.http_port) < kPortsPerCoordinator) {
      throw_error(ErrorCode::kConflict,
                  "{} uses host={} and the ports from {} on; choose another host or port", other.name,
                  other.host, other.http_port);
    }
  }
}

}  // namespace

ApiResponse handle_replace_coordinator(ApiCall& call) {
  const nlohmann::json body = call.parse_json_body({"host", "port"});
  const std::string& name = call.get_path_parameter(0);
  std::string stored_text;
  call.access_state([&](ClusterState& state) { stored_text = state.replication.header.coordinator_table(); });
  // The registry follows the store with a delay, and is ahead of it after a rollback.
  CoordinatorTable table =
      std::ranges::max(get_coordinator_table(call.get_options().cluster),
                       parse_coordinator_table(stored_text), {}, &CoordinatorTable::get_version);
  const auto entry = std::ranges::find(table.coordinators, name, &CoordinatorConfig::name);
  if (entry == table.coordinators.end()) {
    throw_error(ErrorCode::kNotFound, "the cluster has no coordinator named '{}'; cluster.json lists them",
                name);
  }
  if (table.coordinators.size() == 1) {
    throw_error(ErrorCode::kConflict,
                "{} is the only coordinator; change its address in cluster.json, and restart every node",
                name);
  }
  CoordinatorConfig replacement = *entry;
  replacement.host = get_json_string(body, "host", kMaxHostBytes).value_or("");
  if (const auto port = get_json_integer(body, "port", 1, 65536 - kPortsPerCoordinator)) {
    assign_ports(replacement, *port);
  }
  validate_address(table, replacement);
  if (replacement != *entry) {
    require_unicast_host(replacement.host);
    if (call.get_environment().is_api_reachable(*entry, kProbeTimeout)) {
      throw_error(ErrorCode::kConflict, "{} still runs at {}; stop it first", name,
                  format_address({entry->host, entry->http_port}));
    }
    // `host` may be an alias of another coordinator's host. The check above would then refuse a correction.
    if (call.get_environment().is_api_reachable(replacement, kProbeTimeout)) {
      throw_error(ErrorCode::kConflict,
                  "a process already listens at {}; stop it, or choose another host or port",
                  format_address({replacement.host, replacement.http_port}));
    }
    call.get_environment().store.remove_member(name);
    table.replaced_coordinators.push_back(std::exchange(*entry, replacement));
  }
  const std::string text = format_coordinator_table(table);
  bool has_quorum = false;
  call.access_state([&](ClusterState& state) {
    if (state.replication.header.coordinator_table() != stored_text) {
      throw_error(ErrorCode::kUnavailable, "another replacement was in progress; retry the request");
    }
    change_header(state).set_coordinator_table(text);
    has_quorum = describe_missing_quorum(state).empty();
  });
  // From now on this coordinator does not record the replaced one as a learner, which a promotion needs.
  if (const auto& registry = call.get_options().cluster.registry) {
    registry->update_table(table);
  }
  // The lost machine may have been a necessary holder too. The coordinators keep the table without them.
  if (has_quorum) {
    call.wait_for_confirmation();
  }
  return make_json_response(nlohmann::json::parse(text));
}

}  // namespace halograph
