// What a program's rounds need if the boundary's rows are not exact.
#pragma once

#include <map>

#include "model/boundary.h"
#include "program/schedule.h"

namespace halograph {

// Forwards the rounds of one pass, each with the RowContent of its value. A fetch that the schedule repeats
// gets the rows of its first round, without communication.
class ProgramRounds final : public FreshBoundary {
 public:
  // `graph` and `boundary` must outlive it.
  ProgramRounds(const program::ValueGraph& graph, const program::Schedule& schedule, FreshBoundary& boundary);

  // Returns the boundary for the next round, which computes `value`.
  FreshBoundary& select_value(const program::Value& value);

 private:
  struct Exchange {
    RowContent content = RowContent::kEmbeddings;
    bool is_repeated = false;
    bool is_finished = false;
    Matrix received_rows;  // by slot, if it is repeated
  };

  bool has_exact_rows() const override { return boundary_.has_exact_rows(); }
  void start_round(const FreshRound& round) override;
  void write_rows(std::span<const uint32_t> slots, const MatrixView& rows) override;
  void send_rows() override;
  void wait_for_rows() override;
  void read_rows(std::span<const uint32_t> slots, const MatrixView& rows) override;
  void finish_round() override;
  void sum_over_partitions(std::span<double> values) override { boundary_.sum_over_partitions(values); }

  FreshBoundary& boundary_;
  std::map<const program::Value*, Exchange> exchanges_;
  Exchange* exchange_ = nullptr;
  uint32_t width_ = 0;
};

}  // namespace halograph
