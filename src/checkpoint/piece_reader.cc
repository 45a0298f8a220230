#include "checkpoint/piece_reader.h"

#include "common/checksum.h"

namespace halograph {
namespace {

constexpr uint64_t kVerificationBlockBytes = uint64_t{256} << 10;

}  // namespace

Bytes read_piece_payload(FileSystem& file_system, const std::filesystem::path& directory,
                         const proto::Piece& piece) {
  return decode_piece(piece,
                      file_system.read_range(directory / get_piece_file_name(piece), 0, piece.byte_count()));
}

std::vector<proto::Piece> list_piece_files(FileSystem& file_system, const std::filesystem::path& directory) {
  std::vector<proto::Piece> pieces;
  for (const std::string& file_name : file_system.list_directory(directory)) {
    std::optional<proto::Piece> piece = parse_piece_file_name(file_name);
    if (const auto byte_count = piece ? file_system.get_file_size(directory / file_name) : std::nullopt) {
      piece->set_byte_count(*byte_count);
      pieces.push_back(std::move(*piece));
    }
  }
  return pieces;
}

void verify_file_checksum(FileSystem& file_system, const std::filesystem::path& path,
                          const proto::Piece& piece,
                          const std::function<void(uint64_t, uint64_t)>& finish_block) {
  ChecksumStream checksum;
  for (uint64_t offset = 0; offset < piece.byte_count(); offset += kVerificationBlockBytes) {
    const uint64_t block_size = std::min(kVerificationBlockBytes, piece.byte_count() - offset);
    checksum.add_bytes(file_system.read_range(path, offset, block_size));
    finish_block(offset, block_size);
  }
  if (checksum.get_checksum() != piece.checksum()) {
    throw_error(ErrorCode::kCorruption, "{} has checksum {}", path.native(), checksum.get_checksum());
  }
}

void verify_file_size(FileSystem& file_system, const std::filesystem::path& path, const proto::Piece& piece,
                      std::string_view remedy) {
  if (const auto byte_count = file_system.get_file_size(path); byte_count != piece.byte_count()) {
    throw_error(ErrorCode::kCorruption, "{} {}, expected {} bytes; {}", path.native(),
                byte_count ? fmt::format("has {} bytes", *byte_count) : "is missing", piece.byte_count(),
                remedy);
  }
}

bool is_piece_file_intact(FileSystem& file_system, const std::filesystem::path& directory,
                          const proto::Piece& piece) {
  const std::filesystem::path path = directory / get_piece_file_name(piece);
  try {
    verify_file_checksum(file_system, path, piece, [](uint64_t /*offset*/, uint64_t /*byte_count*/) {});
    return file_system.get_file_size(path) == piece.byte_count();
  } catch (const Error&) {
    return false;
  }
}

}  // namespace halograph
