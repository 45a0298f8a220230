// Chooses how many steps before their expiry a partition sends its rows.
#pragma once

#include <cmath>
#include <utility>

#include "training/quorum/participation.h"

namespace halograph {

class LeadEstimator {
 public:
  LeadEstimator(PartitionId partition, QuorumShape shape, Step first_step)
      : partition_(partition), max_lead_(shape.get_max_lag()), last_joined_step_(first_step - 1) {}

  // A late partition may be falling further behind, and a larger lead takes effect only with its next pass.
  int64_t get_lead() const { return is_late_ ? max_lead_ : static_cast<int64_t>(std::ceil(lead_)); }

  // The rows of one pass must last until the next pass joins. A pass that delayed its update by half a step
  // needed a step more, since the next one may be as slow.
  void observe_update(const Participation& participation) {
    lead_ = std::max(lead_ - 1.0 / kStepsPerDecrement, 0.0);
    const int64_t delay = participation.delays.contains(partition_) ? participation.delays.at(partition_) : 0;
    for (const JoinedPass& pass : participation.find_passes(partition_)) {
      const int64_t needed_lead =
          participation.step - 1 - std::exchange(last_joined_step_, pass.step) + delay;
      lead_ = std::max(lead_, static_cast<double>(std::min(needed_lead, max_lead_)));
    }
    is_late_ = last_joined_step_ < participation.step;
  }

 private:
  // A machine that was slow is likely to be slow again, and a small lead costs few rows (journal/quorum.md).
  static constexpr double kStepsPerDecrement = 32;

  PartitionId partition_;
  int64_t max_lead_;
  Step last_joined_step_;
  double lead_ = 0;
  bool is_late_ = false;
};

}  // namespace halograph
