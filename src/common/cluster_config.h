// The file cluster.json, which clients and nodes read.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

namespace halograph {

class CoordinatorRegistry;

constexpr int kMaxWorkerCount = 1000;
constexpr uint16_t kPortsPerCoordinator = 5;

struct CoordinatorConfig {
  std::string name;
  std::string host;
  uint16_t http_port = 0;
  uint16_t control_port = 0;  // for workers and other coordinators
  uint16_t etcd_client_port = 0;
  uint16_t etcd_peer_port = 0;
  uint16_t etcd_supervisor_port = 0;  // for agreeing on which etcd member may start

  bool operator==(const CoordinatorConfig&) const = default;
};

// Gives `coordinator` the kPortsPerCoordinator ports from `first_port` on.
void assign_ports(CoordinatorConfig& coordinator, uint16_t first_port);

// A client needs only the first three members. Relative paths in the file are relative to its directory.
struct ClusterConfig {
  std::vector<std::string> coordinator_urls;
  std::filesystem::path token_file;
  std::filesystem::path ca_file;  // verifies https:// coordinators

  std::string cluster_id;
  // The files of net/credentials.h.
  std::filesystem::path credentials_directory;
  // With the addresses in the file. list_coordinators returns the present ones.
  std::vector<CoordinatorConfig> coordinators;
  // The earlier entries of `coordinators`, in the order of their replacement.
  std::vector<CoordinatorConfig> replaced_coordinators;
  // Jobs may read datasets, and write archives, only below these directories or URLs.
  std::vector<std::string> dataset_roots;
  double failure_timeout_seconds = 10;
  // The shortest time for which a job runs before another of its priority may preempt it.
  double time_slice_seconds = 1800;
  // Whether the machines are simulated on one host.
  bool is_simulated = false;

  // Not in the file. A node sets it, and all copies of its configuration share it.
  std::shared_ptr<CoordinatorRegistry> registry;
};

// The members are those of ClusterConfig.
struct CoordinatorTable {
  std::string cluster_id;
  std::vector<CoordinatorConfig> coordinators;
  std::vector<CoordinatorConfig> replaced_coordinators;

  uint64_t get_version() const { return replaced_coordinators.size() + 1; }
};

// A JSON object. Empty text is an empty table. Throws kCorruption.
CoordinatorTable parse_coordinator_table(std::string_view text);
std::string format_coordinator_table(const CoordinatorTable& table);

// Throws kInvalidArgument, naming the file and the key. The paths in the result are absolute.
ClusterConfig read_cluster_config(const std::filesystem::path& path);

std::vector<CoordinatorConfig> list_coordinators(const ClusterConfig& cluster);

// One of list_coordinators. Throws kInvalidArgument if none has that name.
CoordinatorConfig get_coordinator_config(const ClusterConfig& cluster, const std::string& name);
// Returns nothing instead.
std::optional<CoordinatorConfig> find_coordinator_config(const ClusterConfig& cluster,
                                                         const std::string& name);

bool is_coordinator_replaced(const ClusterConfig& cluster, const CoordinatorConfig& coordinator);

nlohmann::json format_cluster_config(const ClusterConfig& config);

}  // namespace halograph
