// A checkpoint outside a cluster, as `export --checkpoint` and --archive-directory write it and as
// `submit --resume-from` reads it: a directory with one file per piece and one manifest file.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "checkpoint/file_system.h"
#include "checkpoint/piece_file.h"

namespace halograph {

// The subdirectory of a RUN_DIR that `export --checkpoint` writes.
constexpr std::string_view kExportedCheckpointName = "checkpoint";

// Completes `directory`, into which a PieceWriter has written every piece of `manifest`. The stored manifest
// lists no replicas.
void write_checkpoint_manifest(FileSystem& file_system, const std::filesystem::path& directory,
                               proto::Manifest manifest, uint64_t writer_id = 0);

struct StoredCheckpoint {
  std::filesystem::path directory;  // holds get_piece_file_name(piece) for every piece
  proto::Manifest manifest;
};

// Reads the checkpoint that `path` names: a checkpoint directory, a RUN_DIR, one job's archive (its latest
// checkpoint), or an archive directory with a single job. Its history pieces are the intact ones in its
// directory, and a damaged one causes a warning. Does not check the other pieces' files.
// Throws kNotFound, kInvalidArgument if `path` is ambiguous, or kCorruption.
StoredCheckpoint locate_stored_checkpoint(FileSystem& file_system, const std::filesystem::path& path);

// The same, but throws kCorruption unless every piece's file has the right size.
StoredCheckpoint find_stored_checkpoint(FileSystem& file_system, const std::filesystem::path& path);

// The name of a checkpoint directory in a job's archive.
std::string get_archive_entry_name(Step step, Generation generation);

// Orders such names by generation, then by step. A checkpoint that was archived but never saved may have a
// higher step than those of the generation that recovered from it.
bool is_older_archive_entry(std::string_view left, std::string_view right);

// The subdirectories that have archive entries. An unreadable one, such as lost+found, is an error only if it
// has the name of a job.
std::vector<std::string> list_job_archives(FileSystem& file_system, const std::filesystem::path& directory);

// The names of the complete checkpoints in a job's archive, oldest first.
std::vector<std::string> list_archive_entries(FileSystem& file_system,
                                              const std::filesystem::path& directory);

}  // namespace halograph
