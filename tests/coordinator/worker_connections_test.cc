#include "coordinator/worker_connections.h"

#include <gmock/gmock.h>

#include "tests/support/fake_network.h"

namespace halograph {
namespace {

Bytes make_fragment(const Bytes& bytes, bool is_last) {
  proto::Heartbeat heartbeat;
  heartbeat.set_fragment(bytes);
  heartbeat.set_is_last_fragment(is_last);
  return heartbeat.SerializeAsString();
}

TEST(WorkerConnectionsTest, DeliversAnInventoryOnlyWhenOneConnectionHasCarriedAllOfIt) {
  proto::Heartbeat inventory;
  inventory.set_has_inventory(true);
  inventory.add_stored_jobs()->set_job_id("first");
  // This prefix is a valid heartbeat by itself.
  const Bytes prefix = inventory.SerializeAsString();
  inventory.add_stored_jobs()->set_job_id("second");
  const Bytes suffix = inventory.SerializeAsString().substr(prefix.size());

  WorkerConnections connections;
  const auto broken_connection = std::make_shared<FakeConnection>();
  const auto connection = std::make_shared<FakeConnection>();
  EXPECT_FALSE(connections.receive_message(broken_connection, make_fragment(prefix, /*is_last=*/false)));
  EXPECT_FALSE(connections.receive_message(connection, make_fragment(prefix, /*is_last=*/false)));
  connections.remove_connection(*broken_connection);
  const auto heartbeat = connections.receive_message(connection, make_fragment(suffix, /*is_last=*/true));
  EXPECT_EQ(heartbeat.value_or(proto::Heartbeat()).SerializeAsString(), inventory.SerializeAsString());
  EXPECT_THAT(connections.list_connections(), testing::ElementsAre(connection));
}

}  // namespace
}  // namespace halograph
