// The MetadataStore of a real coordinator.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/cluster_config.h"
#include "coordinator/interfaces/metadata_store.h"

namespace halograph {

struct EtcdStoreOptions {
  // With 1 or 3 coordinators, unless external_urls is set.
  ClusterConfig cluster;
  // One of cluster.coordinators.
  std::string coordinator_name;
  // For the supervised member. It may be missing, empty or an old copy.
  std::filesystem::path directory;
  // The client URLs of an etcd cluster that someone else runs. No member is supervised then.
  std::vector<std::string> external_urls;
  // A member that is only paused or cut off could still form a quorum later, so it is not removed early.
  // A restart without a quorum waits half as long for the third coordinator.
  Duration member_removal_timeout = std::chrono::seconds(30);
  // With an external cluster, whether the leader's process has ended, so that its lease need not be awaited.
  std::function<bool(const CoordinatorConfig&)> has_coordinator_exited = [](const CoordinatorConfig&) {
    return false;
  };
};

// With three supervised members, no committed write is lost while at most one of their directories is empty
// or old at a time, unless another has missed a restart. That case, a sole member, or an external cluster
// can roll back without the store noticing.
class EtcdStore : public MetadataStore {
 public:
  // Why no leader is known, such as the coordinators that a restart waits for. Does not block.
  virtual std::string get_unavailability_reason() = 0;

  // Makes every current and later read_prefix throw kAborted, so that a shutdown waits for no lost quorum.
  virtual void abort_reads() = 0;
};

// Returns at once; the member starts, and the store campaigns, in the background. A cluster is created when
// all coordinators run and none has data, so there is no separate bootstrap step. The destructor resigns and
// stops the member. Throws kInvalidArgument, kNotFound (no etcd program) or kIo (a port is in use).
std::unique_ptr<EtcdStore> start_etcd_store(const EtcdStoreOptions& options);

}  // namespace halograph
