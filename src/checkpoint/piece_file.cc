#include "checkpoint/piece_file.h"

#include <algorithm>
#include <charconv>

#include "common/checksum.h"

namespace halograph {
namespace {

constexpr std::string_view kEmbeddingsPrefix = "embeddings-";
constexpr std::string_view kMagic = "HALOPIEC";
constexpr size_t kChecksumDigitCount = 32;
constexpr size_t kMaxIdentifierLength = 100;

bool is_valid_piece(const proto::Piece& piece) {
  return is_valid_identifier(piece.name()) && piece.step() >= 0 &&
         piece.checksum().size() == kChecksumDigitCount &&
         piece.checksum().find_first_not_of("0123456789abcdef") == std::string::npos;
}

// Removes and returns the text before the next period.
std::string_view take_component(std::string_view& text) {
  const std::string_view component = text.substr(0, text.find('.'));
  text.remove_prefix(std::min(text.size(), component.size() + 1));
  return component;
}

// The number after the hyphen of "step-12", or 0.
template <typename Integer>
Integer parse_labeled_number(std::string_view component) {
  component.remove_prefix(component.find('-') + 1);
  Integer value = 0;
  std::from_chars(component.data(), component.data() + component.size(), value);
  return value;
}

Bytes encode_header(Step step, Generation generation, uint64_t payload_byte_count) {
  Bytes header(kMagic);
  ByteWriter writer(header);
  writer.write_value(kPieceFormatVersion);
  writer.write_value(static_cast<uint32_t>(kPieceHeaderBytes));
  writer.write_value(step);
  writer.write_value(generation);
  writer.write_value(payload_byte_count);
  return header;
}

void verify_header(const proto::Piece& piece, ByteView header) {
  const std::string file_name = get_piece_file_name(piece);
  ByteReader reader(header, file_name);
  if (reader.read_bytes(kMagic.size()) != kMagic) {
    throw_error(ErrorCode::kCorruption, "{} does not start with {}, so it is no piece file", file_name,
                kMagic);
  }
  if (const auto version = reader.read_value<uint32_t>(); version != kPieceFormatVersion) {
    throw_error(ErrorCode::kConflict, "{} has format version {}, expected {}; use the release that wrote it",
                file_name, version, kPieceFormatVersion);
  }
  const auto header_byte_count = reader.read_value<uint32_t>();
  const auto step = reader.read_value<Step>();
  const auto generation = reader.read_value<Generation>();
  const auto payload_byte_count = reader.read_value<uint64_t>();
  if (step != piece.step() || generation != piece.generation()) {
    throw_error(ErrorCode::kCorruption, "{} has step={} and generation={} in its header, expected {} and {}",
                file_name, step, generation, piece.step(), piece.generation());
  }
  if (header_byte_count != kPieceHeaderBytes || payload_byte_count != get_payload_size(piece)) {
    throw_error(ErrorCode::kCorruption, "{} declares {} header and {} payload bytes, but has {} bytes in all",
                file_name, header_byte_count, payload_byte_count, piece.byte_count());
  }
}

void verify_piece(const proto::Piece& piece, uint64_t byte_count, const std::string& checksum,
                  ByteView header) {
  if (byte_count != piece.byte_count() || checksum != piece.checksum()) {
    throw_error(ErrorCode::kCorruption,
                "piece {} of step {} has {} bytes with checksum {}, expected {} bytes with checksum {}; "
                "use another replica",
                piece.name(), piece.step(), byte_count, checksum, piece.byte_count(), piece.checksum());
  }
  verify_header(piece, header);
}

}  // namespace

std::string get_cache_piece_name(PartitionId partition) { return fmt::format("cache-{}", partition); }

std::string get_results_piece_name(PartitionId partition) { return fmt::format("results-{}", partition); }

std::string get_embeddings_piece_name(uint32_t index) {
  return fmt::format("{}{}", kEmbeddingsPrefix, index);
}

std::optional<uint32_t> find_embeddings_index(const proto::Piece& piece) {
  const std::string& name = piece.name();
  if (!name.starts_with(kEmbeddingsPrefix)) {
    return std::nullopt;
  }
  uint32_t index = 0;
  std::from_chars(name.data() + kEmbeddingsPrefix.size(), name.data() + name.size(), index);
  return index;
}

bool is_parameter_piece(const proto::Piece& piece) {
  return piece.name() == kModelPieceName || is_embeddings_piece(piece);
}

std::string get_history_piece_name(Step first_step) { return fmt::format("history-{}", first_step); }

bool is_history_piece_name(std::string_view name) { return name.starts_with("history-"); }

bool is_restorable_piece(const proto::Piece& piece) {
  return is_parameter_piece(piece) || is_cache_piece(piece) || is_history_piece(piece);
}

bool is_cache_piece(const proto::Piece& piece) { return piece.name().starts_with("cache-"); }

bool is_same_piece(const proto::Piece& left, const proto::Piece& right) {
  return left.step() == right.step() && left.generation() == right.generation() &&
         left.name() == right.name() && left.checksum() == right.checksum();
}

EncodedPiece describe_payload(std::string_view name, Step step, Generation generation, ByteView payload) {
  EncodedPiece encoded{.header = encode_header(step, generation, payload.size()), .payload = payload};
  ChecksumStream checksum;
  checksum.add_bytes(encoded.header);
  checksum.add_bytes(payload);
  encoded.piece.set_name(std::string(name));
  encoded.piece.set_step(step);
  encoded.piece.set_generation(generation);
  encoded.piece.set_checksum(checksum.get_checksum());
  encoded.piece.set_byte_count(encoded.header.size() + payload.size());
  return encoded;
}

EncodedPiece encode_piece(std::string_view name, Step step, Generation generation, Bytes payload) {
  auto buffer = std::make_shared<Bytes>(std::move(payload));
  EncodedPiece encoded = describe_payload(name, step, generation, *buffer);
  encoded.buffer = std::move(buffer);
  return encoded;
}

Bytes decode_piece(const proto::Piece& piece, Bytes file) {
  verify_piece(piece, file.size(), compute_checksum(file), ByteView(file).substr(0, kPieceHeaderBytes));
  file.erase(0, kPieceHeaderBytes);
  return file;
}

uint64_t get_payload_size(const proto::Piece& piece) {
  return std::max<uint64_t>(piece.byte_count(), kPieceHeaderBytes) - kPieceHeaderBytes;
}

void PieceDecoder::append_bytes(ByteView chunk) {
  check_invariant(get_offset() + chunk.size() <= kPieceHeaderBytes + payload_.size(),
                  "the chunks fit the piece");
  const ByteView payload_part = verifier_.append_bytes(chunk);
  if (!payload_part.empty()) {
    std::ranges::copy(payload_part,
                      payload_.subspan(get_offset() - kPieceHeaderBytes - payload_part.size()).begin());
  }
}

ByteView PieceVerifier::append_bytes(ByteView chunk) {
  checksum_.add_bytes(chunk);
  offset_ += chunk.size();
  const ByteView header_part = chunk.substr(0, kPieceHeaderBytes - header_.size());
  header_ += header_part;
  return chunk.substr(header_part.size());
}

void PieceVerifier::verify_file() const { verify_piece(piece_, offset_, checksum_.get_checksum(), header_); }

void validate_piece(const proto::Piece& piece) {
  if (!is_valid_piece(piece)) {
    throw_error(ErrorCode::kInvalidArgument, "invalid piece: name={:?} step={} checksum={:?}",
                piece.name().substr(0, kMaxIdentifierLength), piece.step(),
                piece.checksum().substr(0, kMaxIdentifierLength));
  }
}

bool is_valid_identifier(std::string_view text) {
  return !text.empty() && text.size() <= kMaxIdentifierLength &&
         std::ranges::all_of(text, [](char character) {
           return std::isalnum(static_cast<unsigned char>(character)) != 0 || character == '-' ||
                  character == '_';
         });
}

std::string get_piece_file_name(const proto::Piece& piece) {
  validate_piece(piece);
  return fmt::format("{}.step-{}.generation-{}.{}.piece", piece.name(), piece.step(), piece.generation(),
                     piece.checksum());
}

std::optional<proto::Piece> parse_piece_file_name(std::string_view file_name) {
  std::string_view remainder = file_name;
  proto::Piece piece;
  piece.set_name(std::string(take_component(remainder)));
  piece.set_step(parse_labeled_number<Step>(take_component(remainder)));
  piece.set_generation(parse_labeled_number<Generation>(take_component(remainder)));
  piece.set_checksum(std::string(take_component(remainder)));
  if (!is_valid_piece(piece) || get_piece_file_name(piece) != file_name) {
    return std::nullopt;
  }
  return piece;
}

void validate_job_id(std::string_view job_id) {
  if (!is_valid_identifier(job_id)) {
    throw_error(ErrorCode::kInvalidArgument,
                "invalid job_id={:?}: expected 1 to {} letters, digits, hyphens or underscores",
                job_id.substr(0, kMaxIdentifierLength), kMaxIdentifierLength);
  }
}

std::filesystem::path get_job_directory(std::string_view job_id) {
  validate_job_id(job_id);
  return std::filesystem::path(kJobsDirectoryName) / job_id;
}

std::filesystem::path get_piece_path(std::string_view job_id, const proto::Piece& piece) {
  return get_job_directory(job_id) / get_piece_file_name(piece);
}

}  // namespace halograph
