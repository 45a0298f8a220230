// One job as the leader holds it in memory.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/job_config.h"
#include "common/runtime.h"
#include "coordinator/leader/durable_record.h"
#include "coordinator/leader/grace_period.h"
#include "coordinator/policy/commit_tracker.h"
#include "coordinator/policy/placement.h"
#include "coordinator/policy/replica_index.h"
#include "coordinator/policy/round_aggregator.h"
#include "coordinator/policy/straggler_detector.h"
#include "dataset/partition/partition_map.h"
#include "metadata.pb.h"
#include "training/history_sample.h"

namespace halograph {

struct PartitionStatus {
  // The latest report of this generation, without its receipt.
  std::optional<proto::RunReport> report;
  Instant report_time;
  // Since when the reports have had a checkpoint_error, unreachable_partitions, or the phase FAILED.
  Instant checkpoint_error_time = kNoDeadline;
  Instant unreachable_time = kNoDeadline;
  Instant failure_time = kNoDeadline;
  // Since when they have had a checkpoint_error that no missing or faulty replica target explains.
  Instant unexplained_error_time = kNoDeadline;
  Instant mesh_pending_time = Instant::min();  // of the latest report with is_mesh_pending
  std::string replica_target;
  std::vector<std::string> stripe_targets;
  std::vector<std::string> failed_replica_targets;  // the latest failure last
  std::vector<std::string> slow_replica_targets;
  // Both lists are cleared after a backoff from their latest addition. It doubles with each clearing.
  Instant target_fault_time = Instant::min();
  uint32_t target_retry_count = 0;
};

// A planned change of a job's workers or partition map.
struct Move {
  enum class Phase : uint8_t {
    kPlanning,   // The planner thread computes `layout`.
    kPreparing,  // The workers read their new shards while training continues.
    kSaving,     // The job pauses at a checkpoint.
  };

  uint64_t sequence_number = 0;
  std::string cause;
  // The generation cannot continue, so the move starts from the latest checkpoint without preparation.
  bool is_recovery = false;
  // The checkpoint crosses a slow link, so the workers read their shards during it instead of before it.
  bool has_slow_link = false;
  Phase phase = Phase::kPlanning;
  Instant phase_start_time;
  // By new partition. There are no targets if the partition map stays.
  std::vector<std::string> workers;
  std::vector<PartitionTarget> targets;
  // The members that leave because they are slow.
  std::set<std::string> stragglers;
  proto::Layout layout;
};

// A fault that keeps the job's generation from continuing.
struct Outage {
  std::string cause;
  GracePeriod grace_period;
  // Why the job cannot continue on the workers that remain, once that was tried.
  std::string shrink_error;
  // The member whose crash began the outage, while that counts as its fault.
  std::string suspected_worker;
  std::string memory_delay;  // as from find_memory_delay, if only that delays the recovery
};

// See worker_request.h.
struct WorkerRequest {
  enum class Status : uint8_t {
    kPending,  // The scheduler has not seen it yet.
    kGranted,  // Jobs are stopping whose workers it gets.
    kRefused,  // It stays in the queue.
    kExpired,  // The job shrinks instead.
  };

