// The settings of a worker, and everything outside it that it uses. A test or a simulation replaces any of
// it.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "checkpoint/file_system.h"
#include "common/cluster_config.h"
#include "common/compute_progress.h"
#include "common/runtime.h"
#include "common/shutdown_timeout.h"
#include "control.pb.h"
#include "dataset/dataset.h"
#include "net/network.h"
#include "net/peer_mesh.h"
#include "training/trainer.h"
#include "worker/step_statistics.h"

namespace halograph {

struct WorkerOptions {
  // The worker sets address and incarnation.
  proto::WorkerInfo info;
  std::filesystem::path directory;
  // Of this, the worker uses the coordinators' control addresses and the registry, if there is one.
  ClusterConfig cluster;
  Duration failure_timeout = std::chrono::seconds(10);
  // From request_shutdown to the exit at the latest.
  Duration shutdown_timeout = kDefaultShutdownTimeout;
  // Before the first checkpoint of a job that has no checkpoint_interval, and at most between later ones,
  // unless they cost too much for that.
  Duration checkpoint_period = std::chrono::seconds(20);
  // A checkpoint moves the step records to a history piece once there are this many, which bounds the model
  // piece and the memory. It must be the same on all workers. See journal/step-history.md.
  int64_t history_piece_record_count = 8192;
  // A cache of at least twice this size is saved in segments. See journal/striped-checkpoints.md.
  uint64_t min_cache_segment_bytes = uint64_t{32} << 20;
  // For tests. If it is not 0 on some member of a job, random placements replace the policy of moves.
  uint32_t random_move_seed = 0;
};

// The referenced objects must outlive the worker.
struct WorkerEnvironment {
  Runtime& runtime;
  Network& network;
  FileSystem& file_system;

  std::function<std::unique_ptr<Dataset>(const std::string& location, const DatasetOptions&)> open_dataset;
  std::function<std::unique_ptr<Trainer>(const TrainerOptions&, const DatasetInfo&, std::vector<ShardData>,
                                         Transport&, ThreadPool&)>
      make_trainer;
  std::function<std::unique_ptr<PeerMesh>(ConnectionPool&, Runtime&, MeshMembership)> make_peer_mesh;

  // The largest resident size since the last call of release_memory.
  std::function<uint64_t()> get_peak_memory_bytes = [] { return uint64_t{0}; };
  // Returns freed memory to the system. Called between jobs.
  std::function<void()> release_memory = [] {};
  // The same without resetting the peak.
  std::function<void()> release_freed_pages = [] {};
  // Called on each thread that builds blocks during training.
  std::function<void()> make_background_thread = [] {};
  // Sets core_count and core_set_id to their present values.
  std::function<void(proto::WorkerInfo&)> describe_cores = [](proto::WorkerInfo& /*info*/) {};
  // The totals of the calling thread.
  std::function<ThreadTimes()> get_thread_times = [] { return ThreadTimes{}; };
  // As in processor_speed.h, or 0 if unknown.
  std::function<Duration()> measure_reference_time = [] { return Duration{}; };
  std::function<ComputeProgress()> get_compute_progress = read_compute_progress;
};

// An environment with the product's datasets, trainer and mesh, and without the memory and thread functions.
WorkerEnvironment make_worker_environment(Runtime& runtime, Network& network, FileSystem& file_system);

}  // namespace halograph
