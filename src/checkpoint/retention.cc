#include "checkpoint/retention.h"

#include <algorithm>

#include "checkpoint/piece_file.h"

namespace halograph {

bool is_checkpoint_obsolete(const proto::Piece& piece, const proto::Retention& retention) {
  const bool is_retained = std::ranges::any_of(retention.retained(), [&](const proto::CheckpointId& id) {
    return id.step() == piece.step() && id.generation() == piece.generation();
  });
  // The checkpoint that replaces an abandoned one takes over its history pieces.
  const bool is_abandoned = piece.generation() == retention.generation() &&
                            piece.step() < retention.min_pending_step() && !is_history_piece(piece);
  return !is_retained && (is_abandoned || piece.step() < retention.saved_step() ||
                          piece.generation() < retention.generation());
}

bool is_deletable(const proto::Piece& piece, const proto::Retention& retention) {
  if (is_history_piece(piece)) {
    return std::ranges::any_of(retention.obsolete_history_pieces(),
                               [&](const proto::Piece& obsolete) { return is_same_piece(obsolete, piece); });
  }
  return is_checkpoint_obsolete(piece, retention);
}

}  // namespace halograph
