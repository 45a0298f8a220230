#include "training/job_quorum.h"

#include <numeric>

#include "collective/all_reduce.h"

namespace halograph {

double get_quorum_share(const JobConfig& config, uint32_t partition_count) {
  const bool is_lockstep =
      config.quorum == "auto" || !has_stale_schedule(config) || config.layers == 1 || partition_count == 1;
  return is_lockstep ? 1 : std::stod(config.quorum);
}

JobQuorum::JobQuorum(Transport& transport, JobQuorumOptions options, const proto::ModelState& state,
                     std::vector<float> previous_values)
    : options_(std::move(options)),
      first_step_(state.step()),
      replay_bytes_(state.replay_record()),
      replay_record_(replay_bytes_),
      previous_values_(std::move(previous_values)) {
  if (replay_record_.depends_on_timing()) {
    options_.participation_source = [this](PartitionId partition, Step step, StepRules /*rules*/) {
      return replay_record_.plan_update(partition, step, options_.shape);
    };
  }
  // A job that had a quorum before a resumption needs one to bring its rows back to the fixed schedule.
  const bool is_timed = replay_bytes_.empty() && (options_.share < 1 || state.depends_on_timing());
  if (!options_.participation_source && !is_timed) {
    quorum_ = make_lockstep_quorum(transport, options_.shape);
    return;
  }
  weights_ = gather_weights(transport);
  if (options_.limits_prediction_error && options_.share < 1 && replay_bytes_.empty()) {
    const std::vector<double>& counts = weights_.training_node_counts;
    error_monitor_.emplace(counts[transport.get_partition()] /
                           std::accumulate(counts.begin(), counts.end(), 0.0));
  }
  // Those of release 0.2.0 have one deferred value fewer, and no prediction reads that segment.
  previous_values_.resize(previous_values_.empty() ? 0 : options_.segments.deferred_end);
  QuorumSettings settings = {options_.shape, options_.segments, weights_, first_step_};
  quorum_ = options_.participation_source
                ? make_replayed_quorum(transport, settings, options_.participation_source, previous_values_)
                : make_timed_quorum(transport, std::move(settings), options_.share);
}

QuorumWeights JobQuorum::gather_weights(Transport& transport) const {
  const uint32_t partition_count = options_.shape.partition_count;
  std::vector<float> counts(2 * partition_count);
  counts[transport.get_partition()] = static_cast<float>(options_.node_count);
  counts[partition_count + transport.get_partition()] = static_cast<float>(options_.training_node_count);
  all_reduce(transport, counts, TrafficClass::kSetup);
  return {{counts.begin(), counts.begin() + partition_count},
          {counts.begin() + partition_count, counts.end()}};
}

bool JobQuorum::start_pass(Step step, bool allows_late_passes, bool is_barrier, BoundaryExchange& exchange,
                           const RowTrace* trace) {
  is_quorum_step_ = !weights_.node_counts.empty() && exchange.is_stale_step(step);
  allows_late_passes &= !error_monitor_ || error_monitor_->is_prediction_accurate(1 - options_.share);
  StepRules rules = {.is_stale = is_quorum_step_,
                     .allows_late_passes = is_quorum_step_ && allows_late_passes && options_.share < 1};
  rules.is_barrier = is_barrier || !rules.allows_late_passes || step == first_step_;
  const PhaseSet phases = quorum_->plan_pass(step, rules, exchange.get_sent_versions());
  if (phases.is_empty()) {
    return false;
  }
  if (is_quorum_step_) {
    exchange.start_quorum_pass(step, phases, trace);
  } else {
    exchange.start_pass(step, trace);
  }
  return true;
}

void JobQuorum::submit_pass(std::span<const float> values, BoundaryExchange& exchange) {
  if (options_.participation_source) {
    previous_values_.assign(values.data(), values.data() + options_.segments.deferred_end);
  }
  if (error_monitor_) {
    error_monitor_->observe_pass(values.first(options_.segments.settled_end));
  }
  quorum_->submit_pass(values, exchange.get_sent_versions());
  exchange.send_deferred_frames();
}

ReducedUpdate JobQuorum::wait_for_update(BoundaryExchange& exchange) {
  ReducedUpdate update = quorum_->wait_for_update();
  participation_ = update.participation;
  if (is_quorum_step_) {
    exchange.admit_passes(participation_.step, participation_.passes);
  }
  return update;
}

void JobQuorum::observe_totals(std::span<const float> gradient, double prediction_error) {
  if (error_monitor_) {
    error_monitor_->observe_update(gradient, prediction_error);
  }
}

double JobQuorum::get_late_share() const {
  const std::vector<double>& counts = weights_.training_node_counts;
  double late_count = 0;
  for (const PartitionId partition : participation_.late_partitions) {
    late_count += counts[partition];
  }
  return late_count > 0 ? late_count / std::accumulate(counts.begin(), counts.end(), 0.0) : 0;
}

void JobQuorum::record_update(proto::ModelState& state) const {
  proto::StepRecord& record = *state.mutable_history()->rbegin();
  record.set_participation(participation_.record);
  record.set_late_share(static_cast<float>(get_late_share()));
  const int64_t partition_count = options_.shape.partition_count;
  state.set_scheduled_pass_count(state.scheduled_pass_count() + partition_count);
  state.set_skipped_pass_count(state.skipped_pass_count() + partition_count -
                               std::ssize(participation_.passes));
  state.set_late_pass_count(state.late_pass_count() +
                            std::ranges::count_if(participation_.passes, [&](const JoinedPass& pass) {
                              return pass.step < participation_.step;
                            }));
  state.set_depends_on_timing(state.depends_on_timing() || !participation_.record.empty());
  if (!replay_bytes_.empty()) {
    replay_record_.check_weights_digest(participation_.step, record.weights_digest());
    if (state.step() == replay_record_.get_step_count()) {
      state.clear_replay_record();
      state.clear_replay_maps_json();
    }
  }
}

}  // namespace halograph
