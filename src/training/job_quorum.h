// Chooses one generation's Quorum, and connects it to the boundary exchange and the model state.
#pragma once

#include <memory>
#include <optional>

#include "exchange/boundary_exchange.h"
#include "training.pb.h"
#include "training/quorum/prediction_error.h"
#include "training/quorum/quorum.h"
#include "training/quorum/replay_record.h"

namespace halograph {

// The share of the nodes, and of the training nodes, that an update of this job waits for. 1 is lockstep.
double get_quorum_share(const JobConfig& config, uint32_t partition_count);

struct JobQuorumOptions {
  double share = 1;
  // Whether updates wait for every partition unless a late one's gradient would be predicted accurately.
  bool limits_prediction_error = true;
  QuorumShape shape;
  ValueSegments segments;
  // Of this partition.
  uint64_t node_count = 0;
  uint64_t training_node_count = 0;
  // If set, it replaces the timing.
  ParticipationSource participation_source;
};

class JobQuorum {
 public:
  // A collective call. `previous_values` are those of get_previous_values at the step of `state`, or empty on
  // every partition.
  JobQuorum(Transport& transport, JobQuorumOptions options, const proto::ModelState& state,
            std::vector<float> previous_values);

  // Starts the pass of `step` on `exchange`, or returns false if this partition skips it. Without
  // `allows_late_passes`, the update is a barrier too.
  bool start_pass(Step step, bool allows_late_passes, bool is_barrier, BoundaryExchange& exchange,
                  const RowTrace* trace);
  void submit_pass(std::span<const float> values, BoundaryExchange& exchange);
  ReducedUpdate wait_for_update(BoundaryExchange& exchange);

  // A pass carries get_prediction_error, and observe_totals takes the update's sums.
  double get_prediction_error() const { return error_monitor_ ? error_monitor_->get_own_error() : 0; }
  void observe_totals(std::span<const float> gradient, double prediction_error);

  // These describe the last update. A snapshot, a change of the exchange mode and the job's end need a
  // complete one.
  bool is_update_complete() const { return participation_.is_complete(); }
  // Of the training nodes.
  double get_late_share() const;
  const Participation& get_participation() const { return participation_; }

  // Adds the last update to `state` and its last record, which has its weights_digest. Throws kConflict if
  // that differs from the replayed job's.
  void record_update(proto::ModelState& state) const;

  // What a replay's snapshot must hold, because the update after it may have late passes. Other jobs restart
  // with a barrier, and need none.
  const std::vector<float>& get_previous_values() const { return previous_values_; }

 private:
  QuorumWeights gather_weights(Transport& transport) const;

  JobQuorumOptions options_;
  Step first_step_;
  Bytes replay_bytes_;
  ReplayRecord replay_record_;
  QuorumWeights weights_;  // empty in lockstep
  std::unique_ptr<Quorum> quorum_;
  // It only restricts the timing, so a checkpoint or a replay needs none of its state.
  std::optional<PredictionErrorMonitor> error_monitor_;
  std::vector<float> previous_values_;
  bool is_quorum_step_ = false;
  Participation participation_;
};

}  // namespace halograph
