// A client of etcd's JSON gateway.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "common/http_client.h"
#include "coordinator/interfaces/metadata_store.h"

namespace halograph {

struct EtcdValue {
  Bytes bytes;
  uint64_t lease_id = 0;

  bool operator==(const EtcdValue&) const = default;
};

struct EtcdWrite : MetadataWrite {
  uint64_t lease_id = 0;
};

// A comparison that holds if `key` has `value` or, without a value, if it is absent.
using EtcdCondition = MetadataWrite;

// The keys in [begin, end) as of `revision`. A read of a revision that is compacted or not reached yet throws
// kConflict.
struct EtcdRange {
  std::string begin;
  std::string end;
  uint64_t revision = 0;
  // How many there are. etcd visits all of them for each page of a read, so that gets more time.
  uint64_t key_count = 0;
};

struct EtcdMember {
  uint64_t id = 0;
  std::string peer_url;
  bool is_learner = false;
  // Its process has published its client URL, at any time since the member was added.
  bool has_started = false;

  bool operator==(const EtcdMember&) const = default;
};

struct EtcdMemberStatus {
  uint64_t member_id = 0;
  uint64_t leader_id = 0;
  uint64_t revision = 0;
  uint64_t commit_index = 0;
  uint64_t database_bytes = 0;
  uint64_t used_database_bytes = 0;
  bool has_space_alarm = false;
};

// Returns the members' present URLs, whose number never changes.
using EtcdUrlSource = std::function<std::vector<std::string>()>;

// Thread-safe. A call tries the URLs in turn for up to `timeout`, plus 2 s per MiB that it sends, and then
// throws kUnavailable, also for an untrusted certificate, or kTimeout. It may therefore take effect twice. A
// request that etcd rejects throws kConflict, kNotFound or kResourceExhausted.
class EtcdClient {
 public:
  // `http_client` must outlive this client.
  EtcdClient(HttpClient& http_client, std::vector<std::string> urls, Duration timeout);
  EtcdClient(HttpClient& http_client, EtcdUrlSource list_urls, Duration timeout);

  // Linearizable reads.
  std::optional<EtcdValue> read_value(const std::string& key, uint64_t revision = 0);
  // Returns true once two members have a value of `key` that starts with `value_prefix`, and false as soon as
  // one has a value that `is_superseding`.
  bool confirm_on_two_members(const std::string& key, const Bytes& value_prefix,
                              const std::function<bool(const Bytes&)>& is_superseding);
  // The keys with `prefix` at the current revision.
  EtcdRange find_prefix_range(const std::string& prefix);
  // Returns `range` with its key_count, and with the current revision in place of 0.
  EtcdRange count_keys(EtcdRange range);
  // Only the keys that were last written at `min_revision` or later.
  std::map<std::string, Bytes> read_range(const EtcdRange& range, uint64_t min_revision = 0,
                                          bool omits_values = false);

  // Returns whether all `conditions` held, and so `writes` were applied, in the last attempt.
  bool run_transaction(const std::vector<EtcdCondition>& conditions, const std::vector<EtcdWrite>& writes);
  // The same, but returns nothing unless the conditions held, and otherwise whether `key` existed then.
  std::optional<bool> run_transaction_and_find_key(const std::vector<EtcdCondition>& conditions,
                                                   const std::vector<EtcdWrite>& writes,
                                                   const std::string& key);

  uint64_t grant_lease(std::chrono::seconds time_to_live);
  // Returns false if the lease has expired.
  bool renew_lease(uint64_t lease_id);
  bool has_lease(uint64_t lease_id);
  void revoke_lease(uint64_t lease_id);
  // No lease has ID 0, so this Raft entry changes no key or revision. A space alarm does not reject it.
  void commit_empty_entry() { revoke_lease(0); }
  // Such an entry that exceeds the MTU of any link.
  void commit_large_entry();

  // Includes every change that was committed before the call, so it needs a quorum.
  std::vector<EtcdMember> list_members();
  // Returns the members, with the new one.
  std::vector<EtcdMember> add_learner(const std::string& peer_url);
  // Throws kConflict until the learner has caught up.
  void promote_learner(uint64_t member_id);
  void remove_member(uint64_t member_id);

  // A client of only the member that answered last. Its calls wait the whole `timeout` for one attempt.
  EtcdClient make_member_client(Duration timeout);

  EtcdMemberStatus get_member_status();
  // Shrinks the member's database file and clears space alarms.
  void reclaim_space(const EtcdMemberStatus& status);
  // Discards the values that were replaced before `revision`. The file keeps its size.
  void compact_history(uint64_t revision);

 private:
  // A response for which `is_final` returns false is followed by a request to the next URL.
  nlohmann::json call_method(
      const std::string& method, const nlohmann::json& request, Duration extra_time = {},
      const std::function<bool(size_t url_index, const nlohmann::json&)>& is_final = {});
  // Ignores an error with `code`, which means that the call has already taken effect.
  void call_method_ignoring(ErrorCode code, const std::string& method, const nlohmann::json& request);

  HttpClient& http_client_;
  const EtcdUrlSource list_urls_;
  const Duration timeout_;
  std::atomic<size_t> url_index_ = 0;
};

}  // namespace halograph
