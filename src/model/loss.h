// The training loss and the metric sums of a task.
#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "kernels/matrix.h"
#include "model/boundary.h"
#include "model/model_spec.h"
#include "model/roc_auc.h"
#include "model/tile.h"

namespace halograph {

// Tiles run concurrently. `scores` is fp32 with one row per tile row.
class Loss {
 public:
  virtual ~Loss() = default;

  // The tile's rows are indices of training rows. Replaces `scores` with their gradient and returns the
  // tile's share of the mean loss over all partitions.
  virtual double compute_gradient(Tile tile, const MatrixView& scores) const = 0;

  // Replaces the training rows with some of them, whose shares of the mean are then multiplied by `scale`.
  virtual void select_training_rows(std::span<const LocalRowId> rows, double scale) = 0;

  virtual size_t get_metric_sum_count() const = 0;

  // The tile's rows are owned rows. Adds to the sums that compute_metrics reads, and to `ranked_scores`
  // unless it is null. May overwrite `scores`.
  virtual void add_metric_sums(Tile tile, const MatrixView& scores, std::span<double> sums,
                               RankedScores* ranked_scores) const = 0;
};

// A collective call. Throws kInvalidArgument if a node in a split has no valid target. The last
// `copy_count` training rows are copies of other partitions' nodes, which the mean does not count again.
std::unique_ptr<Loss> make_loss(const ModelSpec& spec, NodeTargets targets,
                                std::span<const LocalRowId> training_rows, StaticExchange& exchange,
                                size_t copy_count = 0);

// make_loss for Task::kMulticlass.
std::unique_ptr<Loss> make_multiclass_loss(const ModelSpec& spec, NodeTargets targets,
                                           std::span<const LocalRowId> training_rows,
                                           StaticExchange& exchange, size_t copy_count);

}  // namespace halograph
