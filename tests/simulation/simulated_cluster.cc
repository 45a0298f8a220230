#include "tests/simulation/simulated_cluster.h"

#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "net/address.h"
#include "tests/simulation/outcome.h"

namespace halograph::simulation {
namespace {

constexpr uint16_t kControlPort = 7001;

auto make_dataset_opener(const Scenario& scenario) {
  return [&scenario](const std::string& /*location*/, const DatasetOptions& options) {
    return open_dataset(scenario.dataset_directory, {.expected_checksum = options.expected_checksum});
  };
}

}  // namespace

SimulatedCluster::SimulatedCluster(const Scenario& scenario, Scheduler& scheduler)
    : scenario_(scenario),
      scheduler_(scheduler),
      fabric_(scheduler, scenario.max_network_latency),
      etcd_(scheduler, scenario.max_store_latency,
            [this](const std::string& name) { return reaches_quorum(name); }),
      config_{.cluster_id = "simulation",
              .dataset_roots = {kDatasetLocation},
              .failure_timeout_seconds = convert_to_seconds(scenario.failure_timeout),
              .time_slice_seconds = convert_to_seconds(scenario.time_slice)} {
  for (int index = 0; index < scenario.coordinator_count; ++index) {
    Node& node = nodes_.emplace_back();
    node.name = fmt::format("coordinator-{}", index);
    node.machine = fmt::format("machine-{}", index);
    node.is_coordinator = true;
    config_.coordinators.push_back({.name = node.name, .host = node.name, .control_port = kControlPort});
  }
  for (int index = 0; index < scenario.worker_count; ++index) {
    Node& node = nodes_.emplace_back();
    node.name = fmt::format("worker-{}", index);
    node.machine = fmt::format("machine-{}", index % scenario.machine_count);
    if (scenario.seed % 3 == 0) {
      node.rack = fmt::format("rack-{}", index % scenario.machine_count / 2);
    }
    node.slowdown = index == 0 ? scenario.initial_slowdown : 1;
    node.disk.set_max_sync_time(scenario.max_sync_time);
    if (scenario.defect == Defect::kIgnoredSync) {
      node.disk.ignore_file_syncs();
    }
  }
}

void SimulatedCluster::start_all_nodes(ClusterHooks hooks) {
  hooks_ = std::move(hooks);
  for (Node& node : nodes_) {
    start_node(node);
  }
}

std::vector<Node*> SimulatedCluster::select_nodes(const std::function<bool(const Node&)>& is_selected) {
  std::vector<Node*> nodes;
  for (Node& node : nodes_) {
    if (is_selected(node)) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

std::vector<Node*> SimulatedCluster::get_workers() {
  return select_nodes([](const Node& node) { return !node.is_coordinator; });
}

Node* SimulatedCluster::find_node(const std::string& name) {
  const auto node = std::ranges::find(nodes_, name, &Node::name);
  return node != nodes_.end() ? &*node : nullptr;
}

void SimulatedCluster::stop_node(Node& node, bool loses_power) {
  ++node.stop_count;
  if (loses_power && node.power_loss_count++ == 0) {
    fabric_.set_power(node.name, false);
    node.disk.get_files().lose_power();
  }
  if (Process* process = std::exchange(node.process, nullptr)) {
    process->kill_process();
    fabric_.detach_process(node.name);
  }
}

void SimulatedCluster::release_node(Node& node, bool has_lost_power) {
  if (has_lost_power && --node.power_loss_count == 0) {
    fabric_.set_power(node.name, true);
  }
  if (--node.stop_count == 0) {
    start_node(node);
  }
}

void SimulatedCluster::start_node(Node& node) {
  node.start_time = scheduler_.get_time();
  spdlog::info("starting {} on {}", node.name, node.machine);
  Process& process = processes_.emplace_back(scheduler_, node.name);
  node.process = &process;
  node.is_shutdown_requested = node.is_exiting = false;
  // A restarted worker sometimes gets the port that its predecessor had.
  const int port = kControlPort + (node.is_coordinator ? 0 : scheduler_.get_random().draw_integer(0, 2));
  Network& network = fabric_.attach_process(process, node.name, port);
  process.start_detached_thread([this, &node, &process, &network] {
    node.is_coordinator ? run_coordinator(process, network) : run_worker(node, process, network);
  });
}

void SimulatedCluster::run_worker(Node& node, Process& process, Network& network) {
  WorkerOptions options{.directory = kWorkerDirectory,
                        .failure_timeout = scenario_.failure_timeout,
                        .checkpoint_period = 5 * scenario_.step_time,
                        .history_piece_record_count = scenario_.history_piece_record_count,
                        .min_cache_segment_bytes = scenario_.min_cache_segment_bytes,
                        .random_move_seed = scenario_.random_move_seed};
  options.info.set_name(node.name);
  options.info.set_machine(node.machine);
  options.info.set_rack(node.rack);
  options.info.set_host_id(node.machine);
  options.info.set_core_count(8);
  options.info.set_memory_bytes(uint64_t{64} << 30);
  options.cluster = config_;
  node.disk.set_process(process);
  WorkerEnvironment environment = make_worker_environment(process, network, node.disk);
  environment.open_dataset = make_dataset_opener(scenario_);
  hooks_.prepare_worker(node, environment);
  {
    Worker worker(std::move(options), std::move(environment));
    while (!node.is_shutdown_requested) {
      process.sleep_for(250ms);
    }
    worker.request_shutdown();
    worker.wait_for_shutdown(kNoDeadline);
    node.is_exiting = true;
  }
  record_event("worker exited after SIGTERM");
  stop_node(node, /*loses_power=*/false);
  scheduler_.schedule_action(
      scheduler_.get_random().draw_duration(100ms, kMaxTimeoutsUntilRestart * scenario_.failure_timeout),
      nullptr, [this, &node] { release_node(node, /*has_lost_power=*/false); });
}

void SimulatedCluster::run_coordinator(Process& process, Network& network) {
  const std::unique_ptr<MetadataStore> store = etcd_.connect_process(process);
  const auto get_wall_time = [this] {
    return convert_to_seconds(scheduler_.get_time().time_since_epoch()) + wall_clock_offset_seconds_;
  };
  // A rollback of the store takes the coordinators' directories with it, and HTTP is not simulated.
  const auto get_holder_list = [] { return proto::HolderList(); };
  const auto is_api_reachable = [](const CoordinatorConfig&, Duration) { return true; };
  CoordinatorOptions options{config_, encode_hex(compute_sha256(kAdministratorToken))};
  CoordinatorEnvironment environment{
      process,       network,         *store,          make_dataset_opener(scenario_),
      get_wall_time, get_holder_list, is_api_reachable};
  environment.may_bootstrap = hooks_.may_bootstrap;
  const std::unique_ptr<Coordinator> coordinator =
      start_coordinator(std::move(options), std::move(environment));
  hooks_.run_client(process, *coordinator);
}

bool SimulatedCluster::reaches_quorum(const std::string& name) {
  const auto is_reached = [&](const Node& node) {
    return node.is_coordinator && node.process != nullptr && fabric_.can_deliver(name, node.name) &&
           fabric_.can_deliver(node.name, name);
  };
  return 2 * std::ranges::count_if(nodes_, is_reached) > scenario_.coordinator_count;
}

}  // namespace halograph::simulation
