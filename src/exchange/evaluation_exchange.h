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

  // With one point, two passes at the same weights can share an evaluation. The first only sends its rows,
  // and reads zeros for the halo. The second only receives.
  void start_sending_pass(Step step);
  void start_receiving_pass() { direction_ = Direction::kReceiving; }

  void write_embeddings(int point, const RowTile& owned_tile) override;
  void send_embeddings(int point) override;
  void wait_for_embeddings(int point) override;
  void read_halo_embeddings(int point, const RowTile& halo_tile) override;

 private:
  enum class Direction : uint8_t { kBoth, kSending, kReceiving };

  bool can_build_on(const BoundaryExchange& training) const;

  // The training channel from whose rows the first point of this pass starts, if any.
  Channel* base_channel_ = nullptr;
  Direction direction_ = Direction::kBoth;
};

}  // namespace halograph
