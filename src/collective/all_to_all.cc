#include "collective/all_to_all.h"

#include <algorithm>
#include <array>
#include <deque>
#include <map>

#include "collective/all_reduce.h"
#include "collective/radix.h"
#include "collective/relay.h"

namespace halograph {
namespace {

// Up to this many neighbors, direct messages are cheap and overlap fully with computation.
constexpr double kMaxAlwaysDirectNeighbors = 100;
constexpr size_t kMaxHopCount = 3;
// Costs in the time of one byte on a 400 Mbit/s link: 80 microseconds of CPU time to send and receive a
// message, and 0.75 ms of latency.
constexpr double kMessageCost = 4'000;
constexpr double kHopCost = 37'500;
constexpr uint8_t kSetupTag = 255;

size_t choose_hop_count(uint32_t partition_count, double neighbor_count, double round_byte_count) {
  if (neighbor_count <= kMaxAlwaysDirectNeighbors) {
    return 1;
  }
  size_t best_hop_count = 1;
  double best_cost = neighbor_count * kMessageCost + round_byte_count;
  for (size_t hop_count = 2; hop_count <= kMaxHopCount; ++hop_count) {
    const double radix = compute_radix(partition_count, hop_count);
    const double cost = hop_count * ((radix - 1) * (kMessageCost + round_byte_count / radix) + kHopCost);
    if (cost < best_cost) {
      best_cost = cost;
      best_hop_count = hop_count;
    }
  }
  return best_hop_count;
}

// The rounds of one AllToAll over a fixed route.
class Router {
 public:
  Router(Transport& transport, std::vector<PartitionId> neighbors, size_t hop_count)
      : transport_(transport), neighbors_(std::move(neighbors)), hop_count_(hop_count) {}

  std::span<const PartitionId> get_neighbors() const { return neighbors_; }

  bool is_relayed() const { return hop_count_ > 1; }

  void start_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic, bool is_sparse = false) {
    check_invariant(payloads.size() == neighbors_.size(), "one payload per neighbor");
    if (is_relayed()) {
      relay_rounds_[tag].emplace_back(transport_, hop_count_, tag, traffic, neighbors_, payloads);
      return;
    }
    // Starts after this partition, so that the partitions do not all send to the same one first.
    const size_t first_index = find_neighbor_index(transport_.get_partition());
    for (size_t offset = 0; offset < neighbors_.size(); ++offset) {
      const size_t index = (first_index + offset) % neighbors_.size();
      if (!is_sparse || !payloads[index].empty()) {
        transport_.send_message(neighbors_[index], Lane::kRows, tag, std::move(payloads[index]), traffic);
      }
    }
  }

  std::vector<Bytes> finish_round(uint8_t tag, const std::function<bool(size_t)>& has_payload = nullptr) {
    std::vector<Bytes> payloads(neighbors_.size());
    if (!is_relayed()) {
      for (size_t index = 0; index < neighbors_.size(); ++index) {
        if (!has_payload || has_payload(index)) {
          payloads[index] = transport_.receive_message(neighbors_[index], Lane::kRows, tag);
        }
      }
      return payloads;
    }
    std::deque<RelayRound>& rounds = relay_rounds_[tag];
    check_invariant(!rounds.empty(), "finish_round follows start_round");
    rounds.front().finish_relay([&](PartitionId source, ByteView payload) {
      const size_t index = find_neighbor_index(source);
      if (index == neighbors_.size() || neighbors_[index] != source) {
        throw_error(ErrorCode::kCorruption, "received a payload from partition {}, which is no neighbor",
                    source);
      }
      payloads[index] = payload;
    });
    rounds.pop_front();
    return payloads;
  }

 private:
  size_t find_neighbor_index(PartitionId partition) const {
    return std::ranges::lower_bound(neighbors_, partition) - neighbors_.begin();
  }

  Transport& transport_;
  std::vector<PartitionId> neighbors_;
  size_t hop_count_;
  std::map<uint8_t, std::deque<RelayRound>> relay_rounds_;
};

}  // namespace

struct AllToAll::State : Router {
  using Router::Router;
};

AllToAll::AllToAll(Transport& transport, std::vector<PartitionId> neighbors, uint64_t round_byte_count) {
  const uint32_t partition_count = transport.get_partition_count();
  std::array<double, 2> totals = {static_cast<double>(neighbors.size()),
                                  static_cast<double>(round_byte_count)};
  all_reduce(transport, totals, TrafficClass::kSetup);
  const size_t hop_count =
      choose_hop_count(partition_count, totals[0] / partition_count, totals[1] / partition_count);
  state_ = std::make_unique<State>(transport, std::move(neighbors), hop_count);
}

AllToAll::~AllToAll() = default;

std::span<const PartitionId> AllToAll::get_neighbors() const { return state_->get_neighbors(); }

bool AllToAll::is_relayed() const { return state_->is_relayed(); }

void AllToAll::start_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic) {
  state_->start_round(tag, std::move(payloads), traffic);
}

std::vector<Bytes> AllToAll::finish_round(uint8_t tag) { return state_->finish_round(tag); }

void AllToAll::start_sparse_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic) {
  state_->start_round(tag, std::move(payloads), traffic, /*is_sparse=*/true);
}

std::vector<Bytes> AllToAll::finish_sparse_round(uint8_t tag,
                                                 const std::function<bool(size_t)>& has_payload) {
  return state_->finish_round(tag, has_payload);
}

std::vector<Bytes> exchange_with_all(Transport& transport, std::vector<Bytes> payloads,
                                     TrafficClass traffic) {
  const PartitionId partition = transport.get_partition();
  const uint32_t partition_count = transport.get_partition_count();
  check_invariant(payloads.size() == partition_count, "one payload per partition");
  std::vector<PartitionId> others;
  for (PartitionId other = 0; other < partition_count; ++other) {
    if (other != partition) {
      others.push_back(other);
    }
  }
  Bytes own_payload = std::move(payloads[partition]);
  payloads.erase(payloads.begin() + partition);

  Router router(transport, std::move(others), choose_hop_count(partition_count, partition_count - 1, 0));
  router.start_round(kSetupTag, std::move(payloads), traffic);
  std::vector<Bytes> received = router.finish_round(kSetupTag);
  received.insert(received.begin() + partition, std::move(own_payload));
  return received;
}

}  // namespace halograph
