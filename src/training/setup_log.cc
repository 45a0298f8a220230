#include "training/setup_log.h"

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <numeric>

#include "common/checksum.h"
#include "exchange/round_tags.h"

namespace halograph {

// Treats a sparse round as one with empty payloads.
class SetupLog::DenseCollective : public BlockCollective {
 public:
  bool is_relayed() const final { return false; }

  void start_sparse_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic,
                          Pairing /*pairing*/) final {
    start_round(tag, std::move(payloads), traffic);
  }

  std::vector<Bytes> finish_sparse_round(uint8_t tag,
                                         const std::function<bool(size_t)>& /*has_payload*/) final {
    return finish_round(tag);
  }
};

// Logs every call.
class SetupLog::Recorder final : public DenseCollective {
 public:
  Recorder(BlockCollective& base, int64_t max_byte_count) : base_(base), remaining_bytes_(max_byte_count) {}

  std::optional<SetupLog> take_log() {
    return remaining_bytes_ < 0 ? std::nullopt : std::optional(std::move(log_));
  }

  BlockId get_block() const override { return base_.get_block(); }
  uint32_t get_block_count() const override { return base_.get_block_count(); }
  std::span<const BlockId> get_neighbors() const override { return base_.get_neighbors(); }

  uint64_t connect_neighbors(std::span<const BlockId> neighbors, const RoundLoad& load) override {
    const uint64_t round_count = base_.connect_neighbors(neighbors, load);
    log_.calls_.push_back({.kind = Call::Kind::kConnect,
                           .neighbors = {neighbors.begin(), neighbors.end()},
                           .results = {static_cast<double>(round_count)}});
    return round_count;
  }

  void start_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic) override {
    log_payloads({.kind = Call::Kind::kStartRound, .tag = tag}, payloads);
    base_.start_round(tag, std::move(payloads), traffic);
  }

  std::vector<Bytes> finish_round(uint8_t tag) override {
    log_.calls_.push_back({.kind = Call::Kind::kFinishRound, .tag = tag});
    return base_.finish_round(tag);
  }

  std::vector<Bytes> exchange_with_all(std::vector<Bytes> payloads, TrafficClass traffic) override {
    log_payloads({.kind = Call::Kind::kExchangeWithAll}, payloads);
    return base_.exchange_with_all(std::move(payloads), traffic);
  }

  void sum_over_blocks(std::span<double> values, TrafficClass traffic) override {
    base_.sum_over_blocks(values, traffic);
    remaining_bytes_ -= static_cast<int64_t>(values.size_bytes());
    log_.calls_.push_back({.kind = Call::Kind::kSum, .results = {values.begin(), values.end()}});
  }

 private:
  void log_payloads(Call call, const std::vector<Bytes>& payloads) {
    for (const Bytes& payload : payloads) {
      remaining_bytes_ -= std::ssize(payload);
    }
    if (remaining_bytes_ < 0) {
      log_.calls_.clear();
    } else {
      call.payloads = payloads;
      log_.calls_.push_back(std::move(call));
    }
  }

  BlockCollective& base_;
  int64_t remaining_bytes_;
  SetupLog log_;
};

// Answers a block's calls from the loaded blocks' logs, and from the other missing blocks.
class SetupLog::RepeatingCollective final : public DenseCollective {
 public:
  RepeatingCollective(std::span<const Call> calls, BlockCollective& builders,
                      std::span<const BlockId> missing_blocks, std::span<const ByteView> payloads,
                      const std::atomic<bool>& is_cancelled)
      : block_(missing_blocks[builders.get_block()]),
        calls_(calls),
        builders_(builders),
        missing_blocks_(missing_blocks),
        is_cancelled_(is_cancelled) {
    for (const ByteView sender_payloads : payloads) {
      readers_.emplace_back(sender_payloads, "set-up log");
    }
    std::vector<BlockId> other_builders(missing_blocks.size());
    std::iota(other_builders.begin(), other_builders.end(), 0);
    std::erase(other_builders, builders.get_block());
    builders.connect_neighbors(other_builders, {});
  }

  BlockId get_block() const override { return block_; }
  uint32_t get_block_count() const override { return readers_.size(); }
  std::span<const BlockId> get_neighbors() const override { return neighbors_; }

  uint64_t connect_neighbors(std::span<const BlockId> neighbors, const RoundLoad& /*load*/) override {
    neighbors_ = std::vector(neighbors.begin(), neighbors.end());
    return static_cast<uint64_t>(take_call(Call::Kind::kConnect).results.front());
  }

