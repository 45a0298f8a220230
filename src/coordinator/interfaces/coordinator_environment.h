// The settings of a coordinator, and everything outside it that it uses.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/cluster_config.h"
#include "common/runtime.h"
#include "control.pb.h"
#include "coordinator/interfaces/metadata_store.h"
#include "dataset/dataset.h"
#include "net/network.h"

namespace halograph {

struct CoordinatorOptions {
  // Of this, the coordinator reads cluster_id, the coordinators' addresses, dataset_roots,
  // failure_timeout_seconds and is_simulated.
  ClusterConfig cluster;
  std::string administrator_token_hash;  // SHA-256, in hexadecimal
  // The secret that all nodes share. It signs users' tokens and the URLs of pieces on workers.
  std::string token_signing_key;
  std::string name;                     // of this coordinator
  int64_t certificate_expiry_time = 0;  // seconds since the Unix epoch
  // Earlier values of administrator_token_hash. They authorize no request.
  std::vector<std::string> previous_token_hashes;
};

// Asks whether an archive directory has a marker. See checkpoint/archive_marker.h.
struct ArchiveProbe {
  std::string directory;
  std::string marker_id;
  bool creates_marker = false;  // if it is absent
};

// Everything that a coordinator takes from outside. The references must outlive it.
struct CoordinatorEnvironment {
  Runtime& runtime;
  Network& network;
  MetadataStore& store;
  // As halograph::open_dataset. Never called on the control thread.
  std::function<std::unique_ptr<Dataset>(const std::string& location, const DatasetOptions& options)>
      open_dataset;
  // Seconds since the Unix epoch. No decision depends on it.
  std::function<double()> get_wall_time;
  // The latest list of holders that this coordinator has kept outside the store, or an empty one.
  std::function<proto::HolderList()> get_holder_list;
  // Whether this coordinator can connect to the HTTP port of `other` within `timeout`.
  std::function<bool(const CoordinatorConfig& other, Duration timeout)> is_api_reachable;
  // Whether another coordinator can read the dataset for planning, and none answers that it cannot. It blocks
  // for a few seconds at most.
  std::function<bool(const std::string& location, const std::string& expected_checksum)>
      can_others_read_dataset = [](const std::string&, const std::string&) { return false; };
  // Sends `probe` to one other coordinator after another, and returns the answers of those that are up. It
  // blocks for a few seconds at most.
  std::function<std::vector<bool>(const ArchiveProbe& probe)> probe_archive = [](const ArchiveProbe&) {
    return std::vector<bool>();
  };
  // Whether another coordinator answers that its dataset at `path` does not have `checksum`, and was not
  // modified before `min_modification_time`. It blocks for a few seconds at most.
  std::function<bool(const std::string& path, const std::string& checksum, double min_modification_time)>
      has_other_dataset_version = [](const std::string&, const std::string&, double) { return false; };
  // Whether this process is below its limit of threads. Each connection of the API needs one.
  std::function<bool()> can_start_thread = [] { return true; };
  // Whether an empty store is a new cluster's. See coordinator/bootstrap_marker.h. It does not block.
  std::function<bool()> may_bootstrap = [] { return true; };
  // Whether this coordinator knows that a copy of the marker elsewhere is outdated. It does not block.
  std::function<bool()> is_bootstrap_marker_used = [] { return false; };
};

}  // namespace halograph
