#include "dataset/prepare/prepare.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "common/checksum.h"
#include "dataset/byte_source.h"
#include "dataset/input/node_sets.h"
#include "dataset/input/text_lines.h"
#include "dataset/partition/stored_maps.h"
#include "dataset/prepare/shard_writer.h"
#include "dataset/staging_directory.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

// The memory outside the buffers: the program, the arrays with an entry per node of any level, and the shard
// graph with METIS's copies of it or with the halo sample.
constexpr uint64_t kProgramBytes = uint64_t{32} << 20;
constexpr uint64_t kBytesPerNode = 40;
constexpr uint64_t kBytesPerShardGraphEdge = 100;

uint64_t compute_reserved_bytes(const EdgeInput& edges) {
  return kProgramBytes + kBytesPerNode * edges.get_node_count() +
         kBytesPerShardGraphEdge * std::min(2 * edges.get_edge_count(), kMaxShardGraphEdgeCount);
}

uint32_t count_nodes(const fs::path& directory) {
  for (const char* file_name : {"edge_index.npy", "features.npy"}) {
    if (!fs::exists(directory / file_name)) {
      throw_error(ErrorCode::kNotFound, "input {} has no {}, which the NumPy layout requires",
                  directory.native(), file_name);
    }
  }
  return FeatureInput(directory, {}, "refuse").get_row_count();
}

// Writes an auxiliary file in blocks and enters it in a manifest.
class AuxiliaryFileWriter {
 public:
  AuxiliaryFileWriter(const fs::path& directory, const std::string& name, DatasetManifest& manifest)
      : file_(directory / name, O_WRONLY | O_CREAT | O_EXCL), entry_(manifest.auxiliary_files[name]) {}

  void append_bytes(ByteView bytes) {
    while (block_.size() + bytes.size() >= kAuxiliaryBlockBytes) {
      const size_t byte_count = kAuxiliaryBlockBytes - block_.size();
      block_ += bytes.substr(0, byte_count);
      bytes.remove_prefix(byte_count);
      write_block();
    }
    block_ += bytes;
  }

  void finish_file(ByteView last_bytes = {}) {
    append_bytes(last_bytes);
    if (!block_.empty()) {
      write_block();
    }
  }

 private:
  void write_block() {
    file_.write_at(entry_.byte_count, block_);
    entry_.byte_count += block_.size();
    entry_.block_hashes.push_back(compute_hash(block_));
    block_.clear();
  }

  File file_;
  AuxiliaryFile& entry_;
  Bytes block_;
};

void copy_node_ids(const fs::path& input_directory, const fs::path& directory, DatasetManifest& manifest) {
  const fs::path input_path = input_directory / kNodeIdsFileName;
  manifest.info.has_node_ids = fs::exists(input_path);
  if (!manifest.info.has_node_ids) {
    return;
  }
  AuxiliaryFileWriter writer(directory, kNodeIdsFileName, manifest);
  uint64_t line_count = 0;
  scan_text_lines(input_path, [&](uint64_t line_number, std::string_view line) {
    writer.append_bytes(line);
    writer.append_bytes("\n");
    line_count = line_number;
  });
  writer.finish_file();
  if (line_count != manifest.info.node_count) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} lines, expected one for each of the {} nodes",
                input_path.native(), line_count, manifest.info.node_count);
  }
}

void write_partition_files(const std::vector<ShardEntry>& shard_table, const ShardGraph& shard_graph,
                           const fs::path& directory, DatasetManifest& manifest, Workspace& workspace) {
  Bytes table_bytes;
  ByteWriter(table_bytes).write_sized(shard_table);
  AuxiliaryFileWriter(directory, kShardTableFileName, manifest).finish_file(table_bytes);
  AuxiliaryFileWriter(directory, kShardGraphFileName, manifest)
      .finish_file(serialize_shard_graph(shard_graph));
  const Bytes map_bytes = compute_stored_maps(manifest.info, shard_table, shard_graph, workspace);
  if (!map_bytes.empty()) {
    AuxiliaryFileWriter(directory, kStoredMapsFileName, manifest).finish_file(map_bytes);
  }
}

// Writes the shards, the shard table and the shard graph, and completes `manifest` with the facts of the
// edges.
void write_shards(const PrepareOptions& options, const NodeInput& nodes, const EdgeInput& edges,
                  const fs::path& directory, DatasetManifest& manifest, Workspace& workspace) {
  DatasetInfo& info = manifest.info;
  ProgressMeter& progress = workspace.get_progress();
  LargeVector<uint32_t> assignment;
  if (!options.assignment_file.empty()) {
    assignment = read_assignment(options.assignment_file, info.node_count);
  }
  progress.begin_phase("counting edges", 0.05, edges.get_edge_count());
  EdgeSummary summary = summarize_edges(edges, workspace);
  info.has_edge_weights = edges.has_weights();
  info.has_negative_edge_weights = summary.has_negative_weights;
  const bool adds_reverse_edges = options.is_undirected.value_or(false) && !summary.is_symmetric;

  progress.begin_phase("sorting edges", 0.18, (summary.is_symmetric ? 2 : 3) * edges.get_edge_count());
  Sharding sharding =
      compute_sharding(StreamedGraph::read_input(edges, std::move(summary), adds_reverse_edges, workspace),
                       std::move(assignment), options.seed, workspace);
  std::vector<ShardEntry> shard_table(sharding.max_edge_counts.size());
  progress.begin_phase("writing nodes", 0.76, 2 * info.node_count);
  write_node_blocks(directory, nodes, info, sharding, shard_table, workspace);
  progress.begin_phase("writing edges", 0.88, (adds_reverse_edges ? 3 : 2) * edges.get_edge_count());
  WrittenEdges written =
      write_edge_blocks(directory, edges, adds_reverse_edges, sharding, shard_table, workspace);

  info.is_symmetric = written.is_symmetric;
  for (const ShardEntry& entry : shard_table) {
    info.edge_count += entry.edge_count;
  }
  sharding.shard_graph.graph.node_weights = compute_shard_loads(shard_table);
  sharding.shard_graph.halo_sample = std::move(written.halo_sample);
  write_partition_files(shard_table, sharding.shard_graph, directory, manifest, workspace);
}

