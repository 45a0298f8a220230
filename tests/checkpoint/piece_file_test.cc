#include "checkpoint/piece_file.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "checkpoint/manifest.h"
#include "common/checksum.h"
#include "tests/checkpoint/piece_factory.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

// Describes `file` truthfully, so that decoding gets past the checksum and reaches the header.
proto::Piece describe_file(proto::Piece piece, const Bytes& file) {
  piece.set_checksum(compute_checksum(file));
  piece.set_byte_count(file.size());
  return piece;
}

TEST(PieceFileTest, HasTheDocumentedLayout) {
  const EncodedPiece encoded = encode_piece("cache-3", 258, 7, "abc");
  EXPECT_EQ(encode_hex(get_file_contents(encoded)), encode_hex("HALOPIEC") + "01000000" + "28000000" +
                                                        "0201000000000000" + "0700000000000000" +
                                                        "0300000000000000" + encode_hex("abc"));
  EXPECT_EQ(
      get_piece_path("job-1", encoded.piece),
      "jobs/job-1/cache-3.step-258.generation-7." + compute_checksum(get_file_contents(encoded)) + ".piece");
  EXPECT_EQ(decode_piece(encoded.piece, get_file_contents(encoded)), "abc");
}

TEST(PieceFileTest, DetectsEveryBitFlipAndTruncation) {
  const EncodedPiece encoded = make_piece("model", 5);
  const Bytes file = get_file_contents(encoded);
  for (size_t bit = 0; bit < file.size() * 8; ++bit) {
    Bytes damaged = file;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_THAT([&] { decode_piece(encoded.piece, damaged); },
                throws_error(ErrorCode::kCorruption, "checksum"));
    EXPECT_THAT([&] { decode_piece(encoded.piece, file.substr(0, bit / 8)); },
                throws_error(ErrorCode::kCorruption, "bytes"));
  }
}

TEST(PieceFileTest, RefusesAnIntactFileOfAnotherStep) {
  const Bytes file = get_file_contents(make_piece("model", 6));
  EXPECT_THAT([&] { decode_piece(describe_file(make_piece("model", 5).piece, file), file); },
              throws_error(ErrorCode::kCorruption, "step=6"));
}

TEST(PieceFileTest, NamesAnUnknownFormatVersion) {
  const EncodedPiece encoded = make_piece("model", 5);
  Bytes file = get_file_contents(encoded);
  file[8] = 2;
  EXPECT_THAT([&] { decode_piece(describe_file(encoded.piece, file), file); },
              throws_error(ErrorCode::kConflict, "format version 2"));
}

TEST(PieceFileTest, RefusesNamesThatLeaveTheJobDirectory) {
  proto::Piece piece = make_piece("model", 5).piece;
  for (const char* job_id : {"", "..", "a/b", "/a", "a.b"}) {
    EXPECT_THAT([&] { get_piece_path(job_id, piece); }, throws_error(ErrorCode::kInvalidArgument, "job_id"));
  }
  piece.set_name("../model");
  EXPECT_THAT([&] { get_piece_path("job", piece); }, throws_error(ErrorCode::kInvalidArgument, "name"));
}

RC_GTEST_PROP(PieceFileFuzzTest, AcceptsOnlyTheExactHeader, (uint8_t index, char value, uint8_t size)) {
  const EncodedPiece encoded = make_piece("model", 5);
  Bytes file = get_file_contents(encoded);
  file[index % kPieceHeaderBytes] = value;
  file.resize(size % 2 == 0 ? file.size() : size);
  if (file == get_file_contents(encoded)) {
    RC_ASSERT(decode_piece(encoded.piece, file) == encoded.payload);
  } else {
    RC_ASSERT_THROWS_AS(decode_piece(describe_file(encoded.piece, file), file), Error);
  }
}

RC_GTEST_PROP(PieceFileFuzzTest, ParsesOnlyNamesThatItWouldWrite,
              (uint8_t index, uint8_t removed_count, const std::string& inserted_text)) {
  std::string file_name = get_piece_file_name(make_piece("cache-12", 340, 56).piece);
  RC_ASSERT(parse_piece_file_name(file_name)->step() == 340);
  file_name.replace(index % file_name.size(), removed_count % 4, inserted_text.substr(0, 3));
  if (const std::optional<proto::Piece> piece = parse_piece_file_name(file_name)) {
    RC_ASSERT(get_piece_file_name(*piece) == file_name);
  }
}

TEST(ManifestTest, RefusesMixedStepsDuplicatesAndAMissingModel) {
  const auto expect_refusal = [](const proto::Manifest& manifest, const std::string& text) {
    EXPECT_THAT([&] { parse_manifest(manifest.SerializeAsString(), "subject"); },
                throws_error(ErrorCode::kCorruption, text));
  };
  proto::Manifest manifest = make_manifest(10);
  *manifest.add_pieces() = make_piece("cache-0", 9).piece;
  expect_refusal(manifest, "cache-0 has step=9");
  *manifest.mutable_pieces(1) = manifest.pieces(0);
  expect_refusal(manifest, "listed twice");
  manifest.clear_pieces();
  expect_refusal(manifest, "model is missing");
  manifest = make_manifest(10);
  manifest.mutable_partition_map()->add_shard_partitions(0);
  expect_refusal(manifest, "partition_count=0");
}

TEST(ManifestTest, OrdersByStepThenGenerationThenRevision) {
  proto::Manifest revised = make_manifest(10, 2);
  revised.set_revision(9);
  EXPECT_TRUE(is_newer_manifest(make_manifest(11, 1), revised));
  EXPECT_TRUE(is_newer_manifest(make_manifest(10, 3), revised));
  EXPECT_TRUE(is_newer_manifest(revised, make_manifest(10, 2)));
  EXPECT_FALSE(is_newer_manifest(revised, revised));
}

RC_GTEST_PROP(ManifestFuzzTest, ReturnsAValidManifestOrThrows,
              (const std::vector<std::pair<uint8_t, char>>& changes)) {
  proto::Manifest original = make_manifest(10);
  *original.add_pieces() = make_piece("cache-0", 10).piece;
  Bytes payload = original.SerializeAsString();
  for (size_t index = 0; index < changes.size() % 4; ++index) {
    payload[changes[index].first % payload.size()] = changes[index].second;
  }
  try {
    const proto::Manifest manifest = parse_manifest(payload, "subject");
    for (const proto::Piece& piece : manifest.pieces()) {
      RC_ASSERT(piece.step() == manifest.step());
      RC_ASSERT(get_piece_path(kJobId, piece).parent_path() == get_job_directory(kJobId));
    }
  } catch (const Error& error) {
    RC_ASSERT(error.get_code() == ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace halograph
