#include "coordinator/api/planning_task.h"

#include "coordinator/api/archive_admission.h"
#include "coordinator/api/job_admission.h"
#include "coordinator/leader/layout_planner.h"
#include "dataset/byte_source.h"

namespace halograph {

void read_dataset(const CoordinatorEnvironment& environment, std::string& location, DatasetOptions options,
                  DatasetTasks::Controls& controls, const std::function<void(const Dataset&)>& use_dataset) {
  options.read_block_count = &controls.read_block_count;
  options.is_cancelled = &controls.is_cancelled;
  controls.has_read_timeout = is_http_url(location);
  controls.is_opening_dataset = true;
  try {
    location = resolve_allowed_location("dataset", location, options.roots);
    const std::unique_ptr<Dataset> dataset = environment.open_dataset(location, options);
    dataset->verify_file_sizes();
    controls.is_opening_dataset = false;
    controls.wait_for_turn();
    try {
      use_dataset(*dataset);
    } catch (const Error& error) {
      // Only an error that the other coordinators' probe would also find may cause a failover.
      if (is_dataset_read_error(error)) {
        controls.is_opening_dataset = true;
        verify_planning_files(*dataset);
        controls.is_opening_dataset = false;
      }
      throw;
    }
  } catch (const Error& error) {
    ErrorCode code = error.get_code();
    if (code != ErrorCode::kConflict && code != ErrorCode::kPermissionDenied &&
        code != ErrorCode::kInternal) {
      code = ErrorCode::kInvalidArgument;
    }
    if (controls.is_opening_dataset) {
      throw UnreadableDatasetError(code, error.what());
    }
    throw Error(code, error.what());
  }
}

std::string mark_archive(const CoordinatorEnvironment& environment, std::string& directory,
                         const std::vector<std::string>& roots, DatasetTasks::Controls& controls) {
  ++controls.read_block_count;  // Restarts the inactivity timeout.
  controls.has_read_timeout = false;
  return directory.empty() ? "" : admit_archive_directory(environment, directory, roots);
}

std::any run_planning_task(ApiCall& call, const std::string& location, const std::string& expected_checksum,
                           const std::string& archive_directory,
                           std::function<std::any(DatasetTasks::Controls&)> compute_result) {
  try {
    return call.run_dataset_task(
        "dataset " + location +
            (archive_directory.empty() ? "" : " and archive_directory " + archive_directory),
        std::move(compute_result));
  } catch (const UnreadableDatasetError& error) {
    const std::string message = fmt::format("{} (on {})", error.what(), call.get_options().name);
    if (call.get_environment().can_others_read_dataset(location, expected_checksum)) {
      call.hand_over_request(message);
    }
    throw Error(error.get_code(), message);
  } catch (const UnmountedArchiveError& error) {
    call.hand_over_request(fmt::format("{} (on {})", error.what(), call.get_options().name));
  }
}

}  // namespace halograph
