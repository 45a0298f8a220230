// Durable, all-or-nothing creation of one piece file.
#pragma once

#include <filesystem>
#include <memory>

#include "checkpoint/file_system.h"
#include "checkpoint/piece_file.h"
#include "common/checksum.h"

namespace halograph {

// Writes to a temporary file in `directory`, which must exist. The destructor removes it unless commit_file
// succeeded. After an exception, only the destructor is valid. `file_system` must outlive the writer.
class PieceWriter {
 public:
  // `writer_id` distinguishes concurrent writers of the same piece.
  PieceWriter(FileSystem& file_system, const std::filesystem::path& directory, proto::Piece piece,
              uint64_t writer_id = 0);
  PieceWriter(const PieceWriter&) = delete;
  PieceWriter& operator=(const PieceWriter&) = delete;
  ~PieceWriter();

  const proto::Piece& get_piece() const { return piece_; }
  uint64_t get_written_byte_count() const { return written_byte_count_; }

  // See WritableFile::bypass_page_cache.
  void bypass_page_cache() { file_->bypass_page_cache(); }

  // Throws kCorruption if `bytes` would exceed the piece's byte_count.
  void append_bytes(ByteView bytes);

  // Verifies the size and the checksum (kCorruption), syncs the file, names it and syncs the directory.
  void commit_file();

  // Appends the whole of `encoded` and commits it.
  void write_encoded_piece(const EncodedPiece& encoded);

 private:
  FileSystem& file_system_;
  proto::Piece piece_;
  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  std::unique_ptr<WritableFile> file_;  // null once committed
  ChecksumStream checksum_;
  uint64_t written_byte_count_ = 0;
};

// Removes the files that unfinished PieceWriters left in `directory`.
void remove_temporary_files(FileSystem& file_system, const std::filesystem::path& directory);

}  // namespace halograph
