// profile: where a job's time went.
#include <algorithm>

#include "cli/commands/client_command.h"
#include "cli/export/result_files.h"
#include "cli/json_files.h"
#include "cli/table.h"

namespace halograph {
namespace {

using nlohmann::json;

struct ProfileFlags {
  std::string job_or_run;
  bool prints_json = false;
  std::optional<double> network_mbit_per_second;
  ClientOptions client;
};

json read_profile(const ProfileFlags& flags) {
  const std::filesystem::path directory = flags.job_or_run;
  if (!std::filesystem::is_directory(directory) && flags.job_or_run.find('/') == std::string::npos) {
    return ApiClient(flags.client).get_json(get_job_path(flags.job_or_run, "/profile"));
  }
  const json summary = read_json_file(directory / kSummaryFileName);
  if (!summary.contains("profile")) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has no profile; expected the output of train or export of release 0.5.0 or later",
                (directory / kSummaryFileName).native());
  }
  return summary.at("profile");
}

// A phase's arithmetic and its transfers can overlap.
void add_network_limit(double mbit_per_second, json& profile) {
  double job_limit_seconds = 0;
  for (json& phase : profile.at("phases")) {
    const double network_seconds = phase.at("sent_bytes_per_worker").get<double>() * 8e-6 / mbit_per_second;
    phase["limit_seconds"] = std::max(phase.at("limit_seconds").get<double>(), network_seconds);
    job_limit_seconds += phase.at("limit_seconds").get<double>();
  }
  profile["limit_seconds"] = job_limit_seconds;
  profile["network_mbit_per_second"] = mbit_per_second;
}

std::string format_seconds(const json& seconds) { return fmt::format("{:.2f}", seconds.get<double>()); }

std::string format_name(const json& name) {
  std::string text = format_cell(name);
  std::ranges::replace(text, '_', ' ');
  return text;
}

void print_phases(const json& profile) {
  json rows = json::array();
  for (const json& phase : profile.at("phases")) {
    json& row = rows.emplace_back(
        json{{"phase", format_name(phase.at("phase"))},
             {"rounds", phase.at("round_count")},
             {"limit", format_seconds(phase.at("limit_seconds"))},
             {"half", format_seconds(phase.at("half_seconds"))},
             {"90%", format_seconds(phase.at("p90_seconds"))},
             {"last", format_seconds(phase.at("last_seconds"))},
             {"tail", format_seconds(phase.at("long_tail_seconds"))},
             {"mb/worker", fmt::format("{:.1f}", phase.at("sent_bytes_per_worker").get<double>() / 1e6)}});
    for (const auto& [activity, share] : phase.at("shares").items()) {
      row[activity.substr(activity.rfind('_') + 1)] = fmt::format("{:.0f}%", 100 * share.get<double>());
    }
  }
  rows.push_back({{"phase", "no phase"}, {"last", format_seconds(profile.at("no_phase_seconds"))}});
  rows.push_back({{"phase", "job"},
                  {"limit", format_seconds(profile.at("limit_seconds"))},
                  {"last", format_seconds(profile.at("job_seconds"))},
                  {"tail", format_seconds(profile.at("long_tail_seconds"))}});
  print_table(rows, {"phase", "rounds", "limit", "half", "90%", "last", "tail", "computing", "sending",
                     "disk", "rows", "workers", "host", "mb/worker"});
}

void print_notes(const json& profile) {
  fmt::print(
      "\nHALF, 90% and LAST: the seconds until that many workers had finished a round, added up. TAIL: from "
      "90% to LAST.\n"
      "Shares: of the mean worker's time up to the 90%. ROWS and WORKERS: waiting for rows, and for slower "
      "workers.\n"
      "HOST: steal time, run-queue delay, throttling and stops. No phase: the queue, outages and commits.\n");
  double multiply_add_count = 0;
  int64_t skipped_round_count = 0;
  for (const json& phase : profile.at("phases")) {
    multiply_add_count += phase.at("multiply_add_count").get<double>();
    skipped_round_count +=
        phase.at("round_count").get<int64_t>() - phase.at("measured_round_count").get<int64_t>();
  }
  fmt::print("LIMIT: {:.3g} multiply-adds at the workers' measured peak rate{}.\n", multiply_add_count,
             profile.contains("network_mbit_per_second")
                 ? fmt::format(", or a phase's bytes at {:g} Mbit/s if those take longer",
                               profile.at("network_mbit_per_second").get<double>())
                 : "; --network-mbit also counts the bytes");
  if (skipped_round_count > 0) {
    fmt::print("{} rounds reached no leader, and count like the other rounds of their phase.\n",
               skipped_round_count);
  }
  if (const double median_seconds = profile.at("step_seconds_median"); median_seconds > 0) {
    fmt::print("\nThe typical step took {:.1f} ms, and the slowest 1% at least {:.1f} ms.\n",
               1e3 * median_seconds, 1e3 * profile.at("step_seconds_p99").get<double>());
  }
}

void print_last_workers(const json& profile) {
  json rows = json::array();
  for (const json& worker : profile.at("last_workers")) {
    const double delay_seconds = worker.at("delay_seconds");
    const double reason_seconds = worker.at("reason_seconds").at(worker.at("reason").get<std::string>());
    rows.push_back(
        {{"worker", worker.at("worker")},
         {"machine", worker.at("machine")},
         {"rounds", worker.at("round_count")},
         {"delay", format_seconds(delay_seconds)},
         {"of job", fmt::format("{:.0f}%", 100 * delay_seconds / profile.at("job_seconds").get<double>())},
         {"reason", fmt::format("{} ({:.0f}%)", format_name(worker.at("reason")),
                                100 * reason_seconds / delay_seconds)}});
  }
  if (!rows.empty()) {
    fmt::print(
        "\nThe workers for which the others waited longest, with their seconds beyond the median "
        "worker's:\n");
    print_table(rows, {"worker", "machine", "rounds", "delay", "of job", "reason"});
  }
}

void print_profile(const ProfileFlags& flags) {
  json profile = read_profile(flags);
  if (flags.network_mbit_per_second) {
    add_network_limit(*flags.network_mbit_per_second, profile);
  }
  if (flags.prints_json) {
    fmt::print("{}", format_json(profile));
    return;
  }
  print_phases(profile);
  print_notes(profile);
  print_last_workers(profile);
}

void add_profile_command(CLI::App& app) {
  const auto flags = std::make_shared<ProfileFlags>();
  CLI::App* command =
      app.add_subcommand("profile", "Show where a running or finished job's time went")->callback([flags] {
        print_profile(*flags);
      });
  command
      ->add_option("JOB_OR_RUN", flags->job_or_run, "A job's ID, or the output directory of train or export")
      ->type_name("")
      ->required();
  command->add_flag("--json", flags->prints_json, "Print JSON, with the last workers of each phase");
  command
      ->add_option("--network-mbit", flags->network_mbit_per_second,
                   "Each worker's bandwidth in Mbit/s, for the limit")
      ->check(make_range_validator(0.001, 1e9));
  add_client_flags(*command, flags->client);
}

const CommandRegistration kProfileRegistration(55, add_profile_command);

}  // namespace
}  // namespace halograph
