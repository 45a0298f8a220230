#include "checkpoint/archive_writer.h"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "checkpoint/archive_marker.h"
#include "checkpoint/cache_segments.h"
#include "checkpoint/checkpoint_directory.h"
#include "checkpoint/piece_reader.h"

namespace halograph {
namespace {

constexpr std::string_view kPartialPrefix = ".partial-";
constexpr std::string_view kObsoletePrefix = ".obsolete-";

std::string get_partial_name(std::string_view entry_name) {
  return fmt::format("{}{}", kPartialPrefix, entry_name);
}

Step parse_entry_step(std::string_view entry_name) {
  Step step = 0;
  std::from_chars(entry_name.begin() + entry_name.find('-') + 1, entry_name.end(), step);
  return step;
}

bool lists_all_pieces(const proto::Manifest& manifest, uint32_t block_count, CheckpointKind kind,
                      bool has_node_embeddings) {
  size_t expected_count = 1 +
                          size_t{block_count} * (static_cast<size_t>(kind) + (has_node_embeddings ? 1 : 0)) +
                          std::ranges::count_if(manifest.pieces(), is_history_piece);
  for (BlockId block = 0; block < block_count && kind != CheckpointKind::kModelOnly; ++block) {
    const size_t segment_count = find_cache_pieces(manifest, block).size();
    if (segment_count == 0) {
      return false;
    }
    expected_count += segment_count - 1;
  }
  return std::cmp_equal(manifest.pieces_size(), expected_count);
}

}  // namespace

ArchiveWriter::ArchiveWriter(FileSystem& file_system, const std::filesystem::path& archive_directory,
                             proto::Manifest job_manifest, PartitionId partition, int64_t keep_count,
                             std::string marker_id)
    : file_system_(file_system),
      directory_(archive_directory / job_manifest.job_id()),
      job_manifest_(std::move(job_manifest)),
      partition_(partition),
      keep_count_(std::max<int64_t>(keep_count, 1)),
      marker_id_(std::move(marker_id)) {}

void ArchiveWriter::require_marker() const {
  require_archive_marker(file_system_, directory_.parent_path(), marker_id_);
}

std::filesystem::path ArchiveWriter::get_partial_directory(Step step) const {
  return directory_ / get_partial_name(get_archive_entry_name(step, job_manifest_.generation()));
}

void ArchiveWriter::add_piece(Step step, const proto::Piece& piece,
                              const std::function<void(PieceWriter&)>& write_contents) {
  try {
    write_piece(step, piece, write_contents);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kResourceExhausted) {
      delete_abandoned_entries(step, /*spared_count=*/0);
    }
    throw;
  }
}

void ArchiveWriter::write_piece(Step step, const proto::Piece& piece,
                                const std::function<void(PieceWriter&)>& write_contents) {
  const std::filesystem::path directory = get_partial_directory(step);
  const std::string file_name = get_piece_file_name(piece);
  if (file_system_.get_file_size(directory / file_name) == piece.byte_count()) {
    return;
  }
  if (durable_step_ != step || file_system_.list_directory(directory).empty()) {
    // A slower partition may still complete the previous checkpoint.
    delete_abandoned_entries(step, /*spared_count=*/1);
    create_durable_directory(file_system_, directory);
    durable_step_ = step;
  }
  // The manifest's commit syncs the directory, and with it the link.
  if (is_history_piece(piece) && link_archived_piece(piece, directory)) {
    return;
  }
  PieceWriter writer(file_system_, directory, piece, partition_);
  write_contents(writer);
  try {
    writer.commit_file();
  } catch (const Error& error) {
    // The piece completed the directory, and another partition synced and renamed it before this one's sync.
    if (!is_caused_by_publication(error, step)) {
      throw;
    }
  }
}

bool ArchiveWriter::is_caused_by_publication(const Error& error, Step step) const {
  return error.get_code() == ErrorCode::kNotFound && is_published(step);
}

bool ArchiveWriter::link_archived_piece(const proto::Piece& piece, const std::filesystem::path& directory) {
  const std::vector<std::string> names = list_archive_entries(file_system_, directory_);
  const std::string file_name = get_piece_file_name(piece);
  return !names.empty() && is_piece_file_intact(file_system_, directory_ / names.back(), piece) &&
         file_system_.link_file(directory_ / names.back() / file_name, directory / file_name);
}

bool ArchiveWriter::is_published(Step step) const {
  return !file_system_.list_directory(directory_ / get_archive_entry_name(step, job_manifest_.generation()))
              .empty();
}

void ArchiveWriter::require_published_piece(Step step, const proto::Piece& piece) const {
  const std::filesystem::path directory =
      directory_ / get_archive_entry_name(step, job_manifest_.generation());
  if (!file_system_.get_file_size(directory / get_piece_file_name(piece))) {
    throw_error(ErrorCode::kConflict,
                "{} lacks this checkpoint's piece {}; if another run of the job wrote it, move it away",
                directory.native(), piece.name());
  }
}

bool ArchiveWriter::sync_published_checkpoint(Step step) {
  if (!is_published(step)) {
    return false;
  }
  file_system_.sync_directory(directory_);
  return true;
}

