// The parts that the programs of the built-in attention layers share.
#pragma once

#include "model/layer_program.h"

namespace halograph {

constexpr double kAttentionNegativeSlope = 0.2;

// One column per head.
program::Term sum_within_heads(const LayerBuilder& layer, program::Term rows);

// The edge features of each node's one self-loop: the mean of those of its other in-edges.
program::Term compute_loop_features(const LayerBuilder& layer);

struct Messages {
  program::Term logits;  // one column per head
  program::Term rows;
};

// The softmax-weighted sum of each node's messages from `edges` and, if it is present, from its own `loop`.
program::Term attend_to_messages(const LayerBuilder& layer, const Messages& edges, const Messages& loop = {});

}  // namespace halograph
