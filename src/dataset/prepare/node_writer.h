// Writes nodes.bin and feature files from input in the user's node order.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "dataset/external/workspace.h"
#include "dataset/format.h"
#include "dataset/input/feature_input.h"
#include "dataset/prepare/target_input.h"

namespace halograph {

// Each file reports two units of progress per node. A feature that is not finite is kInvalidArgument.
class NodeWriter {
 public:
  // `global_ids` has the node of each input row. All arguments must outlive the writer.
  NodeWriter(const std::filesystem::path& directory, const std::vector<GlobalNodeId>& shard_offsets,
             std::span<const GlobalNodeId> global_ids, Workspace& workspace)
      : directory_(directory),
        shard_offsets_(shard_offsets),
        global_ids_(global_ids),
        workspace_(workspace) {}

  // Writes nodes.bin, with `features` unless that is null, and fills the node members of `shard_table`.
  // `targets` describe the input rows from `first_target_row` on, and all other nodes are unlabeled.
  void write_node_file(const TargetInput& targets, const FeatureInput* features,
                       std::span<ShardEntry> shard_table, InputNodeId first_target_row = 0) const;

  // Writes the next file of manifest.feature_files.
  void add_feature_file(const FeatureInput& features, DatasetManifest& manifest) const;

  // Writes the row file of a node type of manifest.info.schema.
  void write_type_features(const FeatureInput& features, NodeTypeId type, DatasetManifest& manifest) const;

  // Of `targets`, as in write_node_file.
  void write_sample_weights(const TargetInput& targets, DatasetManifest& manifest,
                            InputNodeId first_target_row = 0) const;

 private:
  // Returns the record of an input row, for the caller to fill before the next call.
  using AddRecord = std::function<uint32_t*(uint64_t row)>;
  using AddRecords = std::function<void(uint64_t first_row, uint64_t row_count, const AddRecord& add_record)>;

  std::vector<uint64_t> write_features(const std::string& file_name, const FeatureInput& features) const;
  // Writes the auxiliary file of a row file with a row for each node.
  void write_row_blocks(const std::string& file_name, std::span<const uint64_t> hashes,
                        DatasetManifest& manifest) const;

  // Returns the hash of each shard's block.
  std::vector<uint64_t> write_records(const std::string& file_name, uint64_t word_count,
                                      const AddRecords& add_records) const;

  const std::filesystem::path& directory_;
  const std::vector<GlobalNodeId>& shard_offsets_;
  std::span<const GlobalNodeId> global_ids_;
  Workspace& workspace_;
};

// Appends `file` to manifest.feature_files, and writes the hashes of its blocks to `directory`.
void register_feature_file(const FeatureFile& file, ByteView block_hashes,
                           const std::filesystem::path& directory, DatasetManifest& manifest);

}  // namespace halograph
