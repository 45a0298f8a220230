#include "coordinator/leader/state_persistence.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/checksum.h"
#include "common/error.h"
#include "common/hmac.h"
#include "coordinator/leader/job_entries.h"
#include "coordinator/leader/worker_pool.h"

namespace halograph {
namespace {

using Transaction = std::vector<MetadataWrite>;

const std::string kClusterKey = "cluster";
const std::string kDatasetInfoPrefix = "datasets/";
const std::string kJobPrefix = "jobs/";
const std::string kHeaderKey = "header";
const std::string kHeaderChecksumKey = kHeaderKey + "-checksum";
const std::string kKnownVersionsKey = "versions";
const std::string kManifestPrefix = "manifests/";
const std::string kRequestPrefix = "requests/";
const std::string kSegmentPrefix = "segments/";
const std::string kTombstonePrefix = "tombstones/";
const std::string kUserPrefix = "users/";
const std::string kWorkerPrefix = "workers/";

// Written up to release 0.3.0.
const std::set<std::string> kRetiredKeys = {"machines", "machines-checksum", "witnesses"};

// The header and its checksum take the last of the store's 100 writes.
constexpr size_t kMaxTransactionWrites = 98;
// Of a batch. All of them may join one job's transaction, which has up to 70 writes of its own.
constexpr size_t kMaxPendingRequestCount = 24;
constexpr int kMaxKnownVersionCount = 1000;
constexpr size_t kMaxMergedTransactionBytes = size_t{512} << 10;
constexpr size_t kMaxTombstoneCount = 10'000;
constexpr size_t kMaxRequestCount = 10'000;

template <typename Message>
Message parse_record(const std::string& key, const Bytes& value) {
  Message message;
  if (!message.ParseFromString(value)) {
    throw_error(ErrorCode::kCorruption, "metadata key {} is not a valid {}", key, message.GetTypeName());
  }
  return message;
}

std::string get_manifest_key(const proto::Manifest& manifest) {
  // Keys sort in the order of commits.
  return fmt::format("{}{}/{:020}-{:020}", kManifestPrefix, manifest.job_id(), manifest.step(),
                     manifest.generation());
}

void load_worker(ClusterState& state, const proto::WorkerRecord& record) {
  Worker& worker = state.workers[record.info().name()];
  worker.info = record.info();
  worker.cached_partition_hashes.assign(record.cached_partition_hashes().begin(),
                                        record.cached_partition_hashes().end());
  worker.status = record.is_lost() ? WorkerStatus::kLost : WorkerStatus::kUnconfirmed;
  worker.status_time = state.now;
  worker.retained_memory_bytes = record.retained_memory_bytes();
  if (record.fault_count() > 0 || record.broken_link_count() > 0) {
    worker.faults = {.fault_count = record.fault_count(),
                     .broken_link_count = record.broken_link_count(),
                     .last_fault_time = state.now,
                     .is_excluded = record.is_excluded(),
                     .cause = record.fault_cause()};
  }
}

Bytes compute_user_digest(const std::map<std::string, proto::UserRecord>& users) {
  Bytes data;
  for (const auto& [name, user] : users) {
    ByteWriter(data).write_sized(user.SerializeAsString());
  }
  return compute_sha256(data);
}

proto::FailureRecord make_failure_record(const ClusterState& state, const FailureSeries& failures) {
  proto::FailureRecord record;
  record.set_failure_count(failures.failure_count);
  record.set_highest_step(failures.highest_step);
  record.set_machine_fault_count(failures.machine_fault_count);
  record.mutable_partition_crash_counts()->Assign(failures.partition_crash_counts.begin(),
                                                  failures.partition_crash_counts.end());
  if (state.now < failures.backoff_deadline) {
    record.set_reason(failures.reason);
    record.set_remaining_backoff_seconds(convert_to_seconds(failures.backoff_deadline - state.now));
    record.set_backoff_end_time(state.wall_time + record.remaining_backoff_seconds());
  }
  return record;
}

FailureSeries load_failure_series(const ClusterState& state, const proto::FailureRecord& record) {
  const double backoff_seconds =
      std::clamp(record.backoff_end_time() - state.wall_time, 0.0, record.remaining_backoff_seconds());
  return {.failure_count = record.failure_count(),
          .highest_step = record.highest_step(),
          .machine_fault_count = record.machine_fault_count(),
          .partition_crash_counts = {record.partition_crash_counts().begin(),
                                     record.partition_crash_counts().end()},
          .backoff_deadline = state.now + convert_to_duration(backoff_seconds),
          .reason = record.reason()};
}

std::string get_segment_key(const std::string& job_id, const std::string& checksum) {
  return fmt::format("{}{}/{}", kSegmentPrefix, job_id, checksum);
}

// `key` is that of a job's record or of one of its manifests.
void load_job_entry(ClusterState& state, const std::map<std::string, Bytes>& contents,
                    const std::string& key) {
  const size_t id_offset = key.find('/') + 1;
  const std::string job_id = key.substr(id_offset, key.find('/', id_offset) - id_offset);
  Job& job = state.jobs[job_id];
  std::set<std::string>& segment_keys = job.stored_keys[key];
  const auto read_segment = [&](const std::string& checksum) {
    const std::string& segment_key = *segment_keys.insert(get_segment_key(job_id, checksum)).first;
    const auto segment = contents.find(segment_key);
    if (segment == contents.end()) {
      throw_error(ErrorCode::kCorruption, "metadata key {} refers to the missing key {}", key, segment_key);
    }
    return ByteView(segment->second);
  };
  const auto entry = parse_record<proto::JobEntry>(key, contents.at(key));
  if (key.starts_with(kJobPrefix)) {
    change_record_in_memory(job) = join_job_record(entry, read_segment);
    job.failures = load_failure_series(state, entry.failures());
  } else {
    job.previous_manifest = std::exchange(job.manifest, join_manifest(entry, read_segment));
  }
}

void initialize_job_from_record(const ClusterState& state, Job& job) {
  job.queue_time = state.now;
  if (job.record.state() != proto::JobRecord::UPLOADING) {
    job.config = parse_job_config(nlohmann::json::parse(job.record.config_json()));
    job.queue_time -= convert_to_duration(std::max(0.0, state.wall_time - job.record.queue_time()));
  }
  // The progress lists the partitions also between the final commit and the job's end.
  if (job.record.state() == proto::JobRecord::ACTIVE) {
    job.generation.start_time = state.now;
    job.generation.partitions.resize(job.record.members_size());
  }
}

void link_members(ClusterState& state, Job& job) {
  job.generation.is_inherited = true;
  job.generation.commit_tracker = CommitTracker(job.record.members_size());
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    // If a leader failed between two transactions, two jobs may list one worker. The second one recovers.
    Worker* worker = find_worker(state, get_member_name(job, partition));
    if (worker != nullptr && worker->job_id.empty()) {
      worker->job_id = job.record.job_id();
      worker->partition = partition;
    }
  }
}

std::set<std::string> list_stored_keys(const Job& job) {
  std::set<std::string> keys;
  for (const auto& [entry_key, segment_keys] : job.stored_keys) {
    keys.insert(entry_key);
    keys.insert(segment_keys.begin(), segment_keys.end());
  }
  return keys;
}

// Writes only the segments that the store lacks, and deletes those that no entry needs any more.
Transaction make_job_transaction(const ClusterState& state, Job& job) {
  const std::string& job_id = job.record.job_id();
  std::set<std::string> present_keys = list_stored_keys(job);
  Transaction writes;
  const auto write_entry = [&](const std::string& key, SplitEntry split) {
    writes.push_back({key, split.entry.SerializeAsString()});
    std::set<std::string>& segment_keys = job.stored_keys[key] = {};
    for (auto& [checksum, data] : split.segments) {
      const std::string& segment_key = *segment_keys.insert(get_segment_key(job_id, checksum)).first;
      if (present_keys.insert(segment_key).second) {
        writes.push_back({segment_key, std::move(data)});
      }
    }
  };
  SplitEntry split_record = split_job_record(job.record);
  if (job.failures.failure_count > 0) {
    *split_record.entry.mutable_failures() = make_failure_record(state, job.failures);
  }
  write_entry(kJobPrefix + job_id, std::move(split_record));
  if (std::exchange(job.is_manifest_changed, false)) {
    write_entry(get_manifest_key(*job.manifest), split_manifest(*job.manifest));
  }
  std::erase_if(job.stored_keys, [&](const auto& item) {
    const auto has_key = [&](const std::optional<proto::Manifest>& manifest) {
      return manifest && get_manifest_key(*manifest) == item.first;
    };
    return item.first.starts_with(kManifestPrefix) && !has_key(job.manifest) &&
           !has_key(job.previous_manifest);
  });
  const std::set<std::string> needed_keys = list_stored_keys(job);
  for (const std::string& key : present_keys) {
    if (!needed_keys.contains(key)) {
      writes.push_back({key, std::nullopt});
    }
  }
  return writes;
}

MetadataWrite make_worker_write(const ClusterState& state, const std::string& name) {
  const Worker* worker = find_worker(state, name);
  if (worker == nullptr) {
    return {kWorkerPrefix + name, std::nullopt};
  }
  proto::WorkerRecord record;
  *record.mutable_info() = worker->info;
  record.mutable_cached_partition_hashes()->Assign(worker->cached_partition_hashes.begin(),
                                                   worker->cached_partition_hashes.end());
  record.set_is_lost(worker->status == WorkerStatus::kLost);
  record.set_retained_memory_bytes(worker->retained_memory_bytes);
  record.set_fault_count(worker->faults.fault_count);
  record.set_broken_link_count(worker->faults.broken_link_count);
  record.set_is_excluded(worker->faults.is_excluded);
  record.set_fault_cause(worker->faults.cause);
  return {kWorkerPrefix + name, record.SerializeAsString()};
}

std::vector<Transaction> merge_transactions(std::vector<Transaction> transactions) {
  std::vector<Transaction> merged;
  size_t merged_bytes = 0;
  std::set<std::string> merged_keys;
  for (Transaction& transaction : transactions) {
    size_t byte_count = 0;
    bool has_repeated_key = false;
    for (const MetadataWrite& write : transaction) {
      byte_count += write.key.size() + (write.value ? write.value->size() : 0);
      has_repeated_key |= merged_keys.contains(write.key);
    }
    if (merged.empty() || has_repeated_key || merged_bytes + byte_count > kMaxMergedTransactionBytes ||
        merged.back().size() + transaction.size() > kMaxTransactionWrites) {
      merged.emplace_back();
      merged_bytes = 0;
      merged_keys.clear();
    }
    merged_bytes += byte_count;
    for (MetadataWrite& write : transaction) {
      merged_keys.insert(write.key);
      merged.back().push_back(std::move(write));
    }
  }
  return merged;
}

void add_header_writes(std::vector<Transaction>& transactions, const proto::HeaderRecord& intermediate_record,
                       const proto::HeaderRecord& final_record) {
  for (Transaction& transaction : transactions) {
    const bool is_last = &transaction == &transactions.back();
    const Bytes value = (is_last ? final_record : intermediate_record).SerializeAsString();
    transaction.push_back({kHeaderKey, value});
    transaction.push_back({kHeaderChecksumKey, compute_checksum(value)});
  }
}

void update_has_jobs(ClusterState& state) {
  if (!state.jobs.empty() || !state.tombstones.empty() || !state.users.empty()) {
    state.replication.header.set_has_jobs(true);
  }
}

void append_to_log(ClusterState& state, std::vector<Transaction>& transactions) {
  Replication& replication = state.replication;
  for (const Transaction& transaction : transactions) {
    for (const MetadataWrite& write : transaction) {
      replication.log.append_write(write);
    }
  }
  proto::MetadataHeader& header = replication.header;
  update_has_jobs(state);
  // Without the promise, a later leader might not learn of this term, and use a lower one.
  const bool has_version =
      replication.promised_term == state.record.leader_term() && !state.rollback_guard.is_active;
  if (has_version) {
    header.mutable_version()->set_term(replication.promised_term);
    header.mutable_version()->set_index(replication.log.get_last_index());
    if (replication.committed_confirmed_index < replication.confirmed_index) {
      replication.committed_confirmed_index = replication.confirmed_index;
      replication.unstored_confirmed_indices[replication.log.get_last_index()] = replication.confirmed_index;
    }
    if (!header.has_holders_version()) {
      *header.mutable_holders_version() = header.version();
      mark_all_workers_outdated(state);
    }
  }
  proto::HeaderRecord intermediate_record;
  *intermediate_record.mutable_header() = std::exchange(replication.committed_header, header);
  intermediate_record.set_is_modified(true);
  intermediate_record.set_leader_term(state.record.leader_term());
  intermediate_record.set_is_incomplete(state.rollback_guard.is_store_incomplete);
  proto::HeaderRecord final_record = intermediate_record;
  *final_record.mutable_header() = header;
  final_record.set_is_modified(!has_version);
  add_header_writes(transactions, intermediate_record, final_record);
}

void load_replication(const std::map<std::string, Bytes>& contents, ClusterState& state) {
  Replication& replication = state.replication;
  proto::HeaderRecord record;
  bool has_retired_key = false;
  for (const auto& [key, value] : contents) {
    if (key == kHeaderKey) {
      record = parse_record<proto::HeaderRecord>(key, value);
    }
    if (key.starts_with(kHeaderKey)) {
      continue;
    }
    replication.log.append_write({key, value});
    if (kRetiredKeys.contains(key)) {
      has_retired_key = true;
      state.pending.transactions.push_back({{key, std::nullopt}});
    }
  }
  replication.header = replication.committed_header = record.header();
  replication.loaded_version = record.header().version();
  // The terms differ if a leader of an earlier release has committed last. Its changes may have no version,
  // and the holders' copies may be incomplete.
  const bool has_exact_version = !record.is_modified() && record.leader_term() == state.record.leader_term();
  replication.loaded_index = has_exact_version ? replication.log.get_last_index() : 0;
  state.rollback_guard.is_store_incomplete = record.is_incomplete();
  state.rollback_guard.is_store_new =
      record.header().version().term() == 0 && !has_retired_key && !contents.contains(kKnownVersionsKey);
  if (has_retired_key) {
    // It tells the next leader too that the store is not new.
    change_known_versions(state);
  }
}

// A deletion if `records` lacks `name`.
template <typename Record>
MetadataWrite make_record_write(const std::string& prefix, const std::map<std::string, Record>& records,
                                const std::string& name) {
  const auto entry = records.find(name);
  return {prefix + name,
          entry == records.end() ? std::nullopt : std::optional(entry->second.SerializeAsString())};
}

void add_request_writes(ClusterState& state, std::vector<Transaction>& transactions) {
  std::map<std::string, size_t> transaction_indices;
  for (size_t index = 0; index < transactions.size() && !state.pending.changed_requests.empty(); ++index) {
    for (const MetadataWrite& write : transactions[index]) {
      transaction_indices[write.key] = index;
    }
  }
  for (const auto& [key, change_key] : std::exchange(state.pending.changed_requests, {})) {
    const auto entry = transaction_indices.find(change_key);
    (entry != transaction_indices.end() ? transactions[entry->second] : transactions.emplace_back())
        .push_back(make_record_write(kRequestPrefix, state.requests, key));
  }
}

void delete_dataset_info_if_unused(ClusterState& state, const std::string& checksum) {
  const auto uses_info = [&](const auto& item) {
    return item.second.record.dataset_info_checksum() == checksum;
  };
  if (state.dataset_infos.contains(checksum) && std::ranges::none_of(state.jobs, uses_info)) {
    state.pending.changed_dataset_infos.insert(checksum);
    state.dataset_infos.erase(checksum);
  }
}

// It reveals nothing about the key.
Bytes get_signing_key_id(const Bytes& key) { return compute_hmac(key, "signing key ID"); }

// A removal outlasts the adoption of a copy that precedes it. Its workers may have returned since.
void apply_later_removals(const ClusterState& state, uint64_t copy_term,
                          std::map<std::string, Bytes>& contents) {
  auto versions = parse_record<proto::KnownVersions>(kKnownVersionsKey, contents[kKnownVersionsKey]);
  std::set<std::string> machines;
  for (const auto& [machine, term] : state.replication.known_versions.removal_terms()) {
    if (term > copy_term) {
      (*versions.mutable_removal_terms())[machine] = term;
      machines.insert(machine);
    }
  }
  contents[kKnownVersionsKey] = versions.SerializeAsString();
  std::erase_if(contents, [&](const auto& item) {
    const auto& [key, value] = item;
    return key.starts_with(kWorkerPrefix) && !state.workers.contains(key.substr(kWorkerPrefix.size())) &&
           machines.contains(parse_record<proto::WorkerRecord>(key, value).info().machine());
  });
}

}  // namespace

