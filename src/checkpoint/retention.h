// Which stored pieces the leader's proto::Retention gives up.
#pragma once

#include "checkpoint.pb.h"
#include "control.pb.h"

namespace halograph {

// Whether `retention` gives up the checkpoint that wrote `piece`.
bool is_checkpoint_obsolete(const proto::Piece& piece, const proto::Retention& retention);

// Whether a worker may delete `piece`, which is neither a manifest nor a generation.
bool is_deletable(const proto::Piece& piece, const proto::Retention& retention);

}  // namespace halograph
