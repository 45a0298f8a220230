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

bool contains_file(const std::map<std::string, proto::Piece>& files, const proto::Piece& piece) {
  const auto file = files.find(get_piece_file_name(piece));
  return file != files.end() && file->second.byte_count() == piece.byte_count();
}

// 0 unless release 0.3.0 or an earlier one wrote the manifest.
uint64_t get_submission_sequence_number(const proto::Manifest& manifest) {
  Bytes unknown_fields;
  proto::Manifest::GetReflection()->GetUnknownFields(manifest).SerializeToString(&unknown_fields);
  proto::EarlierManifest earlier_manifest;
  return earlier_manifest.ParseFromString(unknown_fields)
             ? earlier_manifest.job_record().submission_sequence_number()
             : 0;
}

}  // namespace

void JobInventory::add_piece(const proto::Piece& piece) {
  const std::string file_name = get_piece_file_name(piece);
  unreadable_files_.erase(file_name);
  files_.insert_or_assign(file_name, piece);
}

bool JobInventory::has_piece(const proto::Piece& piece) const { return contains_file(files_, piece); }

bool JobInventory::set_readable(const proto::Piece& piece, bool is_readable) {
  auto file = (is_readable ? unreadable_files_ : files_).extract(get_piece_file_name(piece));
  return (is_readable ? files_ : unreadable_files_).insert(std::move(file)).inserted;
}

bool JobInventory::has_unreadable_piece(const proto::Piece& piece) const {
  return contains_file(unreadable_files_, piece);
}

std::vector<std::string> JobInventory::remove_pieces(
    const std::function<bool(const proto::Piece&)>& is_selected) {
  std::vector<std::string> file_names;
  const auto select_file = [&](const auto& file) {
    const bool is_removed = is_selected(file.second);
    if (is_removed) {
      file_names.push_back(file.first);
    }
    return is_removed;
  };
  std::erase_if(files_, select_file);
  std::erase_if(unreadable_files_, select_file);
  return file_names;
}

bool JobInventory::raise_manifest(const proto::Manifest& manifest) {
  if ((manifest_.value && !is_newer_manifest(manifest, *manifest_.value)) ||
      revoked_commits_.contains({manifest.step(), manifest.generation()})) {
    return false;
  }
  if (files_.contains(manifest_.file_name)) {
    previous_manifest_ = manifest_;
  }
  manifest_ = {std::make_shared<const proto::Manifest>(manifest),
               get_piece_file_name(encode_manifest(manifest).piece)};
  return true;
}

bool JobInventory::revoke_manifest(const proto::CheckpointId& commit) {
  const auto is_revoked = [&](const auto& file) {
    return file.step() == commit.step() && file.generation() == commit.generation();
  };
  if (previous_manifest_.value && is_revoked(*previous_manifest_.value)) {
    previous_manifest_ = {};
  }
  if (manifest_.value && is_revoked(*manifest_.value)) {
    manifest_ = std::exchange(previous_manifest_, {});
  }
  return revoked_commits_.emplace(commit.step(), commit.generation()).second;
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
  if (piece.name() == kManifestPieceName && revoked_commits_.contains({piece.step(), piece.generation()})) {
    return !manifest_.value || files_.contains(successor);
  }
  // A manifest that was unreadable at the worker's start may be later than the loaded one.
  if (manifest_.value && piece.step() > manifest_.value->step()) {
    return false;
  }
  return is_metadata(piece) && files_.contains(successor) && get_piece_file_name(piece) != successor;
}

bool JobInventory::is_released_by(const proto::Piece& piece, const proto::Retention& retention) const {
  return (!manifest_.value || is_record_manifest(*manifest_.value) ||
          manifest_.value->step() <= retention.saved_step()) &&
         !is_metadata(piece) && is_deletable(piece, retention);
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
    stored_job.set_submission_sequence_number(get_submission_sequence_number(*file.value));
  }
  for (const auto& [file_name, piece] : files_) {
    if (!is_metadata(piece)) {
      *stored_job.add_pieces() = piece;
    }
  }
  for (const auto& [file_name, piece] : unreadable_files_) {
    if (!is_metadata(piece)) {
      *stored_job.add_unreadable_pieces() = piece;
    }
  }
  return stored_job;
}

}  // namespace halograph
