// Reading a dataset for a request, outside the control thread.
#pragma once

#include "coordinator/api/api_call.h"
#include "dataset/dataset.h"

namespace halograph {

// Resolves `location`. A dataset that cannot be read is the request's fault, whatever the cause, so no error
// has a code that clients retry.
void read_dataset(const CoordinatorEnvironment& environment, std::string& location, DatasetOptions options,
                  DatasetTasks::Controls& controls, const std::function<void(const Dataset&)>& use_dataset);

// Resolves `directory` and returns the ID of its marker, or an empty one if the job has no archive.
std::string mark_archive(const CoordinatorEnvironment& environment, std::string& directory,
                         const std::vector<std::string>& roots, DatasetTasks::Controls& controls);

// As ApiCall::run_dataset_task, for a task that calls read_dataset and marks an archive. The leader resigns
// if only it lacks either location.
std::any run_planning_task(ApiCall& call, const std::string& location, const std::string& expected_checksum,
                           const std::string& archive_directory,
                           std::function<std::any(DatasetTasks::Controls&)> compute_result);

}  // namespace halograph
