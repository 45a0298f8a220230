// Everything that a leader knows. Only the control thread touches it.
//
// Code changes the state in memory and marks what it changed. The control thread then commits the marked
// records, and only afterwards sends a directive or an API response. If the commit fails, the leader resigns
// and the state is discarded, so nothing outside ever sees a change that is not durable.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/cluster_config.h"
#include "common/runtime.h"
#include "common/text.h"
#include "coordinator/interfaces/metadata_store.h"
#include "coordinator/leader/job.h"
#include "coordinator/policy/replica_index.h"
#include "coordinator/policy/rollback_guard.h"
#include "metadata.pb.h"

namespace halograph {

enum class WorkerStatus : uint8_t {
  kUnconfirmed,  // Live under the previous leader, and not yet connected to this one.
  kLive,
  kLost,
};

// See worker_exclusion.h. All but last_fault_time is stored, so a new leader restarts the same backoff.
struct WorkerFaults {
  uint32_t fault_count = 0;
  // The worker's links that were broken at the end of a generation, whichever end was at fault.
  uint32_t broken_link_count = 0;
  Instant last_fault_time = Instant::min();
  bool is_excluded = false;
  // Not stored: a new leader finds it again.
  bool has_failed_upload = false;
  std::string cause;
};

// A job ID, which is empty for none, and a partition of that job.
using JobPartition = std::pair<std::string, PartitionId>;

struct Worker {
  proto::WorkerInfo info;
  WorkerStatus status = WorkerStatus::kUnconfirmed;
  Instant status_time;
  bool was_lost_in_term = false;
  bool is_inherited = false;  // from the store, at the start of the term
  WorkerFaults faults;
  std::vector<uint64_t> cached_partition_hashes;  // as in proto::WorkerRecord, the latest first

  // The job of which the worker is a member, or for whose next generation it is reserved.
  std::string job_id;
  std::optional<PartitionId> partition;
  JobPartition prefetched_partition;  // see spare_prefetch.h

  // From the latest heartbeat. A run is a job ID and a generation.
  uint64_t highest_leader_term = 0;
  bool is_shutting_down = false;
  std::pair<std::string, Generation> current_run;
  std::pair<std::string, Generation> prepared_run;
  std::string storage_error;
  bool has_storage_failed = false;
  proto::DiskSpace disk_space;
  std::string hang_reason;
  google::protobuf::RepeatedPtrField<proto::JobPiece> verified_pieces;
  // The jobs of which its inventory shows a manifest that is later than the leader's.
  std::set<std::string> unknown_manifest_job_ids;
  uint64_t machine_list_version = 0;
  uint64_t written_machine_list_version = 0;

  // The jobs of which it may hold obsolete files. Its directive considers no other job but its own.
  std::set<std::string> cleanup_job_ids;
};

// A machine and the name of a worker on it. An empty name stands for any one of its workers.
using WorkerLocation = std::pair<std::string, std::string>;

struct RollbackGuard {
  StoreTrust trust = StoreTrust::kUnknown;
  uint64_t store_term = 0;
  bool is_store_new = false;  // It had no MachineList at the start of the term.
  Instant start_time;
  // While it is active, the API answers 503 and workers keep their previous directives.
  bool is_active = true;
  // The highest term of an earlier leader that the store or a worker knew.
  uint64_t previous_leader_term = 0;
  // The workers that adopted metadata names, each with the IDs of the jobs whose manifests do so. An empty ID
  // stands for the MachineList.
  std::map<WorkerLocation, std::set<std::string>> referenced_workers;
  // Of the latest MachineList whose machines were added to those.
  uint64_t adopted_machine_list_version = 0;
};

// See write_quorum.h.
struct Witnesses {
  Holders current;
  Holders previous;
  // Not stored. Lists of machines from `min_list_version` on are later than the latest change of `current`
  // and of `proposed`.
  std::optional<Holders> proposed;
  uint64_t min_list_version = 0;
};

struct PendingChanges {
  bool is_cluster_record_changed = false;
  bool are_witnesses_changed = false;
  std::set<std::string> changed_job_ids;
  std::set<std::string> changed_workers;
  // Further writes. Each element is atomic.
  std::vector<std::vector<MetadataWrite>> transactions;

