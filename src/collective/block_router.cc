#include "collective/block_router.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "collective/reproducible_sum.h"

namespace halograph {
namespace {

enum class Call : uint8_t { kConnect, kStartRound, kStartSummingRound, kFinishRound, kExchangeWithAll, kSum };

std::vector<uint32_t> list_indices(size_t count) {
  std::vector<uint32_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

std::vector<BlockId> list_blocks(std::span<const PartitionId> block_partitions, PartitionId partition) {
  std::vector<BlockId> blocks = list_indices(block_partitions.size());
  std::erase_if(blocks, [&](BlockId block) { return block_partitions[block] != partition; });
  return blocks;
}

}  // namespace

// Holds the arguments of one block's call until the other blocks have made theirs.
class BlockRouter::Member final : public BlockCollective {
 public:
  Member(BlockRouter& router, size_t index) : router_(router), index_(index) {}

  BlockId get_block() const override { return router_.blocks_[index_]; }
  uint32_t get_block_count() const override { return router_.block_partitions_.size(); }
  std::span<const BlockId> get_neighbors() const override { return router_.neighbors_[index_]; }
  bool is_relayed() const override { return router_.all_to_all_->is_relayed(); }

  uint64_t connect_neighbors(std::span<const BlockId> neighbors, const RoundLoad& load) override {
    router_.neighbors_[index_] = std::vector(neighbors.begin(), neighbors.end());
    byte_count_ = load.byte_count;
    synchronize_call(Call::kConnect, 0, [&] { router_.connect_neighbors(load); });
    return router_.round_count_;
  }

  void start_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic) override {
    set_payloads(std::move(payloads), get_neighbors().size());
    synchronize_call(Call::kStartRound, tag, [&] { router_.start_round(tag, traffic, std::nullopt); });
  }

  void start_sparse_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic,
                          Pairing pairing) override {
    set_payloads(std::move(payloads), get_neighbors().size());
    synchronize_call(Call::kStartRound, tag, [&] { router_.start_round(tag, traffic, pairing); });
  }

  void start_summing_round(uint8_t tag, std::vector<Bytes>&& payloads, std::span<float> values,
                           TrafficClass traffic) override {
    set_payloads(std::move(payloads), get_neighbors().size());
    round_values_ = values;
    synchronize_call(Call::kStartSummingRound, tag, [&] { router_.start_summing_round(tag, traffic); });
  }

  std::vector<Bytes> finish_round(uint8_t tag) override {
    synchronize_call(Call::kFinishRound, tag, [&] { router_.finish_round(tag, /*is_sparse=*/false); });
    return take_payloads();
  }

  std::vector<Bytes> finish_sparse_round(uint8_t tag,
                                         const std::function<bool(size_t)>& has_payload) override {
    has_payload_ = &has_payload;
    synchronize_call(Call::kFinishRound, tag, [&] { router_.finish_round(tag, /*is_sparse=*/true); });
    return take_payloads();
  }

  std::vector<Bytes> exchange_with_all(std::vector<Bytes> payloads, TrafficClass traffic) override {
    set_payloads(std::move(payloads), get_block_count());
    synchronize_call(Call::kExchangeWithAll, 0, [&] { router_.exchange_with_all(traffic); });
    return take_payloads();
  }

  void sum_over_blocks(std::span<double> values, TrafficClass traffic) override {
    values_ = values;
    synchronize_call(Call::kSum, 0, [&] { router_.sum_over_blocks(traffic); });
  }

  uint64_t get_byte_count() const { return byte_count_; }
  bool has_payload(size_t neighbor_index) const { return (*has_payload_)(neighbor_index); }
  std::span<double> get_values() const { return values_; }
  std::span<float> get_round_values() const { return round_values_; }

 private:
  void synchronize_call(Call call, uint8_t tag, const std::function<void()>& operation) {
    router_.scheduler_.synchronize_blocks(static_cast<uint32_t>(call) << 8U | tag, operation);
  }

  void set_payloads(std::vector<Bytes> payloads, size_t expected_count) {
    check_invariant(payloads.size() == expected_count, "one payload per receiver");
    router_.payloads_[index_] = std::move(payloads);
  }

  std::vector<Bytes> take_payloads() { return std::exchange(router_.payloads_[index_], {}); }

  BlockRouter& router_;
  size_t index_;
  uint64_t byte_count_ = 0;
  const std::function<bool(size_t)>* has_payload_ = nullptr;
  std::span<double> values_;
  std::span<float> round_values_;
};

BlockRouter::BlockRouter(Transport& transport, std::vector<PartitionId> block_partitions,
                         std::optional<RoutePlan> route_plan)
    : transport_(transport),
      block_partitions_(std::move(block_partitions)),
      blocks_(list_blocks(block_partitions_, transport.get_partition())),
      route_plan_(std::move(route_plan)),
      scheduler_(blocks_.size()),
      neighbors_(blocks_.size()),
      payloads_(blocks_.size()) {
  for (size_t index = 0; index < blocks_.size(); ++index) {
    members_.push_back(std::make_unique<Member>(*this, index));
  }
}

BlockRouter::BlockRouter(Transport& transport)
    : BlockRouter(transport, list_indices(transport.get_partition_count())) {}

BlockRouter::~BlockRouter() = default;

BlockCollective& BlockRouter::get_collective(size_t index) { return *members_.at(index); }

