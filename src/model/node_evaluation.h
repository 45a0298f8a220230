// Turns any model's scores into metric sums and outputs.
#pragma once

#include <functional>
#include <vector>

#include "model/loss.h"
#include "model/model.h"
#include "model/tile_scheduler.h"

namespace halograph {

// Ascending.
std::vector<LocalRowId> find_training_rows(const NodeTargets& targets);

// The last two members are the arguments of Model::evaluate_nodes.
struct NodeEvaluation {
  const ModelSpec& spec;
  const Loss& loss;
  TileScheduler& scheduler;
  const TileOrder& owned_tiles;
  NodeOutputs* outputs = nullptr;
  RankedScores* ranked_scores = nullptr;
};

// Returns the result of Model::evaluate_nodes. `compute_scores` writes those of a tile of owned rows.
std::vector<double> evaluate_scores(
    const NodeEvaluation& evaluation,
    const std::function<void(const Tile& tile, const MatrixView& scores)>& compute_scores);

}  // namespace halograph
