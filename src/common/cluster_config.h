// The file cluster.json, which clients and nodes read.
#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace halograph {

constexpr int kMaxWorkerCount = 1000;

struct CoordinatorConfig {
  std::string name;
  std::string host;
  uint16_t http_port = 0;
  uint16_t control_port = 0;  // for workers and other coordinators
  uint16_t etcd_client_port = 0;
  uint16_t etcd_peer_port = 0;
  uint16_t etcd_supervisor_port = 0;  // for agreeing on which etcd member may start
};

// A client needs only the first three members. Relative paths in the file are relative to its directory.
struct ClusterConfig {
  std::vector<std::string> coordinator_urls;
  std::filesystem::path token_file;
  std::filesystem::path ca_file;  // verifies https:// coordinators

  std::string cluster_id;
  // The files of net/credentials.h.
  std::filesystem::path credentials_directory;
  std::vector<CoordinatorConfig> coordinators;
  // Jobs may read datasets, and write archives, only below these directories or URLs.
  std::vector<std::string> dataset_roots;
  double failure_timeout_seconds = 10;
  // The shortest time for which a job runs before another of its priority may preempt it.
  double time_slice_seconds = 1800;
  // Whether the machines are simulated on one host.
  bool is_simulated = false;
};

// Throws kInvalidArgument, naming the file and the key. The paths in the result are absolute.
ClusterConfig read_cluster_config(const std::filesystem::path& path);

// Throws kInvalidArgument if `cluster` has no coordinator with that name.
const CoordinatorConfig& get_coordinator_config(const ClusterConfig& cluster, const std::string& name);
// Returns null instead.
const CoordinatorConfig* find_coordinator_config(const ClusterConfig& cluster, const std::string& name);

nlohmann::json format_cluster_config(const ClusterConfig& config);

}  // namespace halograph
