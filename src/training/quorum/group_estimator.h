// Estimates a group's sum for one update from the passes that have joined it.
//
// A late member's values are predicted: its latest ones, plus its share of how those of the members on time
// have changed. When its pass arrives, the difference from that prediction joins a residual. Each update
// takes a part of the residual, and one without a late member takes all of it. So each computed value counts
// exactly once up to such an update. If no member was late, the result is their plain sum in member order.
// See journal/quorum.md.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"

namespace halograph {

// Divides the values of a pass into four consecutive segments, by what stands in for a late member's.
struct ValueSegments {
  size_t settled_end = 0;    // a prediction, and later the difference from it
  size_t predicted_end = 0;  // a prediction only
  size_t deferred_end = 0;   // nothing; they are added to the update that the pass joins
  // Nothing stands in for the remaining values, which are discarded. Their number may change from step to
  // step.

  // The segments of `count` values from `offset` on.
  ValueSegments select_slice(size_t offset, size_t count) const;
};

struct MemberPass {
  size_t member_index = 0;
  Step step = 0;
  std::span<const float> values;
};

class GroupEstimator {
 public:
  // A member's values are about proportional to its weight.
  GroupEstimator(ValueSegments segments, std::span<const double> member_weights);

  // `passes` are ordered by member, then by step. Calls have consecutive steps, and in the first one every
  // member is on time.
  std::vector<float> estimate_sums(Step step, std::span<const MemberPass> passes);

  void save_state(ByteWriter& writer) const;
  void restore_state(ByteReader& reader);

 private:
  // What stood in for a pass that may still arrive.
  struct Prediction {
    std::vector<float> values;
    std::vector<float> later_change;  // of the member's predicted values, since that update
  };

  struct Member {
    double weight = 0;
    std::vector<float> values;  // in the last update
    std::map<Step, Prediction> predictions;
  };

  void settle_pass(const MemberPass& pass, std::span<float> sums);
  void transfer_residual(float share, std::span<float> sums);
  // `current_values` is empty for a late member.
  void predict_late_members(Step step, std::span<const std::span<const float>> current_values);

  ValueSegments segments_;
  std::vector<Member> members_;
  std::vector<float> residual_;  // of the settled segment
};

}  // namespace halograph
