#include "checkpoint/piece_writer.h"

#include <spdlog/spdlog.h>

namespace halograph {
namespace {

constexpr std::string_view kTemporaryFileSuffix = ".tmp";
// A block stays in the processor's cache between the checksum and the write.
constexpr size_t kBlockBytes = size_t{256} << 10;

}  // namespace

PieceWriter::PieceWriter(FileSystem& file_system, const std::filesystem::path& directory, proto::Piece piece,
                         uint64_t writer_id)
    : file_system_(file_system),
      piece_(std::move(piece)),
      path_(directory / get_piece_file_name(piece_)),
      temporary_path_(fmt::format("{}.{:x}{}", path_.native(), writer_id, kTemporaryFileSuffix)),
      file_(file_system.create_file(temporary_path_)) {}

PieceWriter::~PieceWriter() {
  if (!file_) {
    return;
  }
  try {
    file_system_.remove_path(temporary_path_);
  } catch (...) {
    spdlog::debug("cannot remove {}", temporary_path_.native());
  }
}

void PieceWriter::append_bytes(ByteView bytes) {
  if (bytes.size() > piece_.byte_count() - written_byte_count_) {
    throw_error(ErrorCode::kCorruption, "write {}: {} bytes at offset {} exceed byte_count={}",
                path_.native(), bytes.size(), written_byte_count_, piece_.byte_count());
  }
  for (size_t offset = 0; offset < bytes.size(); offset += kBlockBytes) {
    const ByteView block = bytes.substr(offset, kBlockBytes);
    checksum_.add_bytes(block);
    file_->append_bytes(block);
  }
  written_byte_count_ += bytes.size();
}

void PieceWriter::commit_file() {
  if (written_byte_count_ != piece_.byte_count() || checksum_.get_checksum() != piece_.checksum()) {
    throw_error(ErrorCode::kCorruption, "write {}: received {} bytes with checksum {}, expected {} bytes",
                path_.native(), written_byte_count_, checksum_.get_checksum(), piece_.byte_count());
  }
  file_->sync_to_disk();
  file_system_.rename_path(temporary_path_, path_);
  file_.reset();
  file_system_.sync_directory(path_.parent_path());
}

void PieceWriter::write_encoded_piece(const EncodedPiece& encoded) {
  append_bytes(encoded.header);
  append_bytes(encoded.payload);
  commit_file();
}

void remove_temporary_files(FileSystem& file_system, const std::filesystem::path& directory) {
  for (const std::string& file_name : file_system.list_directory(directory)) {
    if (file_name.ends_with(kTemporaryFileSuffix) && file_name.find(".piece.") != std::string::npos) {
      file_system.remove_path(directory / file_name);
    }
  }
}

}  // namespace halograph
