#include "coordinator/leader/state_persistence.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/checksum.h"
#include "common/error.h"
#include "coordinator/leader/job_entries.h"

namespace halograph {
namespace {

using Transaction = std::vector<MetadataWrite>;

const std::string kClusterKey = "cluster";
const std::string kJobPrefix = "jobs/";
const std::string kMachineListKey = "machines";
// Release 0.2.0 writes none. A read of the prefix kMachineListKey includes it.
const std::string kMachineListChecksumKey = "machines-checksum";
const std::string kManifestPrefix = "manifests/";
const std::string kRequestPrefix = "requests/";
const std::string kSegmentPrefix = "segments/";
const std::string kTombstonePrefix = "tombstones/";
const std::string kUserPrefix = "users/";
const std::string kWitnessKey = "witnesses";
const std::string kWorkerPrefix = "workers/";

constexpr size_t kMaxTransactionWrites = 100;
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
  worker.is_inherited = true;
  worker.cached_partition_hashes.assign(record.cached_partition_hashes().begin(),
                                        record.cached_partition_hashes().end());
  worker.status = record.is_lost() ? WorkerStatus::kLost : WorkerStatus::kUnconfirmed;
  worker.status_time = state.now;
  if (record.fault_count() > 0 || record.broken_link_count() > 0) {
    worker.faults = {.fault_count = record.fault_count(),
                     .broken_link_count = record.broken_link_count(),
                     .last_fault_time = state.now,
                     .is_excluded = record.is_excluded(),
                     .cause = record.fault_cause()};
  }
}

void load_witnesses(Witnesses& witnesses, const proto::WitnessRecord& record) {
  for (const proto::Member& member : record.current()) {
    witnesses.current.emplace(member.worker(), member.machine());
  }
  for (const proto::Member& member : record.previous()) {
    witnesses.previous.emplace(member.worker(), member.machine());
  }
}

proto::WitnessRecord make_witness_record(const Witnesses& witnesses) {
  proto::WitnessRecord record;
  for (const auto& [name, machine] : witnesses.current) {
    add_worker_location(*record.mutable_current(), {machine, name});
  }
  for (const auto& [name, machine] : witnesses.previous) {
    add_worker_location(*record.mutable_previous(), {machine, name});
  }
  return record;
}

proto::FailureRecord make_failure_record(const ClusterState& state, const FailureSeries& failures) {
  proto::FailureRecord record;
  record.set_failure_count(failures.failure_count);
  record.set_highest_step(failures.highest_step);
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
    job.record = join_job_record(entry, read_segment);
    job.failures = load_failure_series(state, entry.failures());
  } else {
    job.previous_manifest = std::exchange(job.manifest, join_manifest(entry, read_segment));
  }
}

void link_members(ClusterState& state, Job& job) {
  job.generation.is_inherited = true;
  job.generation.start_time = state.now;
  job.generation.partitions.resize(job.record.members_size());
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

}  // namespace

void load_cluster_state(const std::map<std::string, Bytes>& contents, ClusterState& state) {
  for (const auto& [key, value] : contents) {
    if (key == kClusterKey) {
      state.record = parse_record<proto::ClusterRecord>(key, value);
    } else if (key.starts_with(kJobPrefix) || key.starts_with(kManifestPrefix)) {
      load_job_entry(state, contents, key);
    } else if (key.starts_with(kTombstonePrefix)) {
      state.tombstones[key.substr(kTombstonePrefix.size())] =
          parse_record<proto::Tombstone>(key, value).sequence_number();
    } else if (key.starts_with(kRequestPrefix)) {
      state.requests[key.substr(kRequestPrefix.size())] = parse_record<proto::RequestRecord>(key, value);
    } else if (key.starts_with(kUserPrefix)) {
      state.users[key.substr(kUserPrefix.size())] = parse_record<proto::UserRecord>(key, value);
    } else if (key == kWitnessKey) {
      load_witnesses(state.witnesses, parse_record<proto::WitnessRecord>(key, value));
    } else if (key.starts_with(kWorkerPrefix)) {
      load_worker(state, parse_record<proto::WorkerRecord>(key, value));
    }
  }
  state.guard.is_store_new = state.record.machine_list_version() == 0;
  for (auto& [job_id, job] : state.jobs) {
    initialize_job_from_record(state, job);
    if (job.record.is_generation_running()) {
      link_members(state, job);
    } else if (job.record.is_manifest_outdated()) {
      // Only a restoration sets this flag, and the start of a generation clears it.
      job.restored_generation = job.record.generation();
      job.generation_before_restoration = job.record.generation() - 1;
    }
    if (is_job_unfinished(job)) {
      state.unfinished_job_ids.insert(job_id);
    }
    uint64_t& last_start_number = state.last_start_numbers[job.record.owner()];
    last_start_number = std::max(last_start_number, job.record.start_sequence_number());
  }
}

