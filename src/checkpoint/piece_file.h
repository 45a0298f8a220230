// The format and the name of a piece file. docs/reference/checkpoint-format.md describes both.
//
// A piece file is immutable, and its name contains its checksum, so it can be verified without a manifest.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "checkpoint.pb.h"
#include "common/bytes.h"
#include "common/checksum.h"
#include "common/ids.h"

namespace halograph {

constexpr uint32_t kPieceFormatVersion = 1;
constexpr size_t kPieceHeaderBytes = 40;

// The payloads are a proto::ModelState and a proto::Manifest.
constexpr std::string_view kModelPieceName = "model";
constexpr std::string_view kManifestPieceName = "manifest";

// The payloads are a Snapshot::cache_state and a proto::NodeResults.
std::string get_cache_piece_name(PartitionId partition);
std::string get_results_piece_name(PartitionId partition);

// The payload is a NodeEmbeddingTable. `index` is its block or, in an upload, any number.
std::string get_embeddings_piece_name(uint32_t index);
// That index, or nothing for another piece.
std::optional<uint32_t> find_embeddings_index(const proto::Piece& piece);
inline bool is_embeddings_piece(const proto::Piece& piece) {
  return find_embeddings_index(piece).has_value();
}

// The payload is the records of a HistorySegment. Unlike other pieces, it is part of every later checkpoint.
std::string get_history_piece_name(Step first_step);
bool is_history_piece_name(std::string_view name);
inline bool is_history_piece(const proto::Piece& piece) { return is_history_piece_name(piece.name()); }

// Whether a job needs the piece to continue from its checkpoint: any but the results.
bool is_restorable_piece(const proto::Piece& piece);
bool is_cache_piece(const proto::Piece& piece);
// Whether no job can continue from its checkpoint without it: the model, and the node embeddings.
bool is_parameter_piece(const proto::Piece& piece);
// Whether it follows from those and the dataset: a cache, or results.
inline bool is_recomputable_piece(const proto::Piece& piece) {
  return !is_parameter_piece(piece) && !is_history_piece(piece);
}

// Whether both describe the same file. The replica lists may differ.
bool is_same_piece(const proto::Piece& left, const proto::Piece& right);

// A piece file in memory. The file is `header` followed by `payload`.
struct EncodedPiece {
  proto::Piece piece;  // without replicas
  Bytes header;
  ByteView payload;
  std::shared_ptr<Bytes> buffer;  // contains `payload`, and perhaps those of other pieces
};

EncodedPiece encode_piece(std::string_view name, Step step, Generation generation, Bytes payload);

// The result of encode_piece without a `buffer`. `payload` must outlive it.
EncodedPiece describe_payload(std::string_view name, Step step, Generation generation, ByteView payload);

// Returns the payload of `file`. Throws kCorruption unless its size, checksum, step and generation are those
// of `piece`, and kConflict for a format version that this build cannot read.
Bytes decode_piece(const proto::Piece& piece, Bytes file);

// The size of the payload of `piece`, if its file is intact.
uint64_t get_payload_size(const proto::Piece& piece);

// Verifies a file that arrives in consecutive chunks.
class PieceVerifier {
 public:
  explicit PieceVerifier(proto::Piece piece) : piece_(std::move(piece)) {}

  uint64_t get_offset() const { return offset_; }
  // Returns the part of `chunk` that belongs to the payload.
  ByteView append_bytes(ByteView chunk);
  // Throws as decode_piece does.
  void verify_file() const;

 private:
  proto::Piece piece_;
  Bytes header_;
  ChecksumStream checksum_;
  uint64_t offset_ = 0;
};

// Like decode_piece, for a file that arrives in consecutive chunks.
class PieceDecoder {
 public:
  // `payload` receives the get_payload_size(piece) bytes.
  PieceDecoder(proto::Piece piece, std::span<char> payload)
      : verifier_(std::move(piece)), payload_(payload) {}

  uint64_t get_offset() const { return verifier_.get_offset(); }
  // The chunks have at most piece.byte_count() bytes in all.
  void append_bytes(ByteView chunk);
  void verify_file() const { verifier_.verify_file(); }

 private:
  PieceVerifier verifier_;
  std::span<char> payload_;
};

// Throws kInvalidArgument unless the fields of `piece` form a valid file name.
void validate_piece(const proto::Piece& piece);

// Whether `text` may be a job ID or a piece name: 1 to 100 letters, digits, hyphens or underscores.
bool is_valid_identifier(std::string_view text);

// Throws kInvalidArgument unless is_valid_identifier(job_id).
void validate_job_id(std::string_view job_id);

// "<name>.step-<step>.generation-<generation>.<checksum>.piece". Validates `piece`.
std::string get_piece_file_name(const proto::Piece& piece);

// The inverse of get_piece_file_name, without byte_count. Returns nothing for any other name.
std::optional<proto::Piece> parse_piece_file_name(std::string_view file_name);

// Paths relative to a worker's directory. They throw kInvalidArgument for an invalid job ID.
constexpr std::string_view kJobsDirectoryName = "jobs";
std::filesystem::path get_job_directory(std::string_view job_id);
std::filesystem::path get_piece_path(std::string_view job_id, const proto::Piece& piece);

}  // namespace halograph
