// Divides the training rows into the batches of each epoch.
//
// A row's *rank* is its index among the training rows of the whole graph in the dataset's order, in which
// nodes with common neighbors are close. Consecutive ranks form *strata*, and each stratum has one *run* of
// consecutive ranks for each batch. The rows of a run share most of their receptive field, while the strata
// spread every batch evenly over the graph (journal/batches.md). Each epoch assigns the runs anew.
#pragma once

#include <vector>

#include "model/local_graph.h"
#include "model/model_spec.h"

namespace halograph {

class BatchSampler {
 public:
  // Reads the targets and training_ranks of `graph`.
  BatchSampler(const ModelSpec& spec, const LocalGraph& graph);

  // This partition's owned rows or stored pairs in the batch of the update that follows `step`. The batch is
  // a function of the seed and the step, and does not depend on the partitions.
  std::vector<uint32_t> select_rows(Step step) const;

 private:
  uint64_t seed_;
  uint64_t train_count_;
  uint64_t batch_count_;
  uint64_t stratum_size_;
  std::vector<RankRange> ranks_;
  std::vector<uint32_t> training_rows_;  // in the order of their ranks
};

}  // namespace halograph
