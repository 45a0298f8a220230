#include "training/node_embedding_transfer.h"

#include <gtest/gtest.h>

#include <random>

#include "collective/block_router.h"
#include "net/memory_transport.h"

namespace halograph {
namespace {

constexpr uint32_t kWidth = 3;

NodeEmbeddingTable make_table(std::vector<InputNodeId> nodes, uint32_t array_flags) {
  NodeEmbeddingTable table = {.nodes = std::move(nodes)};
  for (uint32_t array = 0; array < kNodeEmbeddingArrayCount; ++array) {
    for (size_t index = 0; (array_flags >> array & 1U) != 0 && index < table.nodes.size() * kWidth; ++index) {
      table.arrays[array].push_back(
          static_cast<float>(100 * table.nodes[index / kWidth] + 10 * array + index % kWidth));
    }
  }
  return table;
}

// Some parts may be empty.
std::vector<std::vector<InputNodeId>> divide_nodes(uint32_t node_count, size_t part_count,
                                                   std::mt19937& random) {
  std::vector<std::vector<InputNodeId>> parts(part_count);
  for (InputNodeId node = 0; node < node_count; ++node) {
    parts[random() % part_count].push_back(node);
  }
  std::ranges::for_each(parts, [&](auto& part) { std::ranges::shuffle(part, random); });
  return parts;
}

TEST(NodeEmbeddingTransferTest, EachBlockGetsItsRowsFromAnyPieces) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    std::mt19937 random(seed);
    const uint32_t node_count = 1 + random() % 200;
    const uint32_t partition_count = 1 + random() % 3;
    std::vector<PartitionId> placement(partition_count + random() % 4);
    for (BlockId block = 0; block < placement.size(); ++block) {
      placement[block] = block % partition_count;
    }
    const uint32_t array_flags = 1 | random() % (1U << kNodeEmbeddingArrayCount);
    std::vector<std::vector<NodeEmbeddingTable>> offers(placement.size());
    for (const auto& nodes : divide_nodes(node_count, 1 + random() % 9, random)) {
      offers[random() % offers.size()].push_back(
          decode_node_embeddings(encode_node_embeddings(make_table(nodes, array_flags), kWidth), kWidth));
    }
    const auto owned_nodes = divide_nodes(node_count, placement.size(), random);
    const uint64_t round_byte_count = 100 + random() % 2000;

    run_partitions_in_memory(partition_count, [&](Transport& transport) {
      BlockRouter router(transport, placement);
      router.run_blocks([&](size_t index) {
        BlockCollective& collective = router.get_collective(index);
        const BlockId block = collective.get_block();
        NodeEmbeddingTable table = {.nodes = owned_nodes[block]};
        transfer_node_embeddings({node_count, kWidth}, offers[block], table, collective, round_byte_count);
        EXPECT_EQ(table.arrays, make_table(owned_nodes[block], array_flags).arrays) << "seed " << seed;
      });
    });
  }
}

TEST(NodeEmbeddingTransferTest, RefusesPiecesWithoutEachNodeOnce) {
  const std::vector<std::vector<NodeEmbeddingTable>> invalid_offers = {
      {},
      {make_table({0}, 1)},
      {make_table({0, 0}, 1)},
      {make_table({0, 2}, 1)},
      {make_table({0}, 1), make_table({1}, 3)}};
  run_partitions_in_memory(1, [&](Transport& transport) {
    BlockRouter router(transport);
    for (const std::vector<NodeEmbeddingTable>& offered : invalid_offers) {
      NodeEmbeddingTable table = {.nodes = {0, 1}};
      EXPECT_THROW(transfer_node_embeddings({2, kWidth}, offered, table, router.get_collective()), Error);
    }
  });
}

TEST(NodeEmbeddingTransferTest, RefusesTruncatedPieceAndAnotherWidth) {
  const Bytes payload = encode_node_embeddings(make_table({4, 1}, 7), kWidth);

  EXPECT_THROW(decode_node_embeddings(payload, kWidth + 1), Error);
  for (size_t size = 0; size < payload.size(); ++size) {
    EXPECT_THROW(decode_node_embeddings(ByteView(payload).substr(0, size), kWidth), Error);
  }
}

}  // namespace
}  // namespace halograph
