// Damaged databases, unusable members, promotions, and rollbacks under a running coordinator.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <csignal>
#include <thread>

#include "coordinator/etcd/leader_election.h"
#include "coordinator/etcd/member_directory.h"
#include "coordinator/etcd/member_startup.h"
#include "net/credentials.h"
#include "net/http_server.h"
#include "tests/coordinator/etcd_test_cluster.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Pair;

const std::string kLeaderKey = "halograph/test/election/leader";
const std::string kTermKey = "halograph/test/election/term";
const std::string kPromotionKey = "halograph/test/election/promotion";

std::filesystem::path get_database_path(const EtcdTestCluster& cluster, int index) {
  return MemberDirectory(cluster.get_directory(index)).get_data_path() / "member/snap/db";
}

void flush_database(EtcdTestCluster& cluster, int index) {
  EtcdClient client = cluster.make_client(index);
  ASSERT_TRUE(client.read_value(kStoredKey));
  client.compact_history(client.get_member_status().revision);
  client.reclaim_space(client.get_member_status());
}

// Flips a bit of the last byte of each occurrence of `bytes`.
void flip_stored_bit(const EtcdTestCluster& cluster, int index, const Bytes& bytes) {
  Bytes database = read_file(get_database_path(cluster, index));
  ASSERT_NE(database.find(bytes), Bytes::npos);
  for (size_t offset = 0; (offset = database.find(bytes)) != Bytes::npos;) {
    database[offset + bytes.size() - 1] ^= 1;
  }
  write_file_atomically(get_database_path(cluster, index), database);
}

// The end of the stored record of `value`: its bytes, the tag of the lease ID and the ID's first three bytes.
Bytes encode_record_suffix(const EtcdValue& value) {
  Bytes bytes = value.bytes + '0';
  for (const int shift : {0, 7, 14}) {
    bytes.push_back(static_cast<char>((value.lease_id >> shift) | 0x80));
  }
  return bytes;
}

// Only two members remain, so the damaged one is the source of the restart or its partner.
class DamagedDatabaseTest : public testing::TestWithParam<int> {
 protected:
  DamagedDatabaseTest() {
    cluster_.start_three_voters();
    cluster_.commit_value("saved", "20");
    cluster_.make_client(2).list_members();
    cluster_.remove_voter(2);
  }

  void restart_with_flipped_bit(const Bytes& bytes) {
    flush_database(cluster_, GetParam());
    cluster_.kill_all_stores();
    flip_stored_bit(cluster_, GetParam(), bytes);
    cluster_.start_all_stores();
  }

  // The member keeps the leader key when its lease ends, so it misses the next term. Its data still matches
  // its checksum.
  void stop_with_diverged_member(bool misses_commit) {
    cluster_.commit_value("saved", "20");
    const EtcdValue leader{cluster_.make_client(0).read_value(kLeaderKey).value().bytes,
                           cluster_.make_client(0).grant_lease(600s)};
    cluster_.make_client(0).run_transaction({}, {{{kLeaderKey, leader.bytes}, leader.lease_id}});
    flush_database(cluster_, GetParam());
    cluster_.kill_all_stores();
    flip_stored_bit(cluster_, GetParam(), encode_record_suffix(leader));
    {
      const std::array members{cluster_.start_plain_member(0, false), cluster_.start_plain_member(1, false)};
      EtcdClient client = cluster_.make_client(1 - GetParam());
      client.revoke_lease(leader.lease_id);
      StorePosition position = StorePosition::parse_value(client.read_value(kTermKey).value().bytes).value();
      position.commit = {position.commit.term + 1, 0};
      std::vector<EtcdWrite> writes;
      if (misses_commit) {
        position = {{position.commit.term, 1}, compute_entry_hash(kStoredKey, "25")};
        writes = {{{kStoredKey, "25"}},
                  {{StoreKeys(cluster_.get_config()).commit_key, position.format_value()}}};
      }
      writes.push_back({{kTermKey, position.format_value()}});
      ASSERT_TRUE(client.run_transaction({{kLeaderKey, std::nullopt}}, writes));
      ASSERT_NE(cluster_.make_client(GetParam()).read_value(kTermKey).value().bytes, position.format_value());
    }
  }

