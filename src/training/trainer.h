// One partition's part of a training job. It does no I/O except through its Transport and reads no clock,
// so its results depend only on the dataset, the settings and the block map.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/job_config.h"
#include "common/parallel.h"
#include "dataset/dataset.h"
#include "model/model_spec.h"
#include "net/transport.h"
#include "training.pb.h"
#include "training/step_history.h"
#include "training/survivor_state.h"

namespace halograph {

class BlockGroup;
class BlockStore;

// The result's config has passed through resolve_optimizer_defaults.
ModelSpec make_model_spec(const JobConfig& config, const DatasetInfo& dataset);

// The state of one step, as complete files' payloads.
struct Snapshot {
  Step step = 0;
  Bytes model_state;                // a proto::ModelState, identical on every partition
  std::vector<Bytes> cache_states;  // the boundary caches and predictors of each of this partition's blocks
  // Empty, or the payload of each block's embeddings piece. A restored one has any of the checkpoint's.
  std::vector<Bytes> node_embeddings;
};

// Requests ride the step's all-reduce. If any partition sets a flag, all of them see it after that step.
struct StepRequests {
  bool checkpoint = false;
  // Set while this partition's previous checkpoint is not yet committed.
  bool checkpoint_pending = false;
  // Equally many on each partition. The result has those of all partitions, in order and bit for bit.
  std::vector<float> partition_values;
};

enum class TrainerPhase : uint8_t { kExactPass, kCachedPass, kAllReduce, kEvaluation };

struct TrainerOptions {
  JobConfig config;  // after resolve_job_config
  PartitionMap partition_map;
  // With config.trace_rows, receives one JSON line for each frame sent and for each channel's rows in use.
  std::function<void(std::string_view line)> write_trace_line;
  bool recomputes_activations = false;  // the value of config.recompute_activations if that is "auto"
  // Called at the end of each phase of run_step, in the same order on every partition.
  std::function<void(TrainerPhase)> end_phase = [](TrainerPhase /*phase*/) {};
  // If not null, it keeps the blocks, and must outlive the trainer.
  BlockStore* block_store = nullptr;
};

// Every method that is not const is a collective call: all partitions make the same calls in the same order.
// They throw kAborted if the transport is aborted and kNumerical, on every partition and before the weights
// change, if the loss or the gradient is not finite. After an exception, only start_generation and
// get_survivor_state are valid.
class Trainer {
 public:
  virtual ~Trainer() = default;

  // Continues from `model_state`, or from step 0 if it is empty. The caches are restored if every
  // partition passes its cache_states of that step and this block map; otherwise all partitions rebuild
  // them with one fresh exchange, and the result is false unless the job has no caches at that step, as at
  // step 0 or with unquantized synchronous exchange. Throws kCorruption for a malformed state. `transport` is
  // the one passed to make_trainer or one of a later generation with the current placement, and must outlive
  // its use. `node_embeddings` are as in NodeEmbeddings::restore_tables.
  virtual bool start_generation(Transport& transport, Generation generation, ByteView model_state,
                                std::span<const Bytes> cache_states,
                                std::span<const Bytes> node_embeddings = {}) = 0;

  // Applies exactly one update and appends it to the history. Evaluations that are due run
  // inside the call, except the last step's evaluation, which compute_results adds. So does the rollback of
  // ModelState.rollback_state. Returns the union of all partitions' requests.
  virtual StepRequests run_step(StepRequests requests) = 0;

  // Finishes a replay that has restarted at its record's last step, where the state no longer has the record.
  virtual void end_replay() = 0;

  // The state after the last step that this generation has completed, also if kAborted ended a later call. It
  // is never one that lacks its evaluation or finishes the job, because a replay computes a step's metrics
  // and results on that step's partition map. Returns nothing without such a step, in a replay, and with node
  // embeddings, which a lost worker takes with it.
  virtual std::optional<SurvivorState> get_survivor_state() const = 0;

  // Waits for the frames in flight and copies the state. It does not change any later step. cache_states
  // reuses the memory of `spare_buffers`.
  virtual Snapshot take_snapshot(std::vector<Bytes> spare_buffers = {}) = 0;

  // Snapshot::model_state alone.
  virtual Bytes serialize_model_state() const = 0;

  // Runs the exact forward pass of the finished job and records its metrics in the model state. Returns
  // each block's serialized proto::NodeResults. It frees the caches, so a snapshot must precede it, and
  // the next collective call is start_generation.
  virtual std::vector<Bytes> compute_results() = 0;

  // True after config.steps updates, or after early stopping.
  virtual bool is_finished() const = 0;

  // The contents of Snapshot::model_state, with only the last record of the history.
  virtual const proto::ModelState& get_model_state() const = 0;

  // If the history has at least `min_record_count` records before its last one, removes them from it and from
  // later snapshots. The caller stores them. All partitions get the same segment.
  virtual std::optional<HistorySegment> seal_history(int64_t min_record_count) = 0;

  // Visits the record of every step that is not sealed, in order.
  virtual void visit_history(const StepRecordVisitor& visit_record) const = 0;

  // The largest age among the rows that this partition used in the last step, from their version stamps.
  virtual int64_t get_max_staleness() const = 0;

  // Whether the next step reads no state of a block, so that get_blocks().move_blocks may precede it.
  virtual bool can_move_blocks() const = 0;
  virtual BlockGroup& get_blocks() = 0;
};

// A collective call that discovers the halo and precomputes the first layer's input. `block_shards` is the
// result of read_partition_blocks, without the blocks that options.block_store has. `pool` must outlive the
// trainer.
std::unique_ptr<Trainer> make_trainer(const TrainerOptions& options, const DatasetInfo& dataset,
                                      std::vector<ShardData> block_shards, Transport& transport,
                                      ThreadPool& pool);

// A serialized proto::ModelState at step 0 with the given weights.
Bytes make_initial_model_state(const ModelSpec& spec, std::span<const float> weights);

}  // namespace halograph
