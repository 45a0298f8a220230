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

// The transactions that replace the store's contents with a holder's `copy`. `state` is outdated afterwards.
std::vector<std::vector<MetadataWrite>> make_adoption_writes(const ClusterState& state,
                                                             const proto::MetadataUpdate& copy);

// Removes a finished job or an upload. Workers then delete its files.
void delete_job(ClusterState& state, const std::string& job_id);

void put_known_version(ClusterState& state, uint64_t history_id, const proto::MetadataVersion& version);
// Every version of an earlier term then counts as known.
void discard_earlier_terms(ClusterState& state);

proto::HolderList make_holder_list(const std::string& cluster_id, const proto::MetadataHeader& header);

// Empty if the store has none.
proto::MetadataHeader read_metadata_header(MetadataStore& store);

// MetadataHeader.signature, for users with Replication::user_digest.
Bytes sign_users(const ClusterState& state, const proto::MetadataHeader& header, const Bytes& user_digest);

void put_user(ClusterState& state, const proto::UserRecord& user);
void delete_user(ClusterState& state, const std::string& name);

// Only the latest requests are kept.
void put_request(ClusterState& state, const std::string& key, proto::RequestRecord request);

}  // namespace halograph