std::optional<proto::Manifest> ArchiveWriter::make_manifest(Step step, CheckpointKind kind) const {
  const std::filesystem::path directory = get_partial_directory(step);
  const proto::PartitionMap& map = job_manifest_.partition_map();
  const uint32_t block_count = std::max<uint32_t>(map.partition_count(), map.block_partitions_size());
  // Spares the size lookups, which would be quadratic in the partition count.
  proto::Manifest listing;
  for (const std::string& file_name : file_system_.list_directory(directory)) {
    if (const auto piece = parse_piece_file_name(file_name); piece && piece->name() != kManifestPieceName) {
      *listing.add_pieces() = *piece;
    }
  }
  const nlohmann::json config =
      nlohmann::json::parse(job_manifest_.config_json(), nullptr, /*allow_exceptions=*/false);
  const bool has_node_embeddings = config.is_object() && config.value("node_embeddings", 0) > 0;
  if (!lists_all_pieces(listing, block_count, kind, has_node_embeddings)) {
    return std::nullopt;
  }
  proto::Manifest manifest = job_manifest_;
  manifest.set_step(step);
  manifest.set_is_final(kind == CheckpointKind::kFinal);
  for (proto::Piece& piece : list_piece_files(file_system_, directory)) {
    if (piece.name() != kManifestPieceName) {
      *manifest.add_pieces() = std::move(piece);
    }
  }
  return lists_all_pieces(manifest, block_count, kind, has_node_embeddings) ? std::optional(manifest)
                                                                            : std::nullopt;
}

bool ArchiveWriter::publish_if_complete(Step step, CheckpointKind kind, Step saved_step) {
  const std::optional<proto::Manifest> manifest = make_manifest(step, kind);
  if (!manifest) {
    return false;
  }
  const std::string name = get_archive_entry_name(step, job_manifest_.generation());
  try {
    write_checkpoint_manifest(file_system_, get_partial_directory(step), *manifest, partition_);
    file_system_.rename_path(get_partial_directory(step), directory_ / name);
  } catch (const Error& error) {
    // Another partition found the directory complete at the same time and renamed it first.
    if (!is_caused_by_publication(error, step)) {
      throw;
    }
    remove_temporary_files(file_system_, directory_ / name);
    return false;
  }
  file_system_.sync_directory(directory_);
  delete_old_entries(step, saved_step);
  return true;
}

void ArchiveWriter::delete_abandoned_entries(Step step, size_t spared_count) {
  const std::string own_name = get_partial_directory(step).filename();
  std::vector<std::string> names;
  for (const std::string& name : file_system_.list_directory(directory_)) {
    if (name.starts_with(kPartialPrefix) && is_older_archive_entry(name, own_name)) {
      names.push_back(name);
    } else if (name.starts_with(kObsoletePrefix) && spared_count == 0) {
      remove_directory(directory_ / name);  // Its deletion may have been interrupted.
    }
  }
  std::ranges::sort(names, is_older_archive_entry);
  for (size_t index = 0; index + spared_count < names.size(); ++index) {
    delete_entry(names[index]);
  }
}

bool ArchiveWriter::is_entry_ahead(const std::string& name, Step step) const {
  if (parse_entry_step(name) != step) {
    return parse_entry_step(name) > step;
  }
  return std::ranges::any_of(
      file_system_.list_directory(directory_ / name),
      [](const std::string& file_name) { return file_name.starts_with(get_results_piece_name(0)); });
}

// A restored cluster may have forgotten a later step or generation, of which the archive has the only copy.
void ArchiveWriter::delete_superseded_entries(Step step, Step saved_step) {
  std::vector<std::string> names = list_archive_entries(file_system_, directory_);
  std::erase_if(names, [&](const std::string& name) {
    return !is_older_archive_entry(name, get_archive_entry_name(0, job_manifest_.generation() + 1));
  });
  const auto delete_unless_furthest = [&](const std::string& name) {
    if (!is_entry_ahead(name, step) || parse_entry_step(name) < parse_entry_step(std::ranges::max(names))) {
      delete_entry(name);
    }
  };
  std::vector<std::string> saved_names;
  for (const std::string& name : names) {
    if (parse_entry_step(name) <= saved_step) {
      saved_names.push_back(name);
    } else if (is_older_archive_entry(name, get_archive_entry_name(0, job_manifest_.generation()))) {
      delete_unless_furthest(name);
    }
  }
  for (size_t index = 0; index + keep_count_ < saved_names.size(); ++index) {
    delete_unless_furthest(saved_names[index]);
  }
}

void ArchiveWriter::delete_old_entries(Step published_step, Step saved_step) {
  delete_superseded_entries(published_step, saved_step);
  delete_abandoned_entries(published_step + 1, /*spared_count=*/0);
}

void ArchiveWriter::reclaim_space(Step step, Step saved_step) {
  if (std::ranges::any_of(list_archive_entries(file_system_, directory_),
                          [&](const std::string& name) { return parse_entry_step(name) <= saved_step; })) {
    delete_superseded_entries(step, saved_step);
    delete_abandoned_entries(step, /*spared_count=*/0);
  }
}

// The rename comes first, so that an entry is neither visible nor published while its files disappear. Of the
// partitions that try at once, only one succeeds at it.
void ArchiveWriter::delete_entry(const std::string& name) {
  const std::filesystem::path hidden_path =
      directory_ / fmt::format("{}{}-{}", kObsoletePrefix, partition_, name);
  remove_directory(hidden_path);
  try {
    file_system_.rename_path(directory_ / name, hidden_path);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) {
      throw;
    }
    return;
  }
  file_system_.sync_directory(directory_);
  remove_directory(hidden_path);
}

// Each operation has its own timeout, and a checkpoint may have hundreds of gigabytes.
void ArchiveWriter::remove_directory(const std::filesystem::path& directory) {
  for (const std::string& name : file_system_.list_directory(directory)) {
    file_system_.remove_path(directory / name);
  }
  file_system_.remove_path(directory);
}

}  // namespace halograph
