#include "worker/round_log.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace halograph {

void RoundLog::add_round(proto::Round round) {
  ++round_counts_[round.phase()];
  rounds_.push_back(std::move(round));
  if (rounds_.size() > max_round_count_) {
    rounds_.pop_front();
  }
  unreported_count_ = std::min(unreported_count_ + 1, rounds_.size());
}

proto::RoundBatch RoundLog::take_batch(bool repeats_rounds) {
  const size_t unreported_count = std::exchange(unreported_count_, 0);
  const auto round_count = static_cast<ptrdiff_t>(repeats_rounds ? rounds_.size() : unreported_count);
  proto::RoundBatch batch;
  if (round_count == 0) {
    return batch;
  }
  batch.mutable_rounds()->Add(rounds_.end() - round_count, rounds_.end());
  auto& earlier_counts = *batch.mutable_earlier_round_counts();
  earlier_counts.Add(round_counts_.begin(), round_counts_.end());
  for (const proto::Round& round : batch.rounds()) {
    --earlier_counts[round.phase()];
  }
  batch.set_first_index(std::reduce(earlier_counts.begin(), earlier_counts.end()));
  return batch;
}

}  // namespace halograph