void load_cluster_state(const std::map<std::string, Bytes>& contents, ClusterState& state) {
  if (const auto entry = contents.find(kClusterKey); entry != contents.end()) {
    change_record_in_memory(state) = parse_record<proto::ClusterRecord>(kClusterKey, entry->second);
    change_record_in_memory(state).DiscardUnknownFields();
  }
  load_replication(contents, state);
  for (const auto& [key, value] : contents) {
    if (state.rollback_guard.is_store_incomplete) {
      if (key == kKnownVersionsKey) {
        *state.replication.known_versions.mutable_removal_terms() =
            parse_record<proto::KnownVersions>(key, value).removal_terms();
      }
    } else if (key.starts_with(kJobPrefix) || key.starts_with(kManifestPrefix)) {
      load_job_entry(state, contents, key);
    } else if (key.starts_with(kDatasetInfoPrefix)) {
      state.dataset_infos[key.substr(kDatasetInfoPrefix.size())] = value;
    } else if (key.starts_with(kTombstonePrefix)) {
      state.tombstones[key.substr(kTombstonePrefix.size())] = parse_record<proto::Tombstone>(key, value);
    } else if (key.starts_with(kRequestPrefix)) {
      state.requests[key.substr(kRequestPrefix.size())] = parse_record<proto::RequestRecord>(key, value);
    } else if (key.starts_with(kUserPrefix)) {
      state.users[key.substr(kUserPrefix.size())] = parse_record<proto::UserRecord>(key, value);
    } else if (key == kKnownVersionsKey) {
      state.replication.known_versions = parse_record<proto::KnownVersions>(key, value);
    } else if (key.starts_with(kWorkerPrefix)) {
      load_worker(state, parse_record<proto::WorkerRecord>(key, value));
    }
  }
  // The previous leader may have failed between the transactions of a description and of its job.
  std::set<std::string> unused_checksums;
  for (const auto& [checksum, info] : state.dataset_infos) {
    unused_checksums.insert(checksum);
  }
  for (const auto& [job_id, job] : state.jobs) {
    unused_checksums.erase(job.record.dataset_info_checksum());
  }
  for (const std::string& checksum : unused_checksums) {
    delete_dataset_info_if_unused(state, checksum);
  }
  state.rollback_guard.is_store_new &= state.jobs.empty();
  update_has_jobs(state);
  state.replication.user_digest = compute_user_digest(state.users);
  for (auto& [job_id, job] : state.jobs) {
    initialize_job_from_record(state, job);
    if (job.record.is_generation_running()) {
      link_members(state, job);
    }
    if (is_job_unfinished(job) || (job.manifest && !is_manifest_saved(job))) {
      state.replication.unconfirmed_jobs.emplace(job.generation_index, job_id);
    }
    if (is_job_unfinished(job)) {
      state.unfinished_job_ids.insert(job_id);
    }
  }
}

