// The subcommands of `cluster`.
#include <algorithm>

#include "cli/arguments/common_flags.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/local_cluster.h"
#include "cli/cluster/ports.h"
#include "cli/commands.h"
#include "cli/interruption.h"
#include "cli/json_files.h"
#include "cli/notice.h"
#include "common/directory_lock.h"
#include "common/shutdown_timeout.h"
#include "coordinator/http/coordinator_client.h"
#include "dataset/byte_source.h"
#include "net/address.h"

namespace halograph {
namespace {

struct ClusterFlags {
  std::string directory;
  std::vector<std::string> dataset_roots;
  std::optional<double> failure_timeout_seconds;
  std::optional<double> time_slice_seconds;

  std::vector<std::string> coordinator_hosts;
  uint16_t first_port = 7400;

  std::string coordinator_name;
  std::string new_host;
  std::optional<uint16_t> new_port;

  int machine_count = 0;
  int workers_per_machine = 1;
  int coordinator_count = 3;

  double stop_timeout_seconds = convert_to_seconds(kDefaultShutdownTimeout);
  CredentialParts rotated_parts;
};

std::vector<std::string> resolve_dataset_roots(std::vector<std::string> roots) {
  // A root may be a link on this machine only.
  for (std::string& root : roots) {
    root = is_http_url(root) ? root : std::filesystem::absolute(root).lexically_normal().native();
  }
  return roots;
}

std::vector<CoordinatorConfig> make_coordinators(const ClusterFlags& flags) {
  const std::vector<std::string>& hosts = flags.coordinator_hosts;
  if (hosts.size() != 1 && hosts.size() != 3) {
    throw_error(ErrorCode::kInvalidArgument, "--coordinator names {} hosts, expected 1 or 3", hosts.size());
  }
  std::vector<CoordinatorConfig> coordinators;
  for (const std::string& host : hosts) {
    require_same_scope(hosts.front(), host);
    const auto earlier_count = std::ranges::count(coordinators, host, &CoordinatorConfig::host);
    CoordinatorConfig coordinator{fmt::format("coordinator-{}", coordinators.size()), host};
    assign_ports(coordinator, flags.first_port + earlier_count * kPortsPerCoordinator);
    coordinators.push_back(coordinator);
  }
  return coordinators;
}

// Locks a temporary subdirectory, because a running node may hold the lock of `directory` itself.
void run_with_credentials_lock(const std::filesystem::path& directory,
                               const std::function<void()>& write_files) {
  DirectoryLock lock(directory / ".credentials-lock");
  try {
    write_files();
  } catch (...) {
    lock.remove_directory();
    throw;
  }
  lock.remove_directory();
}

void initialize_cluster(const ClusterFlags& flags) {
  const std::filesystem::path directory = resolve_location(flags.directory);
  const std::vector<CoordinatorConfig> coordinators = make_coordinators(flags);
  run_with_credentials_lock(directory, [&] {
    ClusterConfig config = create_cluster_directory(directory, coordinators);
    config.dataset_roots = resolve_dataset_roots(flags.dataset_roots);
    config.time_slice_seconds = flags.time_slice_seconds.value_or(config.time_slice_seconds);
    config.failure_timeout_seconds = flags.failure_timeout_seconds.value_or(config.failure_timeout_seconds);
    save_cluster_file(directory, format_cluster_config(config));
  });

  const std::string cluster_file = directory / kClusterFileName;
  fmt::print(
      "Wrote {}. Copy it to every machine. Beside it, a coordinator's machine needs credentials/ "
      "without\nca-key.pem, and any other needs {}/ under the name credentials/. Then run\n",
      cluster_file, kWorkerDirectoryName);
  for (const CoordinatorConfig& coordinator : coordinators) {
    fmt::print("on {}:\n  halograph coordinator --cluster {} --name {} --directory STATE_DIRECTORY\n",
               coordinator.host, cluster_file, coordinator.name);
  }
  fmt::print("and on every worker machine:\n  halograph worker --cluster {} --directory STATE_DIRECTORY\n",
             cluster_file);
}

void rotate_from_flags(const ClusterFlags& flags) {
  const std::filesystem::path directory = resolve_location(flags.directory);
  const CredentialParts parts = flags.rotated_parts;
  const ClusterConfig config = read_cluster_config(directory / kClusterFileName);
  run_with_credentials_lock(directory, [&] { rotate_credentials(directory, config, parts); });
  fmt::print("Replaced the files in {}. {}\n", directory.native(),
             parts.has_certificates || parts.has_secret
                 ? "Stop all nodes, copy the files to every machine, and start the nodes."
                 : "Copy them to the coordinators, and restart those one at a time.");
  if (parts.has_secret) {
    fmt::print("Every user needs a new token from `halograph user add`.\n");
  }
  if (parts.has_certificates) {
    fmt::print("Every user and browser needs the new credentials/ca.pem.\n");
  }
}

void replace_coordinator(const ClusterFlags& flags) {
  const std::filesystem::path directory = resolve_location(flags.directory);
  const std::string cluster_file = directory / kClusterFileName;
  get_coordinator_config(read_cluster_config(cluster_file), flags.coordinator_name);
  nlohmann::json body = {{"host", flags.new_host}};
  if (flags.new_port) {
    body["port"] = *flags.new_port;
  }
  run_with_credentials_lock(directory, [&] {
    const nlohmann::json table = ApiClient({.cluster_file = cluster_file})
                                     .send_json("POST",
                                                fmt::format("/v1/coordinators/{}/replace",
                                                            encode_url_component(flags.coordinator_name)),
                                                body);
    update_json_file(cluster_file, [&](nlohmann::json& contents) {
      contents.update(table);
      contents["coordinator_urls"] = replace_urls(contents.at("coordinator_urls"),
                                                  list_replaced_urls(parse_coordinator_table(table.dump())));
    });
  });
  fmt::print(
      "Updated {0}. Copy it to {1}, beside credentials/ without ca-key.pem, and run there:\n"
      "  halograph coordinator --cluster {0} --name {2} --directory STATE_DIRECTORY\n",
      cluster_file, flags.new_host, flags.coordinator_name);
}

void start_local_cluster(const ClusterFlags& flags) {
  LocalClusterOptions options{.dataset_roots = resolve_dataset_roots(flags.dataset_roots),
                              .failure_timeout_seconds = flags.failure_timeout_seconds,
                              .time_slice_seconds = flags.time_slice_seconds};
  if (flags.machine_count > 0) {
    options.layout = {flags.machine_count, flags.machine_count * flags.workers_per_machine,
                      flags.coordinator_count};
    if (options.layout->worker_count > kMaxWorkerCount) {
      throw_error(ErrorCode::kInvalidArgument,
                  "--machines times --workers-per-machine is {}, the limit is {}",
                  options.layout->worker_count, kMaxWorkerCount);
    }
  }
  defer_interruptions();
  const DirectoryLock lock(flags.directory);
  LocalCluster cluster(flags.directory);
  cluster.start_cluster(options);
  const ClusterLayout& layout = cluster.get_layout();
  if (layout.machine_count == 1) {
    print_notice("warning: a checkpoint needs two machines, so jobs on this cluster will stall");
  }
  fmt::print("The cluster is ready: {} workers on {} machines simulated on this host.\n", layout.worker_count,
             layout.machine_count);
  fmt::print("Dashboard: {}\nCluster file, for --cluster or HALOGRAPH_CLUSTER: {}\n",
             read_cluster_config(cluster.get_cluster_file()).coordinator_urls.front(),
             cluster.get_cluster_file().native());
}

void stop_local_cluster(const ClusterFlags& flags) {
  if (!std::filesystem::exists(std::filesystem::path(flags.directory) / kClusterFileName)) {
    throw_error(ErrorCode::kNotFound, "{} has no {}; pass the --directory of `cluster up`", flags.directory,
                kClusterFileName);
  }
  const DirectoryLock lock(flags.directory);
  const LocalCluster cluster(flags.directory);
  cluster.stop_cluster(convert_to_duration(flags.stop_timeout_seconds));
  cluster.check_no_node_runs_elsewhere();
}

CLI::Option* add_dataset_root_flag(CLI::App& command, ClusterFlags& flags, std::string_view default_text) {
  return command
      .add_option("--dataset-root", flags.dataset_roots,
                  fmt::format("A directory or URL below which jobs may read datasets and write archives; "
                              "repeat it for several{}",
                              default_text))
      ->type_name("LOCATION");
}

void add_timing_flags(CLI::App& command, ClusterFlags& flags) {
  command
      .add_option("--failure-timeout", flags.failure_timeout_seconds,
                  "Seconds of silence after which a worker counts as lost")
      ->type_name("SECONDS")
      ->default_str(fmt::format("{}", ClusterConfig().failure_timeout_seconds))
      ->check(make_range_validator(0.1, 3600.0));
  command
      .add_option("--time-slice", flags.time_slice_seconds,
                  "Seconds for which a job runs at least before another of its priority may preempt it")
      ->type_name("SECONDS")
      ->default_str(fmt::format("{}", ClusterConfig().time_slice_seconds))
      ->check(make_range_validator(0.1, 1e9));
}

void add_cluster_commands(CLI::App& app) {
  CLI::App* cluster =
      app.add_subcommand("cluster", "Create or change a real cluster, or start and stop a local one");
  cluster->require_subcommand(1);
  const auto flags = std::make_shared<ClusterFlags>();
  const auto add_command = [&](const char* name, const char* description, void (*run)(const ClusterFlags&)) {
    CLI::App* command = cluster->add_subcommand(name, description)->callback([flags, run] { run(*flags); });
    command->add_option("--directory", flags->directory, "The directory of cluster.json and the credentials")
        ->type_name("DIR")
        ->required();
    return command;
  };

  CLI::App* init =
      add_command("init", "Write the credentials and cluster.json of a real cluster", initialize_cluster);
  init->add_option("--coordinator", flags->coordinator_hosts,
                   "The host of a coordinator; give three, to survive the loss of one, or one")
      ->type_name("HOST")
      ->delimiter(',')
      ->required();
  init->add_option("--port", flags->first_port, "The port of the HTTP API; a coordinator uses the next 4 too")
      ->capture_default_str()
      ->check(make_range_validator(1, 65535 - 3 * kPortsPerCoordinator));
  add_dataset_root_flag(*init, *flags, "")->required();
  add_timing_flags(*init, *flags);

  CLI::App* parts =
      add_command("rotate", "Replace credentials in the directory of `cluster init`", rotate_from_flags)
          ->add_option_group("Credentials")
          ->require_option(1, 0);
  parts->add_flag("--token", flags->rotated_parts.has_token, "The administrator's token");
  parts->add_flag("--certificates", flags->rotated_parts.has_certificates,
                  "The authority and the nodes' certificates and keys");
  parts->add_flag("--secret", flags->rotated_parts.has_secret,
                  "The nodes' secret, which revokes every user's token");

  CLI::App* replace =
      add_command("replace-coordinator", "Give a stopped coordinator a new address while the cluster runs",
                  replace_coordinator);
  replace->add_option("NAME", flags->coordinator_name, "One of the coordinators in cluster.json")
      ->type_name("")
      ->required();
  replace->add_option("--host", flags->new_host, "The new host")->type_name("HOST")->required();
  replace
      ->add_option(
          "--port", flags->new_port,
          "The new port of the HTTP API; the coordinator uses the next 4 too (default: its present ports)")
      ->check(make_range_validator(1, 65536 - kPortsPerCoordinator));

  CLI::App* up =
      add_command("up", "Start a cluster of simulated machines on this host, or a stopped one again",
                  start_local_cluster);
  CLI::Option* machines =
      up->add_option("--machines", flags->machine_count, "Simulated machines; a checkpoint needs two")
          ->check(make_range_validator(1, kMaxWorkerCount));
  up->add_option("--workers-per-machine", flags->workers_per_machine, "Worker processes on each machine")
      ->capture_default_str()
      ->check(make_range_validator(1, kMaxWorkerCount))
      ->needs(machines);
  up->add_option("--coordinators", flags->coordinator_count, "Coordinators; 3 survive the loss of one")
      ->capture_default_str()
      ->check(CLI::IsMember({1, 3}))
      ->needs(machines);
  add_dataset_root_flag(*up, *flags, ". The default is any local path");
  add_timing_flags(*up, *flags);

  add_command("down", "Stop a local cluster and keep its state", stop_local_cluster)
      ->add_option("--timeout", flags->stop_timeout_seconds,
                   "Seconds that running jobs get to save a checkpoint before SIGKILL")
      ->type_name("SECONDS")
      ->capture_default_str()
      ->check(make_range_validator(0.0, 86400.0));
}

const CommandRegistration kClusterRegistration(80, add_cluster_commands);

}  // namespace
}  // namespace halograph
