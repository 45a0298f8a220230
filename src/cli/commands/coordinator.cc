// The `coordinator` command.
#include "coordinator/coordinator.h"
#include "coordinator/bootstrap_marker.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/certificate_validity.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/commands.h"
#include "cli/interruption.h"
#include "common/coordinator_registry.h"
#include "common/directory_lock.h"
#include "common/shutdown_timeout.h"
#include "coordinator/api_gateway.h"
#include "coordinator/etcd/member_process.h"
#include "coordinator/holder_list_mirror.h"
#include "coordinator/http/port_probe.h"
#include "net/address.h"
#include "net/credentials.h"
#include "net/tcp_network.h"
#include "worker/operating_system.h"

namespace halograph {
namespace {

// Workers that get SIGTERM together with the coordinator report it within this time.
constexpr Duration kShutdownReportDelay = std::chrono::milliseconds(500);
constexpr Duration kShutdownPollInterval = std::chrono::milliseconds(100);
constexpr Duration kExitTimeout = std::chrono::seconds(5);
// By default each handler thread gets a malloc arena, which keeps the memory of the largest request that the
// thread has served. The resident size then rises for hours. See journal/step-history.md.
constexpr int kMaxArenaCount = 2;

struct CoordinatorArguments {
  std::filesystem::path cluster_file;
  std::string name;
  std::filesystem::path directory;
  std::string machine;
  std::vector<std::string> etcd_urls;
};

CoordinatorOptions read_coordinator_options(const std::filesystem::path& cluster_file) {
  CoordinatorOptions options{read_cluster_config(cluster_file)};
  const std::filesystem::path& credentials = options.cluster.credentials_directory;
  options.administrator_token_hash = read_administrator_token_hash(credentials);
  options.previous_token_hashes = read_previous_token_hashes(credentials);
  options.token_signing_key = read_file(get_credential_paths(credentials).secret);
  const std::filesystem::path certificate = get_credential_paths(credentials).node_certificate;
  check_certificate_validity(certificate);
  options.certificate_expiry_time = std::time(nullptr) + read_remaining_validity(certificate).count();
  return options;
}

// Planning reads little, so a server that barely sends must not hold a submission or a recovery.
std::unique_ptr<Dataset> open_dataset_for_planning(const std::string& location, DatasetOptions options) {
  options.request_timeout = std::chrono::minutes(2);
  return open_dataset(location, options);
}

double get_wall_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

bool is_api_reachable(const CoordinatorConfig& coordinator, Duration timeout) {
  return is_port_reachable(coordinator.host, coordinator.http_port, timeout);
}

// A firewall may reject connections to one of the ports.
bool has_coordinator_exited(const CoordinatorConfig& coordinator) {
  constexpr Duration kProbeTimeout = std::chrono::seconds(1);
  return is_port_refused(coordinator.host, coordinator.http_port, kProbeTimeout) &&
         is_port_refused(coordinator.host, coordinator.control_port, kProbeTimeout);
}

bool can_start_thread() {
  try {
    get_system_runtime().start_thread("probe", [] {});
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

// When a whole allocation ends, workers save a last checkpoint, whose commit needs the leader and its quorum.
void wait_for_shutdown_checkpoints(ApiGateway& gateway) {
  Runtime& runtime = get_system_runtime();
  const Instant start_time = runtime.get_time();
  while (runtime.get_time() < start_time + kDefaultShutdownTimeout) {
    const HttpResponse response =
        gateway.handle_request({.method = "GET", .target = "/v1/health", .path_segments = {"v1", "health"}});
    if (response.status != 200) {
      return;
    }
    const nlohmann::json health = nlohmann::json::parse(response.body);
    const bool may_become_pending = health.at("has_unfinished_jobs") && health.at("worker_count") > 0 &&
                                    runtime.get_time() < start_time + kShutdownReportDelay;
    if (!may_become_pending && !health.at("is_shutdown_checkpoint_pending")) {
      return;
    }
    runtime.sleep_for(kShutdownPollInterval);
  }
}

// A request or a planner may wait for a dataset without a bound. Every confirmed change is in the store, and
// the etcd member ends with this process.
void schedule_forced_exit() {
  std::thread([] {
    std::this_thread::sleep_for(kExitTimeout);
    std::_Exit(EXIT_SUCCESS);
  }).detach();
}

void throw_if_replaced(const ClusterConfig& cluster, const CoordinatorConfig& self) {
  if (const CoordinatorConfig successor = get_coordinator_config(cluster, self.name); successor != self) {
    throw_error(
        ErrorCode::kConflict,
        "{} at {} was replaced by the one at {}; it may run only there, with the updated cluster.json",
        self.name, format_address({self.host, self.http_port}),
        format_address({successor.host, successor.http_port}));
  }
}

void run_coordinator(const CoordinatorArguments& arguments) {
  const sigset_t signals = block_termination_signals();
  raise_descriptor_limit();
  ::mallopt(M_ARENA_MAX, kMaxArenaCount);
  CoordinatorOptions options = read_coordinator_options(arguments.cluster_file);
  options.name = arguments.name;
  const std::string machine = arguments.machine.empty() ? get_host_name() : arguments.machine;
  const CoordinatorConfig self = get_coordinator_config(options.cluster, arguments.name);
  const DirectoryLock directory_lock(arguments.directory);
  options.cluster.registry = std::make_shared<CoordinatorRegistry>(options.cluster, arguments.directory);
  throw_if_replaced(options.cluster, self);
  BootstrapClaim bootstrap_claim(options.cluster, arguments.name, arguments.directory);
  const std::unique_ptr<EtcdStore> store =
      start_etcd_store({.cluster = options.cluster,
                        .coordinator_name = arguments.name,
                        .directory = std::filesystem::absolute(arguments.directory) / "etcd",
                        .external_urls = arguments.etcd_urls,
                        .has_coordinator_exited = has_coordinator_exited});
  const std::unique_ptr<Network> network =
      make_tcp_network({options.cluster.credentials_directory,
                        format_address({get_listen_host(self.host), self.control_port}), self.host});
  HolderListMirror holder_list_mirror(options.cluster, *store, bootstrap_claim, arguments.directory);
  DatasetProbe dataset_probe(options);
  const std::unique_ptr<Coordinator> coordinator = start_coordinator(
      options, {get_system_runtime(), *network, *store, open_dataset_for_planning, get_wall_time,
                [&] { return holder_list_mirror.get_list(); }, is_api_reachable,
                std::bind_front(&DatasetProbe::can_others_read_dataset, &dataset_probe),
                std::bind_front(&DatasetProbe::probe_archive, &dataset_probe),
                std::bind_front(&DatasetProbe::has_other_dataset_version, &dataset_probe), can_start_thread,
                [&] { return bootstrap_claim.may_bootstrap(get_system_runtime().get_time()); },
                [&] { return bootstrap_claim.is_marker_used(); }});
  ApiGateway gateway(options, *coordinator, *store, dataset_probe);
  spdlog::info("coordinator {} of machine {} serves the API at {}", arguments.name, machine,
               format_address({self.host, self.http_port}));

  constexpr timespec kReplacementCheckInterval{.tv_sec = 1};
  int signal_number = -1;
  while (signal_number < 0 && !is_coordinator_replaced(options.cluster, self)) {
    signal_number = ::sigtimedwait(&signals, nullptr, &kReplacementCheckInterval);
  }
  if (signal_number > 0) {
    spdlog::info("received signal {}; shutting down", signal_number);
    wait_for_shutdown_checkpoints(gateway);
  }
  coordinator->stop_leading();
  schedule_forced_exit();
  store->abort_reads();
  throw_if_replaced(options.cluster, self);
}

void add_coordinator_command(CLI::App& app) {
  auto arguments = std::make_shared<CoordinatorArguments>();
  CLI::App* command = app.add_subcommand("coordinator", "Run a coordinator of a cluster until SIGTERM.");
  command->add_option("--cluster", arguments->cluster_file, "The cluster's cluster.json")
      ->envname("HALOGRAPH_CLUSTER")
      ->required();
  command->add_option("--name", arguments->name, "One of the coordinators in cluster.json")->required();
  command->add_option("--directory", arguments->directory, "This coordinator's state, on a local disk")
      ->type_name("DIR")
      ->required();
  command->add_option("--machine", arguments->machine,
                      "As for the workers on this machine (default: the host name)");
  command
      ->add_option("--etcd", arguments->etcd_urls,
                   "Client URLs of an existing etcd cluster, with commas (default: supervise a member)")
      ->delimiter(',');
  command->callback([arguments] { run_coordinator(*arguments); });
}

const CommandRegistration kCoordinatorRegistration(81, add_coordinator_command);

}  // namespace
}  // namespace halograph
