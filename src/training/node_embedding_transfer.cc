// A node's ID determines a round and a directory block. That block receives both the node's row and the
// request for it, so no block needs to know the owner of any node.
#include "training/node_embedding_transfer.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

namespace halograph {
namespace {

constexpr std::string_view kMessageSubject = "a message of node embeddings";

class EmbeddingTransfer {
 public:
  EmbeddingTransfer(NodeEmbeddingShape shape, std::span<const NodeEmbeddingTable> offered,
                    NodeEmbeddingTable& requested, BlockCollective& collective)
      : shape_(shape),
        offered_(offered),
        requested_(requested),
        collective_(collective),
        block_count_(collective.get_block_count()) {}

  void run_rounds(uint64_t round_byte_count) {
    const double request_count = agree_on_arrays();
    round_count_ = static_cast<uint32_t>(std::ceil(request_count * static_cast<double>(get_row_bytes()) /
                                                   static_cast<double>(round_byte_count * block_count_)));
    for (const size_t index : array_indices_) {
      requested_.arrays[index].resize(requested_.nodes.size() * shape_.width);
    }
    for (uint32_t round = 0; round < round_count_; ++round) {
      std::vector<Bytes> replies =
          answer_requests(collective_.exchange_with_all(encode_messages(round), TrafficClass::kSetup));
      store_replies(round, collective_.exchange_with_all(std::move(replies), TrafficClass::kSetup));
    }
  }

 private:
  size_t get_array_bytes() const { return sizeof(float) * shape_.width; }
  size_t get_row_bytes() const { return array_indices_.size() * get_array_bytes(); }
  BlockId get_directory(InputNodeId node) const { return node % block_count_; }
  uint32_t get_round(InputNodeId node) const { return node / block_count_ % round_count_; }
  size_t get_slot(uint64_t node) const { return node / block_count_ / round_count_; }

  // Returns the number of nodes that all blocks request.
  double agree_on_arrays() {
    // The rows that have each array, then the requested rows.
    std::array<double, kNodeEmbeddingArrayCount + 1> row_counts = {};
    for (const NodeEmbeddingTable& table : offered_) {
      for (size_t index = 0; index < table.arrays.size(); ++index) {
        row_counts[index] += table.arrays[index].empty() ? 0 : static_cast<double>(table.nodes.size());
      }
    }
    row_counts.back() = static_cast<double>(requested_.nodes.size());
    collective_.sum_over_blocks(row_counts, TrafficClass::kSetup);
    for (size_t index = 0; index < kNodeEmbeddingArrayCount; ++index) {
      if (row_counts[index] == 0 && index != kTrainedEmbeddings) {
        continue;
      }
      if (row_counts[index] != row_counts.back()) {
        throw_error(ErrorCode::kCorruption,
                    "the pieces of node embeddings have {} rows of array {}, expected {}", row_counts[index],
                    index, row_counts.back());
      }
      array_indices_.push_back(index);
    }
    return row_counts.back();
  }

  // A message has the requested nodes, and then each offered node with its row.
  std::vector<Bytes> encode_messages(uint32_t round) const {
    std::vector<std::vector<InputNodeId>> requests(block_count_);
    for (const InputNodeId node : requested_.nodes) {
      if (get_round(node) == round) {
        requests[get_directory(node)].push_back(node);
      }
    }
    std::vector<Bytes> messages(block_count_);
    for (BlockId block = 0; block < block_count_; ++block) {
      ByteWriter(messages[block]).write_sized(requests[block]);
    }
    for (const NodeEmbeddingTable& table : offered_) {
      for (size_t row = 0; row < table.nodes.size(); ++row) {
        if (const InputNodeId node = table.nodes[row]; get_round(node) == round) {
          ByteWriter writer(messages[get_directory(node)]);
          writer.write_value(node);
          for (const size_t index : array_indices_) {
            writer.write_bytes(
                view_bytes(std::span(table.arrays[index]).subspan(row * shape_.width, shape_.width)));
          }
        }
      }
    }
    return messages;
  }

  std::vector<Bytes> answer_requests(const std::vector<Bytes>& messages) const {
    std::vector<const char*> rows(get_slot(shape_.node_count) + 1);
    std::vector<std::vector<InputNodeId>> requests;
    for (const Bytes& message : messages) {
      ByteReader reader(message, kMessageSubject);
      requests.push_back(reader.read_sized_vector<InputNodeId>());
      while (reader.get_remaining_size() > 0) {
        const auto node = reader.read_value<InputNodeId>();
        if (node >= shape_.node_count ||
            std::exchange(rows[get_slot(node)], reader.read_bytes(get_row_bytes()).data()) != nullptr) {
          throw_error(ErrorCode::kCorruption,
                      "the pieces of node embeddings have node {} twice, or beyond node_count={}", node,
                      shape_.node_count);
        }
      }
    }
    std::vector<Bytes> replies(block_count_);
    for (BlockId block = 0; block < block_count_; ++block) {
      replies[block].reserve(requests[block].size() * get_row_bytes());
      for (const InputNodeId node : requests[block]) {
        const char* row = rows.at(get_slot(node));
        if (row == nullptr) {
          throw_error(ErrorCode::kCorruption, "the pieces of node embeddings lack node {}", node);
        }
        replies[block].append(row, get_row_bytes());
      }
    }
    return replies;
  }

  void store_replies(uint32_t round, const std::vector<Bytes>& replies) {
    std::vector<ByteReader> readers;
    readers.reserve(replies.size());
    for (const Bytes& reply : replies) {
      readers.emplace_back(reply, kMessageSubject);
    }
    for (size_t row = 0; row < requested_.nodes.size(); ++row) {
      if (const InputNodeId node = requested_.nodes[row]; get_round(node) == round) {
        for (const size_t index : array_indices_) {
          std::memcpy(&requested_.arrays[index][row * shape_.width],
                      readers[get_directory(node)].read_bytes(get_array_bytes()).data(), get_array_bytes());
        }
      }
    }
  }

  NodeEmbeddingShape shape_;
  std::span<const NodeEmbeddingTable> offered_;
  NodeEmbeddingTable& requested_;
  BlockCollective& collective_;
  uint32_t block_count_;
  uint32_t round_count_ = 0;
  std::vector<size_t> array_indices_;  // of the present arrays
};

}  // namespace

void transfer_node_embeddings(NodeEmbeddingShape shape, std::span<const NodeEmbeddingTable> offered,
                              NodeEmbeddingTable& requested, BlockCollective& collective,
                              uint64_t round_byte_count) {
  EmbeddingTransfer(shape, offered, requested, collective).run_rounds(round_byte_count);
}

}  // namespace halograph
