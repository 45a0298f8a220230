#include "checkpoint/checkpoint_directory.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "checkpoint/manifest.h"
#include "checkpoint/piece_reader.h"
#include "checkpoint/piece_writer.h"

namespace halograph {
namespace {

constexpr std::string_view kArchiveEntryPrefix = "step-";

// Returns the newest manifest in `directory`.
std::optional<StoredCheckpoint> read_checkpoint_directory(FileSystem& file_system,
                                                          const std::filesystem::path& directory) {
  std::optional<StoredCheckpoint> newest;
  for (const proto::Piece& piece : list_piece_files(file_system, directory)) {
    if (piece.name() == kManifestPieceName) {
      proto::Manifest manifest = parse_manifest(read_piece_payload(file_system, directory, piece),
                                                (directory / get_piece_file_name(piece)).native());
      if (!newest || is_newer_manifest(manifest, newest->manifest)) {
        newest = {directory, std::move(manifest)};
      }
    }
  }
  return newest;
}

// Returns nothing if `path` is neither one job's archive nor an archive directory.
std::optional<std::filesystem::path> find_latest_archive_entry(FileSystem& file_system,
                                                               const std::filesystem::path& path) {
  if (const auto entries = list_archive_entries(file_system, path); !entries.empty()) {
    if (const std::string& highest = *std::ranges::max_element(entries); highest != entries.back()) {
      spdlog::warn("using {} of the latest generation; to continue from the highest step, name {}",
                   entries.back(), (path / highest).native());
    }
    return path / entries.back();
  }
  const std::vector<std::string> job_ids = list_job_archives(file_system, path);
  if (job_ids.size() > 1) {
    throw_error(ErrorCode::kInvalidArgument, "{} holds the archives of {} jobs; name one subdirectory: {}",
                path.native(), job_ids.size(), fmt::join(job_ids, ", "));
  }
  return job_ids.empty() ? std::nullopt : find_latest_archive_entry(file_system, path / job_ids.front());
}

// `path` may also be the job's archive, or the directory of that, which then may have a later checkpoint.
std::optional<StoredCheckpoint> read_run_directory(FileSystem& file_system,
                                                   const std::filesystem::path& path) {
  std::optional<StoredCheckpoint> exported =
      read_checkpoint_directory(file_system, path / kExportedCheckpointName);
  if (!exported) {
    return std::nullopt;
  }
  const proto::Manifest& manifest = exported->manifest;
  const std::string exported_name = get_archive_entry_name(manifest.step(), manifest.generation());
  for (const std::filesystem::path& archive : {path, path / manifest.job_id()}) {
    const std::vector<std::string> entries = list_archive_entries(file_system, archive);
    if (!entries.empty() && is_older_archive_entry(exported_name, entries.back())) {
      std::optional<StoredCheckpoint> archived =
          read_checkpoint_directory(file_system, archive / entries.back());
      if (archived && archived->manifest.job_id() == manifest.job_id()) {
        return archived;
      }
    }
  }
  return exported;
}

// No step needs a history piece, so a damaged one must not make the backup useless.
void drop_damaged_history(FileSystem& file_system, StoredCheckpoint& checkpoint) {
  auto& pieces = *checkpoint.manifest.mutable_pieces();
  for (auto piece = pieces.begin(); piece != pieces.end();) {
    if (!is_history_piece(*piece) || is_piece_file_intact(file_system, checkpoint.directory, *piece)) {
      ++piece;
      continue;
    }
    spdlog::warn("{} is missing or damaged; the job's history will lack its steps",
                 (checkpoint.directory / get_piece_file_name(*piece)).native());
    piece = pieces.erase(piece);
  }
}

// A history piece that the cluster had lost may have been copied from an earlier backup of the job.
void add_unlisted_history(FileSystem& file_system, StoredCheckpoint& checkpoint) {
  proto::Manifest& manifest = checkpoint.manifest;
  for (const proto::Piece& piece : list_piece_files(file_system, checkpoint.directory)) {
    if (is_history_piece(piece) && may_belong_to_step(piece, manifest.step()) &&
        piece.generation() <= manifest.generation() && find_piece(manifest, piece.name()) == nullptr) {
      *manifest.add_pieces() = piece;
    }
  }
}

void verify_piece_sizes(FileSystem& file_system, const StoredCheckpoint& checkpoint) {
  for (const proto::Piece& piece : checkpoint.manifest.pieces()) {
    verify_file_size(file_system, checkpoint.directory / get_piece_file_name(piece), piece,
                     "copy the checkpoint again");
  }
}

}  // namespace

void write_checkpoint_manifest(FileSystem& file_system, const std::filesystem::path& directory,
                               proto::Manifest manifest, uint64_t writer_id) {
  for (proto::Piece& piece : *manifest.mutable_pieces()) {
    piece.clear_replicas();
  }
  const EncodedPiece encoded = encode_manifest(manifest);
  PieceWriter(file_system, directory, encoded.piece, writer_id).write_encoded_piece(encoded);
}

StoredCheckpoint locate_stored_checkpoint(FileSystem& file_system, const std::filesystem::path& path) {
  std::optional<StoredCheckpoint> checkpoint = read_checkpoint_directory(file_system, path);
  if (!checkpoint) {
    checkpoint = read_run_directory(file_system, path);
  }
  if (const auto entry = checkpoint ? std::nullopt : find_latest_archive_entry(file_system, path)) {
    checkpoint = read_checkpoint_directory(file_system, *entry);
  }
  if (!checkpoint) {
    throw_error(
        ErrorCode::kNotFound,
        "{} holds no checkpoint; expected the output of `export --checkpoint` or of --archive-directory",
        path.native());
  }
  add_unlisted_history(file_system, *checkpoint);
  drop_damaged_history(file_system, *checkpoint);
  return *checkpoint;
}

StoredCheckpoint find_stored_checkpoint(FileSystem& file_system, const std::filesystem::path& path) {
  StoredCheckpoint checkpoint = locate_stored_checkpoint(file_system, path);
  verify_piece_sizes(file_system, checkpoint);
  return checkpoint;
}

std::string get_archive_entry_name(Step step, Generation generation) {
  return fmt::format("{}{:010}-generation-{:06}", kArchiveEntryPrefix, step, generation);
}

bool is_older_archive_entry(std::string_view left, std::string_view right) {
  const auto get_order = [](std::string_view name) {
    return std::pair(name.substr(name.rfind('-') + 1), name);
  };
  return get_order(left) < get_order(right);
}

std::vector<std::string> list_job_archives(FileSystem& file_system, const std::filesystem::path& directory) {
  std::vector<std::string> names = file_system.list_directory(directory);
  std::erase_if(names, [&](const std::string& name) {
    try {
      return list_archive_entries(file_system, directory / name).empty();
    } catch (const Error&) {
      if (name.starts_with("job-")) {
        throw;
      }
      return true;
    }
  });
  return names;
}

std::vector<std::string> list_archive_entries(FileSystem& file_system,
                                              const std::filesystem::path& directory) {
  std::vector<std::string> names = file_system.list_directory(directory);
  std::erase_if(names, [](const std::string& name) {
    return !name.starts_with(kArchiveEntryPrefix) || name.size() != get_archive_entry_name(0, 0).size();
  });
  std::ranges::sort(names, is_older_archive_entry);
  return names;
}

}  // namespace halograph
