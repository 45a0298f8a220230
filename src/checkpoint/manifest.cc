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
    if (piece.step() != manifest.step()) {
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
}

}  // namespace

EncodedPiece encode_manifest(const proto::Manifest& manifest) {
  return encode_piece(kManifestPieceName, manifest.step(), manifest.generation(),
                      manifest.SerializeAsString());
}

proto::Manifest parse_manifest(ByteView payload, std::string_view subject) {
  proto::Manifest manifest;
  if (!manifest.ParseFromString(Bytes(payload))) {
    throw_error(ErrorCode::kCorruption, "{} is not a serialized manifest", subject);
  }
  validate_manifest(manifest, subject);
  return manifest;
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
    return std::tuple(manifest.step(), manifest.generation(), manifest.is_final(), manifest.revision());
  };
  return get_order(left) > get_order(right);
}

const proto::Piece* find_piece(const proto::Manifest& manifest, std::string_view name) {
  const auto piece = std::ranges::find(manifest.pieces(), name, &proto::Piece::name);
  return piece == manifest.pieces().end() ? nullptr : &*piece;
}

}  // namespace halograph
