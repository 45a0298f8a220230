// A stub etcd reports outdated members during the replay of its log, as a real one does on a busy machine.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "coordinator/etcd/member_startup.h"
#include "net/credentials.h"
#include "tests/coordinator/etcd_test_cluster.h"

namespace halograph {
namespace {

constexpr int kOutdatedResponseCount = 5;

TEST(EtcdLogReplayTest, SourceInvitesNoPartnerWhileItsMembersAreOutdated) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  cluster.kill_all_stores();
  const ClusterConfig& config = cluster.get_config();
  SupervisedMember source = cluster.make_supervised_member(0);
  const MemberIds member_ids = source.directory.read_member_ids();

  const EtcdScript stub("[ \"$1\" = --version ] || exec sleep 600");

  std::atomic<int> request_count = 0;
  const auto list_members = [&](const HttpServerRequest&) {
    const uint64_t id_offset = ++request_count <= kOutdatedResponseCount ? 1 : 0;
    nlohmann::json members;
    for (const CoordinatorConfig& coordinator : config.coordinators) {
      members.push_back({{"id", member_ids.at(coordinator.name) + id_offset},
                         {"peerURLs", nlohmann::json::array({get_etcd_peer_url(coordinator)})}});
    }
    return HttpResponse{.body = members.dump()};
  };
  const CredentialPaths credentials = get_credential_paths(config.credentials_directory);
  std::vector<std::unique_ptr<HttpServer>> servers;
  servers.push_back(start_http_server({.host = source.self.host,
                                       .port = source.self.etcd_peer_port,
                                       .certificate_file = credentials.node_certificate,
                                       .key_file = credentials.node_key},
                                      list_members));
  for (const uint64_t index : {1, 2}) {
    SupervisorStatus status{.wait_id = index,
                            .log = {.cluster_id = source.directory.read_log().cluster_id,
                                    .member_id = member_ids.at(config.coordinators[index].name),
                                    .position = {.term = 1, .index = index}},
                            .member_ids = member_ids};
    const auto handle_request = [&source, status,
                                 name = config.coordinators[index].name](const SupervisorRequest&) {
      // A waiting supervisor requests the source's status too.
      source.handle_status_request({.name = name, .is_waiting = true});
      return SupervisorReport{status};
    };
    servers.push_back(serve_supervisor_status(config, config.coordinators[index], handle_request));
  }

  wait_until("the start of the source", [&] { return start_member_safely(source); });

  EXPECT_GT(request_count, kOutdatedResponseCount);
  EXPECT_THAT(source.get_status().invited_wait_ids, testing::ElementsAre(2));
}

}  // namespace
}  // namespace halograph
