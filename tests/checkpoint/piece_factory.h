// Pieces and manifests with arbitrary contents.
#pragma once

#include "checkpoint/piece_file.h"
#include "common/random.h"

namespace halograph {

constexpr const char* kJobId = "job-1";

inline Bytes make_payload(size_t byte_count, uint64_t seed = 0) {
  Bytes payload(byte_count, '\0');
  for (size_t index = 0; index < byte_count; ++index) {
    payload[index] = static_cast<char>(hash_keys(seed, index));
  }
  return payload;
}

inline EncodedPiece make_piece(std::string_view name, Step step, Generation generation = 1,
                               size_t byte_count = 100) {
  return encode_piece(name, step, generation, make_payload(byte_count, step));
}

inline Bytes get_file_contents(const EncodedPiece& encoded) {
  return encoded.header + Bytes(encoded.payload);
}

inline proto::Manifest make_manifest(Step step, Generation generation = 1) {
  proto::Manifest manifest;
  manifest.set_job_id(kJobId);
  manifest.set_step(step);
  manifest.set_generation(generation);
  *manifest.add_pieces() = make_piece(kModelPieceName, step, generation).piece;
  return manifest;
}

}  // namespace halograph
