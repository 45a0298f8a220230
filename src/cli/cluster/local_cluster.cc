#include "cli/cluster/local_cluster.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <ranges>
#include <set>

#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/ports.h"
#include "cli/cluster/resource_errors.h"
#include "cli/interruption.h"
#include "cli/json_files.h"
#include "cli/notice.h"
#include "common/directory_lock.h"
#include "common/http_client.h"
#include "coordinator/bootstrap_marker.h"
#include "coordinator/etcd/etcd_client.h"
#include "coordinator/etcd/member_process.h"

namespace halograph {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterLayout, machine_count, worker_count, coordinator_count)

namespace {

constexpr const char* kWorkerRole = "worker";
constexpr const char* kCoordinatorRole = "coordinator";
constexpr Duration kStartTimeout = std::chrono::seconds(180);
constexpr Duration kCoordinatorStopTimeout = std::chrono::seconds(10);
constexpr Duration kEtcdRequestTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(10);

std::string read_log_end(const std::filesystem::path& path) {
  const File file(path, O_RDONLY);
  const uint64_t size = file.get_size();
  std::string text(std::min<uint64_t>(size, 1000), '\0');
  file.read_at(size - text.size(), text);
  return text.size() < size ? text.substr(text.find('\n') + 1) : text;
}

// A coordinator restarts its etcd member without a limit.
bool has_etcd_failed_repeatedly(const std::filesystem::path& log_path, uint64_t offset) {
  constexpr size_t kMaxExitCount = 5;
  const std::string log = read_log_start(log_path, offset);
  std::vector<std::string> exits;
  return boost::find_all(exits, log, ") ended with ").size() >= kMaxExitCount;
}

// Returns an empty string once the coordinator at `url` has a leader with `worker_count` workers.
std::string get_unready_reason(HttpClient& client, const std::string& url, int worker_count) {
  try {
    const HttpResponse response = client.send_request({.url = url + "/v1/health"});
    const auto health = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
    const bool is_ready = response.status == 200 && health.at("worker_count") >= worker_count &&
                          !health.value("is_holder_change_pending", false);
    return is_ready ? "" : fmt::format("{}/v1/health answers {}", url, response.body);
  } catch (const Error& error) {
    return error.what();
  }
}

// Returns an empty string once every coordinator's etcd member runs and votes. A member that starts late is
// removed and joins again as a learner; until its promotion, the loss of another member ends the quorum.
std::string get_missing_voter_reason(HttpClient& client, const std::vector<CoordinatorConfig>& coordinators) {
  for (const CoordinatorConfig& coordinator : coordinators) {
    try {
      EtcdClient etcd_client(client, {get_etcd_client_url(coordinator)}, kEtcdRequestTimeout);
      const auto voter_count = std::ranges::count(etcd_client.list_members(), false, &EtcdMember::is_learner);
      if (voter_count < std::ssize(coordinators)) {
        return fmt::format("etcd has {} of {} voters", voter_count, coordinators.size());
      }
    } catch (const Error& error) {
      return fmt::format("the etcd member of {} does not vote: {}", coordinator.name, error.what());
    }
  }
  return "";
}

bool has_directory_argument(const ProcessInfo& process, std::string_view role,
                            const std::set<std::string>& directories) {
  const std::vector<std::string>& arguments = process.arguments;
  return arguments.size() > 3 && arguments[1] == role && arguments[2] == "--directory" &&
         directories.contains(arguments[3]);
}

}  // namespace

LocalCluster::LocalCluster(const std::filesystem::path& directory)
    : directory_(resolve_location(directory)), program_(std::filesystem::read_symlink("/proc/self/exe")) {
  if (std::filesystem::exists(get_cluster_file())) {
    load_cluster();
  }
}

std::filesystem::path LocalCluster::get_cluster_file() const { return directory_ / kClusterFileName; }

std::filesystem::path LocalCluster::get_log_path(const Node& node) const {
  return directory_ / "logs" / (node.name + ".log");
}

std::vector<std::string> LocalCluster::get_command(const Node& node) const {
  return {program_,    node.role,          "--directory", directory_ / node.name,
          "--cluster", get_cluster_file(), "--name",      node.name,
          "--machine", node.machine};
}

void LocalCluster::load_cluster() {
  config_ = read_cluster_config(get_cluster_file());
  const nlohmann::json contents = read_json_file(get_cluster_file());
  if (!contents.contains("layout")) {
    throw_error(ErrorCode::kConflict, "{} does not describe a local cluster from `halograph cluster up`",
                get_cluster_file().native());
  }
  set_layout(contents.at("layout").get<ClusterLayout>());
}

