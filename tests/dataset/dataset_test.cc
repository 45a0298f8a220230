#include "dataset/dataset.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <random>

#include "common/checksum.h"
#include "dataset/format.h"
#include "dataset/partition/partition_statistics.h"
#include "tests/dataset/prepared_graph.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

constexpr uint32_t kSmallGridSide = 6;

class DatasetTest : public testing::Test {
 protected:
  Bytes read_dataset_file(const std::string& name) const { return read_file(graph_.get_path() / name); }

  void write_dataset_file(const std::string& name, ByteView bytes) const {
    const File file(graph_.get_path() / name, O_WRONLY);
    file.write_at(0, bytes);
    std::filesystem::resize_file(file.get_path(), bytes.size());
  }

  // Reads every byte of the dataset, as a job does.
  void read_whole_dataset() {
    const auto dataset = open_dataset(graph_.get_path());
    const PartitionMap map = compute_partition_map(*dataset, 3);
    estimate_partition_sizes(*dataset, map);
    measure_partitions(*dataset, map, pool_);
    for (PartitionId partition = 0; partition < map.partition_count; ++partition) {
      dataset->read_shards(get_partition_shards(map, partition), pool_);
    }
  }

  // Makes the checksums agree with the files, as a faulty writer's would.
  void recompute_checksums(std::vector<ShardEntry> table, DatasetManifest manifest) const {
    const Bytes edge_bytes = read_dataset_file(kEdgesFileName);
    const Bytes node_bytes = read_dataset_file(kNodesFileName);
    ByteReader edges(edge_bytes, "edges");
    ByteReader nodes(node_bytes, "nodes");
    for (ShardEntry& entry : table) {
      entry.edge_block_hash = compute_hash(edges.read_bytes(4 * (entry.node_count + entry.edge_count)));
      entry.node_block_hash = compute_hash(nodes.read_bytes(
          4 * entry.node_count * (2 + get_target_word_count(manifest.info) + manifest.info.feature_count)));
    }
    Bytes table_bytes;
    ByteWriter(table_bytes).write_sized(table);
    write_dataset_file(kShardTableFileName, table_bytes);
    for (auto& [name, file] : manifest.auxiliary_files) {
      file.block_hashes = {compute_hash(read_dataset_file(name))};
    }
    write_dataset_file(kManifestFileName, format_dataset_manifest(manifest));
  }

  PreparedGraph graph_{kSmallGridSide * kSmallGridSide, make_grid_endpoints(kSmallGridSide)};
  ThreadPool pool_{2};
};

TEST_F(DatasetTest, ReadsAnySubsetOfShards) {
  const auto dataset = open_dataset(graph_.get_path());
  std::vector<ShardId> all_shards(kSmallGridSide * kSmallGridSide);
  std::iota(all_shards.begin(), all_shards.end(), 0);
  const auto input_ids = dataset->read_shards(all_shards, pool_).input_node_ids;

  const ShardData data = dataset->read_shards(std::vector<ShardId>{0, 1, 2, 9, 20, 21, 35}, pool_);
  ASSERT_EQ(data.input_node_ids.size(), 7);
  const std::vector<uint32_t> endpoints = make_grid_endpoints(kSmallGridSide);
  for (size_t row = 0; row < data.shards.size(); ++row) {
    const InputNodeId node = input_ids[data.shards[row]];
    EXPECT_EQ(data.features[row], node);
    EXPECT_EQ(data.targets.classes[row], node % 2);
    std::vector<GlobalNodeId> expected_sources;
    for (size_t index = 0; index < endpoints.size(); index += 2) {
      if (endpoints[index + 1] == node) {
        expected_sources.push_back(std::ranges::find(input_ids, endpoints[index]) - input_ids.begin());
      }
    }
    std::ranges::sort(expected_sources);
    EXPECT_EQ(std::vector(data.edge_sources.begin() + data.edge_offsets[row],
                          data.edge_sources.begin() + data.edge_offsets[row + 1]),
              expected_sources);
  }
  EXPECT_THAT(dataset->read_shards({}, pool_).edge_offsets, testing::ElementsAre(0));
}

TEST_F(DatasetTest, RefusesADatasetThatChanged) {
  const auto dataset = open_dataset(graph_.get_path());
  const PreparedGraph other_graph(kSmallGridSide * kSmallGridSide + 1,
                                  make_grid_endpoints(kSmallGridSide - 1));
  std::filesystem::remove_all(graph_.get_path());
  EXPECT_THAT([&] { open_dataset(graph_.get_path()); }, throws_error(ErrorCode::kNotFound, "not a dataset"));
  std::filesystem::rename(other_graph.get_path(), graph_.get_path());

  EXPECT_THAT([&] { dataset->read_shards(std::vector<ShardId>{0, 1, 2, 3}, pool_); },
              throws_error(ErrorCode::kCorruption, "has changed"));
  EXPECT_THAT([&] { open_dataset(graph_.get_path(), {.expected_checksum = dataset->get_info().checksum}); },
              throws_error(ErrorCode::kConflict, "has changed"));
}

TEST_F(DatasetTest, RefusesAnotherFormatVersion) {
  write_dataset_file(kManifestFileName, R"({"format_version": 99})");
  EXPECT_THAT([&] { open_dataset(graph_.get_path()); },
              throws_error(ErrorCode::kInvalidArgument, "format_version=99"));
}

TEST_F(DatasetTest, DetectsEveryFlippedBitAndTruncation) {
  std::mt19937 random(1);
  for (const char* name :
       {kManifestFileName, kEdgesFileName, kNodesFileName, kShardTableFileName, kShardGraphFileName}) {
    const Bytes original = read_dataset_file(name);
    for (int trial = 0; trial < 200; ++trial) {
      Bytes damaged = original;
      // The manifest's last byte is a line end, which it does not need.
      const size_t offset = random() % (original.size() - 1);
      if (trial % 10 == 0) {
        damaged.resize(offset);
      } else {
        damaged[offset] ^= static_cast<char>(1 << random() % 8);
      }
      write_dataset_file(name, damaged);
      EXPECT_THROW(read_whole_dataset(), Error) << name << " at offset " << offset;
    }
    write_dataset_file(name, original);
    read_whole_dataset();
  }
}

TEST_F(DatasetTest, ChecksValuesThatHaveValidChecksums) {
  const std::vector<ShardEntry> table = read_shard_table(*open_dataset(graph_.get_path()));
  const DatasetManifest manifest = parse_dataset_manifest(read_dataset_file(kManifestFileName), "dataset");
  std::mt19937 random(2);
  for (const char* name : {kEdgesFileName, kNodesFileName, kShardGraphFileName}) {
    const Bytes original = read_dataset_file(name);
    int refusal_count = 0;
    for (int trial = 0; trial < 400; ++trial) {
      Bytes damaged = original;
      damaged[random() % damaged.size()] = static_cast<char>(random());
      write_dataset_file(name, damaged);
      recompute_checksums(table, manifest);
      try {
        read_whole_dataset();
      } catch (const Error& error) {
        EXPECT_EQ(error.get_code(), ErrorCode::kCorruption) << error.what();
        ++refusal_count;
      }
    }
    EXPECT_GT(refusal_count, 150) << name;
    write_dataset_file(name, original);
    recompute_checksums(table, manifest);
    read_whole_dataset();
  }
}

}  // namespace
}  // namespace halograph
