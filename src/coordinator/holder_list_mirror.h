// Keeps a copy of the store's list of holders in the coordinator's directory.
//
// If the store is emptied while every worker that knows the list is down, only this copy shows that the
// cluster is not new. See docs/design/metadata.md. The same reads pass the coordinators' addresses to
// cluster.registry, and end the validity of the bootstrap marker.
#pragma once

#include <filesystem>
#include <mutex>

#include "common/background_loop.h"
#include "common/cluster_config.h"
#include "control.pb.h"
#include "coordinator/bootstrap_marker.h"
#include "coordinator/interfaces/metadata_store.h"

namespace halograph {

// Thread-safe. Uses `store` and `bootstrap_claim`, which must outlive it, on its own thread.
class HolderListMirror {
 public:
  HolderListMirror(const ClusterConfig& cluster, MetadataStore& store, BootstrapClaim& bootstrap_claim,
                   const std::filesystem::path& directory);

  // The latest list that the store has had, or an empty one.
  proto::HolderList get_list();

 private:
  Instant update_copy();

  MetadataStore& store_;
  BootstrapClaim& bootstrap_claim_;
  const std::shared_ptr<CoordinatorRegistry> registry_;
  const std::string cluster_id_;
  const std::filesystem::path path_;
  const Duration poll_interval_;
  std::mutex mutex_;
  proto::HolderList list_;
  BackgroundLoop loop_;
};

}  // namespace halograph
