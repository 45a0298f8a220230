// The training thread: it loads, restores and trains one run after another.
#pragma once

#include <optional>

#include "checkpoint/archive_file_systems.h"
#include "checkpoint/checkpoint_writer.h"
#include "worker/checkpoint_period.h"
#include "worker/hang_detector.h"
#include "worker/round_recorder.h"
#include "worker/run_state.h"
#include "worker/shard_loader.h"
#include "worker/stop_detector.h"
#include "worker/trace_writer.h"

namespace halograph {

class BlockMover;

// Thread-safe; no public method blocks. A failure ends the run, whose report then names it, and never the
// thread. The references must outlive the runner.
class JobRunner {
 public:
  JobRunner(const WorkerOptions& options, const WorkerEnvironment& environment,
            FileSystem& worker_file_system, ArchiveFileSystems& archive_file_systems, ReplicaStore& store,
            CheckpointWriter& checkpoint_writer, ShardLoader& shard_loader, const StopDetector& stop_detector,
            std::function<void()> notify_change);
  ~JobRunner();

  // Aborts the current run and starts `run`, which may be null. The graph stays in memory for as long as
  // `job_id` is the same.
  void replace_run(std::string job_id, std::shared_ptr<RunState> run);

  // Sets hang_reason, from the progress between the calls.
  void fill_heartbeat(proto::Heartbeat& heartbeat);

 private:
  // The job's loaded blocks, and what they were built from.
  struct LoadedGraph {
    std::string dataset_checksum;
    JobConfig config;
    PartitionMap partition_map;
    bool recomputes_activations = false;
    std::unique_ptr<ThreadPool> pool;
    std::unique_ptr<BlockStore> store;
    DatasetInfo dataset;
    std::unique_ptr<Trainer> trainer;  // of the latest generation, once it is set up
  };

  // This worker's last update of the job, or the last before a keyframe, and what it was computed with.
  struct LastUpdate {
    JobConfig config;
    PartitionMap partition_map;
    SurvivorState state;
  };

  Instant run_latest_assignment();
  void execute_run(RunState& run);
  void accept_assignment(const proto::Assignment& assignment);
  void train_partition(RunState& run, PeerMesh& mesh);
  void restore_trainer(RunState& run, PeerMesh& mesh, const JobConfig& config);
  std::unique_ptr<BlockMover> make_mover(RunState& run, PeerMesh& mesh);
  void keep_keyframe();
  void keep_last_update(const proto::Assignment& assignment);
  // The state that this worker offers instead of `restored_state`, or null.
  const SurvivorState* select_survivor_offer(const proto::Assignment& assignment, const JobConfig& config,
                                             ByteView restored_state) const;
  // A collective call. Makes the trainer, and loads only the blocks that are new to this worker.
  void prepare_graph(RunState& run, PeerMesh& mesh, const JobConfig& config);
  void discard_other_graph(const proto::Assignment& assignment, const JobConfig& config);
  std::vector<ShardData> load_shards(RunState& run, const std::vector<BlockId>& blocks);
  CheckpointDestination make_destination(const proto::Assignment& assignment, const JobConfig& config) const;
  void report_failure(RunState& run, const std::exception& error);
  void start_rounds(RunState& run, const PeerMesh& mesh, const JobConfig& config);

  const WorkerOptions& options_;
  const WorkerEnvironment& environment_;
  ArchiveFileSystems& archive_file_systems_;
  ReplicaStore& store_;
  CheckpointWriter& checkpoint_writer_;
  ShardLoader& shard_loader_;
  const StopDetector& stop_detector_;
  std::function<void()> notify_change_;

  std::mutex mutex_;
  std::string latest_job_id_;
  std::shared_ptr<RunState> latest_run_;
  bool is_latest_run_started_ = false;
  bool is_thread_busy_ = false;
  std::shared_ptr<RunState>
      current_run_;     // of the training thread, which may not have reached the latest one
  std::string job_id_;  // Only the training thread changes it.
  HangDetector hang_detector_;

  // Only the training thread uses these.
  CheckpointTimer checkpoint_timer_;
  std::optional<RoundRecorder> rounds_;  // during a run
  TraceWriter trace_writer_;
  ConnectionPool connection_pool_;
  std::optional<LoadedGraph> graph_;
  // It outlives its trainer, so that a fault during a recovery does not lose it.
  std::optional<LastUpdate> last_update_;

  BackgroundLoop loop_;
};

}  // namespace halograph
