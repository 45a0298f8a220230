// The `worker` command.
#include "worker/worker.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "checkpoint/transfer_server.h"
#include "cli/commands.h"
#include "cli/interruption.h"
#include "common/background_thread.h"
#include "common/coordinator_registry.h"
#include "common/directory_lock.h"
#include "common/files.h"
#include "common/heap.h"
#include "common/host_resolver.h"
#include "common/parallel.h"
#include "common/worker_name.h"
#include "coordinator/http/port_probe.h"
#include "net/address.h"
#include "net/tcp_network.h"
#include "worker/directory_ownership.h"
#include "worker/operating_system.h"
#include "worker/processor_speed.h"

namespace halograph {
namespace {

struct WorkerArguments {
  std::filesystem::path cluster_file;
  std::filesystem::path directory;
  std::string name;
  std::string machine;
  std::string rack;
  std::string listen_address;
  uint16_t transfer_port = 0;
  double shutdown_timeout_seconds = convert_to_seconds(WorkerOptions{}.shutdown_timeout);
};

struct CoordinatorRoute {
  CoordinatorConfig coordinator;
  std::string local_host;  // under which that coordinator reaches this machine
};

// Throws kUnavailable if no coordinator has a route.
std::vector<CoordinatorRoute> list_coordinator_routes(const ClusterConfig& cluster) {
  std::vector<CoordinatorRoute> routes;
  std::vector<std::string> errors;
  for (const CoordinatorConfig& coordinator : list_coordinators(cluster)) {
    try {
      const std::vector<std::string> addresses = wait_for_host_addresses(coordinator.host);
      if (addresses.empty()) {
        throw_error(ErrorCode::kUnavailable, "no route to host '{}': the name does not resolve",
                    coordinator.host);
      }
      const std::string routed_host = find_local_address(addresses.front());
      // Debian resolves a machine's own name to 127.0.1.1. Other machines then reach this one only by that
      // name.
      const bool is_own_name = is_loopback_host(routed_host) && !is_loopback_host(coordinator.host);
      routes.push_back({coordinator, is_own_name ? coordinator.host : routed_host});
    } catch (const Error& error) {
      errors.emplace_back(error.what());
    }
  }
  if (routes.empty()) {
    throw_error(ErrorCode::kUnavailable, "{}", fmt::join(errors, "; "));
  }
  return routes;
}

// A route alone proves nothing: a default route takes over while the cluster's interface has no address.
bool is_route_working(const CoordinatorRoute& route) {
  return is_port_reachable(route.coordinator.host, route.coordinator.control_port, std::chrono::seconds(1));
}

// The host of the first route, or of the first working one if they differ.
std::string find_advertised_host(const ClusterConfig& cluster) {
  const std::vector<CoordinatorRoute> routes = list_coordinator_routes(cluster);
  const bool has_one_host = std::ranges::all_of(
      routes, [&](const CoordinatorRoute& route) { return route.local_host == routes.front().local_host; });
  const auto route = has_one_host ? routes.end() : std::ranges::find_if(routes, is_route_working);
  return (route != routes.end() ? *route : routes.front()).local_host;
}

bool has_explicit_host(const WorkerArguments& arguments) {
  if (arguments.listen_address.empty()) {
    return false;
  }
  const std::string host = parse_address(arguments.listen_address).host;
  return host != "0.0.0.0" && host != "::";
}

TcpNetworkOptions make_network_options(const WorkerArguments& arguments, const ClusterConfig& cluster) {
  TcpNetworkOptions options{cluster.credentials_directory, arguments.listen_address};
  if (!has_explicit_host(arguments)) {
    options.advertised_host = find_advertised_host(cluster);
    if (options.listen_address.empty()) {
      options.listen_address = format_address({get_listen_host(options.advertised_host), 0});
    }
  } else if (const HostPort address = parse_address(arguments.listen_address);
             !is_numeric_host(address.host) && is_loopback_host(find_local_address(address.host))) {
    options.advertised_host = address.host;
    options.listen_address = format_address({get_listen_host(address.host), address.port});
  }
  return options;
}

// An address that is absent while its link is down may return, so only another one that works is a change.
bool has_address_changed(const std::string& advertised_host, const ClusterConfig& cluster) {
  try {
    const std::vector<CoordinatorRoute> routes = list_coordinator_routes(cluster);
    return std::ranges::count(routes, advertised_host, &CoordinatorRoute::local_host) == 0 &&
           std::ranges::any_of(routes, is_route_working);
  } catch (const Error&) {
    return false;
  }
}

// Replaces the program of this process with a new start of the same command line.
[[noreturn]] void restart_process() {
  Bytes command_line = read_file("/proc/self/cmdline");
  std::vector<char*> arguments;
  for (size_t offset = 0; offset < command_line.size(); offset = command_line.find('\0', offset) + 1) {
    arguments.push_back(&command_line[offset]);
  }
  arguments.push_back(nullptr);
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (const int descriptor = std::stoi(entry.path().filename()); descriptor > STDERR_FILENO) {
      ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    }
  }
  ::execvp(arguments.front(), arguments.data());
  spdlog::error("cannot execute {}: {}", arguments.front(), std::generic_category().message(errno));
  std::_Exit(EXIT_FAILURE);
}

// Loopback connections are not encrypted, and a host may run a thousand such workers.
int choose_network_thread_count(const std::string& listen_address) {
  constexpr int kCoresPerThread = 4;
  constexpr int kMaxThreadCount = 8;
  return is_loopback_host(parse_address(listen_address).host)
             ? 1
             : std::clamp(get_core_count() / kCoresPerThread, 1, kMaxThreadCount);
}

WorkerOptions make_worker_options(const WorkerArguments& arguments, const ClusterConfig& cluster) {
  WorkerOptions options{describe_host(), std::filesystem::absolute(arguments.directory)};
  options.info.set_name(arguments.name.empty() ? get_host_name() : arguments.name);
  options.info.set_machine(arguments.machine.empty() ? get_host_name() : arguments.machine);
  validate_worker_or_machine_name(options.info.name());
  validate_worker_or_machine_name(options.info.machine());
  validate_rack_name(arguments.rack);
  options.info.set_rack(arguments.rack);
  options.cluster = cluster;
  options.failure_timeout = convert_to_duration(cluster.failure_timeout_seconds);
  options.shutdown_timeout = convert_to_duration(arguments.shutdown_timeout_seconds);
  if (const char* seed = std::getenv("HALOGRAPH_RANDOM_MOVE_SEED")) {
    options.random_move_seed = std::strtoul(seed, nullptr, 10);
  }
  return options;
}

void run_worker(const WorkerArguments& arguments) {
  const sigset_t signals = block_termination_signals();
  // A file size limit then fails a write, as a full disk does, instead of ending the process.
  std::signal(SIGXFSZ, SIG_IGN);
  raise_descriptor_limit();
  retain_freed_pages();
  ClusterConfig cluster = read_cluster_config(arguments.cluster_file);
  if (cluster.coordinators.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} lists no coordinators; pass the cluster.json that `halograph cluster init` wrote",
                arguments.cluster_file.native());
  }
  const DirectoryLock directory_lock(arguments.directory);
  assign_directory_to_cluster(arguments.directory, cluster.cluster_id);
  cluster.registry = std::make_shared<CoordinatorRegistry>(cluster, arguments.directory);
  TcpNetworkOptions network_options = make_network_options(arguments, cluster);
  network_options.thread_count = choose_network_thread_count(network_options.listen_address);
  const std::unique_ptr<Network> network = make_tcp_network(network_options);
  const std::string listen_host = parse_address(network_options.listen_address).host;
  const std::unique_ptr<HttpServer> transfer_server =
      start_transfer_server(*network, cluster.credentials_directory, {listen_host, arguments.transfer_port});
  WorkerEnvironment environment =
      make_worker_environment(get_system_runtime(), *network, get_system_file_system());
  environment.get_peak_memory_bytes = get_process_peak_memory_bytes;
  environment.release_memory = release_process_memory;
  environment.release_freed_pages = release_freed_pages;
  environment.describe_cores = describe_cores;
  environment.make_background_thread = make_background_thread;
  environment.get_thread_times = read_thread_times;
  environment.measure_reference_time = measure_reference_time;
  WorkerOptions options = make_worker_options(arguments, cluster);
  options.info.set_transfer_url(
      fmt::format("{}://{}", is_loopback_host(listen_host) ? "http" : "https",
                  format_address({parse_address(network->get_address()).host, transfer_server->get_port()})));
  spdlog::info("worker {} of machine {} listens at {}", options.info.name(), options.info.machine(),
               network->get_address());
  Worker worker(options, std::move(environment));

  constexpr timespec kAddressCheckInterval{.tv_sec = 1};
  // While the address exists, only the routes can have changed, and their check may query the name server.
  constexpr uint64_t kChecksPerRouteCheck = 10;
  int signal_number = 0;
  for (uint64_t check_count = 1;
       (signal_number = ::sigtimedwait(&signals, nullptr, &kAddressCheckInterval)) < 0; ++check_count) {
    const std::string& host = network_options.advertised_host;
    // The sockets and every running job have the old address.
    if (!has_explicit_host(arguments) && is_numeric_host(host) &&
        (check_count % kChecksPerRouteCheck == 0 || !is_local_address(host)) &&
        has_address_changed(host, cluster)) {
      spdlog::warn("this machine no longer has the address {} towards the coordinators; restarting", host);
      restart_process();
    }
  }
  spdlog::info("received signal {}; shutting down", signal_number);
  worker.request_shutdown();
  worker.wait_for_shutdown(kNoDeadline);
  spdlog::info("exiting");
  // Joining the threads would wait for a computation or a disk without a bound. Nothing is buffered, and the
  // store tolerates an exit at any point.
  std::_Exit(EXIT_SUCCESS);
}