std::vector<Transaction> take_pending_writes(ClusterState& state) {
  std::vector<Transaction> transactions;
  if (std::exchange(state.pending.is_cluster_record_changed, false)) {
    transactions.push_back({{kClusterKey, state.record.SerializeAsString()}});
    if (std::exchange(state.pending.are_known_versions_changed, false)) {
      transactions.back().push_back(
          {kKnownVersionsKey, state.replication.known_versions.SerializeAsString()});
    }
  }
  for (const std::string& name : std::exchange(state.pending.changed_users, {})) {
    transactions.push_back({make_record_write(kUserPrefix, state.users, name)});
  }
  for (const std::string& name : std::exchange(state.pending.changed_workers, {})) {
    transactions.push_back({make_worker_write(state, name)});
  }
  // A description is written before its jobs, and deleted after them.
  for (const std::string& checksum : std::exchange(state.pending.changed_dataset_infos, {})) {
    const std::string key = kDatasetInfoPrefix + checksum;
    if (const auto entry = state.dataset_infos.find(checksum); entry != state.dataset_infos.end()) {
      transactions.push_back({{key, entry->second}});
    } else {
      state.pending.transactions.push_back({{key, std::nullopt}});
    }
  }
  for (const std::string& job_id : std::exchange(state.pending.changed_job_ids, {})) {
    transactions.push_back(make_job_transaction(state, state.jobs.at(job_id)));
  }
  std::ranges::move(std::exchange(state.pending.transactions, {}), std::back_inserter(transactions));
  add_request_writes(state, transactions);
  transactions = merge_transactions(std::move(transactions));
  if (!transactions.empty()) {
    append_to_log(state, transactions);
  }
  return transactions;
}

