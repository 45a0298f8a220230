#include "coordinator/etcd/etcd_store.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "coordinator/etcd/leader_election.h"
#include "coordinator/etcd/member_directory.h"
#include "coordinator/etcd/prefix_mirror.h"
#include "coordinator/etcd/supervisor_peers.h"
#include "net/credentials.h"
#include "tests/coordinator/etcd_test_cluster.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Pair;

uint64_t wait_for_term(EtcdTestCluster& cluster) {
  return cluster.get_store(cluster.wait_for_leader()).get_leadership().value().term;
}

void activate_space_alarm(EtcdTestCluster& cluster) {
  const HttpRequest request{
      .method = "POST",
      .url = get_etcd_client_url(cluster.get_config().coordinators[0]) + "/v3/maintenance/alarm",
      .body = R"({"action": "ACTIVATE", "memberID": "1", "alarm": "NOSPACE"})"};
  ASSERT_THAT(cluster.get_http_client().send_request(request).body, testing::HasSubstr("NOSPACE"));
}

class SoleEtcdStoreTest : public testing::Test {
 protected:
  SoleEtcdStoreTest() {
    cluster_.start_store(0);
    term_ = wait_for_term(cluster_);
  }

  EtcdStore& get_store() { return cluster_.get_store(0); }

  EtcdTestCluster cluster_{1};
  uint64_t term_ = 0;
};

TEST_F(SoleEtcdStoreTest, WritesAndDeletesBinaryValuesAtomically) {
  const Bytes binary("\0\xff\n", 3);
  ASSERT_TRUE(get_store().commit_writes(term_, {{"a/1", binary}, {"a/2", "x"}, {"a/3", ""}, {"b", "y"}}));
  ASSERT_TRUE(get_store().commit_writes(term_, {{"a/2", std::nullopt}, {"b", "first"}, {"b", "last"}}));

  EXPECT_THAT(get_store().read_prefix("a/"), ElementsAre(Pair("a/1", binary), Pair("a/3", "")));
  EXPECT_THAT(get_store().read_prefix(""),
              ElementsAre(Pair("a/1", binary), Pair("a/3", ""), Pair("b", "last")));
  EXPECT_THAT(get_store().read_prefix("c"), testing::IsEmpty());
}

