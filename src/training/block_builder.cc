#include "training/block_builder.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace halograph {

Bytes encode_setup_payloads(const BlockStore& store, std::span<const BlockId> senders,
                            std::span<const BlockId> receivers) {
  Bytes message;
  Bytes payloads;
  for (const BlockId receiver : receivers) {
    for (const BlockId sender : senders) {
      payloads.clear();
      store.get_blocks().at(sender).log.value().append_payloads(receiver, payloads);
      ByteWriter(message).write_sized(payloads);
    }
  }
  return message;
}

BlockBuilder::BlockBuilder(const BlockSource& source, const BlockStore& store, std::vector<BlockId> blocks,
                           std::vector<Bytes> messages, std::vector<PartitionId> block_partitions)
    : blocks_(std::move(blocks)),
      messages_(std::move(messages)),
      block_partitions_(std::move(block_partitions)) {
  const auto report_failure = [this](const std::exception& error) {
    if (!is_cancelled_) {
      spdlog::warn("cannot take over blocks {}: {}", fmt::join(blocks_, ", "), error.what());
    }
    built_blocks_.clear();
    state_ = State::kFailed;
  };
  try {
    thread_ = source.runtime.start_thread("blocks", [this, &source, &store, report_failure] {
      try {
        build_blocks(source, store);
        state_ = State::kFinished;
      } catch (const std::exception& error) {
        report_failure(error);
      }
    });
  } catch (const std::exception& error) {
    report_failure(error);
  }
}

void BlockBuilder::build_blocks(const BlockSource& source, const BlockStore& store) {
  const std::vector<Bytes> messages = std::move(messages_);
  std::vector<ShardData> shards = source.read_blocks(blocks_, is_cancelled_);
  std::vector<ByteReader> readers;
  readers.reserve(messages.size());
  for (const Bytes& message : messages) {
    readers.emplace_back(message, "message of set-up logs");
  }
  for (size_t index = 0; index < blocks_.size(); ++index) {
    std::vector<ByteView> payloads;
    payloads.reserve(block_partitions_.size());
    for (const PartitionId partition : block_partitions_) {
      payloads.push_back(readers[partition].read_sized());
    }
    built_blocks_[blocks_[index]] =
        store.build_block_alone(blocks_[index], std::move(shards.at(index)), payloads, is_cancelled_);
    if (!is_cancelled_) {
      built_blocks_[blocks_[index]].block->warm_up_training();
    }
  }
}

}  // namespace halograph
