#include "tests/simulation/observed_trainer.h"

#include "dataset/partition/block_map.h"
#include "net/forwarding_transport.h"
#include "tests/simulation/outcome.h"
#include "training/block_group.h"

namespace halograph::simulation {
namespace {

// Delays each message of an evaluation until a fault that waits for it has been injected.
class EvaluationDelayingTransport final : public ForwardingTransport {
 public:
  EvaluationDelayingTransport(Transport& base, Process& process)
      : ForwardingTransport(base), process_(process) {}

  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    if (traffic == TrafficClass::kEvaluation) {
      record_event(kEvaluationEvent);
      process_.sleep_for(2 * kMaxTriggerDelay);
    }
    ForwardingTransport::send_message(peer, lane, tag, std::move(message), traffic);
  }

  // A network handler must not sleep.
  void post_eager_receive(QueueId queue, ReceiveHandler handler) override {
    post_receive(queue, std::move(handler));
  }

 private:
  Process& process_;
};

// The share of the graph's nodes in each block.
std::vector<double> compute_node_shares(const DatasetInfo& dataset, const PartitionMap& map) {
  const PartitionMap block_map = get_block_map(map);
  std::vector<double> shares(block_map.partition_count);
  for (ShardId shard = 0; shard < block_map.shard_partitions.size(); ++shard) {
    shares[block_map.shard_partitions[shard]] +=
        (dataset.shard_offsets[shard + 1] - dataset.shard_offsets[shard]) /
        static_cast<double>(dataset.node_count);
  }
  return shares;
}

class ObservedTrainer final : public Trainer {
 public:
  ObservedTrainer(const TrainingObservers& observers, Node& node, std::string job_id, TrainerOptions options,
                  const DatasetInfo& dataset, std::vector<ShardData> shards, Transport& transport,
                  ThreadPool& pool)
      : observers_(observers),
        node_(node),
        job_id_(std::move(job_id)),
        start_{options.config, options.partition_map},
        node_shares_(compute_node_shares(dataset, options.partition_map)) {
    options.config.trace_rows = true;
    options.write_trace_line = [this](std::string_view line) {
      observers_.staleness_checker.check_trace_line(job_id_, start_.config.staleness, first_step_, line);
      if (line.starts_with(R"({"event":"use)")) {
        constexpr std::string_view kBlockKey = R"("partition":)";
        const BlockId block =
            std::stoul(std::string(line.substr(line.find(kBlockKey) + kBlockKey.size(), 4)));
        if (passed_blocks_.insert(block).second) {
          observers_.update_checker.record_pass(job_id_, generation_, block, get_model_state().step());
        }
      }
    };
    if (has_defect(Defect::kLooseBound)) {
      // A corrected row's age is below the bound, and seldom close to it.
      options.config.staleness += options.config.exchange == "corrected" ? 16 : 1;
    }
    blocks_ = get_partition_blocks(options.partition_map, transport.get_partition());
    if (shards.empty()) {
      record_event("graph kept in memory");
    } else {
      record_event(shards.size() == blocks_.size() ? "graph load" : "blocks kept beside new ones");
      spend_step_times(1, options.block_store->list_missing_blocks(blocks_));
    }
    trainer_ = make_trainer(options, dataset, std::move(shards), transport, pool);
  }