  size_t worker_count = 0;
  // Such a job preempts only lower priorities, and waits for them for one grace period.
  bool can_shrink = false;
  Instant start_time;
  Status status = Status::kPending;
};

// The names of workers, by machine.
using WorkersByMachine = std::map<std::string, std::set<std::string>>;

// See failed_placements.h.
struct FailedPlacements {
  LinkFailureCounts link_failure_counts;
  Instant link_expiry_time;
  uint32_t link_expiry_count = 0;  // Each expiry doubles the time until the next.
  WorkersByMachine avoided_workers;
  Instant worker_expiry_time;
};

// See network_cut.h.
struct NetworkCut {
  std::vector<proto::Member> ends;  // none or two
  Instant probe_time;               // since when they are probed
  std::set<std::string> separated_workers;
};

// Crashes and failed runs without progress in between: no commit, and no step above `highest_step`.
struct FailureSeries {
  uint32_t failure_count = 0;
  Step highest_step = 0;
  // Those of the failures that are not charged to the job.
  uint32_t machine_fault_count = 0;
  bool is_last_failure_machine_fault = false;
  std::vector<uint32_t> partition_crash_counts;
  std::map<std::string, uint32_t> machine_crash_counts;
  uint32_t link_restart_count = 0;  // generations that ended with a broken link
  // The workers that reported a failed run, and their machines.
  std::set<std::string> failed_workers;
  std::set<std::string> failed_machines;
  std::set<std::string> damaged_dataset_machines;
  // By machine: the latest generation in which a run failed there.
  std::map<std::string, Generation> failed_generations;
  WorkersByMachine crashed_workers;
  uint32_t run_error_count = 0;  // failed runs that had their input
  // By partition: the generations in which no holder delivered its cache.
  std::map<PartitionId, std::set<Generation>> undelivered_caches;
  // The job stays in the queue until then, stalled with `reason`.
  Instant backoff_deadline = Instant::min();
  std::string reason;
  // Until then it starts only on idle workers.
  Instant preemption_deadline = Instant::min();
  // Of the outage that the backoff ended. Other members' crashes belong to that outage until the deadline.
  std::string suspected_worker;
  Instant common_crash_deadline = Instant::min();
};

// See dataset_comparison.h.
struct DatasetComparison {
  Instant start_time = kNoDeadline;  // of the present round of requests
  // After the first different checksum: the job's error, and the request number of the second round.
  std::string mismatch_error;
  uint64_t request_number = 0;
};

// See single_link.h.
struct SlowLink {
  std::vector<std::string> first_ends;  // the members when it became slow, by partition
  Instant last_slow_time = kNoDeadline;
};

// When a job stops waiting, and what happens then.
struct WaitDeadline {
  Instant time = kNoDeadline;
  std::string action;  // such as "the job continues on fewer workers"
};

// The events of the present stall.
struct StallLog {
  std::string logged_reason;
  uint32_t event_count = 0;
  Instant next_event_time = Instant::min();
};

// What is valid for one generation only.
struct GenerationStatus {
  // Started by an earlier leader, which may have reported steps that this one has not seen.
  bool is_inherited = false;
  Instant start_time;
  // Empty if the generation is inherited.
  std::string start_cause;
  bool has_trained = false;
  bool is_run_time_restored = false;  // of an inherited generation, by account_run_time
  std::vector<PartitionStatus> partitions;
  // When a member last reported a new connection to a peer.
  Instant last_connection_time = Instant::min();
  CommitTracker commit_tracker;
  // When the tracker's latest checkpoint became complete.
  Instant receipts_complete_time;
  Step min_pending_step = 0;  // as in proto::Retention
  // The ClusterState::membership_version for which the replica targets were chosen.
  uint64_t replica_plan_version = 0;
  Instant cancellation_deadline = kNoDeadline;
  // Until which the commit and the save of one checkpoint, and the job's success, wait for further replicas.
  Instant further_replica_deadline = kNoDeadline;
  std::string divergence_error;  // of receipts that disagree
  std::string replay_maps_json;  // for the archive's manifests
  // For a replay's deferred segment: when the planner may be asked again, and why it could not read the
  // dataset.
  Instant next_segment_plan_time = Instant::min();
  std::string segment_plan_error;
  std::optional<Outage> outage;
  std::optional<Move> move;
  std::optional<WorkerRequest> worker_request;
  std::set<std::pair<std::string, std::string>> failed_machine_pairs;  // that record_failed_links has counted
  StragglerDetector straggler_detector;
  // The latest step that the detector was given.
  Step sampled_step = 0;
  bool is_sampled_step_fresh = false;
  RoundAggregator round_aggregator;
};

// Asks the holders that keep a piece to confirm it, before its other replicas are deleted.
struct VerificationRequest {
  // A change of either is a new decision.
  Holders holders;
  Holders kept_holders;
  Instant time;
};

// The files that the leader wants on more machines.
struct RepairStatus {
  Instant start_time;
  uint32_t deferral_count = 0;  // how often the repair timed out while other jobs waited
  std::set<std::string> manifest_targets;
  std::map<std::string, std::vector<proto::Piece>> piece_copies;         // by target worker
  std::map<std::string, std::vector<proto::JobPiece>> pieces_to_verify;  // by holder
  std::map<std::string, VerificationRequest> verification_requests;      // by file name
  // By the piece's checksum. Unlike start_time, they outlast a commit.
  std::map<std::string, Instant> copy_start_times;
};

struct Job : DurableRecord<proto::JobRecord> {
  JobConfig config;  // of record.config_json
  // The latest committed manifest. Until it is saved, previous_manifest is the saved one.
  std::optional<proto::Manifest> manifest;
  std::optional<proto::Manifest> previous_manifest;
  bool is_manifest_changed = false;
  Instant missing_piece_time = kNoDeadline;  // see unsaved_commit.h
  // No worker can return with the weights of the unsaved commit, and the job cannot return to its saved step.
  bool is_commit_lost = false;
  // The keys of the record and the manifests in the store, each with the keys of its segments.
  std::map<std::string, std::set<std::string>> stored_keys;
  // As in Replication: of the commit of `manifest`, and of the start of the generation. Workers receive
  // neither before it is confirmed, so that no rollback can leave them ahead of the store.
  uint64_t manifest_index = 1;
  uint64_t generation_index = 1;

