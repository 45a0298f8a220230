// Identifies an archive directory across machines. A path alone does not: where the shared file system is not
// mounted, the same path is a local directory. So a submission creates an empty file with a unique name, the
// marker, and only a directory that has it is the job's archive. See journal/archive-marker.md.
#pragma once

#include "checkpoint/file_system.h"

namespace halograph {

// Also creates `directory`. Both are durable afterwards.
void create_archive_marker(FileSystem& file_system, const std::filesystem::path& directory,
                           std::string_view marker_id);

bool has_archive_marker(FileSystem& file_system, const std::filesystem::path& directory,
                        std::string_view marker_id);

// Throws kConflict if the marker is absent. Jobs of release 0.3.0 or earlier have an empty `marker_id`, which
// every directory satisfies.
void require_archive_marker(FileSystem& file_system, const std::filesystem::path& directory,
                            std::string_view marker_id);

}  // namespace halograph
