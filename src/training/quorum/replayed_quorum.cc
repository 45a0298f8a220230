#include "training/quorum/quorum.h"
#include "training/quorum/quorum_reducer.h"

namespace halograph {
namespace {

// It runs the reducer on the training thread.
class ReplayedQuorum final : public Quorum {
 public:
  ReplayedQuorum(Transport& transport, const QuorumSettings& settings, ParticipationSource source,
                 std::span<const float> previous_values)
      : partition_(transport.get_partition()),
        reducer_(transport, settings.shape, settings.segments, settings.weights),
        source_(std::move(source)),
        step_(settings.first_step - 1) {
    // Repeating the previous update restores all that the predictions depend on.
    if (!previous_values.empty()) {
      send_pass(previous_values);
      reduce_update();
    }
  }

  PhaseSet plan_pass(Step step, StepRules rules, std::span<const Step> /*sent_versions*/) override {
    step_ = step;
    update_ = source_(partition_, step, rules);
    if (!rules.is_stale && !update_.record.empty()) {
      throw_error(
          ErrorCode::kConflict,
          "the replayed job had a quorum in step {}, where this one has fresh rows; a replay needs the same "
          "build, precision and instruction set, and must not lose its caches",
          step + 1);
    }
    return update_.own_phases;
  }

  void submit_pass(std::span<const float> values, std::span<const Step> /*sent_versions*/) override {
    send_pass(values);
  }

  ReducedUpdate wait_for_update() override { return reduce_update(); }

 private:
  void send_pass(std::span<const float> values) {
    reducer_.send_pass({{step_}, {values.begin(), values.end()}});
  }

  ReducedUpdate reduce_update() {
    return reducer_.reduce_update(
        step_, [&](PassCollector& /*collector*/, std::span<const PartitionId> group) {
          Bytes group_record;
          for (const PartitionEntry& entry : parse_partition_entries(update_.record, step_)) {
            if (std::ranges::binary_search(group, entry.partition)) {
              append_partition_entry(entry, step_, group_record);
            }
          }
          return group_record;
        });
  }

  PartitionId partition_;
  QuorumReducer reducer_;
  ParticipationSource source_;
  Step step_;
  PlannedUpdate update_;
};

}  // namespace

std::unique_ptr<Quorum> make_replayed_quorum(Transport& transport, const QuorumSettings& settings,
                                             ParticipationSource source,
                                             std::span<const float> previous_values) {
  return std::make_unique<ReplayedQuorum>(transport, settings, std::move(source), previous_values);
}

}  // namespace halograph
