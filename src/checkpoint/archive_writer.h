// Copies a job's checkpoints to its archive_directory, which all of its workers share.
//
// Each partition writes its own pieces to a hidden directory. Whichever finds that directory complete adds
// the manifest and renames it, so a checkpoint is complete or absent, and no leader takes part.
#pragma once

#include <functional>

#include "checkpoint/piece_writer.h"

namespace halograph {

// The value is the lowest number of pieces that each partition adds to the model and its history.
enum class CheckpointKind : uint8_t {
  kModelOnly = 0,
  kWithCaches = 1,
  kFinal = 2,  // with caches and results
};

class ArchiveWriter {
 public:
  // `job_manifest` has the fields that all checkpoints of the generation share. `file_system` must outlive
  // the writer.
  ArchiveWriter(FileSystem& file_system, const std::filesystem::path& archive_directory,
                proto::Manifest job_manifest, PartitionId partition, int64_t keep_count,
                std::string marker_id = "");

  // Throws kConflict unless archive_directory is, at this moment, the directory that the submission marked.
  void require_marker() const;

  // Adds `piece` to the checkpoint of `step`, unless an earlier attempt did. A history piece that the archive
  // has intact is linked. Otherwise `write_contents` must append the whole file. The history pieces must
  // precede the model, whose presence then shows that they are complete. Abandoned checkpoints are deleted
  // first, so that they cannot fill the file system.
  void add_piece(Step step, const proto::Piece& piece,
                 const std::function<void(PieceWriter&)>& write_contents);

  // Call it after this partition's last piece of `step`. If all partitions have written theirs, publishes the
  // checkpoint, calls delete_old_entries and returns true.
  bool publish_if_complete(Step step, CheckpointKind kind, Step saved_step = INT64_MAX);

  // Of the checkpoints up to `saved_step`, deletes all but the latest keep_count, so that one that is never
  // saved replaces none of them. Also deletes the unsaved ones of earlier generations. Spares later
  // generations, and the highest step if it is ahead of `published_step`.
  void delete_old_entries(Step published_step, Step saved_step);

  // Frees space for the checkpoint of `step` with delete_old_entries, which a crashed publisher may have
  // omitted. Deletes nothing unless a checkpoint up to `saved_step` remains.
  void reclaim_space(Step step, Step saved_step);

  bool is_published(Step step) const;

  // Throws kConflict unless the published checkpoint of `step` has `piece`.
  void require_published_piece(Step step, const proto::Piece& piece) const;

  // Whether the checkpoint is published, with a name that this call has made durable.
  bool sync_published_checkpoint(Step step);

 private:
  bool is_caused_by_publication(const Error& error, Step step) const;
  std::filesystem::path get_partial_directory(Step step) const;
  bool link_archived_piece(const proto::Piece& piece, const std::filesystem::path& directory);
  // Returns nothing while a piece is missing.
  std::optional<proto::Manifest> make_manifest(Step step, CheckpointKind kind) const;
  void write_piece(Step step, const proto::Piece& piece,
                   const std::function<void(PieceWriter&)>& write_contents);
  // Deletes the incomplete checkpoints that precede `step`, except the latest `spared_count`.
  void delete_abandoned_entries(Step step, size_t spared_count);
  // Whether the entry has a higher step than `step`, or the results of that step.
  bool is_entry_ahead(const std::string& name, Step step) const;
  void delete_superseded_entries(Step step, Step saved_step);
  void delete_entry(const std::string& name);
  void remove_directory(const std::filesystem::path& directory);

  FileSystem& file_system_;
  std::filesystem::path directory_;
  proto::Manifest job_manifest_;
  PartitionId partition_;
  size_t keep_count_;
  std::string marker_id_;
  Step durable_step_ = -1;  // whose partial directory has a durable name
};

}  // namespace halograph
