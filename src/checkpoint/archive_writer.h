// Copies a job's checkpoints to its archive_directory, which all of its workers share.
//
// Each partition writes its own pieces to a hidden directory. Whichever finds that directory complete adds
// the manifest and renames it, so a checkpoint is complete or absent, and no leader takes part.
#pragma once

#include "checkpoint/piece_writer.h"

namespace halograph {

class ArchiveWriter {
 public:
  // `job_manifest` has the fields that all checkpoints of the generation share. `file_system` must outlive
  // the writer.
  ArchiveWriter(FileSystem& file_system, const std::filesystem::path& archive_directory,
                proto::Manifest job_manifest, PartitionId partition, int64_t keep_count);

  void write_piece(const EncodedPiece& encoded);

  // Call it after this partition's last piece of `step`. If all partitions have written theirs, publishes the
  // checkpoint and deletes all but the latest keep_count.
  void publish_if_complete(Step step, bool is_final);

 private:
  std::filesystem::path get_partial_directory(Step step) const;
  // Returns nothing while a piece is missing.
  std::optional<proto::Manifest> make_manifest(Step step, bool is_final) const;
  void delete_old_entries(const std::string& published_name);

  FileSystem& file_system_;
  std::filesystem::path directory_;
  proto::Manifest job_manifest_;
  PartitionId partition_;
  size_t keep_count_;
};

}  // namespace halograph
