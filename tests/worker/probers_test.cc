// The probes of datasets and links.
#include <future>

#include "common/error.h"
#include "tests/net/network_fixture.h"
#include "tests/support/memory_dataset.h"
#include "tests/support/wait_until.h"
#include "worker/dataset_prober.h"
#include "worker/link_prober.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

using ProberTest = NetworkFixture;

TEST_F(ProberTest, WorkerIsIsolatedUntilOnePeerAcceptsAConnection) {
  const std::unique_ptr<Network> network = make_network();
  const std::unique_ptr<Network> peer = make_network();
  LinkProber prober(*network, get_system_runtime(), /*timeout=*/100ms);
  proto::ProbeOrder order;
  const auto is_isolated = [&] {
    proto::ProbeErrors errors;
    prober.update_probe(order, /*interval=*/0s, errors);
    return errors.is_isolated();
  };
  order.add_peer_addresses(make_network()->get_address());
  ASSERT_TRUE(wait_until(is_isolated));
  order.add_peer_addresses(peer->get_address());
  EXPECT_TRUE(wait_until([&] { return !is_isolated(); }));
}

TEST_F(ProberTest, EachLinkEndHasItsOwnResultWhileItIsOrdered) {
  const std::unique_ptr<Network> network = make_network();
  const std::unique_ptr<Network> peer = make_network();
  LinkProber prober(*network, get_system_runtime(), /*timeout=*/100ms);
  proto::ProbeOrder order;
  const auto list_unreachable_ends = [&] {
    proto::ProbeErrors errors;
    prober.update_probe(order, /*interval=*/0s, errors);
    EXPECT_FALSE(errors.is_isolated());
    return std::vector(errors.unreachable_link_ends().begin(), errors.unreachable_link_ends().end());
  };
  const std::string closed_address = make_network()->get_address();
  order.add_link_end_addresses(peer->get_address());
  order.add_link_end_addresses(closed_address);
  EXPECT_TRUE(wait_until([&] { return list_unreachable_ends() == std::vector{closed_address}; }));
  order.clear_link_end_addresses();
  EXPECT_TRUE(list_unreachable_ends().empty());
}

TEST_F(ProberTest, BlockedDatasetHoldsOneThreadAndFailsUntilItOpens) {
  const std::unique_ptr<Network> network = make_network();
  std::promise<void> unblock;
  const std::shared_future<void> is_unblocked = unblock.get_future();
  std::atomic<int> blocked_count = 0;
  const MemoryGraph graph = make_memory_graph(20);
  WorkerEnvironment environment{get_system_runtime(), *network, get_system_file_system()};
  environment.open_dataset = [&](const std::string& location, const DatasetOptions& /*options*/) {
    if (location != "blocked") {
      throw Error(location == "damaged" ? ErrorCode::kCorruption : ErrorCode::kNotFound, location);
    }
    ++blocked_count;
    is_unblocked.wait();
    return std::make_unique<MemoryDataset>(graph);
  };
  DatasetProber prober(environment, /*timeout=*/100ms, [] {});
  proto::ProbeOrder order;
  for (const char* location : {"blocked", "damaged", "missing"}) {
    order.add_dataset_locations(location);
  }
  const auto wait_for_errors = [&](const std::map<std::string, std::string>& expected_errors) {
    return wait_until([&] {
      proto::ProbeErrors errors;
      prober.update_probes(order, /*interval=*/0s, errors);
      return std::map(errors.dataset_errors().begin(), errors.dataset_errors().end()) == expected_errors;
    });
  };
  EXPECT_TRUE(wait_for_errors(
      {{"blocked", "open dataset blocked: blocked for more than 0.1 s"}, {"missing", "missing"}}));
  EXPECT_LE(blocked_count, 1);
  unblock.set_value();
  EXPECT_TRUE(wait_for_errors({{"missing", "missing"}}));
}

TEST_F(ProberTest, EachVersionRequestOpensTheDatasetOnceAndIsAnsweredAlthoughItBlocks) {
  const std::unique_ptr<Network> network = make_network();
  std::promise<void> unblock;
  std::atomic<int> open_count = 0;
  const MemoryGraph graph = make_memory_graph(20);
  WorkerEnvironment environment{get_system_runtime(), *network, get_system_file_system()};
  environment.open_dataset = [&](const std::string& /*location*/, const DatasetOptions& /*options*/) {
    if (++open_count == 2) {
      unblock.get_future().wait();
    }
    return std::make_unique<MemoryDataset>(graph);
  };
  std::atomic<int> answer_count = 0;
  DatasetProber prober(environment, /*timeout=*/100ms, [&] { ++answer_count; });
  proto::ProbeOrder order;
  proto::DatasetVersion& request = *order.add_version_requests();
  proto::ProbeErrors errors;
  const auto is_answered = [&] {
    proto::Heartbeat heartbeat;
    prober.update_probes(order, /*interval=*/1h, errors);
    prober.fill_heartbeat(order, heartbeat);
    return heartbeat.dataset_versions(0).request_number() == request.request_number();
  };
  request.set_request_number(1);
  EXPECT_TRUE(wait_until([&] { return is_answered() && answer_count == 1; }));
  request.set_request_number(2);
  EXPECT_TRUE(wait_until([&] { return is_answered() && open_count == 2; }));
  EXPECT_EQ(answer_count, 1);
  EXPECT_TRUE(errors.dataset_errors().empty());
  unblock.set_value();
}

}  // namespace
}  // namespace halograph
