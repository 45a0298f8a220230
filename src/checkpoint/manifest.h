// Encoding, validation and ordering of manifests.
#pragma once

#include <string_view>

#include "checkpoint/piece_file.h"

namespace halograph {

// The piece named "manifest" whose payload is `manifest`.
EncodedPiece encode_manifest(const proto::Manifest& manifest);

// Parses a serialized manifest and validates it. Throws kCorruption, naming `subject`.
proto::Manifest parse_manifest(ByteView payload, std::string_view subject);

// Throws kCorruption, naming `subject`, unless the manifest has a model piece, its pieces are valid, distinct
// and of its step, and its partition map is consistent.
void validate_manifest(const proto::Manifest& manifest, std::string_view subject);

// Whether `left` supersedes `right`, a manifest of the same job.
bool is_newer_manifest(const proto::Manifest& left, const proto::Manifest& right);

// Returns null if the manifest has no piece with that name.
const proto::Piece* find_piece(const proto::Manifest& manifest, std::string_view name);

}  // namespace halograph
