// Read access to a prepared dataset.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/graph_schema.h"
#include "common/ids.h"
#include "common/large_vector.h"
#include "common/parallel.h"
#include "common/series.h"
#include "common/standardization.h"
#include "common/task.h"
#include "dataset/feature_names.h"
#include "dataset/preparation.h"

namespace halograph {

struct DatasetInfo {
  // Identifies the contents: it covers the checksum of every block of every file.
  std::string checksum;
  uint64_t node_count = 0;
  uint64_t edge_count = 0;
  uint32_t feature_count = 0;
  // If not 0, the targets belong to this many node pairs, which `task` and the counts below then describe.
  uint64_t pair_count = 0;
  // The pairs' own features: 0 or edge_feature_count, with the columns of the edge features.
  uint32_t pair_feature_count = 0;
  // The task is then kMultilabel with one output: 1 for a link, and 0 for a negative pair.
  bool is_link_prediction = false;
  // Whether the training split of link prediction has negative pairs.
  bool has_training_negatives = false;
  // If present, the task is kRegression with one output per channel. The count of a split is that of the
  // sensors, or 0 if its period is empty. feature_count may then be 0.
  std::optional<SeriesInfo> series;
  Task task = Task::kMulticlass;
  // Classes, labels or regression targets per node.
  uint32_t output_count = 0;
  uint64_t train_count = 0;
  uint64_t validation_count = 0;
  uint64_t test_count = 0;
  bool has_edge_weights = false;
  bool has_negative_edge_weights = false;
  bool has_sample_weights = false;
  uint32_t edge_feature_count = 0;
  bool is_symmetric = false;
  // Whether the input had its own node IDs, which NodeIdReader returns.
  bool has_node_ids = false;
  // The user's name of each output; empty where the input had none.
  std::vector<std::string> label_names;
  // Not covered by `checksum`, because the names change no number.
  FeatureNameHashes feature_name_hashes;
  FeatureNameHashes edge_feature_name_hashes;
  // What a job applies by default. The dataset stores features and targets in the user's units.
  Standardization standardization;
  // Present if prepare drew the split from the node IDs. Not covered by `checksum`, which covers the split.
  std::optional<uint64_t> split_seed;
  // Not covered by `checksum`.
  Preparation preparation;
  // In a typed graph, feature_count is the sum over the node types, and may be 0.
  GraphSchema schema;
  // Shard s holds the GlobalNodeIds in [shard_offsets[s], shard_offsets[s + 1]).
  std::vector<GlobalNodeId> shard_offsets;
};

// Whether each edge is known to have a reverse, possibly with other values.
inline bool has_reverse_edges(const DatasetInfo& info) {
  return info.is_symmetric || info.preparation.has_unequal_reverse_edges;
}

// Assigns every shard to a partition. A partition may be empty.
struct PartitionMap {
  uint32_t partition_count = 0;
  std::vector<PartitionId> shard_partitions;
  // Both are empty if each partition is the block of its own number. See partition/block_map.h.
  std::vector<BlockId> shard_blocks = {};
  std::vector<PartitionId> block_partitions = {};

  bool operator==(const PartitionMap&) const = default;
};

// The nodes of some shards with their in-edges. Nodes are in ascending GlobalNodeId order.
struct ShardData {
  std::vector<ShardId> shards;
  LargeVector<InputNodeId> input_node_ids;  // [node_count]
  LargeVector<EdgeIndex> edge_offsets;      // [node_count + 1]
  LargeVector<GlobalNodeId> edge_sources;   // [edge_count], ascending within a node
  LargeVector<float> edge_weights;          // [edge_count], or empty
  LargeVector<float> edge_features;         // [edge_count, edge_feature_count]
  LargeVector<float> features;              // [node_count, feature_count]
  // In a dataset with pairs or a series, only `splits` is filled, with kNone.
  NodeTargets targets;
  // The pairs whose destination is in `shards`, in ascending order of destination, source and InputPairId.
  PairData pairs;
  // For a dataset with a series, the caller of read_shards adds a result of Dataset::open_series.
  std::shared_ptr<SeriesReader> series;
  // Only in a typed graph, whose `features` are empty. The edges of one source ascend by relation.
  LargeVector<RelationId> edge_relations;         // [edge_count]
  std::vector<LargeVector<float>> type_features;  // by node type: [its nodes, its feature_count]
};

// Thread-safe. Every method verifies the checksums of what it reads and throws kCorruption on a mismatch,
// so a dataset that changes after open_dataset is refused.
class Dataset {
 public:
  virtual ~Dataset() = default;

  virtual const DatasetInfo& get_info() const = 0;

  // When this copy's manifest was written, in seconds since the Unix epoch; 0 for a URL.
  virtual double read_modification_time() const { return 0; }

  // Reads only `shards`, which are in ascending order.
  virtual ShardData read_shards(std::span<const ShardId> shards, ThreadPool& pool) const = 0;

  // Like read_shards, but may leave input_node_ids, features, targets and pairs empty.
  virtual ShardData read_shard_edges(std::span<const ShardId> shards, ThreadPool& pool) const {
    return read_shards(shards, pool);
  }

  // Like read_shards, but may leave the edges and features empty.
  virtual ShardData read_shard_targets(std::span<const ShardId> shards, ThreadPool& pool) const {
    return read_shards(shards, pool);
  }

  // Reads the same ranges as read_shards into the page cache or the cache directory, and keeps nothing.
  virtual void prefetch_shards(std::span<const ShardId> /*shards*/, ThreadPool& /*pool*/) const {}

  // Returns null for a dataset without a series. The dataset must outlive the reader, whose calls block.
  virtual std::unique_ptr<SeriesReader> open_series(std::span<const ShardId> /*shards*/) const { return {}; }

  virtual uint64_t count_shard_pairs(ShardId /*shard*/) const { return 0; }

  // Throws kNotFound or kCorruption if a local file that read_shards needs is absent or truncated.
  virtual void verify_file_sizes() const {}

  virtual bool has_auxiliary_file(const std::string& /*name*/) const { return false; }

  // Returns the contents of an auxiliary file of the dataset, such as the shard graph.
  virtual std::string read_auxiliary_file(const std::string& name) const = 0;

  // Returns one block of an auxiliary file, at most a few MiB, or an empty string after the last block.
  virtual std::string read_auxiliary_block(const std::string& name, uint64_t block_index) const = 0;
};

struct DatasetOptions {
  // Where blocks downloaded over HTTP(S) are kept. Empty disables the cache.
  std::filesystem::path cache_directory;
  // If not empty, open_dataset throws kConflict unless DatasetInfo::checksum equals it.
  std::string expected_checksum;
  // If not null, it counts the blocks that have been read, and must outlive the dataset.
  std::atomic<uint64_t>* read_block_count = nullptr;
  // If not empty, reading a local file that is below none of these throws kPermissionDenied.
  std::vector<std::string> roots;
  // If not null, it must outlive the dataset. Once it is true, a read throws kAborted at its next block.
  const std::atomic<bool>* is_cancelled = nullptr;
  // For one HTTP request, also if it makes progress.
  std::chrono::nanoseconds request_timeout = std::chrono::hours(24);
};

// `location` is a directory or an http:// or https:// URL.
std::unique_ptr<Dataset> open_dataset(const std::string& location, const DatasetOptions& options = {});

// The shard that holds `node`.
ShardId find_shard(const DatasetInfo& dataset, GlobalNodeId node);

// The shards of `partition`, in ascending order.
std::vector<ShardId> get_partition_shards(const PartitionMap& map, PartitionId partition);

}  // namespace halograph
