#include "training/setup_log.h"

#include <algorithm>
#include <array>
#include <deque>
#include <map>

#include "common/checksum.h"

namespace halograph {
namespace {

// The block whose log supplies the results that all blocks share, or the block count if all are missing.
BlockId find_first_loaded_block(const std::vector<bool>& is_missing) {
  return std::ranges::find(is_missing, false) - is_missing.begin();
}

// A sole nonzero term is copied exactly, so every block receives the `results` of the first loaded one.
void share_logged_results(BlockCollective& collective, const std::vector<bool>& is_missing,
                          std::span<double> results) {
  if (collective.get_block() != find_first_loaded_block(is_missing)) {
    std::ranges::fill(results, 0);
  }
  collective.sum_over_blocks(results, TrafficClass::kSetup);
}

// `receivers` is empty if `payloads` is indexed by block.
std::vector<Bytes> copy_needed_payloads(std::span<const Bytes> payloads, std::span<const BlockId> receivers,
                                        const std::vector<bool>& is_missing) {
  std::vector<Bytes> copies(payloads.size());
  for (size_t index = 0; index < payloads.size(); ++index) {
    if (is_missing[receivers.empty() ? index : receivers[index]]) {
      copies[index] = payloads[index];
    }
  }
  return copies;
}

}  // namespace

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

// Logs every call, and sends only to the missing blocks.
class SetupLog::Recorder final : public DenseCollective {
 public:
  Recorder(BlockCollective& base, const std::vector<bool>& is_missing, int64_t max_byte_count)
      : base_(base),
        is_missing_(is_missing),
        has_loaded_block_(find_first_loaded_block(is_missing) < is_missing.size()),
        remaining_bytes_(max_byte_count) {}

  std::optional<SetupLog> take_log() {
    return remaining_bytes_ < 0 ? std::nullopt : std::optional(std::move(log_));
  }

  BlockId get_block() const override { return base_.get_block(); }
  uint32_t get_block_count() const override { return base_.get_block_count(); }
  std::span<const BlockId> get_neighbors() const override { return base_.get_neighbors(); }

  uint64_t connect_neighbors(std::span<const BlockId> neighbors, const RoundLoad& load) override {
    std::vector round_count = {static_cast<double>(base_.connect_neighbors(neighbors, load))};
    // The logs may be of another placement, which needed another number of rounds.
    if (has_loaded_block_) {
      share_logged_results(base_, is_missing_, round_count);
    }
    log_.calls_.push_back({.kind = Call::Kind::kConnect,
                           .load = load,
                           .neighbors = {neighbors.begin(), neighbors.end()},
                           .results = round_count});
    return static_cast<uint64_t>(round_count.front());
  }

  void start_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic) override {
    log_payloads({.kind = Call::Kind::kStartRound, .tag = tag}, payloads, get_neighbors());
    base_.start_round(tag, std::move(payloads), traffic);
  }

  std::vector<Bytes> finish_round(uint8_t tag) override {
    log_.calls_.push_back({.kind = Call::Kind::kFinishRound, .tag = tag});
    return base_.finish_round(tag);
  }

  std::vector<Bytes> exchange_with_all(std::vector<Bytes> payloads, TrafficClass traffic) override {
    log_payloads({.kind = Call::Kind::kExchangeWithAll}, payloads, {});
    return base_.exchange_with_all(std::move(payloads), traffic);
  }

  void sum_over_blocks(std::span<double> values, TrafficClass traffic) override {
    if (has_loaded_block_) {
      share_logged_results(base_, is_missing_, values);
    } else {
      base_.sum_over_blocks(values, traffic);
    }
    remaining_bytes_ -= static_cast<int64_t>(values.size_bytes());
    log_.calls_.push_back({.kind = Call::Kind::kSum, .results = {values.begin(), values.end()}});
  }

 private:
  void log_payloads(Call call, std::vector<Bytes>& payloads, std::span<const BlockId> receivers) {
    for (const Bytes& payload : payloads) {
      remaining_bytes_ -= std::ssize(payload);
    }
    if (remaining_bytes_ < 0) {
      log_.calls_.clear();
    } else {
      call.payloads = payloads;
      log_.calls_.push_back(std::move(call));
    }
    for (size_t index = 0; index < payloads.size(); ++index) {
      if (!is_missing_[receivers.empty() ? index : receivers[index]]) {
        payloads[index] = Bytes();
      }
    }
  }

  BlockCollective& base_;
  const std::vector<bool>& is_missing_;
  const bool has_loaded_block_;
  int64_t remaining_bytes_;
  SetupLog log_;
};