  void wait_for_key_on_each_member(const std::string& key) {
    for (int index = 0; index < 3; ++index) {
      wait_until("the key on each member",
                 [&] { return cluster_.make_client(index, 2s).read_value(key).has_value(); });
    }
  }

  EtcdTestCluster cluster_{3};
};

TEST_P(DamagedDatabaseTest, IsReplacedFromTheIntactOne) {
  restart_with_flipped_bit(kStoredKey);

  wait_until("a read", [&] {
    EXPECT_THAT(cluster_.get_store(GetParam()).read_prefix(""), ElementsAre(Pair("saved", "20")));
    return true;
  });
  wait_for_key_on_each_member(kStoredKey);
}

TEST_P(DamagedDatabaseTest, WithADamagedTermKeyReceivesLaterCommits) {
  cluster_.commit_value("saved", "20");
  const Bytes position = cluster_.make_client(0).read_value(kTermKey).value().bytes;
  restart_with_flipped_bit(position.substr(0, position.find(' ', position.find(' ') + 1)));

  cluster_.commit_value("later", "30");
  wait_for_key_on_each_member("halograph/test/data/later");
}

TEST_P(DamagedDatabaseTest, DivergenceOfTwoMembersEndsBeforeTheNextCommitIsConfirmed) {
  stop_with_diverged_member(/*misses_commit=*/false);
  cluster_.start_store(0);
  cluster_.start_store(1);

  cluster_.commit_value("later", "30");
  for (const int index : {0, 1}) {
    EXPECT_TRUE(cluster_.make_client(index).read_value(kStoredKey));
    EXPECT_TRUE(cluster_.make_client(index).read_value("halograph/test/data/later"));
  }
}

TEST_P(DamagedDatabaseTest, ThatMissedACommitIsNeitherTrustedNorCopied) {
  stop_with_diverged_member(/*misses_commit=*/true);
  cluster_.start_all_stores();

  cluster_.commit_value("later", "30");
  cluster_.wait_for_voters({0, 1, 2});
  for (const int index : {0, 1, 2}) {
    EXPECT_EQ(cluster_.make_client(index).read_value(kStoredKey).value().bytes, "25");
    EXPECT_TRUE(cluster_.make_client(index).read_value("halograph/test/data/later"));
  }
}

INSTANTIATE_TEST_SUITE_P(Members, DamagedDatabaseTest, testing::Values(0, 1));

TEST(EtcdIntegrityTest, SoleMemberWithADamagedDatabaseStopsAndSaysWhy) {
  EtcdTestCluster cluster(1);
  cluster.start_store(0);
  cluster.commit_value("saved", "20");
  flush_database(cluster, 0);
  cluster.kill_all_stores();
  flip_stored_bit(cluster, 0, kStoredKey);
  cluster.start_store(0);

  wait_until("the reason", [&] {
    return cluster.get_store(0).get_unavailability_reason().find("fails its checksum") != std::string::npos;
  });
  EXPECT_EQ(cluster.find_member_pid(0), 0);
}

TEST(EtcdIntegrityTest, OnlyTheMemberThatDiffersFromBothOthersIsReplaced) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  cluster.commit_value("saved", "20");
  flush_database(cluster, 2);
  const std::pair pids(cluster.find_member_pid(0), cluster.find_member_pid(1));
  const uint64_t member_id = cluster.make_client(2).get_member_status().member_id;
  // etcd maps the file, so the running member sees the damage. No checksum verification reads this key.
  constexpr size_t kMaxFieldGapBytes = 16;  // between a record's key and its value
  const std::string commit_key = StoreKeys(cluster.get_config()).commit_key;
  const Bytes value = cluster.make_client(2).read_value(commit_key).value().bytes;
  cluster.signal_member(2, SIGSTOP);
  const Bytes database = read_file(get_database_path(cluster, 2));
  // A later write to the record's page, as by an election, leaves an unused copy of it in the file.
  for (size_t offset = 0; (offset = database.find(commit_key, offset + 1)) != Bytes::npos;) {
    if (const size_t value_offset = database.find(value, offset);
        value_offset - offset < commit_key.size() + kMaxFieldGapBytes) {
      File(get_database_path(cluster, 2), O_WRONLY).write_at(value_offset, "x");
    }
  }
  cluster.signal_member(2, SIGCONT);

  wait_until("the replacement", [&] {
    // Until its next write, etcd may serve the intact value from memory.
    cluster.make_client(0).run_transaction({}, {{{"unrelated", ""}}});
    return cluster.make_client(2, 10s).get_member_status().member_id != member_id;
  });
  EXPECT_EQ(std::pair(cluster.find_member_pid(0), cluster.find_member_pid(1)), pids);
}

