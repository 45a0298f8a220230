// Real workers and coordinators on simulated machines.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "coordinator/coordinator.h"
#include "tests/simulation/scenario.h"
#include "tests/simulation/simulated_disk.h"
#include "tests/simulation/simulated_network.h"
#include "tests/simulation/simulated_store.h"
#include "worker/worker.h"

namespace halograph::simulation {

constexpr const char* kAdministratorToken = "administrator-token";

// Of a worker that has exited after SIGTERM.
constexpr int kMaxTimeoutsUntilRestart = 3;

// A worker or coordinator, through all of its restarts.
struct Node {
  std::string name;
  std::string machine;
  bool is_coordinator = false;
  // Null while the node is down.
  Process* process = nullptr;
  Instant start_time;  // of the latest process
  // The reasons for which the node must stay down, and those among them that leave it without power.
  int stop_count = 0;
  int power_loss_count = 0;

  // Of a worker.
  std::string rack;
  SimulatedDisk disk;
  double slowdown = 1;
  // When the computation that the training thread has begun ends, and the faults that block its next one.
  Instant computation_end_time;
  int hang_count = 0;
  // Of the worker's copy of the dataset.
  int dataset_damage_count = 0;
  int dataset_blockage_count = 0;
  bool is_shutdown_requested = false;
  // The process has stopped serving, and ends once none of its threads waits for the disk.
  bool is_exiting = false;
};

struct ClusterHooks {
  // Adapts the environment of a starting worker.
  std::function<void(Node&, WorkerEnvironment&)> prepare_worker;
  // Runs on a thread of a starting coordinator, and may never return.
  std::function<void(Process&, Coordinator&)> run_client;
  // See CoordinatorEnvironment::may_bootstrap.
  std::function<bool()> may_bootstrap;
};

class SimulatedCluster {
 public:
  SimulatedCluster(const Scenario& scenario, Scheduler& scheduler);

  void start_all_nodes(ClusterHooks hooks);

  Instant get_time() const { return scheduler_.get_time(); }
  Fabric& get_fabric() { return fabric_; }
  SimulatedEtcd& get_etcd() { return etcd_; }
  std::vector<Node*> select_nodes(const std::function<bool(const Node&)>& is_selected);
  std::vector<Node*> get_workers();
  // Null for an unknown name.
  Node* find_node(const std::string& name);

  // Kills the node. It starts again once every such call has been undone by release_node.
  void stop_node(Node& node, bool loses_power);
  void release_node(Node& node, bool has_lost_power);

  void shift_wall_clock(double seconds) { wall_clock_offset_seconds_ += seconds; }

 private:
  void start_node(Node& node);
  void run_worker(Node& node, Process& process, Network& network);
  void run_coordinator(Process& process, Network& network);
  bool reaches_quorum(const std::string& name);

  const Scenario& scenario_;
  Scheduler& scheduler_;
  Fabric fabric_;
  SimulatedEtcd etcd_;
  ClusterHooks hooks_;
  ClusterConfig config_;
  std::deque<Node> nodes_;
  std::deque<Process> processes_;
  double wall_clock_offset_seconds_ = 1.7e9;
};

}  // namespace halograph::simulation