void BlockRouter::connect_neighbors(const RoundLoad& load) {
  const bool is_repeated = load.byte_count_factor > 0;
  if (!is_repeated) {
    links_.emplace(block_partitions_, blocks_, neighbors_);
  }
  if (route_plan_) {
    connected_plan_ = route_plan_;
    apply_route_plan();
    return;
  }
  if (!is_repeated) {
    double byte_count = 0;
    for (const auto& member : members_) {
      byte_count += static_cast<double>(member->get_byte_count());
    }
    agreed_size_ = agree_on_round_size(transport_, links_->get_peers().size(),
                                       static_cast<uint64_t>(byte_count * links_->get_remote_share()),
                                       load.is_single_use);
  }
  check_invariant(links_.has_value(), "the first call has no byte_count_factor");
  RoundSize size = {agreed_size_.payload_count,
                    agreed_size_.byte_count * (is_repeated ? load.byte_count_factor : 1), load.is_single_use};
  round_count_ = static_cast<uint64_t>(
      std::max(std::ceil(size.byte_count / static_cast<double>(load.max_worker_byte_count)), 1.0));
  size.byte_count /= static_cast<double>(round_count_);
  connected_plan_ = AllToAll(transport_, links_->get_peers(), size).get_route_plan();
  apply_route_plan();
}

void BlockRouter::set_slow_partitions(std::span<const PartitionId> partitions) {
  if (std::ranges::equal(partitions, slow_partitions_)) {
    return;
  }
  check_invariant(
      std::ranges::all_of(unfinished_rounds_, [](const auto& rounds) { return rounds.second.empty(); }),
      "no round is unfinished");
  slow_partitions_.assign(partitions.begin(), partitions.end());
  if (connected_plan_) {
    apply_route_plan();
  }
}

void BlockRouter::apply_route_plan() {
  all_to_all_.emplace(
      transport_, links_->get_peers(),
      avoid_slow_relays(*connected_plan_, transport_.get_partition_count(), slow_partitions_));
}

std::vector<Bytes> BlockRouter::add_round(uint8_t tag) {
  std::vector<Bytes> messages = links_->join_payloads(payloads_);
  unfinished_rounds_[tag].push_back({std::exchange(payloads_, BlockPayloads(blocks_.size()))});
  return messages;
}

void BlockRouter::start_summing_round(uint8_t tag, TrafficClass traffic) {
  std::vector<Bytes> messages = add_round(tag);
  std::vector<std::span<float>>& values = unfinished_rounds_[tag].back().summed_values;
  ReproducibleSum<float> sum(block_partitions_.size());
  sum.reset_sums(members_.front()->get_round_values().size());
  for (const auto& member : members_) {
    sum.add_terms(values.emplace_back(member->get_round_values()));
  }
  all_to_all_->start_reducing_round(tag, std::move(messages), traffic,
                                    sum.make_round_reduction(values.front()));
}

void BlockRouter::start_round(uint8_t tag, TrafficClass traffic, std::optional<Pairing> sparse_pairing) {
  std::vector<Bytes> messages = add_round(tag);
  if (!sparse_pairing) {
    all_to_all_->start_round(tag, std::move(messages), traffic);
    return;
  }
  // A Pairing selects blocks by their numbers, and a route selects partitions.
  const bool are_blocks_partitions = block_partitions_.size() == transport_.get_partition_count() &&
                                     std::ranges::is_sorted(block_partitions_);
  all_to_all_->start_sparse_round(tag, std::move(messages), traffic,
                                  are_blocks_partitions ? *sparse_pairing : Pairing{});
}

void BlockRouter::finish_round(uint8_t tag, bool is_sparse) {
  std::vector<Bytes> messages = all_to_all_->finish_sparse_round(tag, [&](size_t peer_index) {
    return !is_sparse || links_->has_message(peer_index, [&](size_t index, size_t neighbor_index) {
      return members_[index]->has_payload(neighbor_index);
    });
  });
  UnfinishedRound round = std::move(unfinished_rounds_[tag].front());
  unfinished_rounds_[tag].pop_front();
  for (size_t index = 1; index < round.summed_values.size(); ++index) {
    std::ranges::copy(round.summed_values.front(), round.summed_values[index].begin());
  }
  payloads_ = std::move(round.local_payloads);
  links_->split_messages(std::move(messages), payloads_);
}

void BlockRouter::exchange_with_all(TrafficClass traffic) {
  const BlockLinks links(block_partitions_, blocks_,
                         std::vector(blocks_.size(), list_indices(block_partitions_.size())));
  std::vector<Bytes> messages = links.join_payloads(payloads_);
  messages.emplace(messages.begin() + transport_.get_partition());
  messages = halograph::exchange_with_all(transport_, std::move(messages), traffic);
  messages.erase(messages.begin() + transport_.get_partition());
  links.split_messages(std::move(messages), payloads_);
}

void BlockRouter::sum_over_blocks(TrafficClass traffic) {
  const std::span<double> sums = members_.front()->get_values();
  ReproducibleSum<double> sum(block_partitions_.size());
  sum.reset_sums(sums.size());
  for (const auto& member : members_) {
    sum.add_terms(member->get_values());
  }
  sum.reduce_sums(transport_, sums, traffic, slow_partitions_);
  for (const auto& member : std::span(members_).subspan(1)) {
    std::ranges::copy(sums, member->get_values().begin());
  }
}

}  // namespace halograph