bool is_batch_full(const ClusterState& state) {
  return state.pending.changed_requests.size() >= kMaxPendingRequestCount;
}

bool is_copy_signed(const ClusterState& state, const MetadataCopy& copy) {
  std::map<std::string, proto::UserRecord> users;
  for (const auto& [key, value] : copy.contents) {
    if (key.starts_with(kUserPrefix)) {
      users[key] = parse_record<proto::UserRecord>(key, value);
    }
  }
  const proto::MetadataHeader& header = copy.header.value();
  const auto has_signed = [&, digest = compute_user_digest(users)](const Bytes& key) {
    return is_equal_secret(header.signature(), sign_users(key, header, digest));
  };
  // A token may have been replaced because it leaked, so it counts only for a store from before that.
  return (users.empty() && header.coordinator_table().empty()) || has_signed(state.user_signing_key) ||
         (state.record.signing_key_id() != get_signing_key_id(state.user_signing_key) &&
          std::ranges::any_of(state.previous_signing_keys, has_signed));
}

void retire_previous_signing_keys(ClusterState& state) {
  if (const Bytes key_id = get_signing_key_id(state.user_signing_key);
      state.record.signing_key_id() != key_id) {
    change_record(state).set_signing_key_id(key_id);
  }
}

std::vector<Transaction> make_adoption_writes(const ClusterState& state, MetadataCopy copy) {
  std::map<std::string, Bytes>& contents = copy.contents;
  proto::HeaderRecord final_record;
  *final_record.mutable_header() = copy.header.value();
  if (!is_copy_signed(state, copy)) {
    const size_t user_count =
        std::erase_if(contents, [](const auto& item) { return item.first.starts_with(kUserPrefix); });
    spdlog::warn("{} users are not restored, because no administrator's token has signed them", user_count);
    final_record.mutable_header()->set_coordinator_table(state.replication.header.coordinator_table());
  }
  apply_later_removals(state, final_record.header().version().term(), contents);
  auto record = parse_record<proto::ClusterRecord>(kClusterKey, contents[kClusterKey]);
  record.set_leader_term(std::max(record.leader_term(), state.record.leader_term()));
  record.set_store_epoch(record.leader_term());
  record.clear_verified_term();
  record.set_signing_key_id(state.record.signing_key_id());
  contents[kClusterKey] = record.SerializeAsString();

  std::vector<Transaction> transactions;
  for (const auto& [index, write] : state.replication.log.get_writes()) {
    if (const auto entry = contents.find(write.key); entry == contents.end()) {
      transactions.push_back({{write.key, std::nullopt}});
    } else if (entry->second == write.value) {
      contents.erase(entry);
    }
  }
  for (auto& [key, value] : contents) {
    transactions.push_back({{key, std::move(value)}});
  }
  transactions = merge_transactions(std::move(transactions));
  transactions.resize(std::max<size_t>(transactions.size(), 1));
  proto::HeaderRecord intermediate_record;
  intermediate_record.set_is_incomplete(true);
  final_record.mutable_header()->clear_signature();
  final_record.set_is_modified(true);
  add_header_writes(transactions, intermediate_record, final_record);
  return transactions;
}

