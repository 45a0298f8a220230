// The layout of a ClusterState in the metadata store.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Fills `state`, whose config, key and times are set, from every key of the store. Throws kCorruption.
void load_cluster_state(const std::map<std::string, Bytes>& contents, ClusterState& state);

// Returns the marked changes as transactions within the store's limits, and clears the marks. A job's record
// and manifests are always in one transaction. Every change passes through here, which also gives it a
// version and appends it to the holders' log.
std::vector<std::vector<MetadataWrite>> take_pending_writes(ClusterState& state);

// Whether take_pending_writes must precede the next request, so that its mark fits in the transaction of its
// change.
bool is_batch_full(const ClusterState& state);

// Whether `copy`, which has its header, has no users or coordinators' addresses other than signed ones.
bool is_copy_signed(const ClusterState& state, const MetadataCopy& copy);

// Makes the signatures of state.previous_signing_keys invalid. Call it once holders have copies with
// the present key.
void retire_previous_signing_keys(ClusterState& state);

// The transactions that replace the store's contents with a holder's `copy`, except for its unsigned parts.
// `state` is outdated afterwards.
std::vector<std::vector<MetadataWrite>> make_adoption_writes(const ClusterState& state, MetadataCopy copy);

// Removes a finished job or an upload. Workers then delete its files.
void delete_job(ClusterState& state, const std::string& job_id);

// The description of a job's dataset, as JSON. It may list thousands of names, so jobs share it.
const std::string& get_dataset_info(const ClusterState& state, const Job& job);
void set_dataset_info(ClusterState& state, Job& job, const std::string& dataset_info_json);

// Tombstone.idempotency_key_hash.
std::string hash_idempotency_key(const std::string& owner, const std::string& key);

// Returns the known versions for a change that the next commit persists.
proto::KnownVersions& change_known_versions(ClusterState& state);

// Adds header.version to the known versions.
void put_known_version(ClusterState& state, const proto::MetadataHeader& header, bool is_list_only);

// Whether the first version with header.holders is confirmed.
bool are_holders_confirmed(const proto::MetadataHeader& header);

proto::HolderList make_holder_list(const std::string& cluster_id, const proto::MetadataHeader& header);

// Empty if the store has none.
proto::MetadataHeader read_metadata_header(MetadataStore& store);

// MetadataHeader.signature, for users with Replication::user_digest.
Bytes sign_users(const Bytes& key, const proto::MetadataHeader& header, const Bytes& user_digest);

void put_user(ClusterState& state, const proto::UserRecord& user);
void delete_user(ClusterState& state, const std::string& name);

// The store's keys of records, for put_request.
std::string get_cluster_key();
std::string get_job_key(const std::string& job_id);
std::string get_user_key(const std::string& name);
std::string get_worker_key(const std::string& name);

// Commits `request` in the transaction that writes `change_key`, or else after all other changes. Only the
// latest requests are kept.
void put_request(ClusterState& state, const std::string& key, proto::RequestRecord request,
                 const std::string& change_key = "");

}  // namespace halograph
