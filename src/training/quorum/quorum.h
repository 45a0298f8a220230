// One partition's side of updates that need not wait for every partition. docs/quorum.md describes them.
#pragma once

#include <memory>

#include "training/quorum/group_estimator.h"
#include "training/quorum/pass_collector.h"

namespace halograph {

struct QuorumSettings {
  QuorumShape shape;
  ValueSegments segments;
  QuorumWeights weights;
  Step first_step = 0;
};

// For each step from first_step on: plan_pass, submit_pass unless the pass is skipped, then wait_for_update.
// The transport must outlive these calls.
class Quorum {
 public:
  virtual ~Quorum() = default;

  // The phases that a stale pass sends, or none if this partition skips the pass. Only the records of
  // release 0.2.0 have skipped passes.
  virtual PhaseSet plan_pass(Step step, StepRules rules, std::span<const Step> sent_versions) = 0;

  // `sent_versions` are those after the pass.
  virtual void submit_pass(std::span<const float> values, std::span<const Step> sent_versions) = 0;

  virtual ReducedUpdate wait_for_update() = 0;
};

// Every update is an all_reduce of the scheduled passes.
std::unique_ptr<Quorum> make_lockstep_quorum(Transport& transport, QuorumShape shape);

// Updates close when `share` of each group is on time. This starts the transport's quorum thread, and the
// first update is a barrier.
std::unique_ptr<Quorum> make_timed_quorum(Transport& transport, QuorumSettings settings, double share);

// Updates have the passes that `source` names, whatever the timing. It reads no clock. The first update may
// have late passes only if every partition has the `previous_values` that it submitted in the step before,
// which makes this a collective call.
std::unique_ptr<Quorum> make_replayed_quorum(Transport& transport, const QuorumSettings& settings,
                                             ParticipationSource source,
                                             std::span<const float> previous_values);

}  // namespace halograph
