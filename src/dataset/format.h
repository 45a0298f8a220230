// The files of a prepared dataset. docs/dataset-format.md specifies them.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "dataset/dataset.h"

namespace halograph {

constexpr int kDatasetFormatVersion = 1;

constexpr const char* kManifestFileName = "dataset.json";
constexpr const char* kEdgesFileName = "edges.bin";
constexpr const char* kNodesFileName = "nodes.bin";
// Auxiliary files.
constexpr const char* kShardTableFileName = "shards.bin";
constexpr const char* kShardGraphFileName = "shard_graph.bin";
constexpr const char* kStoredMapsFileName = "partition_maps.bin";
constexpr const char* kNodeIdsFileName = "node_ids.txt";

constexpr uint32_t kMaxNodeCount = 0x7fffffff;
constexpr uint32_t kMaxFeatureCount = 1 << 20;
constexpr uint32_t kMaxOutputCount = 1 << 16;
constexpr uint32_t kMaxRegionCount = 4096;
constexpr uint64_t kMaxManifestBytes = uint64_t{64} << 20;
constexpr uint64_t kAuxiliaryBlockBytes = uint64_t{1} << 20;

// One row of the shard table. The hashes are XXH3-64 of the shard's blocks in edges.bin and nodes.bin.
struct ShardEntry {
  uint64_t node_count = 0;
  uint64_t edge_count = 0;
  uint64_t edge_block_hash = 0;
  uint64_t node_block_hash = 0;
};

struct AuxiliaryFile {
  uint64_t byte_count = 0;
  // XXH3-64 of each kAuxiliaryBlockBytes bytes.
  std::vector<uint64_t> block_hashes;
};

struct DatasetManifest {
  // Without shard_offsets, which follow from the shard table.
  DatasetInfo info;
  std::map<std::string, AuxiliaryFile> auxiliary_files;
};

// Computes the checksum; `manifest.info.checksum` is ignored.
Bytes format_dataset_manifest(const DatasetManifest& manifest);

// Throws kCorruption, naming `location`, unless the checksum and all limits hold, and kInvalidArgument for
// another format version.
DatasetManifest parse_dataset_manifest(ByteView text, const std::string& location);

// Adds those of feature_name_hashes, standardization and split_seed that `info` has to `object`.
void write_optional_dataset_keys(const DatasetInfo& info, nlohmann::json& object);

// The inverse, for an `info` that already has its task and counts.
void read_optional_dataset_keys(const nlohmann::json& object, DatasetInfo& info);

// Reads and validates the shard table against `info`.
std::vector<ShardEntry> read_shard_table(const Dataset& dataset);

// The number of regression targets.
inline uint32_t count_targets(const DatasetInfo& info) {
  return info.task == Task::kRegression ? info.output_count : 0;
}

// The 32-bit words of one node's target: its class, or one value per output.
inline uint64_t get_target_word_count(const DatasetInfo& info) {
  return info.task == Task::kMulticlass ? 1 : info.output_count;
}

// The 32-bit words of one node in nodes.bin: its input row, split, target and features.
inline uint64_t get_node_word_count(const DatasetInfo& info) {
  return 2 + get_target_word_count(info) + info.feature_count;
}

}  // namespace halograph
