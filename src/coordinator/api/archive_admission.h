// Determines the directory that a job's archive_directory means. The functions access shared storage, so they
// may block without a bound.
#pragma once

#include "common/error.h"
#include "coordinator/interfaces/coordinator_environment.h"

namespace halograph {

// The other coordinators share an archive directory that this one lacks.
class UnmountedArchiveError : public Error {
 public:
  using Error::Error;
};

// Resolves `directory`, creates a marker in it and returns the marker's ID. Throws kPermissionDenied outside
// `roots`, and kInvalidArgument unless this coordinator can write the marker and, if any other answers, one
// of them sees it.
std::string admit_archive_directory(const CoordinatorEnvironment& environment, std::string& directory,
                                    const std::vector<std::string>& roots);

// This coordinator's answer to CoordinatorEnvironment::probe_archive.
bool answer_archive_probe(const ArchiveProbe& probe, const std::vector<std::string>& roots);

// Whether the archive in `directory` has the checkpoint of `manifest`.
bool is_checkpoint_archived(const std::string& directory, const proto::Manifest& manifest,
                            const std::vector<std::string>& roots);

}  // namespace halograph