TEST_F(SoleEtcdStoreTest, ReadsSeveralOfTheLargestCommits) {
  std::map<std::string, Bytes> expected;
  for (int commit = 0; commit < 5; ++commit) {
    std::vector<MetadataWrite> writes;
    for (int index = 0; index < 100; ++index) {
      writes.push_back({fmt::format("{}/{}", commit, index), Bytes(10'400, static_cast<char>(index))});
      expected[writes.back().key] = *writes.back().value;
    }
    ASSERT_TRUE(get_store().commit_writes(term_, writes));
  }
  EXPECT_TRUE(get_store().read_prefix("") == expected);
}

TEST_F(SoleEtcdStoreTest, RepeatedReadsOfSeveralPagesFollowWritesAndDeletions) {
  std::map<std::string, Bytes> expected;
  const auto write_keys = [&](int first_index, int stride, const std::optional<Bytes>& value) {
    std::vector<MetadataWrite> writes;
    for (int index = first_index; index < 2500; index += stride) {
      writes.push_back({std::to_string(index), value});
      expected.erase(writes.back().key);
      if (value) {
        expected[writes.back().key] = *value;
      }
    }
    ASSERT_TRUE(get_store().commit_writes(term_, writes));
  };
  for (int first_index = 0; first_index < 24; ++first_index) {
    write_keys(first_index, 25, "old");
  }
  EXPECT_TRUE(get_store().read_prefix("") == expected);
  // As many keys are added as are deleted.
  write_keys(24, 25, "added");
  write_keys(3, 25, std::nullopt);
  write_keys(4, 250, "new");
  EXPECT_TRUE(get_store().read_prefix("") == expected);
}

TEST(EtcdMirrorTest, DiscardsItsCopyAfterARollbackThatReusesRevisions) {
  EtcdTestCluster cluster(1);
  EtcdClient client = cluster.make_client(0);
  const std::string root = fmt::format("halograph/{}/", cluster.get_config().cluster_id);
  PrefixMirror mirror(client, root + "data/", root + "election/leader");
  cluster.start_store(0);
  cluster.commit_value("a", "kept");
  cluster.back_up_directory(0);
  cluster.commit_value("a", "lost");
  EXPECT_EQ(mirror.read_contents().at(root + "data/a"), "lost");
  cluster.stop_store(0);
  cluster.restore_directory(0);
  cluster.start_store(0);
  cluster.commit_value("b", "later");
  EXPECT_THAT(mirror.read_contents(),
              ElementsAre(Pair(root + "data/a", "kept"), Pair(root + "data/b", "later")));
}

TEST_F(SoleEtcdStoreTest, CommitsMoreThanTheDefaultRequestLimitOfEtcd) {
  const Bytes manifest(size_t{5} << 20, 'x');
  ASSERT_TRUE(get_store().commit_writes(term_, {{"manifest", manifest}}));
  EXPECT_TRUE(get_store().read_prefix("").at("manifest") == manifest);
}

TEST_F(SoleEtcdStoreTest, FencesAnEndedTerm) {
  get_store().resign_leadership(term_);
  EXPECT_GT(wait_for_term(cluster_), term_);

  EXPECT_FALSE(get_store().confirm_leadership(term_));
  EXPECT_FALSE(get_store().commit_writes(term_, {{"key", "value"}}));
  EXPECT_THAT(get_store().read_prefix(""), testing::IsEmpty());
}

TEST_F(SoleEtcdStoreTest, FencesALeaderThatHasNotNoticedItsSuccessor) {
  EtcdClient client = cluster_.make_client(0);
  const std::string leader_key = "halograph/test/election/leader";
  const Bytes successor = R"({"commit_count":0,"name":"coordinator-0","term":1})";
  client.run_transaction({}, {{{leader_key, successor}, client.grant_lease(600s)}});
  ASSERT_TRUE(get_store().get_leadership().value().is_self);

  EXPECT_THAT([&] { get_store().commit_writes(term_, {{"key", "value"}}); },
              throws_error(ErrorCode::kUnavailable, "ended during a commit"));
  EXPECT_THAT(get_store().read_prefix(""), testing::IsEmpty());
}

TEST_F(SoleEtcdStoreTest, RestartsAKilledMemberWithinTheTerm) {
  cluster_.commit_value("saved", "20");
  cluster_.signal_member(0, SIGKILL);

  EXPECT_EQ(cluster_.read_value("saved"), "20");
  EXPECT_EQ(wait_for_term(cluster_), term_);
}

// The lease lasts longer than the test's timeouts.
TEST_F(SoleEtcdStoreTest, DoesNotWaitForItsOwnOldLease) {
  cluster_.commit_value("saved", "20");
  cluster_.kill_all_stores();
  cluster_.start_store(0);

  EXPECT_GT(wait_for_term(cluster_), term_);
  EXPECT_EQ(cluster_.read_value("saved"), "20");
}

TEST_F(SoleEtcdStoreTest, KeepsAnUnreadableLogAndSaysWhy) {
  cluster_.wait_for_voters({0});
  cluster_.stop_store(0);
  const auto log_directory = MemberDirectory(cluster_.get_directory(0)).get_data_path() / "member/wal";
  const auto log_path = log_directory / "0000000000000000-0000000000000000.wal";
  write_file_atomically(log_path, "not a log");
  cluster_.start_store(0);

  wait_until("the reason",
             [&] { return get_store().get_unavailability_reason().find("unreadable") != std::string::npos; });
  EXPECT_EQ(read_file(log_path), "not a log");
}

TEST_F(SoleEtcdStoreTest, ReclaimsOverwrittenValues) {
  for (int index = 0; index < 60; ++index) {
    cluster_.commit_value("manifest", Bytes(900'000, static_cast<char>(index)));
  }
  wait_until("a small database",
             [&] { return cluster_.make_client(0).get_member_status().database_bytes < 30'000'000; });
  EXPECT_TRUE(cluster_.read_value("manifest") == Bytes(900'000, 59));
}

TEST_F(SoleEtcdStoreTest, ClearsASpaceAlarm) {
  activate_space_alarm(cluster_);

  cluster_.commit_value("saved", "20");
  EXPECT_EQ(cluster_.read_value("saved"), "20");
}

TEST(EtcdStoreTest, EveryPortNeedsAClientCertificate) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  const CoordinatorConfig& coordinator = cluster.get_config().coordinators[0];
  HttpClient anonymous_client(
      {.ca_file = get_credential_paths(cluster.get_config().credentials_directory).authority_certificate,
       .server_name = kCoordinatorCertificateName});

  for (const int port :
       {coordinator.etcd_client_port, coordinator.etcd_peer_port, coordinator.etcd_supervisor_port}) {
    const HttpRequest request{.url = fmt::format("https://{}:{}/version", coordinator.host, port)};
    EXPECT_EQ(cluster.get_http_client().send_request(request).status, 200);
    EXPECT_THAT([&] { anonymous_client.send_request(request); }, throws_error(ErrorCode::kUnavailable, ""));
  }
}

TEST(EtcdStoreTest, MemberDiesWithAKilledCoordinator) {
  EtcdTestCluster cluster(1);
  const pid_t pid = fork();
  if (pid == 0) {
    cluster.start_store(0);
    sleep(120);
    _exit(1);
  }
  const auto probe = [&] {
    return probe_member(cluster.get_http_client(), cluster.get_config().coordinators[0]);
  };
  wait_until("the member", [&] { return probe() == Reachability::kReachable; });

  kill(pid, SIGKILL);
  ASSERT_EQ(waitpid(pid, nullptr, 0), pid);
  wait_until("the end of the member", [&] { return probe() == Reachability::kRefused; });
}

TEST(EtcdStoreTest, EachLeaderIsSucceededWithAHigherTermAndItsWrites) {
  EtcdTestCluster cluster(3);
  cluster.start_all_stores();
  for (int round = 0; round < 3; ++round) {
    cluster.wait_for_voters({0, 1, 2});
    cluster.commit_value("round", std::to_string(round));
    const uint64_t term = wait_for_term(cluster);
    const int leader_index = cluster.wait_for_leader();
    cluster.stop_store(leader_index);

    EXPECT_GT(wait_for_term(cluster), term);
    EXPECT_EQ(cluster.read_value("round"), std::to_string(round));
    cluster.start_store(leader_index);
  }
}

TEST(EtcdStoreTest, CandidateDelaysItsCampaignAfterItsOwnTermEnds) {
  EtcdTestCluster cluster(1);
  const auto member = cluster.start_plain_member(0, /*is_new_cluster=*/true);
  const StoreKeys keys(cluster.get_config());
  const auto start_election = [&](const std::string& name, Duration reelection_delay) {
    return std::make_unique<LeaderElection>(ElectionOptions{
        .client_options = make_member_client_options(cluster.get_config()),
        .list_urls = [&] { return std::vector{get_etcd_client_url(cluster.get_config().coordinators[0])}; },
        .keys = keys,
        .candidate_name = name,
        .lease_duration = 600s,
        .reelection_delay = reelection_delay,
        .has_candidate_exited = [](const std::string&) { return false; },
        .get_restart_count = [] { return 0; }});
  };
  const auto wait_for_leadership = [](LeaderElection& election) {
    std::optional<Leadership> leadership;
    wait_until("a leader", [&] { return (leadership = election.get_leadership()).has_value(); });
    return *leadership;
  };
  EtcdClient client = cluster.make_client(0);
  client.run_transaction({}, {{{keys.leader_key, R"({"name": "a", "term": 1, "commit_count": 0})"}}});
  const std::optional<EtcdValue> ended_term = client.read_value(keys.leader_key);

  const auto first = start_election("a", 1h);
  wait_until("the removal of the ended term",
             [&] { return client.read_value(keys.leader_key) != ended_term; });
  const auto second = start_election("b", 0s);

  EXPECT_EQ(wait_for_leadership(*first).leader_name, "b");
}

TEST(EtcdStoreTest, CommitProbeSucceedsInAFullStoreAndKeepsTheRevision) {
  EtcdTestCluster cluster(1);
  const auto member = cluster.start_plain_member(0, /*is_new_cluster=*/true);
  EtcdClient client = cluster.make_client(0);
  client.list_members();
  activate_space_alarm(cluster);
  const EtcdMemberStatus status = client.get_member_status();
  ASSERT_TRUE(status.has_space_alarm);

  client.commit_empty_entry();

  EXPECT_GT(client.get_member_status().commit_index, status.commit_index);
  EXPECT_EQ(client.get_member_status().revision, status.revision);
}

TEST(EtcdStoreTest, LeaderWithoutAQuorumStepsDown) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  const int leader_index = cluster.wait_for_leader();
  const uint64_t term = wait_for_term(cluster);
  cluster.stop_store((leader_index + 1) % 3);
  cluster.stop_store((leader_index + 2) % 3);

  wait_until("the end of the term", [&] { return !cluster.get_store(leader_index).get_leadership(); });
  EXPECT_FALSE(cluster.get_store(leader_index).commit_writes(term, {{"key", "value"}}));
}

TEST(EtcdStoreTest, ElectsOneLeaderOnAnExternalCluster) {
  EtcdTestCluster external(1);
  external.start_store(0);
  const auto start_store = [&](const std::string& name) {
    EtcdStoreOptions options = external.prepare_external_store_options(name);
    options.external_urls.front() += "/";
    return start_etcd_store(options);
  };
  const auto wait_for_leader = [](EtcdStore& store, const std::string& name) {
    wait_until(name, [&] { return store.get_leadership().value_or(Leadership{}).leader_name == name; });
  };

  auto first = start_store("a");
  wait_for_leader(*first, "a");
  ASSERT_TRUE(first->commit_writes(first->get_leadership().value().term, {{"key", "value"}}));
  const auto second = start_store("b");
  wait_for_leader(*second, "a");
  EXPECT_FALSE(second->get_leadership().value().is_self);
  first.reset();
  wait_for_leader(*second, "b");

  EXPECT_THAT(second->read_prefix(""), ElementsAre(Pair("key", "value")));
  EXPECT_THAT(external.get_store(0).read_prefix(""), testing::IsEmpty());
}

TEST(EtcdStoreTest, RefusesInvalidOptions) {
  const EtcdTestCluster cluster(2);
  EtcdStoreOptions options = cluster.make_store_options(0);
  const auto start_store = [&] { start_etcd_store(options); };
  EXPECT_THAT(start_store, throws_error(ErrorCode::kInvalidArgument, "expected 1 or 3"));
  options.external_urls = {"127.0.0.1"};
  EXPECT_THAT(start_store, throws_error(ErrorCode::kInvalidArgument, "https://HOST:PORT"));
  options.external_urls = {"http://etcd.invalid:2379"};
  EXPECT_THAT(start_store, throws_error(ErrorCode::kInvalidArgument, "must use https"));
}

}  // namespace
}  // namespace halograph
