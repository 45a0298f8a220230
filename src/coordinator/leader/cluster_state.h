// Everything that a leader knows. Only the control thread touches it.
//
// change_record changes a stored record in memory, and marks it. The control thread then commits the marked
// records, and only afterwards sends a directive or an API response. If the commit fails, the leader resigns
// and the state is discarded, so nothing outside ever sees a change that is not durable.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/cluster_config.h"
#include "common/runtime.h"
#include "common/text.h"
#include "coordinator/interfaces/metadata_store.h"
#include "coordinator/leader/job.h"
#include "coordinator/leader/metadata_log.h"
#include "coordinator/leader/timeouts.h"
#include "coordinator/policy/replica_index.h"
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
  Instant status_time;  // or of the end of a dataset error, which is a return for its jobs
  bool was_lost_in_term = false;
  bool has_shut_down = false;  // Its latest loss followed a SIGTERM.
  // The reservation of the job that its process has loaded, until it reports that it has freed that memory,
  // or is known to have ended. See get_unreleasable_memory_bytes.
  uint64_t retained_memory_bytes = 0;
  std::string loaded_job_id;
  Instant reservation_time;  // of its latest heartbeat as a member of that job
  WorkerFaults faults;
  std::vector<uint64_t> cached_partition_hashes;  // as in proto::WorkerRecord, the latest first

  // The job of which the worker is a member, or for whose next generation it is reserved.
  std::string job_id;
  std::optional<PartitionId> partition;
  JobPartition prefetched_partition;  // see spare_prefetch.h
  proto::ProbeOrder probe_order;      // see candidate_probes.h

  // From the latest heartbeat. A run is a job ID and a generation.
  Instant heartbeat_time;
  Instant loss_deadline = kNoDeadline;  // at which it is lost if it stays silent, as of the latest check
  uint64_t highest_leader_term = 0;
  bool is_shutting_down = false;
  std::pair<std::string, Generation> current_run;
  std::pair<std::string, Generation> prepared_run;
  std::string storage_error;
  bool has_storage_failed = false;
  bool are_sources_unreachable = false;
  proto::DiskSpace disk_space;
  std::string hang_reason;
  proto::ProbeErrors probe_errors;
  Instant isolation_time = kNoDeadline;  // since when all its link probes have failed
  google::protobuf::RepeatedPtrField<proto::DatasetVersion> dataset_versions;
  google::protobuf::RepeatedPtrField<proto::JobPiece> verified_pieces;
  // Null unless the worker is live. Up to release 0.3.0, workers report none.
  std::shared_ptr<const proto::MetadataStatus> metadata;
  bool has_reported_metadata = false;  // in this term
  // Since when the leader has waited for it to store or send a part. See is_holder_stalled.
  Instant metadata_wait_time = kNoDeadline;
  bool has_failed_update = false;  // since its copy last reached a version

  // The jobs of which it may hold obsolete files. Its directive considers no other job but its own.
  std::set<std::string> cleanup_job_ids;
};

// A holder's copy, or the parts of it that have arrived.
struct MetadataCopy {
  std::string worker;
  proto::MetadataPosition position;
  uint64_t part_count = 0;
  std::map<std::string, Bytes> contents;
  std::optional<proto::MetadataHeader> header;  // from the last part
};

// See rollback_guard.h.
struct RollbackGuard {
  // While it is active, the API answers 503 and workers keep their previous directives.
  bool is_active = true;
  Instant start_time;
  uint64_t store_term = 0;
  // This process has watched the store run since a leader excluded a rollback, so the term is no restart.
  bool is_store_continuous = false;
  bool is_store_new = false;          // It had never known two machines at the start of the term.
  bool may_bootstrap = true;          // An administrator has declared that no earlier history remains.
  bool is_store_incomplete = false;   // as in proto::HeaderRecord
  proto::HolderList own_holder_list;  // from this coordinator's directory
  // Once it has its header, the leader replaces the store's contents with it, and resigns.
  MetadataCopy later_copy;
  // The workers whose later copy has users or coordinators' addresses without a valid signature.
  std::set<std::string> unsigned_copy_holders;
};

// See metadata_replication.h. Indices are those of `log`, and 1 stands for what the leader has loaded.
struct Replication {
  proto::MetadataHeader header;
  proto::MetadataHeader committed_header;
  proto::KnownVersions known_versions;
  MetadataLog log;
  Bytes user_digest;
  // A holder with this version of an earlier term has the log up to loaded_index, unless that is 0.
  proto::MetadataVersion loaded_version;
  uint64_t loaded_index = 0;
  // A write quorum has promised it. Commits get a version only while it is the leader's term.
  uint64_t promised_term = 0;
  // What the write quorums have stored, and what two machines have too. They differ after `remove-machine`.
  uint64_t quorum_index = 0;
  uint64_t confirmed_index = 0;
  // The confirmed_index in the header of the latest commit with a version, and of the latest confirmed one.
  uint64_t committed_confirmed_index = 0;
  uint64_t stored_confirmed_index = 0;
  std::map<uint64_t, uint64_t> unstored_confirmed_indices;  // by the index of the commit that raised it
  // Of the latest changes of header.holders and header.next_holders.
  uint64_t holders_index = 1;
  uint64_t next_holders_index = 1;
  Instant holders_time = Instant::min();
  // An index, and the ID of a job that waits for its confirmation.
  std::set<std::pair<uint64_t, std::string>> unconfirmed_jobs;
};

