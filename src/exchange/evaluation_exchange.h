// The Boundary of forward passes that depend on no earlier pass. Each of its arrays occupies memory only
// while the pass uses it.
#pragma once

#include "exchange/boundary_exchange.h"

namespace halograph {

// Its settings have no gradients and no staleness.
class EvaluationExchange final : public BoundaryExchange {
 public:
  using BoundaryExchange::BoundaryExchange;

  // Replaces start_pass. If `training` is a stale exchange with fewer bits, the first point's rows travel
  // with those, as differences from its caches. `training` may be null.
  void start_evaluation_pass(Step step, BoundaryExchange* training);

  void send_embeddings(int point) override;
  void wait_for_embeddings(int point) override;

 private:
  bool can_build_on(const BoundaryExchange& training) const;

  // The training channel from whose rows the first point of this pass starts, if any.
  Channel* base_channel_ = nullptr;
};

}  // namespace halograph
