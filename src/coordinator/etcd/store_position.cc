#include "coordinator/etcd/store_position.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "common/checksum.h"
#include "coordinator/etcd/member_process.h"

namespace halograph {

StoreKeys::StoreKeys(const ClusterConfig& cluster)
    : data_prefix(fmt::format("halograph/{}/data/", cluster.cluster_id)),
      leader_key(fmt::format("halograph/{}/election/leader", cluster.cluster_id)),
      term_key(fmt::format("halograph/{}/election/term", cluster.cluster_id)),
      commit_key(fmt::format("halograph/{}/election/commit", cluster.cluster_id)),
      promotion_key(fmt::format("halograph/{}/election/promotion", cluster.cluster_id)) {}

uint64_t select_next_term(uint64_t previous_term) {
  const uint64_t milliseconds =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  return std::max<uint64_t>(milliseconds, previous_term + 1);
}

std::optional<StorePosition> StorePosition::parse_value(const Bytes& value) {
  std::istringstream fields(value);
  StorePosition position;
  if (uint64_t checksum = 0; fields >> position.commit.term >> position.commit.commit_count >> checksum) {
    position.data_checksum = checksum;
  }
  const bool is_intact = value == position.format_value() || value == std::to_string(position.commit.term);
  return is_intact ? std::optional(position) : std::nullopt;
}

Bytes StorePosition::format_value() const {
  const std::string fields = fmt::format("{} {} {}", commit.term, commit.commit_count,
                                         data_checksum ? std::to_string(*data_checksum) : "none");
  return fmt::format("{} {}", fields, compute_hash(fields));
}

StorePosition read_store_position(EtcdClient& client, const std::string& key, uint64_t revision) {
  return StorePosition::parse_value(client.read_value(key, revision).value_or(EtcdValue{}).bytes)
      .value_or(StorePosition{});
}

uint64_t compute_entry_hash(const std::string& key, const Bytes& value) {
  return compute_hash(value, compute_hash(key));
}

bool matches_data_checksum(EtcdClient& client, const StoreKeys& keys,
                           const std::map<std::string, Bytes>& contents, uint64_t revision) {
  const std::optional<EtcdValue> position = client.read_value(keys.term_key, revision);
  if (!position) {
    return contents.empty();
  }
  uint64_t checksum = 0;
  for (const auto& [key, value] : contents) {
    checksum += compute_entry_hash(key, value);
  }
  const std::optional<StorePosition> parsed_position = StorePosition::parse_value(position->bytes);
  return parsed_position && parsed_position->data_checksum.value_or(checksum) == checksum;
}

std::optional<MemberData> read_member_data(HttpClient& http_client, const ClusterConfig& cluster,
                                           const CoordinatorConfig& coordinator) {
  constexpr Duration kReadTimeout = std::chrono::seconds(6);
  const StoreKeys keys(cluster);
  EtcdClient client(http_client, {get_etcd_client_url(coordinator)}, kReadTimeout);
  try {
    const EtcdRange range = client.find_prefix_range(keys.data_prefix);
    MemberData data{client.read_range(range)};
    data.is_intact = matches_data_checksum(client, keys, data.contents, range.revision);
    data.term = read_store_position(client, keys.term_key, range.revision).commit.term;
    return data;
  } catch (const Error& error) {
    spdlog::debug("cannot read the etcd member of {}: {}", coordinator.name, error.what());
    return std::nullopt;
  }
}

}  // namespace halograph
