#include "common/cluster_config.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include "common/coordinator_registry.h"
#include "common/files.h"

namespace halograph {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CoordinatorConfig, name, host, http_port, control_port, etcd_client_port,
                                   etcd_peer_port, etcd_supervisor_port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterConfig, coordinator_urls, token_file, ca_file,
                                                cluster_id, credentials_directory, coordinators,
                                                replaced_coordinators, dataset_roots, failure_timeout_seconds,
                                                time_slice_seconds, is_simulated)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CoordinatorTable, cluster_id, coordinators, replaced_coordinators)

CoordinatorTable parse_coordinator_table(std::string_view text) {
  try {
    return text.empty() ? CoordinatorTable() : nlohmann::json::parse(text).get<CoordinatorTable>();
  } catch (const nlohmann::json::exception& error) {
    throw_error(ErrorCode::kCorruption, "the table of the coordinators is invalid: {}", error.what());
  }
}

std::string format_coordinator_table(const CoordinatorTable& table) { return nlohmann::json(table).dump(); }

void assign_ports(CoordinatorConfig& coordinator, uint16_t first_port) {
  coordinator.http_port = first_port;
  coordinator.control_port = first_port + 1;
  coordinator.etcd_client_port = first_port + 2;
  coordinator.etcd_peer_port = first_port + 3;
  coordinator.etcd_supervisor_port = first_port + 4;
}

ClusterConfig read_cluster_config(const std::filesystem::path& path) {
  ClusterConfig config;
  try {
    const nlohmann::json object = nlohmann::json::parse(read_file(path));
    config = object.get<ClusterConfig>();
    const nlohmann::json known_members = config;
    for (const auto& member : object.items()) {
      // The launcher of a local cluster adds two keys of its own.
      if (!known_members.contains(member.key()) && member.key() != "processes" && member.key() != "layout") {
        throw_error(ErrorCode::kInvalidArgument, "{} has the unknown key '{}'", path.native(), member.key());
      }
    }
  } catch (const nlohmann::json::exception& error) {
    throw_error(ErrorCode::kInvalidArgument, "{} is not a cluster file: {}", path.native(), error.what());
  }
  if (config.coordinator_urls.empty()) {
    throw_error(ErrorCode::kInvalidArgument, "{} has no coordinator_urls", path.native());
  }
  for (const auto& [key, seconds] : {std::pair("failure_timeout_seconds", config.failure_timeout_seconds),
                                     std::pair("time_slice_seconds", config.time_slice_seconds)}) {
    if (!(seconds > 0)) {
      throw_error(ErrorCode::kInvalidArgument, "{} has {}={}, expected a positive number", path.native(), key,
                  seconds);
    }
  }
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  for (auto* member : {&config.token_file, &config.ca_file, &config.credentials_directory}) {
    if (!member->empty()) {
      *member = directory / *member;
    }
  }
  return config;
}

std::vector<CoordinatorConfig> list_coordinators(const ClusterConfig& cluster) {
  return get_coordinator_table(cluster).coordinators;
}

std::optional<CoordinatorConfig> find_coordinator_config(const ClusterConfig& cluster,
                                                         const std::string& name) {
  const std::vector<CoordinatorConfig> coordinators = list_coordinators(cluster);
  const auto entry = std::ranges::find(coordinators, name, &CoordinatorConfig::name);
  return entry == coordinators.end() ? std::nullopt : std::optional(*entry);
}

CoordinatorConfig get_coordinator_config(const ClusterConfig& cluster, const std::string& name) {
  const std::optional<CoordinatorConfig> entry = find_coordinator_config(cluster, name);
  if (!entry) {
    throw_error(ErrorCode::kInvalidArgument, "the cluster file lists no coordinator named '{}'", name);
  }
  return *entry;
}

bool is_coordinator_replaced(const ClusterConfig& cluster, const CoordinatorConfig& coordinator) {
  return find_coordinator_config(cluster, coordinator.name) != coordinator;
}

nlohmann::json format_cluster_config(const ClusterConfig& config) {
  nlohmann::json object = config;
  if (config.replaced_coordinators.empty()) {
    object.erase("replaced_coordinators");
  }
  return object;
}

}  // namespace halograph
