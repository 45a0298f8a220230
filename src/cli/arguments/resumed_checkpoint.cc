#include "cli/arguments/resumed_checkpoint.h"

#include "checkpoint/manifest.h"
#include "cli/export/staged_results.h"
#include "cli/json_files.h"

namespace halograph {
namespace {

// An export without --checkpoint keeps the checkpoint of an earlier one, which may be the only backup.
void check_matches_summary(const std::filesystem::path& run_directory, const StoredCheckpoint& checkpoint) {
  const std::string job_id = find_result_files(run_directory).job_id;
  if (job_id.empty()) {
    return;
  }
  const Step step = read_json_file(run_directory / kSummaryFileName).at("steps");
  const proto::Manifest& manifest = checkpoint.manifest;
  if (job_id != manifest.job_id() || step != manifest.step()) {
    throw_error(
        ErrorCode::kConflict,
        "{} has the results of step {} of job {}, but the checkpoint of step {} of job {}; export again with "
        "--checkpoint, or pass --resume-from {} to continue from that checkpoint",
        run_directory.native(), step, job_id, manifest.step(), manifest.job_id(),
        checkpoint.directory.native());
  }
}

}  // namespace

std::string get_model_checksum(const StoredCheckpoint& checkpoint) {
  return find_piece(checkpoint.manifest, kModelPieceName)->checksum();
}

StoredCheckpoint find_checkpoint_to_resume(const std::filesystem::path& directory,
                                           const std::string& model_checksum) {
  FileSystem& file_system = get_system_file_system();
  restore_interrupted_results(directory);
  if (!model_checksum.empty()) {
    for (const std::string& name : list_job_archives(file_system, directory)) {
      StoredCheckpoint checkpoint = find_stored_checkpoint(file_system, directory / name);
      if (get_model_checksum(checkpoint) == model_checksum) {
        return checkpoint;
      }
    }
  }
  StoredCheckpoint checkpoint = find_stored_checkpoint(file_system, directory);
  if (checkpoint.directory == directory / kExportedCheckpointName) {
    check_matches_summary(directory, checkpoint);
  }
  return checkpoint;
}

}  // namespace halograph
