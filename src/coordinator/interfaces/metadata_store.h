// The coordinators' replicated key-value store and their leader election.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/runtime.h"

namespace halograph {

struct Leadership {
  // Higher for each later leader, provided that the store has not been rolled back.
  uint64_t term = 0;
  std::string leader_name;
  bool is_self = false;
  // What the store holds of earlier terms may come from an old copy, as far as this process has observed.
  uint64_t min_continuous_term = 0;
};

struct MetadataWrite {
  std::string key;
  std::optional<Bytes> value;  // Nothing deletes the key.
};

// Thread-safe. Only the leader writes, so it can keep the contents in memory. Methods that reach the store
// throw kUnavailable or kTimeout within a few seconds if it has no quorum.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // The latest known leader, without blocking. The store campaigns in the background. is_self turns false
  // before this coordinator's lease can have expired.
  virtual std::optional<Leadership> get_leadership() = 0;

  // Ends this coordinator's term, if it still leads in `term`. The store then campaigns again.
  virtual void resign_leadership(uint64_t term) = 0;

  // Starts no campaign for `duration`, so that another coordinator wins the next election. It does not
  // shorten an earlier suspension.
  virtual void suspend_campaigns(Duration duration) = 0;

  // A linearizable check that `term` is still this coordinator's. Concurrent callers may share one request
  // if it starts after their calls.
  virtual bool confirm_leadership(uint64_t term) = 0;

  // A linearizable read of every key with `prefix`, of any total size.
  virtual std::map<std::string, Bytes> read_prefix(const std::string& prefix) = 0;

  // Applies `writes` atomically if `term` is still this coordinator's, and otherwise returns false.
  // After an exception they may or may not be applied, even later; the caller then resigns, which fences
  // them. At most 100 writes and 8 MiB in all, or what an external etcd accepts.
  virtual bool commit_writes(uint64_t term, const std::vector<MetadataWrite>& writes) = 0;

  // Makes the store independent of the stopped coordinator, if that runs a part of it. Throws kUnavailable
  // unless all others have a quorum without it.
  virtual void remove_member(const std::string& /*coordinator_name*/) {}
};

}  // namespace halograph