  bool start_generation(Transport& transport, Generation generation, ByteView model_state,
                        std::span<const Bytes> cache_states,
                        std::span<const Bytes> node_embeddings) override {
    record_event("restore");
    generation_ = generation;
    partition_ = transport.get_partition();
    if (partition_ == 0) {
      observers_.update_checker.record_start(job_id_, generation, start_.partition_map);
    }
    if (const FaultMix mix = observers_.scenario.fault_mix;
        generation > 1 && (mix == FaultMix::kBrief || mix == FaultMix::kControlPlane)) {
      report_violation("availability", "generation {} started although no worker had failed", generation);
    }
    if (generation > 1 && has_defect(Defect::kStuckRecovery)) {
      node_.process->sleep_for(24h);
    }
    Bytes restored_state(model_state);
    if (!model_state.empty() && has_defect(Defect::kRepeatedUpdate)) {
      restored_state = apply_hidden_update(transport, generation, model_state, cache_states);
    }
    proto::ModelState state;
    state.ParseFromString(restored_state);
    start_.was_saved_without_caches = state.partition_map_hash() == 0;
    start_.has_survivor_state = false;
    start_.committed_step = observers_.etcd.find_committed_step(job_id_, generation);
    if (has_defect(Defect::kDiscardedCaches)) {
      cache_states = {};
    }
    // The trainer may use its previous transport until start_generation.
    std::unique_ptr<Transport> previous_transport;
    if (observers_.scenario.trigger_event == kEvaluationEvent) {
      previous_transport = std::exchange(
          delaying_transport_, std::make_unique<EvaluationDelayingTransport>(transport, *node_.process));
    }
    start_.has_restored_caches =
        trainer_->start_generation(delaying_transport_ ? *delaying_transport_ : transport, generation,
                                   restored_state, cache_states, node_embeddings);
    first_step_ = get_model_state().step();
    if (first_step_ > 0) {
      record_event(start_.has_restored_caches ? "caches restored" : "caches built");
    }
    if (first_step_ > 0 && !start_.has_restored_caches) {
      start_.cache_outage = observers_.cache_checker.measure_longest_outage(
          job_id_, first_step_, state.history().empty() ? 0 : state.history().rbegin()->generation());
    }
    return start_.has_restored_caches;
  }

  StepRequests run_step(StepRequests requests) override {
    record_event("step");
    check_step_interval();
    if (first_step_ > 0 && get_model_state().step() == first_step_) {
      observers_.durability_checker.check_first_step(job_id_, first_step_);
    }
    passed_blocks_.clear();
    if (std::exchange(blocks_, get_blocks().get_block_ids()) != blocks_) {
      record_event(kBlockMoveEvent);
    }
    spend_step_times(1, get_blocks().get_block_ids());
    StepRequests result = trainer_->run_step(requests);
    if (const proto::ModelState& state = get_model_state(); state.step() == first_step_ + 1) {
      observers_.update_checker.record_generation(job_id_, *state.history().rbegin(), start_);
    }
    return result;
  }

  std::optional<SurvivorState> get_survivor_state() const override {
    std::optional<SurvivorState> state = trainer_->get_survivor_state();
    if (state && state->step < get_model_state().step()) {
      record_event("survivor's evaluation interrupted");
    }
    return state;
  }

  Snapshot take_snapshot(std::vector<Bytes> spare_buffers) override {
    record_event("snapshot");
    return trainer_->take_snapshot(std::move(spare_buffers));
  }

  std::vector<Bytes> compute_results() override {
    record_event("results");
    spend_step_times(0.3, get_blocks().get_block_ids());
    return trainer_->compute_results();
  }

  Bytes serialize_model_state() const override { return trainer_->serialize_model_state(); }
  void end_replay() override { trainer_->end_replay(); }
  bool is_finished() const override { return trainer_->is_finished(); }
  const proto::ModelState& get_model_state() const override { return trainer_->get_model_state(); }
  std::optional<HistorySegment> seal_history(int64_t min_record_count) override {
    if (get_model_state().step() == first_step_) {
      record_survivor_checkpoint();
    }
    return trainer_->seal_history(min_record_count);
  }
  void visit_history(const StepRecordVisitor& visit_record) const override {
    trainer_->visit_history(visit_record);
  }
  int64_t get_max_staleness() const override { return trainer_->get_max_staleness(); }
  bool can_move_blocks() const override { return trainer_->can_move_blocks(); }
  BlockGroup& get_blocks() override { return trainer_->get_blocks(); }

 private:
  bool has_defect(Defect defect) const { return observers_.scenario.defect == defect; }

  // No other checkpoint seals the history before the generation's first step.
  void record_survivor_checkpoint() {
    start_.has_survivor_state = true;
    record_event(start_.has_restored_caches ? "survivors' step without caches"
                                            : "survivors' step on a new map");
    observers_.update_checker.record_survivor_step(job_id_, first_step_, start_);
    if (partition_ == 0) {
      record_event(kSurvivorCheckpointEvent);
    }
  }