struct PendingChanges {
  bool is_cluster_record_changed = false;
  std::set<std::string> changed_job_ids;
  std::set<std::string> changed_workers;
  std::set<std::string> changed_users;
  std::set<std::string> changed_dataset_infos;
  bool are_known_versions_changed = false;
  // By the key of a request: the store's key of the change that it has made, or an empty string.
  std::map<std::string, std::string> changed_requests;
  // Further writes. Each element is atomic.
  std::vector<std::vector<MetadataWrite>> transactions;

  // Jobs to examine before the next commit, and workers whose directive may have changed.
  std::set<std::string> outdated_job_ids;
  std::set<std::string> outdated_workers;
  bool is_schedule_outdated = false;
  // Jobs whose move needs a layout from the planner thread.
  std::vector<std::string> layout_request_job_ids;
};

struct ClusterState : DurableRecord<proto::ClusterRecord> {
  ClusterConfig config;
  Bytes user_signing_key;
  std::vector<Bytes> previous_signing_keys;  // Holders may still have copies that these have signed.
  // Set once per iteration of the control thread.
  Instant now;
  double wall_time = 0;

  std::map<std::string, Worker> workers;
  std::map<std::string, Job> jobs;
  std::map<std::string, std::string> dataset_infos;  // JSON, by JobRecord.dataset_info_checksum
  std::map<std::string, proto::UserRecord> users;
  std::map<std::string, proto::Tombstone> tombstones;  // by the ID of a deleted job
  std::map<std::string, Instant> download_deadlines;   // see download_leases.h
  // The latest API requests with an ID, by a hash of the user and that ID.
  std::map<std::string, proto::RequestRecord> requests;
  ReplicaIndex replicas;
  RollbackGuard rollback_guard;
  Replication replication;

  // Raised whenever the set of usable workers changes.
  uint64_t membership_version = 1;
  // The queued and active jobs, and the jobs whose replicas need attention.
  std::set<std::string> unfinished_job_ids;
  std::set<std::string> repair_job_ids;
  // Finished jobs whose replicas may need attention. A few at a time are examined, from the cursor on.
  std::set<std::string> repair_backlog;
  std::string repair_backlog_cursor;
  uint64_t repair_membership_version = 0;  // at which the backlog last received every job
  std::optional<Instant> accounting_time;  // of the latest account_run_time
  Instant next_upload_check_time = Instant::min();
  // A worker that is shutting down waits for a checkpoint, so no such worker may exit yet.
  bool is_shutdown_checkpoint_pending = false;
  Instant last_shutdown_time = Instant::min();

  PendingChanges pending;
};

// Returns the record of `job`, or of the cluster, for a change that the next commit persists.
proto::JobRecord& change_record(ClusterState& state, Job& job);
proto::ClusterRecord& change_record(ClusterState& state);
// The same for the header, which is part of every commit.
proto::MetadataHeader& change_header(ClusterState& state);

Timeouts get_timeouts(const ClusterState& state);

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

// Of all known workers, also the lost ones.
std::set<std::string> list_machines(const ClusterState& state);

std::set<std::string> list_holder_machines(const Holders& holders);

// At most a few of `holders`, starting at an index that depends on `rotation`, which spreads the readers.
std::vector<proto::Member> list_source_members(const ClusterState& state, const Holders& holders,
                                               size_t rotation);

void set_job_config(ClusterState& state, Job& job, const JobConfig& config);

// Marks the job for examination, and for a commit that also has its manifest and its failures.
void mark_job_changed(ClusterState& state, const Job& job);

// Marks the directives of the workers that hold files of the job, some of which may have become obsolete.
void mark_retention_changed(ClusterState& state, const std::string& job_id);

// Marks the directives of the job's members and of the workers that its move reserved.
void mark_members_outdated(ClusterState& state, const Job& job);

void mark_all_workers_outdated(ClusterState& state);

// Makes every job reconsider its workers and replicas.
void mark_membership_changed(ClusterState& state);

constexpr std::string_view kSavedStepEventPrefix = "saved step ";

// Appends to the job's bounded event log and to the coordinator's log. A full log drops its oldest event
// about a saved step, unless it has only a few of those.
void add_job_event(ClusterState& state, Job& job, const std::string& message);

}  // namespace halograph