void add_worker_command(CLI::App& app) {
  auto arguments = std::make_shared<WorkerArguments>();
  CLI::App* command = app.add_subcommand("worker", "Run a worker of a cluster until SIGTERM.");
  command->add_option("--cluster", arguments->cluster_file, "The cluster's cluster.json")
      ->envname("HALOGRAPH_CLUSTER")
      ->required();
  command->add_option("--directory", arguments->directory, "This worker's state, on a local disk")
      ->type_name("DIR")
      ->required();
  command->add_option("--name", arguments->name, "Unique in the cluster (default: the host name)");
  command->add_option("--machine", arguments->machine, "The failure domain (default: the host name)");
  command
      ->add_option("--rack", arguments->rack,
                   "The failure domain above the machine, over which replicas are spread")
      ->envname("HALOGRAPH_RACK");
  command->add_option("--listen", arguments->listen_address,
                      "HOST:PORT (default: a free port of the interface that reaches the coordinators)");
  command->add_option("--transfer-port", arguments->transfer_port,
                      "The port at which clients download and upload checkpoints (default: a free port)");
  command
      ->add_option("--shutdown-timeout", arguments->shutdown_timeout_seconds,
                   "Seconds that the checkpoint after SIGTERM may take")
      ->check(CLI::Range(0.0, 86400.0))
      ->capture_default_str();
  command->callback([arguments] { run_worker(*arguments); });
}

const CommandRegistration kWorkerRegistration(82, add_worker_command);

}  // namespace
}  // namespace halograph