void LocalCluster::create_cluster(const ClusterLayout& layout) {
  set_layout(layout);
  std::filesystem::create_directories(directory_);
  std::vector<CoordinatorConfig> coordinators;
  for (const Node& node : nodes_) {
    check_path_is_unused(directory_ / node.name);
    if (node.role == kCoordinatorRole) {
      assign_ports(coordinators.emplace_back(CoordinatorConfig{node.name, "127.0.0.1"}),
                   reserve_ports(directory_));
    }
  }
  config_ = create_cluster_directory(directory_, std::move(coordinators));
  config_.dataset_roots = {"/"};
  config_.is_simulated = true;
}

void LocalCluster::set_layout(const ClusterLayout& layout) {
  layout_ = layout;
  const auto add_node = [this](const char* role, int index, int machine_index) {
    nodes_.push_back({role, fmt::format("{}-{}", role, index), fmt::format("machine-{}", machine_index)});
  };
  for (int index = 0; index < layout.coordinator_count; ++index) {
    add_node(kCoordinatorRole, index, index % layout.machine_count);
  }
  for (int index = 0; index < layout.worker_count; ++index) {
    add_node(kWorkerRole, index, index * layout.machine_count / layout.worker_count);
  }
}

// The paths are derived from the directory each time, so a stopped cluster can be moved.
void LocalCluster::write_cluster_file() const {
  nlohmann::json contents = format_cluster_config(config_);
  contents["token_file"] = directory_ / kTokenFileName;
  contents["credentials_directory"] = directory_ / config_.credentials_directory.filename();
  contents["layout"] = layout_;
  for (const Node& node : nodes_) {
    contents["processes"].push_back(
        {{"role", node.role},
         {"name", node.name},
         {"machine", node.machine},
         {"pid", node.process.pid == 0 ? nullptr : nlohmann::json(node.process.pid)},
         {"directory", directory_ / node.name},
         {"command", get_command(node)}});
  }
  save_cluster_file(directory_, contents);
}

void LocalCluster::start_cluster(const LocalClusterOptions& options) {
  const std::vector<ProcessInfo> processes = list_processes();
  for (const char* role : {kCoordinatorRole, kWorkerRole}) {
    if (const std::vector<ProcessId> ids = find_node_processes(role, processes); !ids.empty()) {
      throw_error(ErrorCode::kConflict,
                  "a {} of the cluster in {} is running as process {}; run `halograph cluster down` first",
                  role, directory_.native(), ids.front().pid);
    }
  }
  check_no_node_runs_elsewhere();
  if (nodes_.empty() && !options.layout) {
    throw_error(ErrorCode::kInvalidArgument, "{} holds no cluster; pass --machines to create one",
                directory_.native());
  }
  check_file_system_holds_cluster(directory_);
  if (nodes_.empty()) {
    create_cluster(*options.layout);
  } else if (options.layout && options.layout != layout_) {
    throw_error(ErrorCode::kConflict,
                "the cluster in {} has --machines {} --workers-per-machine {} --coordinators {}; omit these "
                "flags, or choose another directory",
                directory_.native(), layout_.machine_count, layout_.worker_count / layout_.machine_count,
                layout_.coordinator_count);
  }
  if (!options.dataset_roots.empty()) {
    config_.dataset_roots = options.dataset_roots;
  }
  config_.time_slice_seconds = options.time_slice_seconds.value_or(config_.time_slice_seconds);
  config_.failure_timeout_seconds = options.failure_timeout_seconds.value_or(config_.failure_timeout_seconds);
  lifetime_ = options.lifetime;
  max_restart_count_ = options.max_restart_count;
  if (options.may_change_ports && !are_ports_free(config_.coordinators.front())) {
    assign_ports(config_.coordinators.front(), reserve_ports(directory_));
    update_coordinator_urls(config_);
  }
  write_cluster_file();
  std::ranges::for_each(config_.coordinators, check_ports_are_free);
  std::filesystem::create_directories(directory_ / "logs");
  // Every worker starts, so none can return with an earlier history.
  const std::filesystem::path credentials_directory = directory_ / config_.credentials_directory.filename();
  create_bootstrap_marker(credentials_directory);
  try {
    for (Node& node : nodes_) {
      start_node(node);
    }
    write_cluster_file();
    wait_until_ready();
    // A single machine has no holders yet.
    if (layout_.machine_count > 1) {
      remove_bootstrap_marker(credentials_directory);
    }
  } catch (const std::exception&) {
    stop_cluster(Duration::zero());
    throw;
  }
}

void LocalCluster::start_node(Node& node) const {
  const std::filesystem::path log_path = get_log_path(node);
  node.log_offset = std::filesystem::exists(log_path) ? std::filesystem::file_size(log_path) : 0;
  node.process = start_process(get_command(node), log_path, lifetime_);
}

