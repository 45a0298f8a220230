// The layout of a ClusterState in the metadata store.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Fills `state`, whose config and times are set, from every key of the store. Throws kCorruption.
void load_cluster_state(const std::map<std::string, Bytes>& contents, ClusterState& state);

// Derives the members of `job` that follow from its record, as after loading it.
void initialize_job_from_record(const ClusterState& state, Job& job);

// Returns the marked changes as transactions within the store's limits, and clears the marks. A job's record
// and manifests are always in one transaction.
std::vector<std::vector<MetadataWrite>> take_pending_writes(ClusterState& state);

// Removes a finished job or an upload. Workers then delete its files.
void delete_job(ClusterState& state, const std::string& job_id);

// Records the deletion of a job that the state does not hold.
void put_tombstone(ClusterState& state, const std::string& job_id);

// Every coordinator copies the stored list to its directory. Without one, the result has version 0.
void put_machine_list(ClusterState& state);
proto::MachineList read_machine_list(MetadataStore& store);
// Throws kCorruption if the list in `contents` fails its checksum.
proto::MachineList parse_machine_list(std::map<std::string, Bytes> contents);

void put_user(ClusterState& state, const proto::UserRecord& user);
void delete_user(ClusterState& state, const std::string& name);

// Only the latest requests are kept.
void put_request(ClusterState& state, const std::string& key, proto::RequestRecord request);

}  // namespace halograph
