// The file of submit --sweep.
#include <nlohmann/json.hpp>

#include "cli/arguments/submission_flags.h"
#include "common/cluster_config.h"
#include "common/sweep.h"

namespace halograph {

void SubmissionFlags::add_settings(nlohmann::json settings) {
  if (const auto workers = settings.find("workers"); workers != settings.end()) {
    if (worker_count_ != 0) {
      throw_error(ErrorCode::kInvalidArgument, "workers is also set by --workers; remove one of them");
    }
    if (!workers->is_number_integer() || *workers < 1 || *workers > kMaxWorkerCount) {
      throw_error(ErrorCode::kInvalidArgument, "workers is {}, expected an integer from 1 to {}",
                  workers->dump(), kMaxWorkerCount);
    }
    worker_count_ = *workers;
    settings.erase(workers);
  }
  job_flags_.add_settings(std::move(settings));
}

std::vector<Submission> SubmissionFlags::read_sweep(const std::filesystem::path& path,
                                                    const std::string& dataset_location) const {
  nlohmann::json settings = read_toml_settings(path, /*is_sweep=*/true);
  nlohmann::json lists;
  for (const auto& [name, value] : settings.items()) {
    if (value.is_array()) {
      lists[name] = value;
    }
  }
  // The copies must not read --config again, because it may be a pipe.
  job_flags_.read_scheduling_settings();
  std::vector<Submission> submissions;
  for (const nlohmann::json& combination : list_combinations(lists)) {
    settings.update(combination);
    try {
      SubmissionFlags flags = *this;
      flags.name_ = format_combination_name(name_, combination);
      flags.add_settings(settings);
      flags.attach_dataset(submissions.emplace_back(flags.read_submission()), dataset_location);
    } catch (const Error& error) {
      throw_error(error.get_code(), "{}, with {}: {}", path.native(),
                  format_combination_name("", combination), error.what());
    }
  }
  return submissions;
}

}  // namespace halograph
