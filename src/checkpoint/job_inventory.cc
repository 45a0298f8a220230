#include "checkpoint/job_inventory.h"

#include "checkpoint/manifest.h"
#include "checkpoint/retention.h"

namespace halograph {
namespace {

// The generation in this piece's name is the highest that the worker has started. Its payload is empty.
constexpr std::string_view kGenerationPieceName = "generation";

EncodedPiece encode_generation(Generation generation) {
  return encode_piece(kGenerationPieceName, 0, generation, {});
}

bool is_metadata(const proto::Piece& piece) {
  return piece.name() == kManifestPieceName || piece.name() == kGenerationPieceName;
}

}  // namespace

void JobInventory::add_piece(const proto::Piece& piece) {
  files_.insert_or_assign(get_piece_file_name(piece), piece);
}

bool JobInventory::has_piece(const proto::Piece& piece) const {
  const auto file = files_.find(get_piece_file_name(piece));
  return file != files_.end() && file->second.byte_count() == piece.byte_count();
}

std::vector<std::string> JobInventory::remove_pieces(
    const std::function<bool(const proto::Piece&)>& is_selected) {
  std::vector<std::string> file_names;
  std::erase_if(files_, [&](const auto& file) {
    const bool is_removed = is_selected(file.second);
    if (is_removed) {
      file_names.push_back(file.first);
    }
    return is_removed;
  });
  return file_names;
}

bool JobInventory::raise_manifest(const proto::Manifest& manifest) {
  if (manifest_.value && !is_newer_manifest(manifest, *manifest_.value)) {
    return false;
  }
  if (files_.contains(manifest_.file_name)) {
    previous_manifest_ = manifest_;
  }
  manifest_ = {std::make_shared<const proto::Manifest>(manifest),
               get_piece_file_name(encode_manifest(manifest).piece)};
  return true;
}

bool JobInventory::raise_generation(Generation generation) {
  if (generation <= generation_) {
    return false;
  }
  generation_ = generation;
  generation_file_name_ = get_piece_file_name(encode_generation(generation).piece);
  return true;
}

void JobInventory::raise_generation_to_piece(const proto::Piece& piece) {
  if (piece.name() == kGenerationPieceName) {
    raise_generation(piece.generation());
  }
}

std::vector<EncodedPiece> JobInventory::encode_missing_metadata() const {
  std::vector<EncodedPiece> missing_pieces;
  if (manifest_.value && !files_.contains(manifest_.file_name)) {
    missing_pieces.push_back(encode_manifest(*manifest_.value));
  }
  if (generation_ > 0 && !files_.contains(generation_file_name_)) {
    missing_pieces.push_back(encode_generation(generation_));
  }
  return missing_pieces;
}

bool JobInventory::is_superseded_metadata(const proto::Piece& piece) const {
  const std::string& successor =
      piece.name() == kManifestPieceName ? manifest_.file_name : generation_file_name_;
  return is_metadata(piece) && files_.contains(successor) && get_piece_file_name(piece) != successor;
}

bool JobInventory::is_released_by(const proto::Piece& piece, const proto::Retention& retention) const {
  return (!manifest_.value || manifest_.value->step() <= retention.saved_step()) && !is_metadata(piece) &&
         is_deletable(piece, retention);
}

proto::StoredJob JobInventory::describe_job(const std::string& job_id) const {
  proto::StoredJob stored_job;
  stored_job.set_job_id(job_id);
  stored_job.set_highest_generation(generation_);
  stored_job.set_manifest_step(-1);
  if (const ManifestFile& file = files_.contains(manifest_.file_name) ? manifest_ : previous_manifest_;
      files_.contains(file.file_name)) {
    stored_job.set_manifest_step(file.value->step());
    stored_job.set_manifest_generation(file.value->generation());
    stored_job.set_manifest_revision(file.value->revision());
  }
  for (const auto& [file_name, piece] : files_) {
    if (!is_metadata(piece)) {
      *stored_job.add_pieces() = piece;
    }
  }
  return stored_job;
}

}  // namespace halograph
