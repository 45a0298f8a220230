// A copy of the keys with one prefix, so that a new leader reads only what has changed. With 10,000 jobs, a
// full read through etcd's JSON gateway takes seconds. See journal/finished-jobs.md.
#pragma once

#include "coordinator/etcd/etcd_client.h"

namespace halograph {

// Not thread-safe. `client` must outlive the mirror.
class PrefixMirror {
 public:
  // A store that was rolled back uses revisions again. So the copy is kept only if `fingerprint_key`, whose
  // value differs after any two histories, still has the same value at the copy's revision.
  PrefixMirror(EtcdClient& client, std::string prefix, std::string fingerprint_key)
      : client_(client), prefix_(std::move(prefix)), fingerprint_key_(std::move(fingerprint_key)) {}

  // A linearizable read. The result is valid until the next call.
  const std::map<std::string, Bytes>& read_contents();

  // That of the latest read.
  uint64_t get_revision() const { return revision_; }

  // Makes the next read a full one.
  void discard_copy() { fingerprint_.clear(); }

  // Whether the next read can start from the copy. A compaction of etcd ends that too.
  bool has_usable_copy();

 private:
  void update_contents(const EtcdRange& range);
  // Empty if the key is absent, or if the revision is compacted or not reached.
  Bytes read_fingerprint(uint64_t revision);
  // Bisects `range` wherever the copy has more keys than the store.
  void erase_deleted_keys(const EtcdRange& range);

  EtcdClient& client_;
  const std::string prefix_;
  const std::string fingerprint_key_;
  std::map<std::string, Bytes> contents_;
  uint64_t revision_ = 0;
  Bytes fingerprint_;  // empty unless contents_ is that of revision_
};

}  // namespace halograph
