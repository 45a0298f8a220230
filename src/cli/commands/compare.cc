// compare: runs a job and its synchronous reference on the same graph and seeds.
#include <array>
#include <cmath>
#include <numeric>

#include "cli/arguments/common_flags.h"
#include "cli/arguments/job_environment.h"
#include "cli/arguments/submission_flags.h"
#include "cli/client/job_progress.h"
#include "cli/client/temporary_job.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/commands.h"
#include "cli/export/job_report.h"
#include "cli/interruption.h"
#include "cli/json_files.h"
#include "cli/notice.h"
#include "cli/progress_bar.h"
#include "cli/table.h"
#include "common/byte_count.h"
#include "model/metrics.h"
#include "training/trainer.h"

namespace halograph {
namespace {

struct CompareFlags {
  GraphInput input;
  JobFlags job;
  int worker_count = 0;
  int seed_count = 1;
  std::filesystem::path output_directory;
  bool prints_json = false;
  ClientOptions client;
};

constexpr std::string_view kJob = "job";
constexpr std::string_view kSynchronous = "synchronous";
constexpr std::array kVariants = {kJob, kSynchronous};

JobConfig make_variant_config(JobConfig config, std::string_view variant) {
  if (variant != kJob) {
    config.staleness = 0;
    config.precision = "fp32";
  }
  return config;
}

std::filesystem::path get_run_directory(const CompareFlags& flags, std::string_view variant, int64_t seed) {
  return flags.output_directory / fmt::format("{}-seed-{}", variant, seed);
}

// Returns one row of the report.
nlohmann::json run_variant(JobEnvironment& environment, const std::string& dataset_checksum,
                           const CompareFlags& flags, std::string_view variant, const JobConfig& config) {
  ApiClient& client = environment.get_client();
  Submission submission = {.dataset_location = environment.get_dataset_location(),
                           .dataset_checksum = dataset_checksum,
                           .worker_count = flags.worker_count,
                           .name = fmt::format("compare: {}, seed {}", variant, config.seed),
                           .config = config,
                           .scheduling = flags.job.read_scheduling_settings()};
  attach_captured_weights(flags.job, submission);
  TemporaryJob job(client, submission);
  const std::string& job_id = job.get_job_id();
  print_notice("Running {} as variant {} with seed {}", job_id, variant, config.seed);
  wait_for_job(client, job_id);
  const nlohmann::json summary =
      flags.output_directory.empty()
          ? make_summary(download_saved_job(client, job_id))
          : export_job(client, job_id, {.output_directory = get_run_directory(flags, variant, config.seed)});
  job.delete_job();
  const std::string metric = summary.at("selection_metric");
  return {{"variant", variant},
          {"seed", config.seed},
          {metric, summary.value(metric, nlohmann::json())},
          {"steps", summary.at("steps")},
          {"fresh_step_count", summary.at("fresh_step_count")},
          {"job_seconds", summary.at("job_seconds")},
          {"boundary_bytes", summary.at("bytes_sent").at("boundary")},
          {"total_bytes", summary.at("bytes_sent").at("total")}};
}

// By seed.
std::vector<double> list_values(const nlohmann::json& runs, std::string_view variant,
                                const std::string& key) {
  std::vector<double> values;
  for (const nlohmann::json& run : runs) {
    if (run.at("variant") == variant) {
      // An undefined metric, such as the ROC-AUC of a single class, is null.
      values.push_back(run.at(key).is_number() ? run.at(key).get<double>() : std::nan(""));
    }
  }
  return values;
}

double compute_mean(const std::vector<double>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
}

// By seed. A positive gap means that the job is worse than its reference.
std::vector<double> list_gaps(const nlohmann::json& runs, const SelectionMetric& metric) {
  std::vector<double> gaps = list_values(runs, kSynchronous, metric.key);
  std::ranges::transform(gaps, list_values(runs, kJob, metric.key), gaps.begin(),
                         [&](double reference, double job) {
                           return metric.is_higher_better ? reference - job : job - reference;
                         });
  return gaps;
}

nlohmann::json make_report(const nlohmann::json& runs, const SelectionMetric& metric) {
  const auto compute_ratio = [&](const std::string& key) {
    return compute_mean(list_values(runs, kSynchronous, key)) / compute_mean(list_values(runs, kJob, key));
  };
  const std::vector<double> gaps = list_gaps(runs, metric);
  return {{"metric", metric.key},
          {"job", compute_mean(list_values(runs, kJob, metric.key))},
          {"synchronous", compute_mean(list_values(runs, kSynchronous, metric.key))},
          {"gap", compute_mean(gaps)},
          {"worst_gap", std::ranges::max(gaps)},
          // Released keys, which repeat the previous three.
          {"guarded_synchronous", compute_mean(list_values(runs, kSynchronous, metric.key))},
          {"guarded_gap", compute_mean(gaps)},
          {"worst_guarded_gap", std::ranges::max(gaps)},
          {"speedup", compute_ratio("job_seconds")},
          {"boundary_bytes_reduction", compute_ratio("boundary_bytes")},
          {"total_bytes_reduction", compute_ratio("total_bytes")},
          {"runs", runs}};
}

std::string describe_gap(double gap, const SelectionMetric& metric) {
  // The metrics for which higher is better are shares from 0 to 1.
  const std::string amount = metric.is_higher_better ? fmt::format("{:.2f} points", 100 * std::abs(gap))
                                                     : fmt::format("{:.4g}", std::abs(gap));
  return fmt::format("{} {}", amount, gap > 0 ? "worse" : "better");
}

void print_report(nlohmann::json report, const SelectionMetric& metric, int seed_count) {
  for (nlohmann::json& run : report.at("runs")) {
    for (const char* key : {"boundary_bytes", "total_bytes"}) {
      run[key] = format_byte_count(run.at(key));
    }
  }
  print_table(report.at("runs"), {"variant", "seed", metric.key, "steps", "fresh_step_count", "job_seconds",
                                  "boundary_bytes", "total_bytes"});
  fmt::print("\nThe job's {} is {} than that of synchronous training", metric.key,
             describe_gap(report.at("gap"), metric));
  if (seed_count > 1) {
    fmt::print(", and {} in the worst run", describe_gap(report.at("worst_gap"), metric));
  }
  fmt::print(".\n");
  fmt::print("Synchronous training takes {:.2f}x the time and sends {:.1f}x the bytes.\n",
             report.at("speedup").get<double>(), report.at("total_bytes_reduction").get<double>());
  if (seed_count == 1) {
    fmt::print("This is one seed. On a small graph, seeds differ by points; pass --seeds to average.\n");
  }
}

void run_compare_command(const CompareFlags& flags) {
  JobConfig config = flags.job.read_config();
  const bool keeps_runs = !flags.output_directory.empty();
  if (keeps_runs) {
    for (int index = 0; index < flags.seed_count; ++index) {
      for (const std::string_view variant : kVariants) {
        check_path_is_unused(get_run_directory(flags, variant, config.seed + index));
      }
    }
    std::filesystem::create_directories(flags.output_directory);
  }
  defer_interruptions();
  JobEnvironment environment(flags.input, flags.input.get_prepare_options(), flags.client, flags.worker_count,
                             keeps_runs ? flags.output_directory : std::filesystem::temp_directory_path());
  const DatasetInfo dataset = open_dataset(environment.get_dataset_location())->get_info();
  if (dataset.validation_count == 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "the graph has no validation nodes, so there is nothing to compare");
  }
  nlohmann::json runs = nlohmann::json::array();
  for (int index = 0; index < flags.seed_count; ++index, ++config.seed) {
    for (const std::string_view variant : kVariants) {
      runs.push_back(
          run_variant(environment, dataset.checksum, flags, variant, make_variant_config(config, variant)));
    }
  }
  const SelectionMetric metric = get_selection_metric(make_model_spec(config, dataset));
  const nlohmann::json report = make_report(runs, metric);
  if (keeps_runs) {
    write_json_file(flags.output_directory / "comparison.json", report);
  }
  if (flags.prints_json) {
    fmt::print("{}", format_json(report));
  } else {
    print_report(report, metric, flags.seed_count);
  }
}

void add_compare_command(CLI::App& app) {
  const auto flags = std::make_shared<CompareFlags>();
  CLI::App* command =
      app.add_subcommand("compare", "Measure a job's accuracy, time and bytes against synchronous training")
          ->callback([flags] { run_compare_command(*flags); });
  add_workers_flag(*command, flags->worker_count)->required();
  command
      ->add_option("--seeds", flags->seed_count,
                   "Average over this many seeds, from --seed on; small graphs need about 10")
      ->capture_default_str()
      ->check(make_range_validator(1, 1000));
  command->add_option("--output", flags->output_directory, "Keep the results of every run in this directory")
      ->type_name("DIR");
  command->add_flag("--json", flags->prints_json, "Print JSON");
  flags->job.add_to_command(*command);
  flags->input.add_to_command(*command);
  add_optional_cluster_flags(*command, flags->client);
}

const CommandRegistration kCompareRegistration(44, add_compare_command);

}  // namespace
}  // namespace halograph