TEST(EtcdIntegrityTest, ValueThatOnlyOneMemberHasIsNotConfirmed) {
  EtcdTestCluster cluster(1);
  cluster.start_store(0);
  cluster.commit_value("saved", "20");
  const std::unique_ptr<HttpServer> empty_member =
      start_http_server({}, [](const HttpServerRequest&) { return HttpResponse{.body = "{}"}; });
  EtcdClient client(cluster.get_http_client(),
                    {get_etcd_client_url(cluster.get_config().coordinators[0]),
                     fmt::format("http://127.0.0.1:{}", empty_member->get_port())},
                    1s);
  EXPECT_THROW(client.confirm_on_two_members(kStoredKey, "20", [](const Bytes&) { return false; }), Error);
}

TEST(EtcdIntegrityTest, ConfirmationEndsOnceAMemberShowsALaterTerm) {
  EtcdTestCluster cluster(3);
  cluster.start_all_stores();
  // The lease may expire on a busy machine, and a follower confirms nothing.
  std::string message;
  wait_until("a confirmation that fails", [&] {
    EtcdStore& store = cluster.get_store(cluster.wait_for_leader());
    const uint64_t term = store.get_leadership().value_or(Leadership{}).term;
    cluster.make_client(0).run_transaction({}, {{{kTermKey, StorePosition{{term + 1, 0}}.format_value()}}});
    try {
      store.read_prefix("");
    } catch (const Error& error) {
      message = error.what();
    }
    return message.find("confirm") != std::string::npos;
  });

  EXPECT_THAT(message, testing::HasSubstr("a later term began"));
}

TEST(EtcdIntegrityTest, SoleCoordinatorDeletesADamagedLeaderKey) {
  EtcdTestCluster cluster(1);
  cluster.start_store(0);
  cluster.commit_value("saved", "20");
  for (const char* record : {R"({"commit_count":0,"name":"coordinator-0","term":1|)",
                             R"({"commit_count":0,"name":"coordinator-1","term":1})",
                             R"({"commit_count":0,"name":"coordinator-0","term":1})"}) {
    cluster.make_client(0).run_transaction({}, {{{kLeaderKey, record}}});
    cluster.stop_store(0);
    cluster.start_store(0);
    EXPECT_EQ(cluster.read_value("saved"), "20");
  }
}

TEST(EtcdIntegrityTest, LeaderKeyWithoutALeaseIsDeletedAlthoughItsCandidateIsUnreachable) {
  EtcdTestCluster cluster(1);
  cluster.start_store(0);
  const StoreKeys keys({.cluster_id = "other"});
  cluster.make_client(0).run_transaction({},
                                         {{{keys.leader_key, R"({"commit_count":0,"name":"b","term":1})"}}});
  LeaderElection election(
      {.client_options = make_member_client_options(cluster.get_config()),
       .list_urls = [&] { return std::vector{get_etcd_client_url(cluster.get_config().coordinators[0])}; },
       .keys = keys,
       .candidate_name = "a",
       .lease_duration = 4s,
       .has_candidate_exited = [](const std::string&) { return false; },
       .get_restart_count = [] { return 0; }});
  wait_until("the term of a", [&] { return election.get_leadership().value_or(Leadership{}).is_self; });
  EXPECT_TRUE(cluster.make_client(0).has_lease(cluster.make_client(0).grant_lease(600s)));
}

TEST(EtcdIntegrityTest, CoordinatorThatCannotWriteItsDirectoryAddsNoLearner) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  // Unlike permissions, a file at the directory's path also makes the writes of root fail.
  cluster.signal_member(2, SIGSTOP);
  std::filesystem::rename(cluster.get_directory(2), cluster.get_directory(2) += ".moved");
  write_file_atomically(cluster.get_directory(2), "");
  cluster.signal_member(2, SIGKILL);

  wait_until("the reason", [&] {
    return cluster.get_store(2).get_unavailability_reason().find("Not a directory") != std::string::npos;
  });
  EXPECT_EQ(std::ranges::count(cluster.make_client(0).list_members(), true, &EtcdMember::is_learner), 0);
}

