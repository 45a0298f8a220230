// Reading, listing and verifying piece files.
#pragma once

#include <functional>

#include "checkpoint/file_system.h"
#include "checkpoint/piece_file.h"

namespace halograph {

// Returns the payload of the file of `piece` in `directory`. Throws kNotFound, or as decode_piece does.
Bytes read_piece_payload(FileSystem& file_system, const std::filesystem::path& directory,
                         const proto::Piece& piece);

// The piece files in `directory`, with their actual sizes. Their contents are not verified.
std::vector<proto::Piece> list_piece_files(FileSystem& file_system, const std::filesystem::path& directory);

// Each throws kCorruption unless the file at `path` matches `piece`. `finish_block` is called with the offset
// and the size of each block read.
void verify_file_checksum(FileSystem& file_system, const std::filesystem::path& path,
                          const proto::Piece& piece,
                          const std::function<void(uint64_t, uint64_t)>& finish_block);
void verify_file_size(FileSystem& file_system, const std::filesystem::path& path, const proto::Piece& piece,
                      std::string_view remedy);

// Whether the file of `piece` in `directory` can be read and has the right size and checksum.
bool is_piece_file_intact(FileSystem& file_system, const std::filesystem::path& directory,
                          const proto::Piece& piece);

}  // namespace halograph
