// Encoding, validation and ordering of manifests.
#pragma once

#include <string_view>
#include <vector>

#include "checkpoint/piece_file.h"

namespace halograph {

// The piece named "manifest" whose payload is `manifest`.
EncodedPiece encode_manifest(const proto::Manifest& manifest);

// Parses a serialized manifest and validates it. Throws kCorruption, naming `subject`.
proto::Manifest parse_manifest(ByteView payload, std::string_view subject);

// Throws kCorruption, naming `subject`, unless the manifest has a model piece, its pieces are valid, distinct
// and of its step, and its partition map is consistent.
void validate_manifest(const proto::Manifest& manifest, std::string_view subject);

// Release 0.3.0 stored a record manifest for each job without a checkpoint. It has step 0, generation 0 and
// no pieces, so every other manifest of the job supersedes it.
bool is_record_manifest(const proto::Manifest& manifest);

// Like validate_manifest, but also accepts a record manifest.
void validate_stored_manifest(const proto::Manifest& manifest, std::string_view subject);

// Like parse_manifest, but also accepts a record manifest.
proto::Manifest parse_stored_manifest(ByteView payload, std::string_view subject);

// Whether `left` supersedes `right`, a manifest of the same job.
bool is_newer_manifest(const proto::Manifest& left, const proto::Manifest& right);

// Whether the checkpoint of `step` may list `piece`: it has that step, or is the history of earlier ones.
bool may_belong_to_step(const proto::Piece& piece, Step step);

// In the order of their steps, and without replicas.
std::vector<proto::Piece> list_history_pieces(const google::protobuf::RepeatedPtrField<proto::Piece>& pieces);

bool contains_piece(const proto::Manifest& manifest, const proto::Piece& piece);

// Returns null if the manifest has no piece with that name.
const proto::Piece* find_piece(const proto::Manifest& manifest, std::string_view name);

}  // namespace halograph