void delete_job(ClusterState& state, const std::string& job_id) {
  proto::Tombstone tombstone;
  tombstone.set_sequence_number(take_sequence_number(state));
  if (const proto::JobRecord& record = state.jobs.at(job_id).record; !record.idempotency_key().empty()) {
    tombstone.set_idempotency_key_hash(hash_idempotency_key(record.owner(), record.idempotency_key()));
    tombstone.set_request_checksum(record.request_checksum());
    tombstone.set_sweep_id(record.sweep_id());
    tombstone.set_sweep_index(record.sweep_index());
  }
  state.tombstones[job_id] = tombstone;
  Transaction writes = {{kTombstonePrefix + job_id, tombstone.SerializeAsString()}};
  if (state.tombstones.size() > kMaxTombstoneCount) {
    const auto oldest = std::ranges::min_element(state.tombstones, {},
                                                 [](auto& item) { return item.second.sequence_number(); });
    writes.push_back({kTombstonePrefix + oldest->first, std::nullopt});
    change_record(state).set_evicted_sequence_number(oldest->second.sequence_number());
    state.tombstones.erase(oldest);
  }
  for (const std::string& key : list_stored_keys(state.jobs.at(job_id))) {
    writes.push_back({key, std::nullopt});
  }
  state.pending.transactions.push_back(std::move(writes));
  mark_retention_changed(state, job_id);
  state.pending.changed_job_ids.erase(job_id);
  state.repair_job_ids.erase(job_id);
  state.repair_backlog.erase(job_id);
  const std::string checksum = state.jobs.at(job_id).record.dataset_info_checksum();
  state.jobs.erase(job_id);
  delete_dataset_info_if_unused(state, checksum);
}