  void start_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass /*traffic*/) override {
    take_call(Call::Kind::kStartRound);
    std::vector<Bytes> block_payloads(get_block_count());
    for (size_t index = 0; index < neighbors_.size(); ++index) {
      block_payloads[neighbors_[index]] = std::move(payloads.at(index));
    }
    block_payloads = exchange_payloads(std::move(block_payloads));
    for (size_t index = 0; index < neighbors_.size(); ++index) {
      payloads[index] = std::move(block_payloads[neighbors_[index]]);
    }
    unfinished_rounds_[tag].push_back(std::move(payloads));
  }

  std::vector<Bytes> finish_round(uint8_t tag) override {
    take_call(Call::Kind::kFinishRound);
    std::deque<std::vector<Bytes>>& rounds = unfinished_rounds_[tag];
    std::vector<Bytes> payloads = std::move(rounds.at(0));
    rounds.pop_front();
    return payloads;
  }

  std::vector<Bytes> exchange_with_all(std::vector<Bytes> payloads, TrafficClass /*traffic*/) override {
    take_call(Call::Kind::kExchangeWithAll);
    return exchange_payloads(std::move(payloads));
  }

  void sum_over_blocks(std::span<double> values, TrafficClass /*traffic*/) override {
    const std::vector<double>& sums = take_call(Call::Kind::kSum).results;
    check_invariant(sums.size() == values.size(), "all blocks sum equally many values");
    std::ranges::copy(sums, values.begin());
  }

 private:
  const Call& take_call(Call::Kind kind) {
    if (is_cancelled_) {
      throw_error(ErrorCode::kAborted, "the set-up of block {} was cancelled", block_);
    }
    check_invariant(next_index_ < calls_.size() && calls_[next_index_].kind == kind,
                    "all blocks make the same collective calls");
    return calls_[next_index_++];
  }

  // `payloads` and the result are indexed by block.
  std::vector<Bytes> exchange_payloads(std::vector<Bytes> payloads) {
    const std::span<const BlockId> other_builders = builders_.get_neighbors();
    std::vector<Bytes> builder_payloads;
    for (const BlockId builder : other_builders) {
      builder_payloads.push_back(std::move(payloads[missing_blocks_[builder]]));
    }
    builders_.start_round(kRepeatedSetupTag, std::move(builder_payloads), TrafficClass::kSetup);
    builder_payloads = builders_.finish_round(kRepeatedSetupTag);
    for (size_t index = 0; index < other_builders.size(); ++index) {
      payloads[missing_blocks_[other_builders[index]]] = std::move(builder_payloads[index]);
    }
    for (BlockId sender = 0; sender < payloads.size(); ++sender) {
      if (!std::ranges::binary_search(missing_blocks_, sender)) {
        payloads[sender] = readers_[sender].read_sized();
      }
    }
    return payloads;
  }

  const BlockId block_;
  const std::span<const Call> calls_;
  BlockCollective& builders_;
  const std::span<const BlockId> missing_blocks_;
  const std::atomic<bool>& is_cancelled_;
  size_t next_index_ = 0;
  std::vector<ByteReader> readers_;  // by sender
  std::vector<BlockId> neighbors_;
  std::map<uint8_t, std::deque<std::vector<Bytes>>> unfinished_rounds_;  // by tag
};

std::optional<SetupLog> SetupLog::record_setup(BlockCollective& collective, int64_t max_byte_count,
                                               const BlockSetup& set_up) {
  Recorder recorder(collective, max_byte_count);
  set_up(recorder);
  return recorder.take_log();
}

void SetupLog::append_payloads(BlockId receiver, Bytes& output) const {
  ByteWriter writer(output);
  std::optional<size_t> neighbor_index;
  for (const Call& call : calls_) {
    if (call.kind == Call::Kind::kConnect) {
      const auto entry = std::ranges::lower_bound(call.neighbors, receiver);
      neighbor_index = entry != call.neighbors.end() && *entry == receiver
                           ? std::optional<size_t>(entry - call.neighbors.begin())
                           : std::nullopt;
    } else if (call.kind == Call::Kind::kStartRound) {
      writer.write_sized(neighbor_index ? call.payloads[*neighbor_index] : ByteView());
    } else if (call.kind == Call::Kind::kExchangeWithAll) {
      writer.write_sized(call.payloads[receiver]);
    }
  }
}

SetupLog SetupLog::repeat_setup(BlockCollective& builders, std::span<const BlockId> missing_blocks,
                                std::span<const ByteView> payloads, const std::atomic<bool>& is_cancelled,
                                const BlockSetup& set_up) const {
  RepeatingCollective collective(calls_, builders, missing_blocks, payloads, is_cancelled);
  return record_setup(collective, INT64_MAX, set_up).value();
}

uint32_t SetupLog::compute_signature() const {
  uint64_t hash = 0;
  for (const Call& call : calls_) {
    hash = compute_hash(view_bytes(std::array{static_cast<uint8_t>(call.kind), call.tag}), hash);
  }
  return static_cast<uint32_t>(hash) | 1U;
}

Bytes SetupLog::serialize_calls() const {
  Bytes calls;
  ByteWriter writer(calls);
  for (const Call& call : calls_) {
    writer.write_value(call.kind);
    writer.write_value(call.tag);
    writer.write_sized(call.results);
  }
  return calls;
}

SetupLog SetupLog::parse_calls(ByteView calls) {
  SetupLog log;
  for (ByteReader reader(calls, "set-up log"); reader.get_remaining_size() > 0;) {
    log.calls_.push_back({.kind = reader.read_value<Call::Kind>(),
                          .tag = reader.read_value<uint8_t>(),
                          .results = reader.read_sized_vector<double>()});
  }
  return log;
}

}  // namespace halograph
