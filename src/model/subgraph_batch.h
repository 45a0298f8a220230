// Runs the training passes of a SubgraphNetwork on the receptive fields of batches.
#pragma once

#include "model/batch_selector.h"
#include "model/subgraph_network.h"

namespace halograph {

struct SubgraphBatches {
  // Takes `matrix`, which is inputs.matrix.
  SubgraphBatches(const PlanInputs& inputs, AggregationMatrix matrix);

  FieldShape shape;
  LargeVector<float> row_scales;  // of the matrix
  BatchSelector selector;
};

// During its lifetime, the network has the plans of one batch instead of those of the partition.
class BatchScope {
 public:
  // A collective call. `field` is a result of batches.selector, and `has_statistics` is that of the pass.
  BatchScope(SubgraphNetwork& network, const SubgraphBatches& batches, ReceptiveField field,
             bool has_statistics, StaticExchange& exchange);
  BatchScope(const BatchScope&) = delete;
  BatchScope& operator=(const BatchScope&) = delete;
  ~BatchScope();

 private:
  SubgraphNetwork& network_;
  SubgraphPlans other_plans_;
};

}  // namespace halograph