const std::string& get_dataset_info(const ClusterState& state, const Job& job) {
  const std::string& checksum = job.record.dataset_info_checksum();
  return checksum.empty() ? job.record.dataset_info_json() : state.dataset_infos.at(checksum);
}

void set_dataset_info(ClusterState& state, Job& job, const std::string& dataset_info_json) {
  const std::string checksum = compute_checksum(dataset_info_json);
  change_record(state, job).set_dataset_info_checksum(checksum);
  if (state.dataset_infos.try_emplace(checksum, dataset_info_json).second) {
    state.pending.changed_dataset_infos.insert(checksum);
  }
}

std::string hash_idempotency_key(const std::string& owner, const std::string& key) {
  return compute_checksum(fmt::format("{} {}", owner, key));
}

proto::KnownVersions& change_known_versions(ClusterState& state) {
  change_record(state);
  state.pending.are_known_versions_changed = true;
  return state.replication.known_versions;
}

void put_known_version(ClusterState& state, const proto::MetadataHeader& header, bool is_list_only) {
  proto::KnownVersions& versions = change_known_versions(state);
  proto::KnownVersions::Entry& entry = *versions.add_entries();
  entry.set_history_id(header.history_id());
  *entry.mutable_version() = header.version();
  entry.set_is_list_only(is_list_only);
  if (versions.entries_size() > kMaxKnownVersionCount) {
    versions.set_dropped_term(std::max(versions.dropped_term(), versions.entries(0).version().term()));
    versions.mutable_entries()->DeleteSubrange(0, 1);
    auto& terms = *versions.mutable_removal_terms();
    for (auto item = terms.begin(); item != terms.end();) {
      item = item->second <= versions.dropped_term() ? terms.erase(item) : std::next(item);
    }
  }
}