// Otherwise a voter would stop its member for a coordinator that cannot replace the other one.
TEST(EtcdIntegrityTest, CoordinatorThatCannotWriteItsDirectoryLacksNoVoters) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  cluster.remove_voter(2);
  SupervisedMember third = cluster.make_supervised_member(2);
  write_file_atomically(cluster.get_directory(2) / "probe", "");
  // Its first attempt is then its only one.
  third.stop_signal.request_stop();

  wait_until("the reason", [&] {
    return !start_member_safely(third) && third.get_wait_reason().find("cannot write") != std::string::npos;
  });

  EXPECT_FALSE(third.lacks_voters);
  cluster.stop_store(1);
  start_member_safely(third);
  EXPECT_FALSE(third.lacks_voters);
  std::filesystem::remove(cluster.get_directory(2) / "probe");
  start_member_safely(third);
  EXPECT_TRUE(third.lacks_voters);
}

// Members verify themselves every 10 s. The paused one delays each comparison with the others by 6 s.
TEST(EtcdIntegrityTest, MismatchOnAllMembersThatEndsDuringAVerificationStopsNone) {
  EtcdTestCluster cluster(3, /*member_removal_timeout=*/1h);
  cluster.start_three_voters();
  const Instant start_time = get_system_runtime().get_time();
  const std::pair pids(cluster.find_member_pid(1), cluster.find_member_pid(2));
  cluster.commit_value("saved", "20");
  cluster.make_client(1).run_transaction({}, {{{kStoredKey, "30"}}});
  cluster.signal_member(0, SIGSTOP);

  std::this_thread::sleep_until(start_time + 13s);
  cluster.commit_value("saved", "20");
  std::this_thread::sleep_until(start_time + 19s);

  EXPECT_EQ(std::pair(cluster.find_member_pid(1), cluster.find_member_pid(2)), pids);
}

TEST(EtcdIntegrityTest, AcceptsDataThatALeaderOfRelease020WroteWithoutAChecksum) {
  EtcdTestCluster cluster(1);
  cluster.start_store(0);
  cluster.commit_value("saved", "10");
  cluster.make_client(0).run_transaction({}, {{{kTermKey, "17"}}, {{kStoredKey, "20"}}});
  cluster.stop_store(0);
  cluster.start_store(0);
  cluster.commit_value("later", "30");
  EXPECT_THAT(cluster.get_store(0).read_prefix(""), ElementsAre(Pair("later", "30"), Pair("saved", "20")));
}

TEST(EtcdIntegrityTest, ClientPassesOverAnUntrustedMemberAndOneWithoutTheGateway) {
  EtcdTestCluster cluster(1);
  cluster.start_store(0);
  cluster.commit_value("saved", "20");
  const TemporaryDirectory directory;
  create_credentials(directory.get_path() / "credentials", {.host_names = {"127.0.0.1"}});
  const CredentialPaths credentials = get_credential_paths(directory.get_path() / "credentials");
  for (const bool uses_tls : {true, false}) {
    const std::unique_ptr<HttpServer> server = start_http_server(
        uses_tls ? HttpServerOptions{.certificate_file = credentials.node_certificate,
                                     .key_file = credentials.node_key}
                 : HttpServerOptions{},
        [](const HttpServerRequest&) { return HttpResponse{.status = 404, .body = "404 page not found"}; });
    EtcdClient client(cluster.get_http_client(),
                      {fmt::format("{}://127.0.0.1:{}", uses_tls ? "https" : "http", server->get_port()),
                       get_etcd_client_url(cluster.get_config().coordinators[0])},
                      60s);
    EXPECT_NO_THROW(EXPECT_EQ(client.read_value(kStoredKey).value().bytes, "20"));
  }
}

