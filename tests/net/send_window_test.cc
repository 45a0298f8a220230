#include "net/send_window.h"

#include <gmock/gmock.h>

#include <set>

#include "common/random.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMessageBytes = SendWindow::kWindowBytes / 16;

class SendWindowTest : public testing::Test {
 protected:
  void submit_round(PartitionId peer_count, size_t message_bytes) {
    for (PartitionId peer = 0; peer < peer_count; ++peer) {
      EXPECT_FALSE(window_.submit_message({.peer = peer, .bytes = Bytes(message_bytes, 0)}));
    }
  }

  std::vector<SendWindow::Departure> take_departures() {
    std::vector<SendWindow::Departure> departures;
    while (auto departure = window_.take_departure(
               [&](PartitionId peer) { return !unconnected_peers_.contains(peer); }, now_)) {
      departures.push_back(std::move(*departure));
    }
    return departures;
  }

  SendWindow window_{1s};
  Instant now_;
  std::set<PartitionId> unconnected_peers_;
};

TEST_F(SendWindowTest, SendsOneMoreMessageForEachAcknowledgedOne) {
  submit_round(40, kMessageBytes);
  const std::vector<SendWindow::Departure> departures = take_departures();
  ASSERT_EQ(departures.size(), 16);
  EXPECT_FALSE(departures[7].needs_acknowledgment);
  EXPECT_TRUE(departures[8].needs_acknowledgment);
  window_.record_acknowledgment(9, /*unacknowledged_count=*/1, 1ms);
  EXPECT_EQ(take_departures().size(), 0);
  window_.record_acknowledgment(9, /*unacknowledged_count=*/0, 1ms);
  EXPECT_EQ(take_departures().size(), 1);
}

TEST_F(SendWindowTest, SilentPeersHoldTheirSpaceUntilTheTimeout) {
  submit_round(40, SendWindow::kWindowBytes);
  EXPECT_EQ(take_departures().size(), SendWindow::kMinMessageCount);
  now_ += 1s;
  EXPECT_EQ(take_departures().size(), SendWindow::kMinMessageCount);
}

TEST_F(SendWindowTest, HandshakesAndSmallMessagesTakeNoSpace) {
  unconnected_peers_ = {0, 1};
  submit_round(20, kMessageBytes);
  EXPECT_EQ(take_departures().back().message.peer, 17);
  EXPECT_TRUE(window_.submit_message({.peer = 2, .bytes = Bytes(SendWindow::kMinCountedBytes - 1, 0)}));
}

TEST_F(SendWindowTest, GrowsWithTheRoundTripTime) {
  for (PartitionId peer = 0; peer < 100; ++peer) {
    window_.record_acknowledgment(peer, 0, 20ms);
  }
  submit_round(100, kMessageBytes);
  EXPECT_EQ(take_departures().size(), 64);
}

// The peers acknowledge only what asks for it, and no time passes.
TEST_F(SendWindowTest, EveryMessageLeavesInItsPeersOrderWithoutATimeout) {
  constexpr PartitionId kPeerCount = 30;
  std::map<PartitionId, std::vector<size_t>> submitted_sizes;
  std::map<PartitionId, std::vector<size_t>> sent_sizes;
  std::deque<std::pair<PartitionId, size_t>> acknowledgments;
  const auto send_departures = [&] {
    for (const SendWindow::Departure& departure : take_departures()) {
      std::vector<size_t>& sizes = sent_sizes[departure.message.peer];
      sizes.push_back(departure.message.bytes.size());
      if (departure.needs_acknowledgment) {
        acknowledgments.emplace_back(departure.message.peer, sizes.size());
      }
    }
  };
  const auto acknowledge_message = [&] {
    const auto [peer, received_count] = acknowledgments.front();
    acknowledgments.pop_front();
    window_.record_acknowledgment(peer, sent_sizes[peer].size() - received_count, std::nullopt);
    send_departures();
  };
  for (uint64_t index = 0; index < 1500; ++index) {
    const PartitionId peer = hash_keys(index, 0) % kPeerCount;
    const size_t size = hash_keys(index, 1) % (size_t{400'000} >> (hash_keys(index, 2) % 6));
    submitted_sizes[peer].push_back(size);
    if (window_.submit_message({.peer = peer, .bytes = Bytes(size, 0)})) {
      sent_sizes[peer].push_back(size);
    }
    send_departures();
    if (!acknowledgments.empty() && hash_keys(index, 3) % 2 == 0) {
      acknowledge_message();
    }
  }
  while (!acknowledgments.empty()) {
    acknowledge_message();
  }
  EXPECT_EQ(sent_sizes, submitted_sizes);
}

}  // namespace
}  // namespace halograph
