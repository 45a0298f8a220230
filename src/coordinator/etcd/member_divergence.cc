#include "coordinator/etcd/member_divergence.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordinator/etcd/store_position.h"

namespace halograph {
namespace {

// A leader sends a commit only after two members have applied its campaign and its previous commit. So of two
// members, the one with the higher rank has every confirmed commit.
struct MemberRank {
  // A snapshot would have made the members equal, so this one has replayed the whole log and is correct.
  bool is_rebuilt = false;
  CommitId latest_commit;
  // Nonzero only after a leader of release 0.2.0, which does not write the commit key.
  uint64_t revision = 0;
  std::string name;

  auto operator<=>(const MemberRank&) const = default;
};

MemberRank read_member_rank(SupervisedMember& member, const CoordinatorConfig& coordinator) {
  const StoreKeys keys(member.cluster);
  EtcdClient client = member.make_client({get_etcd_client_url(coordinator)});
  const std::optional<SupervisorStatus> status =
      fetch_supervisor_status(member.http_client, member.cluster, coordinator, member.get_request_timeout());
  if (!status) {
    throw_error(ErrorCode::kUnavailable, "the supervisor of {} does not answer", coordinator.name);
  }
  return {status->is_rebuilt, read_store_position(client, keys.commit_key).commit,
          read_store_position(client, keys.term_key).data_checksum
              ? 0
              : client.find_prefix_range(keys.term_key).revision,
          coordinator.name};
}

}  // namespace

bool have_members_diverged(SupervisedMember& member, const std::string& first_url,
                           const std::string& second_url) {
  const StoreKeys keys(member.cluster);
  EtcdClient first_client = member.make_client({first_url});
  EtcdClient second_client = member.make_client({second_url});
  const uint64_t min_revision = first_client.find_prefix_range(keys.term_key).revision;
  const uint64_t revision = second_client.find_prefix_range(keys.term_key).revision;
  const uint64_t max_revision = first_client.find_prefix_range(keys.term_key).revision;
  return revision < min_revision || revision > max_revision ||
         std::ranges::any_of(
             std::vector{keys.leader_key, keys.term_key, keys.commit_key}, [&](const std::string& key) {
               return first_client.read_value(key, revision) != second_client.read_value(key, revision);
             });
}

bool should_replace_diverged_member(SupervisedMember& member) {
  const MemberIds member_ids = member.get_status().member_ids;
  std::vector<CoordinatorConfig> peers = list_coordinators(member.cluster);
  std::erase_if(peers, [&](const CoordinatorConfig& peer) {
    return peer.name == member.self.name || !member_ids.contains(peer.name);
  });
  const auto have_diverged = [&](const CoordinatorConfig& first, const CoordinatorConfig& second) {
    return have_members_diverged(member, get_etcd_client_url(first), get_etcd_client_url(second));
  };
  const auto can_replace_member = [&](const CoordinatorConfig& peer) {
    if (!have_diverged(member.self, peer)) {
      member.update_status([](SupervisorStatus& status) { status.is_rebuilt = false; });
      return false;
    }
    const MemberRank own_rank = read_member_rank(member, member.self);
    const MemberRank peer_rank = read_member_rank(member, peer);
    const bool is_outranked = peers.size() == 1 ? own_rank < peer_rank
                                                : own_rank.latest_commit <= peer_rank.latest_commit &&
                                                      !have_diverged(peers[0], peers[1]);
    // The deletion of a damaged leader key may end the divergence during these reads, so it is tested again.
    return is_outranked &&
           read_member_data(member.http_client, member.cluster, peer).value_or(MemberData{}).is_intact &&
           have_diverged(member.self, peer);
  };
  try {
    return !peers.empty() && std::ranges::all_of(peers, can_replace_member);
  } catch (const Error& error) {
    spdlog::debug("cannot compare the etcd members: {}", error.what());
    return false;
  }
}

}  // namespace halograph
