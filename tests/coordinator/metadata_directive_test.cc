// When the leader sends updates of the metadata and requests for parts of a copy.
#include "coordinator/leader/worker_sessions.h"
#include "tests/coordinator/holder_fixture.h"
#include "tests/support/fake_network.h"

namespace halograph {
namespace {

class MetadataDirectiveTest : public HolderTest {
 protected:
  void connect_worker(const std::string& name) {
    if (!sessions_) {
      sessions_.emplace(state_, [](const proto::WorkerInfo&) { return std::make_shared<FakeConnection>(); });
    }
    connections_[name] = std::make_shared<FakeConnection>();
    sessions_->handle_heartbeat(connections_[name], heartbeats_.at(name));
  }

  // Returns how many directives `name` has received in all.
  size_t send_metadata_directives(const std::string& name) {
    sessions_->send_metadata_directives();
    return connections_.at(name)->messages.size();
  }

  std::map<std::string, std::shared_ptr<FakeConnection>> connections_;
  std::optional<WorkerSessions> sessions_;
};

TEST_F(MetadataDirectiveTest, UnansweredUpdateIsRepeatedAlsoAfterTheHoldersReplacement) {
  start_machines(4);
  blocked_holders_ = {"d"};
  add_user("ada");
  for (const char* name : {"a", "b", "c", "d"}) {
    connect_worker(name);
  }
  EXPECT_EQ(send_metadata_directives("d"), 1);
  advance_seconds(29);
  ASSERT_EQ(get_holder_names(), "abc");
  EXPECT_EQ(send_metadata_directives("d"), 1);
  advance_seconds(1);
  EXPECT_EQ(send_metadata_directives("d"), 2);
}

TEST_F(MetadataDirectiveTest, PartThatWasDiscardedForAnotherCopyIsRequestedAgain) {
  start_machines(3);
  lose_worker("a");
  add_user("ada");
  restart_on_store({});
  connect_worker("a");
  EXPECT_EQ(send_metadata_directives("a"), 1);
  connect_worker("b");
  EXPECT_EQ(send_metadata_directives("b"), 1);
  send_copy_part("a", 0);
  lose_worker("b");
  EXPECT_EQ(send_metadata_directives("a"), 2);
}

}  // namespace
}  // namespace halograph
