#include "cli/arguments/job_environment.h"

#include "cli/arguments/common_flags.h"
#include "cli/exit_status.h"

namespace halograph {

JobEnvironment::JobEnvironment(const GraphInput& input, const PrepareOptions& prepare_options,
                               ClientOptions client_options, int worker_count,
                               const std::filesystem::path& scratch_parent)
    : scratch_directory_(scratch_parent) {
  if (!client_options.cluster_file.empty()) {
    if (!input.is_prepared() || input.replaces_pairs()) {
      throw CommandExit(
          kExitUsage,
          "--cluster requires a dataset that its workers can read; run `halograph prepare` first");
    }
    client_.emplace(std::move(client_options));
  }
  dataset_location_ = input.make_dataset(scratch_directory_.get_path() / "dataset", prepare_options);
  if (!client_) {
    temporary_cluster_.emplace(scratch_directory_.get_path() / "cluster", worker_count, dataset_location_);
  }
}

void add_optional_cluster_flags(CLI::App& command, ClientOptions& options) {
  add_client_flags(command, options);
  command.get_option("--cluster")->envname("")->description("Run on this cluster instead of a temporary one");
}

}  // namespace halograph