  // Of record.queue_time; for an upload, of its latest request.
  Instant queue_time;
  // Of an upload, by piece name: the offset of the latest write that failed, and when it first did.
  std::map<std::string, std::pair<uint64_t, Instant>> failed_upload_writes;
  // While the job is queued and the cluster lacks its workers or replicas.
  std::optional<GracePeriod> queue_grace_period;
  std::string queue_reason;
  size_t queue_position = 0;  // from 1
  std::string stall_reason;
  WaitDeadline stall_deadline;
  StallLog stall_log;
  // The end of the latest outage plus its wait time. The remainder counts towards the next outage, so that a
  // series of short ones, as in a rolling restart, reaches the wait limit too.
  Instant wait_expiry_time;
  FailureSeries failures;
  FailedPlacements failed_placements;
  NetworkCut network_cut;
  DatasetComparison dataset_comparison;
  // The highest that a partition reported at the latest commit.
  double checkpoint_cost_seconds = 0;
  // Optional moves wait until then, for longer after each one.
  Instant next_move_time;
  uint32_t recent_move_count = 0;
  // By worker, at the latest such move. They are not stored.
  std::map<std::string, SlowdownSource> slowdown_sources;
  SlowLink slow_link;
  // Why the members on a draining machine cannot move.
  std::string drain_error;

  GenerationStatus generation;
  RepairStatus repair;
  // A bounded sample of the steps, from heartbeats and from the checkpoint of history_step.
  HistorySample history;
  Step history_step = -1;
  // The pieces up to history_step that had no live holder when it was read.
  std::map<Step, proto::Piece> skipped_history_pieces;
};

bool is_job_unfinished(const Job& job);

// The step of the latest committed manifest, or 0.
Step get_committed_step(const Job& job);

bool is_manifest_saved(const Job& job);
bool has_unsaved_commit(const Job& job);

// The latest saved manifest, or null. Uploaded initial weights do not count as a checkpoint.
const proto::Manifest* get_saved_manifest(const Job& job);

// -1 without a saved manifest.
Step get_saved_step(const Job& job);

// Whether the committed manifest holds the results that the latest submission or resumption asked for.
bool has_final_manifest(const Job& job);
// Whether the job has such a manifest, and succeeds once its files have their replicas.
bool is_awaiting_success(const Job& job);

// The lowest step of any partition, which never falls within a generation. Returns nothing while a new leader
// has no report of the job.
std::optional<Step> compute_job_step(const Job& job);

// The highest step of any partition.
Step compute_leading_step(const Job& job);

// Whether every partition that reported has started to train.
bool is_generation_training(const Job& job);
// Whether the members are saving a survivor checkpoint, before which they do not train.
bool has_unsaved_survivor_step(const Job& job);
// Whether they are still loading, and will probably save one.
bool is_survivor_step_expected(const Job& job);

const std::string& get_member_name(const Job& job, PartitionId partition);

bool is_same_partition_map(const proto::PartitionMap& left, const proto::PartitionMap& right);

constexpr size_t kMaxReasonBytes = 2000;

}  // namespace halograph