void initialize_job_from_record(const ClusterState& state, Job& job) {
  job.queue_time = state.now;
  if (job.record.state() != proto::JobRecord::UPLOADING) {
    job.config = parse_job_config(nlohmann::json::parse(job.record.config_json()));
    job.queue_time -= convert_to_duration(std::max(0.0, state.wall_time - job.record.queue_time()));
  }
  job.is_manifest_inherited = job.manifest && !is_manifest_saved(job);
}

std::vector<Transaction> take_pending_writes(ClusterState& state) {
  std::vector<Transaction> transactions;
  // No copy of the store may combine earlier witnesses with the version of a later list of machines.
  if (std::exchange(state.pending.are_witnesses_changed, false)) {
    transactions.push_back({{kWitnessKey, make_witness_record(state.witnesses).SerializeAsString()}});
  }
  if (std::exchange(state.pending.is_cluster_record_changed, false)) {
    transactions.push_back({{kClusterKey, state.record.SerializeAsString()}});
  }
  for (const std::string& name : std::exchange(state.pending.changed_workers, {})) {
    transactions.push_back({make_worker_write(state, name)});
  }
  for (const std::string& job_id : std::exchange(state.pending.changed_job_ids, {})) {
    transactions.push_back(make_job_transaction(state, state.jobs.at(job_id)));
  }
  std::ranges::move(std::exchange(state.pending.transactions, {}), std::back_inserter(transactions));
  return merge_transactions(std::move(transactions));
}

void put_tombstone(ClusterState& state, const std::string& job_id) {
  proto::Tombstone tombstone;
  tombstone.set_sequence_number(take_sequence_number(state));
  state.tombstones[job_id] = tombstone.sequence_number();
  Transaction writes = {{kTombstonePrefix + job_id, tombstone.SerializeAsString()}};
  if (state.tombstones.size() > kMaxTombstoneCount) {
    const auto oldest =
        std::ranges::min_element(state.tombstones, {}, [](auto& item) { return item.second; });
    writes.push_back({kTombstonePrefix + oldest->first, std::nullopt});
    state.record.set_evicted_sequence_number(oldest->second);
    state.tombstones.erase(oldest);
  }
  state.pending.transactions.push_back(std::move(writes));
  mark_retention_changed(state, job_id);
}

void delete_job(ClusterState& state, const std::string& job_id) {
  put_tombstone(state, job_id);
  for (const std::string& key : list_stored_keys(state.jobs.at(job_id))) {
    state.pending.transactions.back().push_back({key, std::nullopt});
  }
  state.pending.changed_job_ids.erase(job_id);
  state.repair_job_ids.erase(job_id);
  state.repair_backlog.erase(job_id);
  state.jobs.erase(job_id);
}

void put_machine_list(ClusterState& state) {
  state.record.set_machine_list_version(state.machine_list.version());
  // This record is committed first, so no copy of the list is ahead of it unless the store was rolled back.
  state.pending.is_cluster_record_changed = true;
  const Bytes value = state.machine_list.SerializeAsString();
  state.pending.transactions.push_back(
      {{kMachineListKey, value}, {kMachineListChecksumKey, compute_checksum(value)}});
}

proto::MachineList parse_machine_list(std::map<std::string, Bytes> contents) {
  const Bytes& value = contents[kMachineListKey];
  if (const auto checksum = contents.find(kMachineListChecksumKey);
      checksum != contents.end() && checksum->second != compute_checksum(value)) {
    throw_error(ErrorCode::kCorruption, "metadata key {} fails its checksum", kMachineListKey);
  }
  return parse_record<proto::MachineList>(kMachineListKey, value);
}

proto::MachineList read_machine_list(MetadataStore& store) {
  return parse_machine_list(store.read_prefix(kMachineListKey));
}

void put_user(ClusterState& state, const proto::UserRecord& user) {
  take_sequence_number(state);
  state.users[user.name()] = user;
  state.pending.transactions.push_back({{kUserPrefix + user.name(), user.SerializeAsString()}});
}

void delete_user(ClusterState& state, const std::string& name) {
  take_sequence_number(state);
  state.users.erase(name);
  state.pending.transactions.push_back({{kUserPrefix + name, std::nullopt}});
}

void put_request(ClusterState& state, const std::string& key, proto::RequestRecord request) {
  request.set_sequence_number(take_sequence_number(state));
  state.requests[key] = request;
  Transaction writes = {{kRequestPrefix + key, request.SerializeAsString()}};
  if (state.requests.size() > kMaxRequestCount) {
    const auto oldest = std::ranges::min_element(state.requests, {},
                                                 [](auto& item) { return item.second.sequence_number(); });
    writes.push_back({kRequestPrefix + oldest->first, std::nullopt});
    state.requests.erase(oldest);
  }
  state.pending.transactions.push_back(std::move(writes));
}

}  // namespace halograph
