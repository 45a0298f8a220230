// Moves fp32 rows between neighbors within one pass. It keeps nothing from one round to the next.
#pragma once

#include <vector>

#include "collective/block_collective.h"
#include "common/parallel.h"
#include "exchange/row_trace.h"
#include "model/boundary.h"

namespace halograph {

// A frame is the step as a varint, then the rows of its slots without padding.
class FreshExchange final : public FreshBoundary {
 public:
  // `collective` and `pool` must outlive the exchange.
  FreshExchange(BlockCollective& collective, ThreadPool& pool) : collective_(collective), pool_(pool) {}

  // Precedes each pass of the model. `trace` may be null.
  void start_pass(Step step, TrafficClass traffic, const RowTrace* trace);

  void start_round(const FreshRound& round) override;
  void write_rows(std::span<const uint32_t> slots, const MatrixView& rows) override;
  void send_rows() override;
  // Throws kCorruption for a frame of another step or size.
  void wait_for_rows() override;
  void read_rows(std::span<const uint32_t> slots, const MatrixView& rows) override;
  void finish_round() override { frames_.clear(); }
  void sum_over_partitions(std::span<double> values) override;

 private:
  size_t get_frame_size(std::span<const uint32_t> offsets, size_t neighbor) const;
  void trace_frames(std::string_view event) const;
  // Calls visit_row(bytes, index) with the position in frames_ of each slots[index] that is not kNoSlot.
  template <typename Visitor>
  void visit_slots(std::span<const uint32_t> offsets, std::span<const uint32_t> slots,
                   const Visitor& visit_row);

  BlockCollective& collective_;
  ThreadPool& pool_;
  Step step_ = 0;
  Bytes header_;
  TrafficClass traffic_ = TrafficClass::kBoundary;
  const RowTrace* trace_ = nullptr;
  FreshRound round_;
  std::vector<Bytes> frames_;  // by neighbor: those to send, and later those received
};

}  // namespace halograph
