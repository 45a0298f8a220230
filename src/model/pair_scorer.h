// The functions that JobConfig::decoder selects, on a tile of pairs.
#pragma once

#include <memory>

#include "model/parameters.h"

namespace halograph {

// fp32 matrices with one row per pair of a tile.
struct PairRows {
  MatrixView sources;
  MatrixView destinations;
  MatrixView features;  // without columns if the decoder reads none
  // What compute_scores keeps for propagate_gradient.
  MatrixView products;
  MatrixView hidden;
};

// Tiles run concurrently.
class PairScorer {
 public:
  virtual ~PairScorer() = default;

  // Returns the scores. They and the values that it keeps in `rows` are in the memory of `tile`.
  virtual MatrixView compute_scores(Tile& tile, PairRows& rows) const = 0;

  // Adds to the gradients of the weights, and overwrites those of the endpoints' embeddings.
  virtual void propagate_gradient(Tile tile, const PairRows& rows, const MatrixView& score_gradient,
                                  const MatrixView& source_gradient,
                                  const MatrixView& destination_gradient) = 0;
};

// `parameters` must outlive the scorer.
std::unique_ptr<PairScorer> make_pair_scorer(const ModelSpec& spec, ParameterStore& parameters);

}  // namespace halograph
