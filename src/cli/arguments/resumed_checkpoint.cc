#include "cli/arguments/resumed_checkpoint.h"

#include <atomic>

#include "checkpoint/manifest.h"
#include "checkpoint/piece_reader.h"
#include "cli/client/piece_transfer.h"
#include "cli/export/staged_results.h"
#include "cli/json_files.h"
#include "cli/notice.h"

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
  // The job may have archived later steps.
  const bool is_archived = checkpoint.directory != run_directory / kExportedCheckpointName;
  if (job_id != manifest.job_id() || (is_archived ? step > manifest.step() : step != manifest.step())) {
    throw_error(
        ErrorCode::kConflict,
        "{} has the results of step {} of job {}, but the checkpoint of step {} of job {}; export again with "
        "--checkpoint, or pass --resume-from {} to continue from that checkpoint",
        run_directory.native(), step, job_id, manifest.step(), manifest.job_id(),
        checkpoint.directory.native());
  }
}

// Only the model and the node embeddings are indispensable. A generation restores either all caches or none,
// and never the results.
StoredCheckpoint drop_damaged_caches(FileSystem& file_system, StoredCheckpoint checkpoint) {
  std::vector<proto::Piece> pieces = get_restorable_pieces(checkpoint.manifest);
  for (const proto::Piece& piece : pieces) {
    if (is_parameter_piece(piece)) {
      verify_file_size(file_system, checkpoint.directory / get_piece_file_name(piece), piece,
                       "copy the checkpoint again");
    }
  }
  std::atomic<const proto::Piece*> damaged_cache = nullptr;
  transfer_pieces(pieces, "verifying", [&](const proto::Piece& piece, const ReportBytes& report_bytes) {
    if (is_cache_piece(piece) && !is_piece_file_intact(file_system, checkpoint.directory, piece)) {
      damaged_cache = &piece;
    }
    report_bytes(piece.byte_count());
  });
  if (damaged_cache != nullptr) {
    print_notice(
        "warning: {} is missing or damaged, so the job rebuilds its caches; with stale steps, its weights "
        "then differ slightly from an uninterrupted job's",
        (checkpoint.directory / get_piece_file_name(*damaged_cache)).native());
    std::erase_if(pieces, is_cache_piece);
  }
  checkpoint.manifest.mutable_pieces()->Assign(pieces.begin(), pieces.end());
  return checkpoint;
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
      StoredCheckpoint checkpoint = locate_stored_checkpoint(file_system, directory / name);
      if (get_model_checksum(checkpoint) == model_checksum) {
        return drop_damaged_caches(file_system, std::move(checkpoint));
      }
    }
  }
  StoredCheckpoint checkpoint = locate_stored_checkpoint(file_system, directory);
  if (checkpoint.directory != directory && std::filesystem::exists(directory / kExportedCheckpointName)) {
    check_matches_summary(directory, checkpoint);
  }
  return drop_damaged_caches(file_system, std::move(checkpoint));
}

}  // namespace halograph
