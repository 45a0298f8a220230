// The file in the credentials that lets a cluster begin on an empty store, once.
//
// Nodes whose directories were lost have the same state as new ones, so the evidence that a cluster is new
// must be outside those directories. See docs/design/metadata.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <string>

#include "common/cluster_config.h"
#include "common/runtime.h"

namespace halograph {

// Also deletes the claims of an earlier marker.
void create_bootstrap_marker(const std::filesystem::path& credentials_directory);

// False if this process could not remove the marker, which would then be valid for a second history.
bool has_bootstrap_marker(const std::filesystem::path& credentials_directory);

// Does nothing unless has_bootstrap_marker. `credentials_directory` is empty for an ordinary user.
void remove_bootstrap_marker(const std::filesystem::path& credentials_directory);

// Binds the marker to the state directory with which a coordinator first finds it, by a file in that
// directory and a claim beside the marker. The claim is permanent, so neither an emptied directory nor
// another copy of the marker begins a second history. With several coordinators, only the process that made
// the claim may use it. Thread-safe.
class BootstrapClaim {
 public:
  // Call it before the coordinator takes part in the store, so that it precedes every confirmed change.
  BootstrapClaim(const ClusterConfig& cluster, const std::string& coordinator_name,
                 const std::filesystem::path& state_directory);

  bool may_bootstrap(Instant now) const { return has_valid_marker_ && is_open_ && now < expiry_time_.load(); }

  // Call it from one thread after each read of a store without confirmed holders. The marker of one of
  // several coordinators expires for good 30 s after the last such read, because the others may form the
  // cluster while this one is paused or cut off.
  void record_unformed_store(Instant now);

  // Whether the cluster has formed since the claim, or may have on another directory.
  bool is_marker_used() const { return is_claimed_ && !is_open_; }

  // Call it once the store has confirmed holders.
  void record_bootstrap();

 private:
  const std::filesystem::path credentials_directory_;
  const std::filesystem::path state_path_;
  const bool is_sole_coordinator_;
  bool has_valid_marker_ = false;
  std::atomic<Instant> expiry_time_ = kNoDeadline;
  bool is_claimed_ = false;
  std::atomic<bool> is_open_ = false;  // The state directory has the file.
};

}  // namespace halograph