void LocalCluster::wait_until_ready() {
  Runtime& runtime = get_system_runtime();
  const Instant deadline = runtime.get_time() + kStartTimeout;
  const auto wait_until_no_reason = [&](const auto& get_reason) {
    for (std::string reason; !(reason = get_reason()).empty();) {
      throw_if_interrupted();
      for (const Node& node : nodes_ | std::views::take(layout_.coordinator_count)) {
        check_log_for_resource_error(get_log_path(node), node.log_offset);
      }
      restart_ended_nodes();
      // Only other coordinators could repair the member.
      const std::filesystem::path log_path = get_log_path(nodes_.front());
      const bool has_failed =
          layout_.coordinator_count == 1 && has_etcd_failed_repeatedly(log_path, nodes_.front().log_offset);
      if (has_failed || runtime.get_time() > deadline) {
        // The error quotes the log, because a temporary cluster's directory is removed.
        throw_error(
            ErrorCode::kTimeout, "the cluster is not ready after {}: {}. The end of {}:\n{}",
            has_failed ? "repeated failures of etcd" : fmt::format("{} s", convert_to_seconds(kStartTimeout)),
            reason, log_path.native(), read_log_end(log_path));
      }
      runtime.sleep_for(kPollInterval);
    }
  };
  HttpClient client;
  for (const std::string& url : config_.coordinator_urls) {
    wait_until_no_reason([&] { return get_unready_reason(client, url, layout_.worker_count); });
  }
  if (config_.coordinators.size() > 1) {
    // The file has the current credentials_directory, whereas config_ has the old one of a moved cluster.
    HttpClient member_client(make_member_client_options(read_cluster_config(get_cluster_file())));
    wait_until_no_reason([&] { return get_missing_voter_reason(member_client, config_.coordinators); });
  }
}

void LocalCluster::restart_ended_nodes() {
  for (Node& node : nodes_) {
    if (is_process_running(node.process)) {
      continue;
    }
    if (++node.restart_count > max_restart_count_) {
      check_log_for_resource_error(get_log_path(node), node.log_offset);
      throw_error(ErrorCode::kUnavailable, "{} has ended{}. The end of {}:\n{}", node.name,
                  node.restart_count > 1 ? fmt::format(" {} times", node.restart_count) : "",
                  get_log_path(node).native(), read_log_end(get_log_path(node)));
    }
    start_node(node);
    write_cluster_file();
    print_notice("warning: {} ended unexpectedly and was restarted", node.name);
  }
}

// The recorded pids are never used: they miss restarted nodes, and may have been reused. A node that has not
// taken its lock yet, or whose directory was deleted, is recognized by its arguments.
std::vector<ProcessId> LocalCluster::find_node_processes(std::string_view role,
                                                         const std::vector<ProcessInfo>& processes) const {
  std::set<std::string> directories;
  std::set<pid_t> pids;
  for (const Node& node : nodes_) {
    if (node.role == role) {
      directories.insert(directory_ / node.name);
      pids.insert(find_lock_holder(directory_ / node.name).value_or(0));
      pids.insert(is_process_running(node.process) ? node.process.pid : 0);
    }
  }
  std::vector<ProcessId> ids;
  for (const ProcessInfo& process : processes) {
    if (pids.contains(process.id.pid) || has_directory_argument(process, role, directories)) {
      ids.push_back(process.id);
    }
  }
  return ids;
}

void LocalCluster::check_no_node_runs_elsewhere() const {
  for (const Node& node : nodes_) {
    if (is_directory_locked(directory_ / node.name)) {
      throw_error(
          ErrorCode::kConflict,
          "{} of the cluster in {} is running on another host, in another container or as another user; "
          "run `halograph cluster down` there. If it has ended, delete {}/lock.claim.*",
          node.name, directory_.native(), (directory_ / node.name).native());
    }
  }
}

// Workers stop first, because only a coordinator can commit the checkpoint that they save.
void LocalCluster::stop_cluster(Duration timeout) const {
  stop_processes(find_node_processes(kWorkerRole, list_processes()), timeout);
  const std::vector<ProcessInfo> processes = list_processes();
  const std::vector<ProcessId> coordinators = find_node_processes(kCoordinatorRole, processes);
  std::vector<ProcessId> etcd_members;
  for (const ProcessInfo& process : processes) {
    if (std::ranges::count(coordinators, process.parent_pid, &ProcessId::pid) > 0) {
      etcd_members.push_back(process.id);
    }
  }
  stop_processes(coordinators, std::min(timeout, kCoordinatorStopTimeout));
  stop_processes(etcd_members, Duration::zero());
}

}  // namespace halograph
