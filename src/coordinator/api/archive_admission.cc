#include "coordinator/api/archive_admission.h"

#include <unistd.h>

#include <algorithm>

#include "checkpoint/archive_marker.h"
#include "checkpoint/checkpoint_directory.h"
#include "checkpoint/confined_file_system.h"
#include "common/local_path.h"
#include "coordinator/api/job_admission.h"

namespace halograph {
namespace {

std::string generate_marker_id(Runtime& runtime) {
  return fmt::format("{:016x}", runtime.generate_random_number());
}

std::string create_shared_marker(const CoordinatorEnvironment& environment, const std::string& directory,
                                 const std::vector<std::string>& roots) {
  std::string marker_id = generate_marker_id(environment.runtime);
  try {
    create_archive_marker(*make_confined_file_system(roots), directory, marker_id);
  } catch (const Error& error) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "archive_directory '{}' is not a directory that the cluster's account (user ID {}) can write to: {}",
        directory, ::getuid(), error.what());
  }
  const std::vector<bool> answers = environment.probe_archive({directory, marker_id});
  if (!answers.empty() && std::ranges::count(answers, true) == 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "no other coordinator sees a new file in archive_directory '{}', expected a file system that "
                "all machines share",
                directory);
  }
  return marker_id;
}

}  // namespace

std::string admit_archive_directory(const CoordinatorEnvironment& environment, std::string& directory,
                                    const std::vector<std::string>& roots) {
  require_local_path("archive_directory", directory);
  directory = resolve_allowed_location("archive_directory", directory, roots);
  try {
    return create_shared_marker(environment, directory, roots);
  } catch (const Error& error) {
    // If the others share the directory, one finds the marker that another has just created.
    const ArchiveProbe probe{directory, generate_marker_id(environment.runtime), /*creates_marker=*/true};
    if (std::ranges::count(environment.probe_archive(probe), true) > 0) {
      throw UnmountedArchiveError(error.get_code(), error.what());
    }
    throw;
  }
}

bool answer_archive_probe(const ArchiveProbe& probe, const std::vector<std::string>& roots) {
  const std::unique_ptr<FileSystem> file_system = make_confined_file_system(roots);
  const bool has_marker = has_archive_marker(*file_system, probe.directory, probe.marker_id);
  if (!has_marker && probe.creates_marker) {
    create_archive_marker(*file_system, probe.directory, probe.marker_id);
  }
  return has_marker;
}

bool is_checkpoint_archived(const std::string& directory, const proto::Manifest& manifest,
                            const std::vector<std::string>& roots) {
  const std::filesystem::path entry = std::filesystem::path(directory) / manifest.job_id() /
                                      get_archive_entry_name(manifest.step(), manifest.generation());
  try {
    find_stored_checkpoint(*make_confined_file_system(roots), entry);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace halograph
