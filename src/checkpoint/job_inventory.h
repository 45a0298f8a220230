// What one worker stores for one job. It does no I/O.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "checkpoint/piece_file.h"
#include "control.pb.h"

namespace halograph {

// The durable piece files, and the highest manifest and generation, whose files may still be missing. Not
// thread-safe.
class JobInventory {
 public:
  void add_piece(const proto::Piece& piece);
  bool has_piece(const proto::Piece& piece) const;
  // An unreadable piece is absent for all other methods but remove_pieces and describe_job. Returns whether
  // the piece changed its state.
  bool set_readable(const proto::Piece& piece, bool is_readable);
  bool has_unreadable_piece(const proto::Piece& piece) const;
  const std::map<std::string, proto::Piece>& get_unreadable_files() const { return unreadable_files_; }
  // Returns the file names of the removed pieces.
  std::vector<std::string> remove_pieces(const std::function<bool(const proto::Piece&)>& is_selected);
  // By file name. Includes the files of manifests and generations.
  const std::map<std::string, proto::Piece>& get_files() const { return files_; }

  // Each returns false, and changes nothing, for a value that is not higher than the current one.
  bool raise_manifest(const proto::Manifest& manifest);
  bool raise_generation(Generation generation);
  // Forgets the manifest of `commit`, whose file any other manifest then supersedes. Returns whether that is
  // new.
  bool revoke_manifest(const proto::CheckpointId& commit);
  // Raises the generation if `piece` records one.
  void raise_generation_to_piece(const proto::Piece& piece);

  // Null without a manifest.
  const proto::Manifest* get_manifest() const { return manifest_.value.get(); }
  Generation get_generation() const { return generation_; }

  // The files that the highest manifest and generation still lack.
  std::vector<EncodedPiece> encode_missing_metadata() const;
  // Whether `piece` holds a manifest or generation whose successor is durable.
  bool is_superseded_metadata(const proto::Piece& piece) const;
  // False for every piece if the saved_step of `retention` is below the highest manifest's step, since its
  // author has then lost a commit.
  bool is_released_by(const proto::Piece& piece, const proto::Retention& retention) const;

  // Lists only a manifest that is durable.
  proto::StoredJob describe_job(const std::string& job_id) const;

 private:
  struct ManifestFile {
    std::shared_ptr<const proto::Manifest> value;
    std::string file_name;
  };

  std::map<std::string, proto::Piece> files_;
  std::map<std::string, proto::Piece> unreadable_files_;
  Generation generation_ = 0;
  std::string generation_file_name_;
  ManifestFile manifest_;
  // The latest manifest that manifest_ replaced while its file existed. Its file stays until the new one is
  // durable.
  ManifestFile previous_manifest_;
  std::set<std::pair<Step, Generation>> revoked_commits_;
};

}  // namespace halograph
