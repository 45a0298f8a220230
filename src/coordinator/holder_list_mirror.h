// Keeps a copy of the store's list of holders in the coordinator's directory.
//
// If the store is emptied while every worker that knows the list is down, only this copy shows that the
// cluster is not new. See docs/design/metadata.md. The same reads pass the coordinators' addresses to
// cluster.registry, and end the validity of the bootstrap marker.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "common/background_loop.h"
#include "common/cluster_config.h"
#include "control.pb.h"
#include "coordinator/interfaces/metadata_store.h"

namespace halograph {

// Thread-safe. Reads `store`, which must outlive it, on its own thread.
class HolderListMirror {
 public:
  HolderListMirror(const ClusterConfig& cluster, MetadataStore& store,
                   const std::filesystem::path& directory);

  // The latest list that the store has had, or an empty one.
  proto::HolderList get_list();

  // Whether this process started with a bootstrap marker, and the store has had no confirmed holders since.
  bool may_bootstrap() const { return may_bootstrap_; }

 private:
  Instant update_copy();

  MetadataStore& store_;
  const std::shared_ptr<CoordinatorRegistry> registry_;
  const std::string cluster_id_;
  const std::filesystem::path path_;
  const std::filesystem::path credentials_directory_;
  const Duration poll_interval_;
  std::atomic<bool> may_bootstrap_;
  std::mutex mutex_;
  proto::HolderList list_;
  BackgroundLoop loop_;
};

}  // namespace halograph