void add_edge_notes(const PrepareOptions& options, uint64_t input_edge_count, PrepareResult& result) {
  const bool is_undirected = options.is_undirected.value_or(false);
  if (is_undirected) {
    result.notes.push_back(
        fmt::format("--undirected added {} reverse edges.", result.info.edge_count - input_edge_count));
  }
  if (result.info.is_symmetric) {
    result.notes.emplace_back("The graph is symmetric: every edge has its reverse.");
  } else if (is_undirected) {
    result.notes.emplace_back(
        "The graph is not symmetric: some edges and their reverses have different weights.");
  } else if (options.is_undirected.has_value()) {
    result.notes.emplace_back("The graph is not symmetric, and values flow only from source to destination.");
  } else {
    result.notes.emplace_back(
        "The graph is not symmetric, and values flow only from source to destination. If its edges have no "
        "direction, pass --undirected.");
  }
}

int get_thread_count(const PrepareOptions& options) {
  return options.thread_count > 0 ? options.thread_count : get_core_count();
}

struct ConvertedInput {
  // Has the NumPy layout: the input itself, or the directory of the import.
  fs::path directory;
  ImportFindings findings;
};

ConvertedInput convert_input(const PrepareOptions& options, const fs::path& import_directory) {
  fs::create_directory(import_directory);
  ThreadPool pool(get_thread_count(options));
  ImportContext context{.output_directory = import_directory,
                        .pool = pool,
                        .memory_limit_bytes = options.memory_limit_bytes,
                        .allows_negative_weights = options.allows_negative_weights,
                        .report_progress = options.report_progress,
                        .min_sparse_feature_count = options.min_sparse_feature_count,
                        .model_class_names = options.model_class_names,
                        .is_direction_stated = options.is_undirected.has_value(),
                        .ignores_labels = options.import_options.ignores_labels};
  fs::path directory = import_input(options.input_path, options.import_options, context);
  if (!options.import_options.missing_features.empty()) {
    context.findings.missing_feature_policy = options.import_options.missing_features;
  }
  return {std::move(directory), std::move(context.findings)};
}

PrepareResult prepare_numpy_layout(const PrepareOptions& options, const ConvertedInput& input,
                                   StagingDirectory& staging) {
  const fs::path& input_directory = input.directory;
  const uint32_t node_count = count_nodes(input_directory);
  const EdgeInput edges(input_directory, node_count, options.allows_negative_weights);
  Workspace workspace(staging.get_scratch_path(), get_thread_count(options), options.memory_limit_bytes,
                      compute_reserved_bytes(edges), options.report_progress);

  workspace.get_progress().begin_phase("reading labels", 0.01, 1);
  ImportFindings findings = input.findings;
  const NodeInput nodes(input_directory, options, findings);
  PrepareResult result{.notes = std::move(findings.notes)};
  DatasetManifest manifest{nodes.describe_nodes(result.notes)};
  copy_node_ids(input_directory, staging.get_path(), manifest);
  write_shards(options, nodes, edges, staging.get_path(), manifest, workspace);
  nodes.features.report_missing_values(result.notes);

  workspace.get_progress().begin_phase("syncing to disk", 1, 1);
  write_file_atomically(staging.get_path() / kManifestFileName, format_dataset_manifest(manifest));
  result.info = open_dataset(staging.get_path())->get_info();
  staging.publish_files();
  add_edge_notes(options, edges.get_edge_count(), result);
  return result;
}

}  // namespace

PrepareResult prepare_dataset(const PrepareOptions& options) {
  StagingDirectory staging(options.output_directory,
                           {kManifestFileName, kEdgesFileName, kNodesFileName, kShardTableFileName,
                            kShardGraphFileName, kStoredMapsFileName, kNodeIdsFileName});
  const fs::path import_directory = staging.get_scratch_path() / "import";
  const ConvertedInput input = convert_input(options, import_directory);
  try {
    return prepare_numpy_layout(options, input, staging);
  } catch (const Error& error) {
    if (input.directory != import_directory || error.get_code() != ErrorCode::kInvalidArgument) {
      throw;
    }
    // The user never sees the imported files, so the message names the input instead of their directory.
    throw Error(error.get_code(),
                boost::replace_all_copy(std::string(error.what()), (import_directory / "").native(),
                                        options.input_path.native() + ", imported as "));
  }
}

bool is_prepared_dataset(const std::string& location) {
  return is_http_url(location) || fs::is_regular_file(fs::path(location) / kManifestFileName);
}

}  // namespace halograph