  void check_step_interval() {
    // A due checkpoint waits briefly for the previous one's commit, and some messages are slow.
    constexpr Duration kSlack = 3s;
    const Instant now = node_.process->get_time();
    const Duration interval = now - std::exchange(last_step_time_, now).value_or(now);
    if (observers_.scenario.fault_mix == FaultMix::kControlPlane &&
        interval > 2 * observers_.scenario.step_time + kSlack) {
      report_violation("availability", "a step took {:.1f} s although no worker had failed",
                       convert_to_seconds(interval));
    }
  }

  void spend_step_times(double step_count, std::span<const BlockId> blocks) {
    double node_share = 0;
    for (const BlockId block : blocks) {
      node_share += node_shares_[block];
    }
    while (node_.hang_count > 0) {
      node_.process->sleep_for(100ms);
    }
    const Duration time = convert_to_duration(convert_to_seconds(observers_.scenario.step_time) * step_count *
                                              node_share * node_.slowdown) +
                          1ms;
    const Duration drawn_time =
        node_.process->get_scheduler().get_random().draw_duration(time, time * 11 / 10);
    node_.computation_end_time = node_.process->get_time() + drawn_time;
    node_.process->sleep_for(drawn_time);
  }

  Bytes apply_hidden_update(Transport& transport, Generation generation, ByteView model_state,
                            std::span<const Bytes> cache_states) {
    trainer_->start_generation(transport, generation, model_state, cache_states);
    proto::ModelState state;
    state.ParseFromString(serialize_model_state());
    first_step_ = state.step();
    if (!is_finished()) {
      trainer_->run_step({});
      trainer_->take_snapshot();
      state.set_weights(get_model_state().weights());
    }
    return state.SerializeAsString();
  }

  const TrainingObservers observers_;
  Node& node_;
  const std::string job_id_;
  GenerationStart start_;
  const std::vector<double> node_shares_;
  Step first_step_ = 0;
  Generation generation_ = 0;
  PartitionId partition_ = 0;
  std::vector<BlockId> blocks_;      // of the latest step
  std::set<BlockId> passed_blocks_;  // in the current step
  std::optional<Instant> last_step_time_;
  std::unique_ptr<Transport> delaying_transport_;
  std::unique_ptr<Trainer> trainer_;
};

}  // namespace

void observe_training(const TrainingObservers& observers, Node& node, WorkerEnvironment& environment) {
  // Only the mesh, which a worker makes first, is told the job.
  const auto job_id = std::make_shared<std::string>();
  environment.make_peer_mesh = [job_id](ConnectionPool& pool, Runtime& runtime, MeshMembership membership) {
    record_event("assignment");
    *job_id = membership.job_id;
    return make_peer_mesh(pool, runtime, std::move(membership));
  };
  environment.open_dataset = [&node, open_dataset = environment.open_dataset](const std::string& location,
                                                                              const DatasetOptions& options) {
    if (const bool is_probe = options.expected_checksum.empty(); !is_probe) {
      record_event("shard read");
    }
    while (node.dataset_blockage_count > 0) {
      node.process->sleep_for(100ms);
    }
    if (node.dataset_damage_count > 0) {
      throw_error(ErrorCode::kCorruption, "the copy of the dataset on {} fails its checksum", node.machine);
    }
    return open_dataset(location, options);
  };
  environment.make_background_thread = [&node, step_time = observers.scenario.step_time] {
    record_event(kBlockBuildEvent);
    node.process->sleep_for(node.process->get_scheduler().get_random().draw_duration(1ms, step_time / 2));
  };
  environment.get_compute_progress = [&node] {
    return ComputeProgress{std::min(node.process->get_time(), node.computation_end_time).time_since_epoch()};
  };
  environment.make_trainer = [observers, &node, job_id](
                                 const TrainerOptions& options, const DatasetInfo& dataset,
                                 std::vector<ShardData> shards, Transport& transport, ThreadPool& pool) {
    return std::make_unique<ObservedTrainer>(observers, node, *job_id, options, dataset, std::move(shards),
                                             transport, pool);
  };
}

}  // namespace halograph::simulation
