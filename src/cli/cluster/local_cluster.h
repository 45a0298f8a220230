// A cluster whose machines are simulated on this host. Each node is a real process with its own directory.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/cluster/process.h"
#include "common/cluster_config.h"

namespace halograph {

struct ClusterLayout {
  int machine_count = 2;
  // Consecutive workers share a machine.
  int worker_count = 2;
  int coordinator_count = 1;

  bool operator==(const ClusterLayout&) const = default;
};

struct LocalClusterOptions {
  // Required for a new cluster. That of an existing cluster cannot change.
  std::optional<ClusterLayout> layout;
  // Where these are empty, an existing cluster keeps its values, and a new one reads any local path.
  std::vector<std::string> dataset_roots;
  std::optional<double> failure_timeout_seconds;
  std::optional<double> time_slice_seconds;
  ProcessLifetime lifetime = ProcessLifetime::kIndependent;
  // How often each node may end and be restarted, from the start of the cluster on.
  int max_restart_count = 0;
  // Whether the coordinator gets other ports if one is in use. etcd permits that only for a sole member.
  bool may_change_ports = false;
};

// The caller holds the DirectoryLock of the directory or of a parent. The destructor stops no process.
class LocalCluster {
 public:
  explicit LocalCluster(const std::filesystem::path& directory);

  // Creates the cluster, or continues the stopped one in the directory, and returns when every worker has
  // joined and every etcd member votes. Throws kConflict if it is running. After any other failure, no
  // process is left.
  void start_cluster(const LocalClusterOptions& options);

  // Stops the nodes of the directory, whoever started them. Workers get `timeout` to save a checkpoint.
  void stop_cluster(Duration timeout) const;

  // For a cluster of which this host shows no process. Throws kConflict if a node's directory is locked.
  void check_no_node_runs_elsewhere() const;

  // Starts again the nodes that start_cluster started and that have ended, with a warning.
  // Throws, with the end of its log, for a node that has ended more than max_restart_count times.
  void restart_ended_nodes();

  std::filesystem::path get_cluster_file() const;
  const ClusterLayout& get_layout() const { return layout_; }

 private:
  struct Node {
    std::string role;
    std::string name;
    std::string machine;
    ProcessId process;
    int restart_count = 0;
    // Where the output of `process` begins in the log.
    uint64_t log_offset = 0;
  };

  void load_cluster();
  void create_cluster(const ClusterLayout& layout);
  void set_layout(const ClusterLayout& layout);
  void write_cluster_file() const;
  void start_node(Node& node) const;
  void wait_until_ready();
  std::vector<std::string> get_command(const Node& node) const;
  std::filesystem::path get_log_path(const Node& node) const;
  std::vector<ProcessId> find_node_processes(std::string_view role,
                                             const std::vector<ProcessInfo>& processes) const;

  std::filesystem::path directory_;
  std::filesystem::path program_;
  ProcessLifetime lifetime_ = ProcessLifetime::kIndependent;
  int max_restart_count_ = 0;
  ClusterConfig config_;
  ClusterLayout layout_;
  std::vector<Node> nodes_;
};

}  // namespace halograph
