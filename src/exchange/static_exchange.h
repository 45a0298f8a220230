// Exact exchange of values that never change, counted as set-up traffic.
#pragma once

#include "collective/block_collective.h"
#include "common/parallel.h"
#include "exchange/halo_layout.h"
#include "model/boundary.h"

namespace halograph {

constexpr size_t kMaxStaticRoundBytes = 30'000'000;

class BlockStaticExchange final : public StaticExchange {
 public:
  // `layout`, `collective` and `pool` must outlive the object. In concurrent rounds, the workers send at
  // most about `max_round_bytes` on average, so that the buffers of a large halo are reused instead of
  // touched anew. No other object connects the neighbors of `collective` between the calls of this one.
  BlockStaticExchange(const HaloLayout& layout, BlockCollective& collective, ThreadPool& pool,
                      size_t max_round_bytes = kMaxStaticRoundBytes)
      : layout_(layout), collective_(collective), pool_(pool), max_round_bytes_(max_round_bytes) {}

  // For use within a training step. It keeps the route of the step's rounds, and counts as their traffic.
  static BlockStaticExchange make_step_exchange(const HaloLayout& layout, BlockCollective& collective,
                                                ThreadPool& pool) {
    BlockStaticExchange exchange(layout, collective, pool);
    exchange.traffic_ = TrafficClass::kBoundary;
    return exchange;
  }

  PartitionId get_partition() const override { return collective_.get_block(); }
  uint32_t get_partition_count() const override { return collective_.get_block_count(); }

  void transfer_rows(const StaticRows& rows) override;

  std::vector<Bytes> exchange_payloads(std::vector<Bytes> payloads) override;

  void sum_over_partitions(std::span<double> values) override;

 private:
  // For `row_bytes` per halo row. Only the first call communicates. Returns the number of rounds.
  uint64_t connect_neighbors(size_t row_bytes, uint64_t max_worker_byte_count);

  const HaloLayout& layout_;
  BlockCollective& collective_;
  ThreadPool& pool_;
  size_t max_round_bytes_;
  size_t first_row_bytes_ = 0;
  TrafficClass traffic_ = TrafficClass::kSetup;
};

}  // namespace halograph
