#include "training/block_store.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "collective/all_reduce.h"
#include "collective/block_router.h"
#include "dataset/partition/block_map.h"
#include "dataset/partition/partition_map.h"
#include "exchange/round_tags.h"
#include "model/negative_pairs.h"
#include "net/subset_transport.h"
#include "training/background_control.h"
#include "training/cut_edge_share.h"

namespace halograph {
namespace {

// The contents of the results of BlockStore::encode_logs, which must outlive it.
struct ReceivedLogs {
  ByteView calls;
  std::vector<std::vector<ByteView>> payloads;  // by receiver and sender
  std::vector<bool> has_sender;
};

ReceivedLogs parse_logs(std::span<const Bytes> messages, size_t receiver_count, size_t block_count) {
  ReceivedLogs logs{.payloads = std::vector(receiver_count, std::vector<ByteView>(block_count)),
                    .has_sender = std::vector<bool>(block_count)};
  for (const Bytes& message : messages) {
    ByteReader reader(message, "message of set-up logs");
    if (const ByteView calls = reader.read_sized(); !calls.empty()) {
      logs.calls = calls;
    }
    while (reader.get_remaining_size() > 0) {
      const uint64_t sender = reader.read_varint();
      logs.has_sender.at(sender) = true;
      for (std::vector<ByteView>& payloads : logs.payloads) {
        payloads[sender] = reader.read_sized();
      }
    }
  }
  return logs;
}

RoutePlan plan_setup_route(const Transport& transport) {
  return plan_route(transport.get_partition_count(), get_setup_round_size(transport.get_partition_count()));
}

}  // namespace

AllToAll make_log_exchange(Transport& transport) {
  std::vector<PartitionId> other_partitions(transport.get_partition_count());
  std::iota(other_partitions.begin(), other_partitions.end(), 0);
  std::erase(other_partitions, transport.get_partition());
  return {transport, std::move(other_partitions), plan_setup_route(transport)};
}

void BlockStore::agree_on_missing_blocks(Transport& transport,
                                         std::span<const PartitionId> block_partitions) {
  constexpr double kHasNoBlock = -1;
  std::vector<double> values(block_partitions.size() + transport.get_partition_count());
  const std::span missing_flags = std::span(values).first(block_partitions.size());
  const std::span signatures = std::span(values).subspan(block_partitions.size());
  for (BlockId block = 0; block < block_partitions.size(); ++block) {
    missing_flags[block] =
        block_partitions[block] == transport.get_partition() && !blocks_.contains(block) ? 1 : 0;
  }
  signatures[transport.get_partition()] = blocks_.empty() ? kHasNoBlock : get_log_signature();
  all_reduce(transport, values, TrafficClass::kSetup);

  std::vector<BlockId>& missing_blocks = missing_blocks_.emplace();
  for (BlockId block = 0; block < block_partitions.size(); ++block) {
    if (missing_flags[block] != 0) {
      missing_blocks.push_back(block);
    }
  }
  is_store_empty_.clear();
  for (const double signature : signatures) {
    is_store_empty_.push_back(signature == kHasNoBlock);
  }
  std::set<double> distinct_signatures(signatures.begin(), signatures.end());
  distinct_signatures.erase(kHasNoBlock);
  const bool can_use_logs = distinct_signatures.size() == 1 && !distinct_signatures.contains(0);
  if (missing_blocks.size() == block_partitions.size() || (!missing_blocks.empty() && !can_use_logs)) {
    missing_blocks_.reset();
    const std::lock_guard lock(mutex_);
    blocks_.clear();
  }
}

std::vector<BlockId> BlockStore::list_missing_blocks(std::span<const BlockId> blocks) const {
  std::vector<BlockId> missing_blocks(blocks.begin(), blocks.end());
  std::erase_if(missing_blocks, [&](BlockId block) { return blocks_.contains(block); });
  return missing_blocks;
}

void BlockStore::set_inputs(const ModelSpec& spec, const DatasetInfo& dataset, const PartitionMap& map,
                            ThreadPool& pool) {
  if (!inputs_) {
    inputs_.emplace(spec, dataset, get_block_map(map), sample_negative_candidates(spec), pool);
  }
}

void BlockStore::build_missing_blocks(std::span<const PartitionId> block_partitions,
                                      std::vector<ShardData> missing_shards, Transport& transport) {
  if (!missing_blocks_) {
    check_invariant(blocks_.empty(), "agree_on_missing_blocks precedes the call on a store with blocks");
    add_blocks(build_all_blocks(block_partitions, std::move(missing_shards), transport));
    return;
  }
  if (missing_blocks_->empty()) {
    return;
  }
  const std::vector<Bytes> messages = exchange_logs(block_partitions, transport);
  if (messages.empty()) {
    return;
  }
  std::set<PartitionId> members;
  for (const BlockId block : *missing_blocks_) {
    members.insert(block_partitions[block]);
  }
  std::vector<PartitionId> block_builders;
  for (const BlockId block : *missing_blocks_) {
    block_builders.push_back(std::distance(members.begin(), members.find(block_partitions[block])));
  }
  SubsetTransport builders(transport, {members.begin(), members.end()});
  add_blocks(rebuild_blocks(builders, *missing_blocks_, std::move(block_builders), std::move(missing_shards),
                            messages, /*is_cancelled=*/false));
}

LoadedBlocks BlockStore::build_all_blocks(std::span<const PartitionId> block_partitions,
                                          std::vector<ShardData> shards, Transport& transport) const {
  BlockRouter router(transport, {block_partitions.begin(), block_partitions.end()});
  check_invariant(shards.size() == router.get_blocks().size(), "each block of the partition has its shards");
  const ModelSpec& spec = inputs_.value().spec;
  const int64_t max_log_bytes =
      max_log_bytes_.value_or(get_max_setup_log_bytes(spec.config, spec.feature_count));
  LoadedBlocks blocks;
  router.run_blocks([&](size_t index) {
    LoadedBlock& loaded = blocks[router.get_blocks()[index]];
    loaded.log = SetupLog::record_setup(
        router.get_collective(index), max_log_bytes,
        [&](BlockCollective& view) { build_block(std::move(shards[index]), view, loaded); });
  });
  return blocks;
}

std::vector<Bytes> BlockStore::exchange_logs(std::span<const PartitionId> block_partitions,
                                             Transport& transport) const {
  const PartitionId partition = transport.get_partition();
  std::map<PartitionId, std::vector<BlockId>> receivers;
  for (const BlockId block : missing_blocks_.value()) {
    receivers[block_partitions[block]].push_back(block);
  }
  std::vector<BlockId> senders;
  for (const auto& [block, loaded] : blocks_) {
    if (block_partitions[block] == partition) {
      senders.push_back(block);
    }
  }
  const bool sends_calls = std::ranges::find(is_store_empty_, false) == is_store_empty_.begin() + partition;
  std::vector<Bytes> messages(transport.get_partition_count());
  for (const auto& [target, blocks] : receivers) {
    messages[target] = encode_logs(senders, blocks, sends_calls && is_store_empty_[target]);
  }
  Bytes own_message = std::move(messages[partition]);
  messages.erase(messages.begin() + partition);
  AllToAll exchange = make_log_exchange(transport);
  exchange.start_sparse_round(kSetupLogsTag, std::move(messages), TrafficClass::kSetup);
  const bool is_builder = receivers.contains(partition);
  messages = exchange.finish_sparse_round(kSetupLogsTag, [&](size_t /*index*/) { return is_builder; });
  messages.push_back(std::move(own_message));
  return is_builder ? std::move(messages) : std::vector<Bytes>();
}

Bytes BlockStore::encode_logs(std::optional<std::span<const BlockId>> senders,
                              std::span<const BlockId> receivers, bool includes_calls) const {
  Bytes message;
  ByteWriter writer(message);
  writer.write_sized(includes_calls ? serialize_calls() : Bytes());
  const std::lock_guard lock(mutex_);
  Bytes payloads;
  for (const auto& [sender, loaded] : blocks_) {
    if (senders && std::ranges::count(*senders, sender) == 0) {
      continue;
    }
    writer.write_varint(sender);
    for (const BlockId receiver : receivers) {
      payloads.clear();
      loaded.log.value().append_payloads(receiver, payloads);
      writer.write_sized(payloads);
    }
  }
  return message;
}

LoadedBlocks BlockStore::build_blocks_alone(std::span<const BlockId> blocks, std::vector<ShardData> shards,
                                            std::span<const Bytes> messages,
                                            const std::atomic<bool>& is_cancelled) const {
  SubsetTransport sole_builder;
  return rebuild_blocks(sole_builder, blocks, std::vector<PartitionId>(blocks.size()), std::move(shards),
                        messages, is_cancelled);
}

LoadedBlocks BlockStore::rebuild_blocks(Transport& builders, std::span<const BlockId> missing_blocks,
                                        std::vector<PartitionId> block_builders,
                                        std::vector<ShardData> shards, std::span<const Bytes> messages,
                                        const std::atomic<bool>& is_cancelled) const {
  BlockRouter router(builders, std::move(block_builders), plan_setup_route(builders));
  check_invariant(shards.size() == router.get_blocks().size(), "each missing block has its shards");
  const uint32_t block_count = get_block_count();
  const ReceivedLogs logs = parse_logs(messages, shards.size(), block_count);
  for (BlockId block = 0; block < block_count; ++block) {
    if (!logs.has_sender[block] && !std::ranges::binary_search(missing_blocks, block)) {
      throw_error(ErrorCode::kUnavailable, "no worker has sent the set-up log of block {}", block);
    }
  }
  const SetupLog calls = SetupLog::parse_calls(logs.calls.empty() ? serialize_calls() : logs.calls);
  LoadedBlocks blocks;
  router.run_blocks([&](size_t index) {
    LoadedBlock& loaded = blocks[missing_blocks[router.get_blocks()[index]]];
    loaded.log = calls.repeat_setup(
        router.get_collective(index), missing_blocks, logs.payloads[index], is_cancelled,
        [&](BlockCollective& view) { build_block(std::move(shards[index]), view, loaded); });
  });
  return blocks;
}

Bytes BlockStore::serialize_calls() const {
  const std::lock_guard lock(mutex_);
  check_invariant(!blocks_.empty(), "a store without blocks receives the calls of the set-up");
  return blocks_.begin()->second.log.value().serialize_calls();
}

void BlockStore::build_block(ShardData shards, BlockCollective& collective, LoadedBlock& loaded) const {
  const auto& [spec, dataset, block_map, negative_candidates, pool] = inputs_.value();
  const std::vector<Split>& splits = (dataset.pair_count > 0 ? shards.pairs.targets : shards.targets).splits;
  loaded.row_count = splits.size();
  loaded.training_count = std::ranges::count(splits, Split::kTrain);
  Partition partition = build_partition(spec.config, dataset, block_map, std::move(shards), collective, pool,
                                        negative_candidates);
  const LocalGraph& graph = partition.graph;
  loaded.load = static_cast<uint64_t>(compute_partition_load({.node_count = graph.owned_count,
                                                              .edge_count = graph.edge_sources.size(),
                                                              .halo_row_count = graph.halo_count}));
  loaded.cut_edge_share = needs_cut_edge_share(spec.config) ? measure_cut_edge_share(graph, collective) : 0;
  loaded.block = std::make_unique<GraphBlock>(spec, std::move(partition), collective, pool);
}

void BlockStore::add_blocks(LoadedBlocks blocks) {
  const std::lock_guard lock(mutex_);
  blocks_.merge(blocks);
}

void BlockStore::remove_block(BlockId block) {
  const std::lock_guard lock(mutex_);
  blocks_.erase(block);
}

void BlockStore::remove_surplus_blocks(std::span<const BlockId> needed_blocks, size_t max_block_count) {
  size_t block_count = needed_blocks.size();
  const std::lock_guard lock(mutex_);
  std::erase_if(blocks_, [&](const auto& entry) {
    return std::ranges::count(needed_blocks, entry.first) == 0 && ++block_count > max_block_count;
  });
}

bool BlockStore::has_logs() const {
  return std::ranges::all_of(blocks_, [](const auto& entry) { return entry.second.log.has_value(); });
}

uint32_t BlockStore::get_log_signature() const {
  return !blocks_.empty() && has_logs() ? blocks_.begin()->second.log.value().compute_signature() : 0;
}

float BlockStore::compute_training_density(std::span<const BlockId> blocks) const {
  const DatasetInfo& dataset = inputs_.value().dataset;
  double row_count = 0;
  double training_count = 0;
  for (const BlockId block : blocks) {
    row_count += static_cast<double>(blocks_.at(block).row_count);
    training_count += static_cast<double>(blocks_.at(block).training_count);
  }
  const double even_count =
      row_count * static_cast<double>(dataset.train_count) /
      static_cast<double>(dataset.pair_count > 0 ? dataset.pair_count : dataset.node_count);
  return even_count > 0 ? static_cast<float>(training_count / even_count) : 1;
}

}  // namespace halograph
