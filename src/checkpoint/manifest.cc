#include "checkpoint/manifest.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace halograph {
namespace {

void validate_pieces(const proto::Manifest& manifest) {
  std::set<std::string_view> names;
  for (const proto::Piece& piece : manifest.pieces()) {
    validate_piece(piece);
    if (!may_belong_to_step(piece, manifest.step())) {
      throw_error(ErrorCode::kCorruption, "piece {} has step={}, expected the manifest's step={}",
                  piece.name(), piece.step(), manifest.step());
    }
    if (!names.insert(piece.name()).second) {
      throw_error(ErrorCode::kCorruption, "piece {} is listed twice", piece.name());
    }
  }
  if (!names.contains(kModelPieceName)) {
    throw_error(ErrorCode::kCorruption, "piece {} is missing", kModelPieceName);
  }
}

void validate_partition_map(const proto::PartitionMap& map) {
  for (const PartitionId partition : map.shard_partitions()) {
    if (partition >= map.partition_count()) {
      throw_error(ErrorCode::kCorruption, "a shard has partition={}, expected less than partition_count={}",
                  partition, map.partition_count());
    }
  }
  if (map.block_partitions().empty() && map.shard_blocks().empty()) {
    return;
  }
  const std::set<PartitionId> partitions(map.block_partitions().begin(), map.block_partitions().end());
  const auto is_in_partition = [&](BlockId block, PartitionId partition) {
    return std::cmp_less(block, map.block_partitions_size()) &&
           map.block_partitions(static_cast<int>(block)) == partition;
  };
  if (partitions.empty() || partitions.size() != map.partition_count() ||
      *partitions.rbegin() >= map.partition_count() ||
      !std::ranges::equal(map.shard_blocks(), map.shard_partitions(), is_in_partition)) {
    throw_error(ErrorCode::kCorruption,
                "shard_blocks and block_partitions do not give the shard_partitions of partition_count={}",
                map.partition_count());
  }
}

}  // namespace

EncodedPiece encode_manifest(const proto::Manifest& manifest) {
  return encode_piece(kManifestPieceName, manifest.step(), manifest.generation(),
                      manifest.SerializeAsString());
}

proto::Manifest parse_stored_manifest(ByteView payload, std::string_view subject) {
  proto::Manifest manifest;
  if (!manifest.ParseFromString(Bytes(payload))) {
    throw_error(ErrorCode::kCorruption, "{} is not a serialized manifest", subject);
  }
  validate_stored_manifest(manifest, subject);
  return manifest;
}

proto::Manifest parse_manifest(ByteView payload, std::string_view subject) {
  proto::Manifest manifest = parse_stored_manifest(payload, subject);
  validate_manifest(manifest, subject);
  return manifest;
}

bool is_record_manifest(const proto::Manifest& manifest) {
  return manifest.step() == 0 && manifest.generation() == 0 && manifest.pieces().empty();
}

void validate_stored_manifest(const proto::Manifest& manifest, std::string_view subject) {
  if (!is_record_manifest(manifest)) {
    validate_manifest(manifest, subject);
  }
}

void validate_manifest(const proto::Manifest& manifest, std::string_view subject) {
  try {
    validate_pieces(manifest);
    validate_partition_map(manifest.partition_map());
  } catch (const Error& error) {
    throw_error(ErrorCode::kCorruption, "{} is an invalid manifest: {}", subject, error.what());
  }
}

bool is_newer_manifest(const proto::Manifest& left, const proto::Manifest& right) {
  const auto get_order = [](const proto::Manifest& manifest) {
    return std::tuple(manifest.step(), manifest.generation(), manifest.revision(), manifest.is_final());
  };
  return get_order(left) > get_order(right);
}

bool may_belong_to_step(const proto::Piece& piece, Step step) {
  return is_history_piece(piece) ? piece.step() <= step : piece.step() == step;
}

std::vector<proto::Piece> list_history_pieces(
    const google::protobuf::RepeatedPtrField<proto::Piece>& pieces) {
  std::vector<proto::Piece> history_pieces;
  for (const proto::Piece& piece : pieces) {
    if (is_history_piece(piece)) {
      history_pieces.emplace_back(piece).clear_replicas();
    }
  }
  std::ranges::sort(history_pieces, {}, &proto::Piece::step);
  return history_pieces;
}

bool contains_piece(const proto::Manifest& manifest, const proto::Piece& piece) {
  const proto::Piece* listed_piece = find_piece(manifest, piece.name());
  return listed_piece != nullptr && is_same_piece(*listed_piece, piece);
}

const proto::Piece* find_piece(const proto::Manifest& manifest, std::string_view name) {
  const auto piece = std::ranges::find(manifest.pieces(), name, &proto::Piece::name);
  return piece == manifest.pieces().end() ? nullptr : &*piece;
}

}  // namespace halograph
