#include "common/cluster_config.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include "common/files.h"

namespace halograph {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CoordinatorConfig, name, host, http_port, control_port, etcd_client_port,
                                   etcd_peer_port, etcd_supervisor_port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterConfig, coordinator_urls, token_file, ca_file,
                                                cluster_id, credentials_directory, coordinators,
                                                dataset_roots, failure_timeout_seconds, time_slice_seconds,
                                                is_simulated)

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

const CoordinatorConfig* find_coordinator_config(const ClusterConfig& cluster, const std::string& name) {
  const auto entry = std::ranges::find(cluster.coordinators, name, &CoordinatorConfig::name);
  return entry == cluster.coordinators.end() ? nullptr : &*entry;
}

const CoordinatorConfig& get_coordinator_config(const ClusterConfig& cluster, const std::string& name) {
  const CoordinatorConfig* entry = find_coordinator_config(cluster, name);
  if (entry == nullptr) {
    throw_error(ErrorCode::kInvalidArgument, "the cluster file lists no coordinator named '{}'", name);
  }
  return *entry;
}

nlohmann::json format_cluster_config(const ClusterConfig& config) { return config; }

}  // namespace halograph