// Answers a block's calls from the other blocks' logs.
class SetupLog::IsolatedCollective final : public DenseCollective {
 public:
  IsolatedCollective(BlockId block, std::span<const Call> calls, std::span<const ByteView> payloads,
                     const std::atomic<bool>& is_cancelled)
      : block_(block), calls_(calls), is_cancelled_(is_cancelled) {
    for (const ByteView sender_payloads : payloads) {
      readers_.emplace_back(sender_payloads, "set-up log");
    }
  }

  BlockId get_block() const override { return block_; }
  uint32_t get_block_count() const override { return readers_.size(); }
  std::span<const BlockId> get_neighbors() const override { return neighbors_; }

  uint64_t connect_neighbors(std::span<const BlockId> neighbors, const RoundLoad& /*load*/) override {
    neighbors_ = std::vector(neighbors.begin(), neighbors.end());
    return static_cast<uint64_t>(take_call(Call::Kind::kConnect).results.front());
  }

  void start_round(uint8_t tag, std::vector<Bytes> /*payloads*/, TrafficClass /*traffic*/) override {
    take_call(Call::Kind::kStartRound);
    unfinished_rounds_[tag].push_back(read_payloads());
  }

  std::vector<Bytes> finish_round(uint8_t tag) override {
    take_call(Call::Kind::kFinishRound);
    std::deque<std::vector<ByteView>>& rounds = unfinished_rounds_[tag];
    std::vector<Bytes> payloads;
    payloads.reserve(neighbors_.size());
    for (const BlockId neighbor : neighbors_) {
      payloads.emplace_back(rounds.at(0)[neighbor]);
    }
    rounds.pop_front();
    return payloads;
  }

  std::vector<Bytes> exchange_with_all(std::vector<Bytes> payloads, TrafficClass /*traffic*/) override {
    take_call(Call::Kind::kExchangeWithAll);
    const std::vector<ByteView> received = read_payloads();
    for (BlockId sender = 0; sender < received.size(); ++sender) {
      if (sender != block_) {
        payloads[sender] = received[sender];
      }
    }
    return payloads;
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

  // By sender.
  std::vector<ByteView> read_payloads() {
    std::vector<ByteView> payloads(readers_.size());
    for (BlockId sender = 0; sender < readers_.size(); ++sender) {
      if (sender != block_) {
        payloads[sender] = readers_[sender].read_sized();
      }
    }
    return payloads;
  }

  const BlockId block_;
  const std::span<const Call> calls_;
  const std::atomic<bool>& is_cancelled_;
  size_t next_index_ = 0;
  std::vector<ByteReader> readers_;  // by sender
  std::vector<BlockId> neighbors_;
  std::map<uint8_t, std::deque<std::vector<ByteView>>> unfinished_rounds_;  // by tag
};

std::optional<SetupLog> SetupLog::record_setup(BlockCollective& collective,
                                               const std::vector<bool>& is_missing, int64_t max_byte_count,
                                               const BlockSetup& set_up) {
  Recorder recorder(collective, is_missing, max_byte_count);
  set_up(recorder);
  return recorder.take_log();
}

void SetupLog::replay_setup(BlockCollective& collective, const std::vector<bool>& is_missing) const {
  for (const Call& call : calls_) {
    std::vector<double> results = call.results;
    switch (call.kind) {
      case Call::Kind::kConnect:
        collective.connect_neighbors(call.neighbors, call.load);
        [[fallthrough]];
      case Call::Kind::kSum:
        share_logged_results(collective, is_missing, results);
        break;
      case Call::Kind::kStartRound:
        collective.start_round(call.tag,
                               copy_needed_payloads(call.payloads, collective.get_neighbors(), is_missing),
                               TrafficClass::kSetup);
        break;
      case Call::Kind::kFinishRound:
        collective.finish_round(call.tag);
        break;
      case Call::Kind::kExchangeWithAll:
        collective.exchange_with_all(copy_needed_payloads(call.payloads, {}, is_missing),
                                     TrafficClass::kSetup);
        break;
    }
  }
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

SetupLog SetupLog::record_setup_alone(BlockId block, std::span<const ByteView> payloads,
                                      const std::atomic<bool>& is_cancelled, const BlockSetup& set_up) const {
  IsolatedCollective collective(block, calls_, payloads, is_cancelled);
  return record_setup(collective, std::vector(payloads.size(), true), INT64_MAX, set_up).value();
}

uint32_t SetupLog::compute_signature() const {
  uint64_t hash = 0;
  for (const Call& call : calls_) {
    hash = compute_hash(view_bytes(std::array{static_cast<uint8_t>(call.kind), call.tag}), hash);
  }
  return static_cast<uint32_t>(hash) | 1U;
}

SetupLog SetupLog::copy_without_payloads() const {
  SetupLog copy;
  for (const Call& call : calls_) {
    copy.calls_.push_back({.kind = call.kind, .tag = call.tag, .results = call.results});
  }
  return copy;
}

}  // namespace halograph
