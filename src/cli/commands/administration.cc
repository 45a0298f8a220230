// workers, drain, remove-machine, bootstrap and user.
#include "cli/cluster/cluster_directory.h"
#include "cli/commands/client_command.h"
#include "cli/json_files.h"
#include "cli/notice.h"
#include "cli/progress_bar.h"
#include "cli/table.h"
#include "common/byte_count.h"
#include "coordinator/bootstrap_marker.h"

namespace halograph {
namespace {

constexpr const char* kMachineHelp = "The machine, as `halograph workers` lists it";
constexpr Duration kDrainPollInterval = std::chrono::milliseconds(200);

struct AdministrationFlags {
  std::string name;
  bool prints_json = false;
  bool undoes_drain = false;
  bool is_administrator = false;
  std::optional<bool> allows_high_priority;
  std::filesystem::path output_directory;
};

// Coordinators that are installed from the directory of `cluster init` later must not begin a second history.
void record_completed_bootstrap(const ApiClient& client) {
  remove_bootstrap_marker(client.get_cluster_config().credentials_directory);
}

void list_workers(ApiClient& client, const AdministrationFlags& flags) {
  nlohmann::json reply = client.get_json("/v1/workers");
  if (std::ranges::any_of(reply.at("workers"), [](const nlohmann::json& worker) {
        return worker.value("holds_metadata", false);
      })) {
    record_completed_bootstrap(client);
  }
  if (flags.prints_json) {
    fmt::print("{}", format_json(reply));
    return;
  }
  for (nlohmann::json& worker : reply.at("workers")) {
    worker["memory"] = format_byte_count(worker.at("memory_bytes"));
    const nlohmann::json free_bytes = worker.at("free_disk_bytes");
    worker["free_disk"] = free_bytes.is_null() ? free_bytes : nlohmann::json(format_byte_count(free_bytes));
  }
  print_table(reply.at("workers"), {"name", "machine", "rack", "address", "state", "job_id", "partition",
                                    "core_count", "memory", "free_disk"});
  if (reply.at("is_simulated")) {
    fmt::print("The machines are simulated on one host.\n");
  }
}

void drain_machine(ApiClient& client, const AdministrationFlags& flags) {
  const std::string path = fmt::format("/v1/machines/{}/drain", encode_url_component(flags.name));
  if (flags.undoes_drain) {
    client.send_json("DELETE", path);
    return;
  }
  nlohmann::json previous_reason;
  for (nlohmann::json reply = client.send_json("POST", path); !reply.at("is_drained");
       // Coordinators up to release 0.4.0 have no GET route, and no is_draining.
       reply = reply.contains("is_draining") ? client.get_json(path) : client.send_json("POST", path)) {
    if (!reply.value("is_draining", true)) {
      throw_error(ErrorCode::kConflict, "another request has undone the drain of machine {}", flags.name);
    }
    if (reply.at("reason") != previous_reason) {
      previous_reason = reply.at("reason");
      print_notice("waiting: {}", format_cell(previous_reason));
    }
    get_system_runtime().sleep_for(kDrainPollInterval);
  }
  fmt::print("Machine {} is drained: no job and no saved checkpoint depends on it.\n", flags.name);
}

void remove_machine(ApiClient& client, const AdministrationFlags& flags) {
  client.send_json("DELETE", "/v1/machines/" + encode_url_component(flags.name));
}

void bootstrap_cluster(ApiClient& client, const AdministrationFlags& /*flags*/) {
  client.send_json("POST", "/v1/bootstrap");
  record_completed_bootstrap(client);
}

// Holds all that a client needs and none of the nodes' credentials.
void write_client_files(const ClusterConfig& cluster, const std::string& token,
                        const std::filesystem::path& directory) {
  nlohmann::json config = {{"coordinator_urls", cluster.coordinator_urls},
                           {"token_file", kTokenFileName},
                           {"is_simulated", cluster.is_simulated}};
  write_file_atomically(directory / kTokenFileName, token, kSecretFileMode);
  if (!cluster.ca_file.empty()) {
    config["ca_file"] = "ca.pem";
    write_file_atomically(directory / "ca.pem", read_file(cluster.ca_file));
  }
  write_json_file(directory / kClusterFileName, config);
}

void add_user(ApiClient& client, const AdministrationFlags& flags) {
  if (!flags.output_directory.empty()) {
    check_path_is_unused(flags.output_directory / kClusterFileName);
    check_path_is_unused(flags.output_directory / kTokenFileName);
    std::filesystem::create_directories(flags.output_directory);
    // The request revokes the earlier token, so an unwritable or full directory must fail before it.
    const TemporaryDirectory probe_directory(flags.output_directory);
    write_client_files(client.get_cluster_config(), "placeholder", probe_directory.get_path());
  }
  nlohmann::json body = {{"name", flags.name}, {"is_administrator", flags.is_administrator}};
  if (flags.allows_high_priority) {
    body["may_use_high_priority"] = *flags.allows_high_priority;
  }
  // Coordinators ignore their copies of the marker if their credentials are read-only.
  if (has_bootstrap_marker(client.get_cluster_config().credentials_directory)) {
    client.send_json("POST", "/v1/bootstrap", {{"only_if_new", true}});
    record_completed_bootstrap(client);
  }
  const std::string token = client.send_json("POST", "/v1/users", body).at("token");
  if (flags.output_directory.empty()) {
    fmt::print("{}\n", token);
    return;
  }
  write_client_files(client.get_cluster_config(), token, flags.output_directory);
  fmt::print("Give the directory {} to {}, who passes its {} as --cluster.\n",
             flags.output_directory.native(), flags.name, kClusterFileName);
}

void list_users(ApiClient& client, const AdministrationFlags& flags) {
  const nlohmann::json reply = client.get_json("/v1/users");
  if (flags.prints_json) {
    fmt::print("{}", format_json(reply));
    return;
  }
  print_table(reply.at("users"), {"name", "is_administrator", "may_use_high_priority"});
}

void update_user(ApiClient& client, const AdministrationFlags& flags) {
  client.send_json("POST", fmt::format("/v1/users/{}/update", encode_url_component(flags.name)),
                   {{"may_use_high_priority", flags.allows_high_priority.value()}});
}

void remove_user(ApiClient& client, const AdministrationFlags& flags) {
  client.send_json("DELETE", "/v1/users/" + encode_url_component(flags.name));
}

void add_administration_commands(CLI::App& app) {
  const auto flags = std::make_shared<AdministrationFlags>();
  const auto add_name = [&](CLI::App* command, const char* name, const char* description) {
    command->add_option(name, flags->name, description)->type_name("")->required();
  };

  add_client_command(app, "workers", "List the workers of a cluster", flags, list_workers)
      ->add_flag("--json", flags->prints_json, "Print JSON");

  CLI::App* drain =
      add_client_command(app, "drain", "Move all work and replicas off a machine, and wait until it can stop",
                         flags, drain_machine);
  add_name(drain, "MACHINE", kMachineHelp);
  drain->add_flag("--undo", flags->undoes_drain, "Let the machine take work again");

  add_name(
      add_client_command(app, "remove-machine", "Tell the cluster that a stopped machine will not return",
                         flags, remove_machine),
      "MACHINE", kMachineHelp);

  add_client_command(app, "bootstrap",
                     "Let a cluster that has lost all its directories begin without jobs and users", flags,
                     bootstrap_cluster);

  CLI::App* user = app.add_subcommand("user", "Add, update, list and remove users and their tokens");
  const auto add_priority_flag = [&](CLI::App* command) {
    return command->add_flag_function(
        "--allow-high-priority", [flags](int64_t count) { flags->allows_high_priority = count > 0; },
        "Whether the user may give jobs --priority high, which preempts other users' jobs: on or off");
  };
  user->require_subcommand(1);
  CLI::App* add = add_client_command(
      *user, "add", "Print a new token for a user; it replaces any earlier one", flags, add_user);
  add_name(add, "NAME", "The user's name");
  add->add_flag("--administrator", flags->is_administrator, "May manage users, machines and all jobs");
  add->add_option("--output", flags->output_directory,
                  "Write the token, with a cluster.json for the user, instead of printing it")
      ->type_name("DIR");
  add_priority_flag(add);
  CLI::App* update =
      add_client_command(*user, "update", "Change a user's permission; the token stays", flags, update_user);
  add_name(update, "NAME", "The user's name");
  add_priority_flag(update)->required();
  add_client_command(*user, "list", "List the users", flags, list_users)
      ->add_flag("--json", flags->prints_json, "Print JSON");
  add_name(add_client_command(*user, "remove", "Revoke a user's token; the jobs stay", flags, remove_user),
           "NAME", "The user's name");
}

const CommandRegistration kAdministrationRegistration(70, add_administration_commands);

}  // namespace
}  // namespace halograph
