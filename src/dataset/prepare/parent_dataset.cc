#include "dataset/prepare/parent_dataset.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>

#include "common/byte_count.h"
#include "dataset/byte_source.h"
#include "dataset/external/record_spool.h"
#include "dataset/input/feature_input.h"
#include "dataset/input/layout_files.h"
#include "dataset/npy.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kCopyBlockBytes = uint64_t{1} << 20;

// Unlike std::filesystem::copy_file, this shows its progress and can be interrupted.
void copy_blocks(const File& input, const File& output, ProgressMeter& progress) {
  const uint64_t byte_count = input.get_size();
  progress.begin_phase("copying unchanged files", 0.95, std::max<uint64_t>(byte_count, 1));
  Bytes block;
  for (uint64_t offset = 0; offset < byte_count; offset += block.size()) {
    block.resize(std::min(kCopyBlockBytes, byte_count - offset));
    input.read_at(offset, block);
    output.write_at(offset, block);
    progress.add_work(block.size());
  }
}

}  // namespace

ByteView view_targets(const ShardData& shards) {
  return shards.targets.classes.empty() ? view_bytes(shards.targets.values)
                                        : view_bytes(shards.targets.classes);
}

Bytes format_labels_header(const DatasetInfo& info, uint64_t row_count) {
  return format_npy_header({info.task == Task::kMulticlass ? get_npy_type<int32_t>() : get_npy_type<float>(),
                            {row_count, get_target_word_count(info)}});
}

ParentDataset::ParentDataset(const fs::path& directory)
    : directory_(directory),
      manifest_(parse_dataset_manifest(
          open_byte_source(directory, {})->read_small_file(kManifestFileName, kMaxManifestBytes), directory)),
      dataset_(open_dataset(directory, {.expected_checksum = manifest_.info.checksum})) {}

void ParentDataset::scan_targets(
    Workspace& workspace, const std::function<void(GlobalNodeId, const ShardData&, int)>& visit_shard) const {
  const std::vector<GlobalNodeId>& offsets = get_info().shard_offsets;
  workspace.run_tasks(offsets.size() - 1, workspace.get_thread_count(), [&](size_t index, int thread_index) {
    const auto shard = static_cast<ShardId>(index);
    ThreadPool pool(1);
    visit_shard(offsets[shard], dataset_->read_shard_targets({&shard, 1}, pool), thread_index);
    workspace.get_progress().add_work(offsets[shard + 1] - offsets[shard]);
  });
}

ParentNodes ParentDataset::read_nodes(Workspace& workspace) const {
  ParentNodes nodes{LargeVector<GlobalNodeId>(get_info().node_count, 0),
                    LargeVector<Split>(get_info().node_count, Split::kNone)};
  scan_targets(workspace, [&](GlobalNodeId first_node, const ShardData& shard, int /*thread_index*/) {
    for (size_t index = 0; index < shard.input_node_ids.size(); ++index) {
      nodes.global_ids[shard.input_node_ids[index]] = first_node + index;
      nodes.splits[shard.input_node_ids[index]] = shard.targets.splits[index];
    }
  });
  return nodes;
}

void ParentDataset::export_labels(const fs::path& directory, Workspace& workspace) const {
  const DatasetInfo& info = get_info();
  const uint64_t row_bytes = get_target_word_count(info) * sizeof(uint32_t);
  BlockLayout layout;
  while (layout.node_offsets.back() < info.node_count) {
    layout.max_record_counts.push_back(
        std::min(kCopyBlockBytes / 4 / row_bytes, info.node_count - layout.node_offsets.back()));
    layout.node_offsets.push_back(layout.node_offsets.back() + layout.max_record_counts.back());
  }
  RecordSpool spool(workspace, std::move(layout), get_target_word_count(info));
  scan_targets(workspace, [&](GlobalNodeId /*first_node*/, const ShardData& shard, int thread_index) {
    for (size_t index = 0; index < shard.input_node_ids.size(); ++index) {
      std::memcpy(spool.add_record(thread_index, shard.input_node_ids[index]),
                  &view_targets(shard)[index * row_bytes], row_bytes);
    }
  });
  const auto encode_block = [&](const BlockRecords& records, LargeVector<uint32_t>& output) {
    if (records.block_index == 0) {
      output.resize(kNpyHeaderBytes / sizeof(uint32_t));
      std::memcpy(output.data(), format_labels_header(info, info.node_count).data(), kNpyHeaderBytes);
    }
    output.insert(output.end(), records.words + records.offsets.front() * get_target_word_count(info),
                  records.words + records.offsets.back() * get_target_word_count(info));
  };
  spool.write_blocks(File(directory / "labels.npy", O_WRONLY | O_CREAT | O_EXCL), encode_block);
  if (!info.label_names.empty()) {
    write_file_atomically(directory / "label_names.txt",
                          fmt::format("{}\n", fmt::join(info.label_names, "\n")));
  }
}

bool ParentDataset::try_link_file(const std::string& name, const fs::path& path) const {
  std::error_code error;
  fs::create_hard_link(fs::canonical(directory_ / name, error), path, error);
  return !error;
}

void ParentDataset::export_pairs(std::span<const GlobalNodeId> global_ids, bool has_features,
                                 const fs::path& directory, ProgressMeter& progress) const {
  const DatasetInfo& info = get_info();
  LargeVector<InputNodeId> input_ids(global_ids.size());
  for (InputNodeId node = 0; node < global_ids.size(); ++node) {
    input_ids[global_ids[node]] = node;
  }
  NpyWriter<InputNodeId> endpoints(directory / kPairIndexInputName);
  std::optional<NpyWriter<float>> features;
  if (has_features && info.edge_feature_count > 0) {
    features.emplace(directory / kPairFeatures.file_name);
  }
  ThreadPool pool(1);
  for (ShardId shard = 0; shard + 1 < info.shard_offsets.size(); ++shard) {
    const ShardData edges = dataset_->read_shard_edges({&shard, 1}, pool);
    std::vector<InputNodeId> nodes;
    for (uint32_t node = 0; node + 1 < edges.edge_offsets.size(); ++node) {
      for (EdgeIndex edge = edges.edge_offsets[node]; edge < edges.edge_offsets[node + 1]; ++edge) {
        nodes.insert(nodes.end(),
                     {input_ids[edges.edge_sources[edge]], input_ids[info.shard_offsets[shard] + node]});
      }
    }
    endpoints.append_values(nodes);
    if (features) {
      features->append_values(edges.edge_features);
    }
    progress.add_work(edges.edge_sources.size());
  }
  endpoints.finish_file({2, info.edge_count}, /*is_fortran_order=*/true);
  if (features) {
    features->finish_file({info.edge_count, info.edge_feature_count});
  }
}

void ParentDataset::copy_file(const std::string& name, const fs::path& path, ProgressMeter& progress) const {
  const File input(directory_ / name, O_RDONLY);
  const File output(path, O_WRONLY | O_CREAT | O_EXCL);
  if (::ioctl(output.get_descriptor(), FICLONE, input.get_descriptor()) != 0) {
    copy_blocks(input, output, progress);
  }
}

}  // namespace halograph
