#include "dataset/prepare/node_writer.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "common/arithmetic.h"
#include "dataset/external/record_spool.h"
#include "dataset/prepare/auxiliary_file_writer.h"

namespace halograph {
namespace {

// Those of `row_count` input rows that `targets` describe, numbered as there.
RowRange select_target_rows(const TargetInput& targets, InputNodeId first_target_row, uint64_t first_row,
                            uint64_t row_count) {
  const auto convert_row = [&](uint64_t row) -> LocalRowId {
    return std::clamp<uint64_t>(row, first_target_row, first_target_row + targets.splits.size()) -
           first_target_row;
  };
  return {convert_row(first_row), convert_row(first_row + row_count)};
}

}  // namespace

std::vector<uint64_t> NodeWriter::write_records(const std::string& file_name, uint64_t word_count,
                                                const AddRecords& add_records) const {
  BlockLayout layout{shard_offsets_};
  for (ShardId shard = 0; shard + 1 < shard_offsets_.size(); ++shard) {
    layout.max_record_counts.push_back(shard_offsets_[shard + 1] - shard_offsets_[shard]);
  }
  RecordSpool spool(workspace_, std::move(layout), word_count);
  const uint64_t batch_size = std::max<uint64_t>(kInputBufferBytes / 4 / sizeof(uint32_t) / word_count, 1);
  const size_t batch_count = divide_rounding_up(global_ids_.size(), batch_size);
  workspace_.run_tasks(batch_count, workspace_.get_thread_count(), [&](size_t batch, int thread_index) {
    const uint64_t first_row = batch * batch_size;
    const uint64_t row_count = std::min(batch_size, global_ids_.size() - first_row);
    add_records(first_row, row_count,
                [&](uint64_t row) { return spool.add_record(thread_index, global_ids_[row]); });
    workspace_.get_progress().add_work(row_count);
  });

  std::vector<uint64_t> hashes(shard_offsets_.size() - 1);
  const auto encode_shard = [&](const BlockRecords& records, LargeVector<uint32_t>& output) {
    const std::span block(records.words + records.offsets.front() * word_count,
                          records.get_node_count() * word_count);
    hashes[records.block_index] = compute_hash(view_bytes(block));
    append_words(block, output);
  };
  spool.write_blocks(File(directory_ / file_name, O_WRONLY | O_CREAT | O_EXCL), encode_shard);
  return hashes;
}

void NodeWriter::write_node_file(const TargetInput& targets, const FeatureInput* features,
                                 std::span<ShardEntry> shard_table, InputNodeId first_target_row) const {
  const LabelInput& labels = targets.labels;
  const uint64_t target_word_count =
      get_target_word_count({.task = labels.get_task(), .output_count = labels.get_output_count()});
  check_invariant(features == nullptr || features->are_rows_nodes(),
                  "the features of nodes.bin are in the order of the labels");
  const uint64_t feature_count = features != nullptr ? features->get_column_count() : 0;
  const std::vector<uint32_t> unlabeled_words =
      LabelInput(/*row_count=*/1, labels.get_task(), labels.get_output_count()).read_target_words(0, 1);
  const auto add_records = [&](uint64_t first_row, uint64_t row_count, const AddRecord& add_record) {
    const std::vector<float> values =
        features != nullptr ? features->read_rows(first_row, row_count) : std::vector<float>();
    const RowRange target_rows = select_target_rows(targets, first_target_row, first_row, row_count);
    const std::vector<uint32_t> target_words =
        labels.read_target_words(target_rows.begin, target_rows.get_row_count());
    for (uint64_t row = 0; row < row_count; ++row) {
      uint32_t* record = add_record(first_row + row);
      *record++ = first_row + row;
      const uint64_t target_row = first_row + row - first_target_row;
      const bool has_target = target_row < targets.splits.size();
      *record++ = static_cast<uint32_t>(has_target ? targets.splits[target_row] : Split::kNone);
      record = std::copy_n(has_target ? &target_words[(target_row - target_rows.begin) * target_word_count]
                                      : unlabeled_words.data(),
                           target_word_count, record);
      if (features != nullptr) {
        std::memcpy(record, &values[row * feature_count], feature_count * sizeof(float));
      }
    }
  };
  const std::vector<uint64_t> hashes =
      write_records(kNodesFileName, 2 + target_word_count + feature_count, add_records);
  for (ShardId shard = 0; shard < shard_table.size(); ++shard) {
    shard_table[shard].node_count = shard_offsets_[shard + 1] - shard_offsets_[shard];
    shard_table[shard].node_block_hash = hashes[shard];
  }
}

std::vector<uint64_t> NodeWriter::write_features(const std::string& file_name,
                                                 const FeatureInput& features) const {
  const uint32_t feature_count = features.get_column_count();
  const auto add_records = [&](uint64_t first_row, uint64_t row_count, const AddRecord& add_record) {
    const std::vector<float> values = features.read_rows(first_row, row_count);
    const std::vector<int64_t> nodes = features.read_row_nodes(first_row, row_count);
    for (uint64_t row = 0; row < row_count; ++row) {
      std::memcpy(add_record(nodes[row]), &values[row * feature_count], feature_count * sizeof(float));
    }
  };
  return write_records(file_name, feature_count, add_records);
}

void NodeWriter::add_feature_file(const FeatureInput& features, DatasetManifest& manifest) const {
  const std::vector<uint64_t> hashes =
      write_features(format_feature_file_name(manifest.feature_files.size()), features);
  register_feature_file({.feature_count = features.get_column_count()}, view_bytes(hashes), directory_,
                        manifest);
}

// The nodes of the type are numbered among themselves, in the order of their global IDs.
void NodeWriter::write_type_features(const FeatureInput& features, NodeTypeId type,
                                     DatasetManifest& manifest) const {
  const NodeType& node_type = manifest.info.schema.node_types[type];
  const std::span nodes = global_ids_.subspan(node_type.first_node, node_type.node_count);
  LargeVector<uint32_t> preceding_counts(global_ids_.size() + 1, 0);
  for (const GlobalNodeId node : nodes) {
    preceding_counts[node + 1] = 1;
  }
  std::partial_sum(preceding_counts.begin(), preceding_counts.end(), preceding_counts.begin());
  const auto get_rank = [&](GlobalNodeId node) { return preceding_counts[node]; };
  LargeVector<uint32_t> ranks(nodes.size());
  std::ranges::transform(nodes, ranks.begin(), get_rank);
  std::vector<uint32_t> shard_ranks(shard_offsets_.size());
  std::ranges::transform(shard_offsets_, shard_ranks.begin(), get_rank);
  const NodeWriter writer(directory_, shard_ranks, ranks, workspace_);
  writer.write_row_blocks(format_type_feature_blocks_name(type),
                          writer.write_features(format_type_features_name(type), features), manifest);
}

void NodeWriter::write_sample_weights(const TargetInput& targets, DatasetManifest& manifest,
                                      InputNodeId first_target_row) const {
  const auto add_records = [&](uint64_t first_row, uint64_t row_count, const AddRecord& add_record) {
    const RowRange target_rows = select_target_rows(targets, first_target_row, first_row, row_count);
    const std::vector<float> weights =
        targets.sample_weights.value().read_rows(target_rows.begin, target_rows.get_row_count());
    for (uint64_t row = first_row; row < first_row + row_count; ++row) {
      const uint64_t index = row - first_target_row - target_rows.begin;
      *add_record(row) = std::bit_cast<uint32_t>(index < weights.size() ? weights[index] : 0.0F);
    }
  };
  write_row_blocks(kSampleWeightFile.blocks,
                   write_records(kSampleWeightFile.rows, /*word_count=*/1, add_records), manifest);
}

void NodeWriter::write_row_blocks(const std::string& file_name, std::span<const uint64_t> hashes,
                                  DatasetManifest& manifest) const {
  std::vector<RowBlock> blocks;
  for (const uint64_t hash : hashes) {
    blocks.push_back({shard_offsets_[blocks.size() + 1] - shard_offsets_[blocks.size()], hash});
  }
  AuxiliaryFileWriter(directory_, file_name, manifest).finish_file(view_bytes(blocks));
}

void register_feature_file(const FeatureFile& file, ByteView block_hashes,
                           const std::filesystem::path& directory, DatasetManifest& manifest) {
  const size_t index = manifest.feature_files.size();
  if (index == kMaxFeatureFileCount) {
    throw_error(ErrorCode::kResourceExhausted,
                "the dataset's features would be in more than {} files; pass all of them with --features",
                kMaxFeatureFileCount);
  }
  AuxiliaryFileWriter(directory, format_feature_hashes_name(index), manifest).finish_file(block_hashes);
  manifest.feature_files.push_back(file);
}

}  // namespace halograph
