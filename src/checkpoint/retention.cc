#include "checkpoint/retention.h"

#include <algorithm>

#include "checkpoint/piece_file.h"

namespace halograph {

bool is_checkpoint_obsolete(const proto::Piece& piece, const proto::Retention& retention) {
  const bool is_retained = std::ranges::any_of(retention.retained(), [&](const proto::CheckpointId& id) {
    return id.step() == piece.step() && id.generation() == piece.generation();
  });
  return !is_retained &&
         (piece.step() < retention.saved_step() || piece.generation() < retention.generation());
}

bool is_deletable(const proto::Piece& piece, const proto::Retention& retention) {
  if (is_history_piece(piece)) {
    return std::ranges::any_of(retention.obsolete_history_pieces(),
                               [&](const proto::Piece& obsolete) { return is_same_piece(obsolete, piece); });
  }
  return is_checkpoint_obsolete(piece, retention);
}

}  // namespace halograph