TEST(EtcdIntegrityTest, RunningCoordinatorNoticesARollbackOfAnExternalStore) {
  EtcdTestCluster external(1);
  external.start_store(0);
  EtcdStoreOptions options = external.prepare_external_store_options("a");
  options.cluster.failure_timeout_seconds = 600;
  const std::unique_ptr<EtcdStore> store = start_etcd_store(options);
  Leadership leadership;
  // Returns whether the new term continues the previous one.
  const auto start_next_term = [&] {
    const uint64_t previous_term = leadership.term;
    store->resign_leadership(previous_term);
    wait_until("the next term", [&] {
      leadership = store->get_leadership().value_or(Leadership{});
      return leadership.term > previous_term;
    });
    EXPECT_TRUE(store->commit_writes(leadership.term, {{"saved", "10"}}));
    return leadership.min_continuous_term <= previous_term;
  };
  start_next_term();
  EXPECT_TRUE(start_next_term());
  external.back_up_directory(0);
  ASSERT_TRUE(store->commit_writes(leadership.term, {{"saved", "20"}}));
  external.stop_store(0);
  external.restore_directory(0);
  external.start_store(0);
  EXPECT_FALSE(start_next_term());
  EXPECT_TRUE(start_next_term());
}

TEST(EtcdIntegrityTest, CommitDuringAPromotionIsConfirmedOnlyAfterAFurtherEntry) {
  EtcdTestCluster cluster(1);
  cluster.start_store(0);
  cluster.wait_for_leader();
  EtcdClient client = cluster.make_client(0);
  const auto count_entries_of_commit = [&] {
    const uint64_t revision = client.find_prefix_range(kStoredKey).revision;
    cluster.commit_value("saved", "20");
    return client.find_prefix_range(kStoredKey).revision - revision;
  };
  EXPECT_EQ(count_entries_of_commit(), 1);
  client.run_transaction({}, {{{kPromotionKey, "coordinator-1"}}});
  EXPECT_EQ(count_entries_of_commit(), 2);
}

TEST(EtcdIntegrityTest, LearnerMarksItsPromotionInTheStore) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  cluster.remove_voter(2);
  cluster.start_store(2);
  cluster.wait_for_voters({0, 1, 2});
  EtcdClient client = cluster.make_client(0);
  EXPECT_FALSE(client.read_value(kPromotionKey));
  uint64_t revision = client.find_prefix_range(kPromotionKey).revision;
  while (revision > 0 && !client.read_value(kPromotionKey, revision)) {
    --revision;
  }
  EXPECT_GT(revision, 0);
}

TEST(EtcdIntegrityTest, ReplacedCoordinatorThatStartsAgainLeavesTheMembersUnchanged) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  const std::vector<EtcdMember> members = cluster.make_client(0).list_members();
  for (const bool has_old_address : {false, true}) {
    ClusterConfig config = cluster.get_config();
    if (has_old_address) {
      config.coordinators[2].etcd_peer_port += 100;
      config.coordinators[2].etcd_supervisor_port += 100;
    }
    const TemporaryDirectory directory;
    SupervisedMember replaced(config, config.coordinators[2], directory.get_path(), 30s);
    ASSERT_THAT(
        [&] { start_member_safely(replaced); },
        throws_error(ErrorCode::kConflict, has_old_address ? "no coordinator's address" : "another process"));
    EXPECT_EQ(cluster.make_client(0).list_members(), members);
  }
}

TEST(EtcdIntegrityTest, ReplacedCoordinatorThatResolvesItsHostToItselfLeavesTheMembersUnchanged) {
  EtcdTestCluster cluster(3);
  cluster.start_three_voters();
  const std::vector<EtcdMember> members = cluster.make_client(0).list_members();
  // Its requests to its own address reach itself, and those of the others reach its successor.
  ClusterConfig config = cluster.get_config();
  config.coordinators[2].etcd_supervisor_port += 100;
  const TemporaryDirectory directory;
  SupervisedMember replaced(config, config.coordinators[2], directory.get_path(), 30s);
  const auto server = serve_supervisor_status(
      config, replaced.self, std::bind_front(&SupervisedMember::handle_status_request, &replaced));

  EXPECT_THAT([&] { start_member_safely(replaced); }, throws_error(ErrorCode::kConflict, "another process"));
  EXPECT_EQ(cluster.make_client(0).list_members(), members);
}

}  // namespace
}  // namespace halograph
