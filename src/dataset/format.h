// The files of a prepared dataset. docs/reference/dataset-format.md specifies them.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "dataset/dataset.h"
#include "dataset/series_format.h"

namespace halograph {

constexpr const char* kManifestFileName = "dataset.json";
constexpr const char* kEdgesFileName = "edges.bin";
constexpr const char* kNodesFileName = "nodes.bin";
// Auxiliary files.
constexpr const char* kShardTableFileName = "shards.bin";
constexpr const char* kShardGraphFileName = "shard_graph.bin";
constexpr const char* kStoredMapsFileName = "partition_maps.bin";
constexpr const char* kNodeIdsFileName = "node_ids.txt";
constexpr const char* kPairNodesFileName = "pair_nodes.bin";
constexpr const char* kTypedCandidatesFileName = "negative_candidates.bin";

// A file with one block of equally long rows per shard, and the auxiliary file with each block's RowBlock.
struct RowFileNames {
  const char* rows;
  const char* blocks;
};

struct RowBlock {
  uint64_t row_count = 0;
  uint64_t hash = 0;  // XXH3-64
};

constexpr RowFileNames kPairFile = {"pairs.bin", "pair_blocks.bin"};
constexpr RowFileNames kPairFeatureFile = {"pair_features.bin", "pair_feature_blocks.bin"};
constexpr RowFileNames kSampleWeightFile = {"sample_weights.bin", "sample_weight_blocks.bin"};
constexpr RowFileNames kSensorFile = {"sensors.bin", "sensor_blocks.bin"};  // A row is a Sensor.

// The start of a row of pairs.bin. The pair's target follows.
struct PairHeader {
  GlobalNodeId source;
  GlobalNodeId destination;
  InputPairId input_pair_id : 56;
  uint64_t split : 8;
};

constexpr uint64_t kPairHeaderWordCount = sizeof(PairHeader) / sizeof(uint32_t);

constexpr uint32_t kMaxNodeCount = 0x7fffffff;
constexpr uint64_t kMaxEdgeCount = uint64_t{1} << 48;
constexpr uint32_t kMaxFeatureCount = 1 << 20;
constexpr uint32_t kMaxEdgeFeatureCount = 256;
constexpr uint32_t kMaxFeatureFileCount = 256;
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

// Consecutive feature columns in a file of their own, which several datasets can share. Each node's record
// has `skipped_word_count` unused words and then the features, so another dataset's nodes.bin can serve as
// one.
struct FeatureFile {
  uint32_t skipped_word_count = 0;
  uint32_t feature_count = 0;
};

// The name of DatasetManifest::feature_files[index], and that of the auxiliary file with its blocks' hashes.
std::string format_feature_file_name(size_t index);
std::string format_feature_hashes_name(size_t index);

// The name of the row file with the features of a node type, and that of its blocks.
std::string format_type_features_name(NodeTypeId type);
std::string format_type_feature_blocks_name(NodeTypeId type);

// Every file that a dataset may have, starting with the manifest.
std::vector<std::string> list_dataset_file_names();

std::vector<RowFileNames> list_row_files(const DatasetInfo& info);

struct DatasetManifest {
  // Without shard_offsets, which follow from the shard table.
  DatasetInfo info;
  std::map<std::string, AuxiliaryFile> auxiliary_files;
  // Their columns follow those of nodes.bin.
  std::vector<FeatureFile> feature_files;
  SeriesStorage series_storage;  // with info.series
};

// Computes the checksum; `manifest.info.checksum` is ignored.
Bytes format_dataset_manifest(const DatasetManifest& manifest);

// Throws kCorruption, naming `location`, unless the checksum and all limits hold, and kInvalidArgument for
// another format version.
DatasetManifest parse_dataset_manifest(ByteView text, const std::string& location);

// Adds the keys that docs/reference/dataset-format.md calls optional to `object`, if `info` has them.
void write_optional_dataset_keys(const DatasetInfo& info, nlohmann::json& object);

// The inverse, for an `info` that already has its task and counts.
void read_optional_dataset_keys(const nlohmann::json& object, DatasetInfo& info);

// Reads and validates the shard table against `info`.
std::vector<ShardEntry> read_shard_table(const Dataset& dataset);

// The nodes that have a row in a job's results: those of the target type, or all without one.
inline NodeType select_result_nodes(const DatasetInfo& info) {
  return info.schema.is_typed() && info.pair_count == 0 && !info.series
             ? info.schema.node_types[info.schema.target_type]
             : NodeType{.node_count = static_cast<uint32_t>(info.node_count)};
}

// The number of sensors, of pairs or, in a dataset without either, of the nodes with results.
inline uint64_t count_predictions(const DatasetInfo& info) {
  return info.series           ? info.series->sensor_count
         : info.pair_count > 0 ? info.pair_count
                               : select_result_nodes(info).node_count;
}

// The number of regression targets.
inline uint32_t count_targets(const DatasetInfo& info) {
  return info.task == Task::kRegression ? info.output_count : 0;
}

// The 32-bit words of one node's or pair's target: its class, or one value per output.
inline uint64_t get_target_word_count(const DatasetInfo& info) {
  return info.task == Task::kMulticlass ? 1 : info.output_count;
}

// Describes nodes.bin. The words before a node's features are its input row, split and target.
FeatureFile describe_node_file(const DatasetManifest& manifest);

// The 32-bit words of one edge in edges.bin: its source, weight, features and relation.
inline uint64_t get_edge_word_count(const DatasetInfo& info) {
  return (info.has_edge_weights ? 2 : 1) + info.edge_feature_count + (info.schema.is_typed() ? 1 : 0);
}

}  // namespace halograph
