// The latest rounds of one run, for the heartbeats.
#pragma once

#include <array>
#include <deque>

#include "profile.pb.h"

namespace halograph {

class RoundLog {
 public:
  explicit RoundLog(size_t max_round_count) : max_round_count_(max_round_count) {}

  // Discards the oldest round if there are too many, even if it is unreported.
  void add_round(proto::Round round);

  // Returns the rounds that no earlier call has returned, and with `repeats_rounds` all that it has.
  proto::RoundBatch take_batch(bool repeats_rounds);

 private:
  const size_t max_round_count_;
  std::deque<proto::Round> rounds_;
  size_t unreported_count_ = 0;
  std::array<uint64_t, proto::Round::Phase_ARRAYSIZE> round_counts_{};  // including the discarded ones
};

}  // namespace halograph