bool are_holders_confirmed(const proto::MetadataHeader& header) {
  return header.has_holders_version() &&
         get_version_key(header.confirmed_version()) >= get_version_key(header.holders_version());
}

proto::HolderList make_holder_list(const std::string& cluster_id, const proto::MetadataHeader& header) {
  proto::HolderList list;
  list.set_cluster_id(cluster_id);
  list.mutable_header()->set_history_id(header.history_id());
  list.mutable_header()->set_began_empty(header.began_empty());
  *list.mutable_header()->mutable_version() = header.holders_version();
  *list.mutable_header()->mutable_holders() = header.holders();
  *list.mutable_header()->mutable_standbys() = header.standbys();
  if (are_holders_confirmed(header)) {
    *list.mutable_header()->mutable_confirmed_version() = header.holders_version();
  }
  return list;
}

proto::MetadataHeader read_metadata_header(MetadataStore& store) {
  // The store verifies only reads of all keys.
  std::map<std::string, Bytes> contents = store.read_prefix(kHeaderKey);
  if (!contents.empty() && compute_checksum(contents[kHeaderKey]) != contents[kHeaderChecksumKey]) {
    throw_error(ErrorCode::kCorruption, "metadata key {} fails its checksum", kHeaderKey);
  }
  return parse_record<proto::HeaderRecord>(kHeaderKey, contents[kHeaderKey]).header();
}

