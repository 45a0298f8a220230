// The value of the election's term key, which every commit updates together with the data.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "common/cluster_config.h"
#include "coordinator/etcd/etcd_client.h"

namespace halograph {

struct StoreKeys {
  explicit StoreKeys(const ClusterConfig& cluster);

  std::string data_prefix;
  // Its value names the leader's lease and counts its commits.
  std::string leader_key;
  std::string term_key;
  // The value of term_key as of the latest commit. A campaign does not change it.
  std::string commit_key;
  // Present from before a learner's promotion is proposed until after it is committed.
  std::string promotion_key;
};

struct CommitId {
  uint64_t term = 0;
  uint64_t commit_count = 0;

  auto operator<=>(const CommitId&) const = default;
};

// The wall clock usually keeps terms rising even if `previous_term` is not the latest one.
uint64_t select_next_term(uint64_t previous_term);

struct StorePosition {
  CommitId commit;
  // The sum of compute_entry_hash over the data. Release 0.2.0 reads and writes only the term.
  std::optional<uint64_t> data_checksum;

  // Returns nothing if `value` fails its own checksum.
  static std::optional<StorePosition> parse_value(const Bytes& value);
  Bytes format_value() const;
};

// The position in `key` as of `revision`, or zero if the key is missing or damaged.
StorePosition read_store_position(EtcdClient& client, const std::string& key, uint64_t revision = 0);

uint64_t compute_entry_hash(const std::string& key, const Bytes& value);

// Whether `contents`, the data as of `revision`, has the checksum that was committed with it, if any was.
bool matches_data_checksum(EtcdClient& client, const StoreKeys& keys,
                           const std::map<std::string, Bytes>& contents, uint64_t revision);

struct MemberData {
  std::map<std::string, Bytes> contents;
  bool is_intact = false;
  uint64_t term = 0;
};

// All data in the database of the member of `coordinator`, or nothing if it does not answer. etcd has no
// checksums of its own there.
std::optional<MemberData> read_member_data(HttpClient& http_client, const ClusterConfig& cluster,
                                           const CoordinatorConfig& coordinator);

}  // namespace halograph