  // Jobs to examine before the next commit, and workers whose directive may have changed.
  std::set<std::string> outdated_job_ids;
  std::set<std::string> outdated_workers;
  bool is_schedule_outdated = false;
  // Jobs whose move needs a layout from the planner thread.
  std::vector<std::string> layout_request_job_ids;
};

struct ClusterState {
  ClusterConfig config;
  std::string store_machine;  // as in CoordinatorOptions
  Bytes machine_list_signing_key;
  // Set once per iteration of the control thread.
  Instant now;
  double wall_time = 0;

  proto::ClusterRecord record;
  std::map<std::string, Worker> workers;
  std::map<std::string, Job> jobs;
  std::map<std::string, proto::UserRecord> users;
  std::map<std::string, uint64_t> tombstones;         // the sequence number of each deleted job
  std::map<std::string, Instant> download_deadlines;  // see download_leases.h
  // The latest API requests with an ID, by a hash of the user and that ID.
  std::map<std::string, proto::RequestRecord> requests;
  ReplicaIndex replicas;
  RollbackGuard guard;
  Witnesses witnesses;
  // The latest one of this term, and when it was issued.
  proto::MachineList machine_list;
  Instant machine_list_time = Instant::min();
  bool is_machine_list_requested = false;
  // The sequence number and membership_version at which it was last compared with the state.
  std::pair<uint64_t, uint64_t> machine_list_source_version;

  // Raised whenever the set of usable workers changes.
  uint64_t membership_version = 1;
  // The queued and active jobs, and the jobs whose replicas need attention.
  std::set<std::string> unfinished_job_ids;
  std::set<std::string> repair_job_ids;
  // Finished jobs whose replicas may need attention. A few at a time are examined, from the cursor on.
  std::set<std::string> repair_backlog;
  std::string repair_backlog_cursor;
  uint64_t repair_membership_version = 0;  // at which the backlog last received every job
  // The sequence number of each user's latest job start.
  std::map<std::string, uint64_t> last_start_numbers;
  Instant next_upload_check_time = Instant::min();
  // A worker that is shutting down waits for a checkpoint, so no such worker may exit yet.
  bool is_shutdown_checkpoint_pending = false;
  Instant last_shutdown_time = Instant::min();

  PendingChanges pending;
};

Duration get_failure_timeout(const ClusterState& state);

// How long a job waits for a lost worker or replica before it continues without it.
Duration get_grace_period(const ClusterState& state);

// False if `start_time` is kNoDeadline.
bool has_lasted(const ClusterState& state, Instant start_time, Duration duration);

uint64_t take_sequence_number(ClusterState& state);

// Both return null for an unknown name.
Worker* find_worker(ClusterState& state, const std::string& name);
const Worker* find_worker(const ClusterState& state, const std::string& name);

bool is_machine_draining(const ClusterState& state, const std::string& machine);

// Whether the worker is live, and neither shutting down nor draining.
bool is_worker_in_service(const ClusterState& state, const Worker& worker);

// Whether the worker is excluded or reports a storage error.
bool is_worker_faulty(const Worker& worker);

// Whether the worker may be given a partition: it is in service and not faulty.
bool is_worker_usable(const ClusterState& state, const Worker& worker);

// Whether workers on two machines are live and can store files, without which nothing can be saved.
bool has_two_live_machines(const ClusterState& state);

// Equal for workers that share their cores.
using CoreSet = std::pair<std::string, uint64_t>;
CoreSet get_core_set(const Worker& worker);

proto::Member make_member(const Worker& worker);

void add_worker_location(google::protobuf::RepeatedPtrField<proto::Member>& members,
                         const WorkerLocation& location);

// At most a few of `holders`, starting at an index that depends on `rotation`, which spreads the readers.
std::vector<proto::Member> list_source_members(const ClusterState& state, const Holders& holders,
                                               size_t rotation);

// Marks the job's record for the next commit, and the job for examination.
void mark_job_changed(ClusterState& state, const Job& job);

// Marks the directives of the workers that hold files of the job, some of which may have become obsolete.
void mark_retention_changed(ClusterState& state, const std::string& job_id);

// Marks the directives of the job's members and of the workers that its move reserved.
void mark_members_outdated(ClusterState& state, const Job& job);

// Makes every job reconsider its workers and replicas.
void mark_membership_changed(ClusterState& state);

constexpr std::string_view kSavedStepEventPrefix = "saved step ";

// Appends to the job's bounded event log and to the coordinator's log. A full log drops its oldest event
// about a saved step, unless it has only a few of those.
void add_job_event(ClusterState& state, Job& job, const std::string& message);

}  // namespace halograph
