#include "cli/arguments/common_flags.h"

#include <charconv>

namespace halograph {

CLI::Validator make_range_validator(double minimum, double maximum) {
  const auto validate = [=](const std::string& text) -> std::string {
    double number = 0;
    const char* end = text.data() + text.size();
    const auto result = std::from_chars(text.data(), end, number);
    if (result.ec == std::errc() && result.ptr == end && number >= minimum && number <= maximum) {
      return "";
    }
    return fmt::format("the value is '{}', expected a number from {} to {}", text, minimum, maximum);
  };
  return {validate, ""};
}

void add_client_flags(CLI::App& command, ClientOptions& options) {
  constexpr const char* kGroup = "Connection";
  command.add_option("--cluster", options.cluster_file, "The cluster.json of the cluster")
      ->type_name("FILE")
      ->envname("HALOGRAPH_CLUSTER")
      ->group(kGroup);
  command.add_option("--token-file", options.token_file, "Your token, instead of the one in cluster.json")
      ->type_name("FILE")
      ->envname("HALOGRAPH_TOKEN_FILE")
      ->group(kGroup);
  command
      .add_option("--retry-timeout", options.retry_timeout_seconds,
                  "Seconds to keep trying while no coordinator can answer")
      ->type_name("SECONDS")
      ->capture_default_str()
      ->check(make_range_validator(0, 1e7))
      ->group(kGroup);
}

CLI::Option* add_workers_flag(CLI::App& command, int& worker_count) {
  return command.add_option("--workers", worker_count, "Number of workers; each owns one partition")
      ->check(make_range_validator(1, kMaxWorkerCount));
}

void add_output_flags(CLI::App& command, ExportOptions& options) {
  command.add_option("--output", options.output_directory, "The directory for the results")
      ->type_name("RUN_DIR")
      ->required();
  command.add_flag("--checkpoint", options.has_checkpoint,
                   "Also write RUN_DIR/checkpoint, from which --resume-from continues on any cluster");
  command.add_flag("--overwrite", options.overwrites, "Replace another job's results in RUN_DIR");
}

void add_result_flags(CLI::App& command, ResultSelection& selection) {
  command
      .add_option(
          "--model", selection.model,
          "The model that the job returns, usually its last, or the one with the best validation metric")
      ->type_name("final|best")
      ->capture_default_str()
      ->check(CLI::IsMember({"final", "best"}).description(""));
  command.add_flag("--scores", selection.has_scores, "Also write scores.npy, the output layer of every node");
  command.add_flag("--embeddings", selection.has_embeddings,
                   "Also write embeddings.npy, the last hidden layer of every node");
}

void add_job_argument(CLI::App& command, std::string& job_id) {
  command.add_option("JOB", job_id, "The job ID that submit printed")->type_name("")->required();
}

}  // namespace halograph