Bytes sign_users(const Bytes& key, const proto::MetadataHeader& header, const Bytes& user_digest) {
  return compute_hmac(key, user_digest + header.version().SerializeAsString() + header.coordinator_table());
}

void put_user(ClusterState& state, const proto::UserRecord& user) {
  take_sequence_number(state);
  state.users[user.name()] = user;
  state.replication.user_digest = compute_user_digest(state.users);
  state.pending.changed_users.insert(user.name());
}

void delete_user(ClusterState& state, const std::string& name) {
  take_sequence_number(state);
  state.users.erase(name);
  state.replication.user_digest = compute_user_digest(state.users);
  state.pending.changed_users.insert(name);
}

std::string get_cluster_key() { return kClusterKey; }
std::string get_job_key(const std::string& job_id) { return kJobPrefix + job_id; }
std::string get_user_key(const std::string& name) { return kUserPrefix + name; }
std::string get_worker_key(const std::string& name) { return kWorkerPrefix + name; }

void put_request(ClusterState& state, const std::string& key, proto::RequestRecord request,
                 const std::string& change_key) {
  request.set_sequence_number(take_sequence_number(state));
  state.requests[key] = request;
  // A further attempt in the same batch keeps the change of the previous one.
  if (std::string& pending_key = state.pending.changed_requests[key]; !change_key.empty()) {
    pending_key = change_key;
  }
  if (state.requests.size() > kMaxRequestCount) {
    const auto oldest = std::ranges::min_element(state.requests, {},
                                                 [](auto& item) { return item.second.sequence_number(); });
    state.pending.changed_requests.try_emplace(oldest->first);
    state.requests.erase(oldest);
  }
}

}  // namespace halograph
