// Moves rows between neighbors within one pass, exactly or as corrections of cached rows.
#pragma once

#include <optional>
#include <vector>

#include "collective/block_collective.h"
#include "common/parallel.h"
#include "exchange/corrected_coding.h"
#include "exchange/row_trace.h"
#include "model/boundary.h"

namespace halograph {

// An exact frame is the step as a varint, then the rows of its slots without padding.
class FreshExchange final : public FreshBoundary {
 public:
  // `collective` has its neighbors. It and `pool` must outlive the exchange.
  FreshExchange(BlockCollective& collective, ThreadPool& pool)
      : collective_(collective),
        pool_(pool),
        coding_(collective.get_block(), collective.get_neighbors(), pool) {}

  // Precedes each pass of the model. `trace` may be null. Without `correction`, the rows are exact, and the
  // caches stay as they are.
  void start_pass(Step step, TrafficClass traffic, const RowTrace* trace,
                  const std::optional<CorrectionSettings>& correction = std::nullopt);
  // It describes the last pass with a `correction`.
  const CorrectedCoding& get_coding() const { return coding_; }

  // All blocks do this together.
  void release_caches() { coding_.release_caches(); }
  // Appends the caches of the received rows.
  void save_caches(Bytes& output) const;
  // A collective call, which also returns them to their senders. Throws kCorruption for a malformed state.
  void restore_caches(ByteReader& reader);

  bool has_exact_rows() const override { return !is_corrected_pass_; }
  void start_round(const FreshRound& round) override;
  void write_rows(std::span<const uint32_t> slots, const MatrixView& rows) override;
  void send_rows() override;
  // Throws kCorruption for a malformed frame, or one of another step.
  void wait_for_rows() override;
  void read_rows(std::span<const uint32_t> slots, const MatrixView& rows) override;
  void finish_round() override;
  void sum_over_partitions(std::span<double> values) override;

 private:
  bool is_corrected_round() const { return is_corrected_pass_ && round_.content != RowContent::kExactValues; }
  size_t get_frame_size(std::span<const uint32_t> offsets, size_t neighbor) const;
  void validate_exact_frames() const;
  void trace_frames(std::string_view event) const;
  // Calls visit_row(bytes, index) with the position in frames_ or corrected_rows_ of each slots[index] that
  // is not kNoSlot.
  template <typename Visitor>
  void visit_slots(std::span<const uint32_t> offsets, std::span<const uint32_t> slots,
                   const Visitor& visit_row);

  BlockCollective& collective_;
  ThreadPool& pool_;
  CorrectedCoding coding_;
  bool is_corrected_pass_ = false;
  Step step_ = 0;
  Bytes header_;
  TrafficClass traffic_ = TrafficClass::kBoundary;
  const RowTrace* trace_ = nullptr;
  FreshRound round_;
  // The rows to send, and later those received, of an exact round by neighbor and of a corrected one by slot.
  std::vector<Bytes> frames_;
  MatrixView corrected_rows_;
};

}  // namespace halograph
