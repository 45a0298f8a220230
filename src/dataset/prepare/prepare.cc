#include "dataset/prepare/prepare.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "dataset/byte_source.h"
#include "dataset/import/separate_numberings.h"
#include "dataset/import/unused_input.h"
#include "dataset/input/layout_files.h"
#include "dataset/input/node_sets.h"
#include "dataset/input/text_lines.h"
#include "dataset/input_description.h"
#include "dataset/partition/stored_maps.h"
#include "dataset/prepare/auxiliary_file_writer.h"
#include "dataset/prepare/dataset_replacement.h"
#include "dataset/prepare/derive.h"
#include "dataset/prepare/import_context.h"
#include "dataset/prepare/link_split.h"
#include "dataset/prepare/node_input.h"
#include "dataset/prepare/node_writer.h"
#include "dataset/prepare/pair_writer.h"
#include "dataset/prepare/series_preparation.h"
#include "dataset/prepare/shard_writer.h"
#include "dataset/staging_directory.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

// The memory outside the buffers: the program, the arrays with an entry per node of any level, and the shard
// graph with METIS's copies of it or with the halo sample.
constexpr uint64_t kBytesPerNode = 40;
constexpr uint64_t kBytesPerShardGraphEdge = 100;
// A feature column's statistics.
constexpr uint64_t kBytesPerFeature = 160;

// The rest is for the page cache and for a calling program.
constexpr double kMaxCgroupMemoryShare = 0.8;

uint64_t compute_reserved_bytes(uint64_t node_count, uint64_t edge_count, uint64_t feature_count) {
  return kProgramBytes + kBytesPerFeature * feature_count + kBytesPerNode * node_count +
         kBytesPerShardGraphEdge * std::min(2 * edge_count, kMaxShardGraphEdgeCount);
}

NodeType join_node_types(const GraphSchema& schema) {
  const NodeType& last = schema.node_types.back();
  return {.node_count = last.first_node + last.node_count,
          .feature_count = last.first_feature + last.feature_count};
}

NodeType describe_layout(const fs::path& directory) {
  for (const char* file_name : {"edge_index.npy", "features.npy"}) {
    if (!fs::exists(directory / file_name)) {
      throw_error(ErrorCode::kNotFound, "input {} has no {}, which the NumPy layout requires",
                  directory.native(), file_name);
    }
  }
  const FeatureInput features(directory, {}, "refuse");
  return {.node_count = static_cast<uint32_t>(features.get_row_count()),
          .feature_count = features.get_column_count()};
}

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
  write_shard_table(shard_table, directory, manifest);
  AuxiliaryFileWriter(directory, kShardGraphFileName, manifest)
      .finish_file(serialize_shard_graph(shard_graph));
  const Bytes map_bytes = compute_stored_maps(manifest.info, shard_table, shard_graph, workspace);
  if (!map_bytes.empty()) {
    AuxiliaryFileWriter(directory, kStoredMapsFileName, manifest).finish_file(map_bytes);
  }
}

// Opens edge_features.npy, if `directory` has it, and describes it in `info`.
std::optional<FeatureInput> open_edge_features(const fs::path& directory, const EdgeInput& edges,
                                               const PrepareOptions& options, ImportFindings& findings,
                                               DatasetInfo& info) {
  const fs::path path = directory / kEdgeFeatures.file_name;
  if (!fs::exists(path)) {
    return std::nullopt;
  }
  FeatureInput features(directory, findings.edge_feature_names, findings.missing_edge_feature_policy,
                        kEdgeFeatures,
                        {.samples_all_statistics = options.rules.samples_all_statistics,
                         .replacements = options.edge_feature_replacements,
                         .depends_on_row_order = options.depends_on_edge_order,
                         .scaling = options.scaling});
  if (features.get_row_count() != edges.get_edge_count()) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} rows, expected one for each of the {} edges",
                path.native(), features.get_row_count(), edges.get_edge_count());
  }
  info.edge_feature_count = features.get_column_count();
  info.edge_feature_name_hashes = hash_feature_names(features.get_names());
  info.standardization.edge_features =
      accept_scalings("edge features", features.compute_scalings(), features.get_names(), findings.notes);
  return features;
}

// Large features get a file of their own, so that deriving a dataset does not have to read them.
void write_nodes(const PrepareOptions& options, const NodeInput& nodes, const NodeWriter& writer,
                 std::span<ShardEntry> shard_table, DatasetManifest& manifest) {
  const DatasetInfo& info = manifest.info;
  const bool has_feature_files =
      info.schema.is_typed() ||
      info.node_count * info.feature_count * sizeof(float) >= options.min_feature_file_bytes;
  writer.write_node_file(nodes.targets, has_feature_files ? nullptr : nodes.features.data(), shard_table,
                         nodes.first_target_row);
  if (has_feature_files && !info.schema.is_typed()) {
    writer.add_feature_file(nodes.features[0], manifest);
  }
  auto features = nodes.features.begin();
  for (size_t type = 0; type < info.schema.node_types.size(); ++type) {
    if (info.schema.node_types[type].feature_count > 0) {
      writer.write_type_features(*features++, type, manifest);
    }
  }
  if (nodes.targets.sample_weights) {
    writer.write_sample_weights(nodes.targets, manifest, nodes.first_target_row);
  }
}

// Writes the shards, the shard table and the shard graph, and completes `manifest` with the facts of the
// edges. Returns the global ID of each input node.
LargeVector<GlobalNodeId> write_shards(const PrepareOptions& options, const NodeInput& nodes,
                                       const EdgeInput& edges, const FeatureInput* edge_features,
                                       const fs::path& directory, DatasetManifest& manifest,
                                       Workspace& workspace) {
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
  // The reverse of a typed edge may be in another relation than it should.
  summary.is_symmetric &= !info.schema.is_typed();
  const bool adds_reverse_edges = options.is_undirected.value_or(false) && !summary.is_symmetric;

  progress.begin_phase("sorting edges", 0.18, (summary.is_symmetric ? 2 : 3) * edges.get_edge_count());
  Sharding sharding =
      compute_sharding(StreamedGraph::read_input(edges, std::move(summary), adds_reverse_edges, workspace),
                       std::move(assignment), options.seed, workspace);
  std::vector<ShardEntry> shard_table(sharding.max_edge_counts.size());
  progress.begin_phase("writing nodes", 0.76, 2 * info.node_count);
  write_nodes(options, nodes, {directory, sharding.shard_offsets, sharding.global_ids, workspace},
              shard_table, manifest);
  progress.begin_phase("writing edges", 0.88, (adds_reverse_edges ? 3 : 2) * edges.get_edge_count());
  const ReverseEdges reverse_edges = !adds_reverse_edges ? ReverseEdges::kNone
                                     : options.rules.matches_reverse_edges_by_count
                                         ? ReverseEdges::kMatchedByCount
                                         : ReverseEdges::kMatchedByValue;
  WrittenEdges written = write_edge_blocks(directory, edges, edge_features, info.schema, reverse_edges,
                                           sharding, shard_table, workspace);

  info.is_symmetric = written.is_symmetric;
  for (size_t relation = 0; relation < info.schema.relations.size(); ++relation) {
    info.schema.relations[relation].edge_count = written.relation_edge_counts[relation];
  }
  info.preparation.has_rule_dependent_features = written.differs_from_count;
  for (const ShardEntry& entry : shard_table) {
    info.edge_count += entry.edge_count;
  }
  sharding.shard_graph.graph.node_weights = compute_shard_loads(shard_table);
  sharding.shard_graph.halo_sample = std::move(written.halo_sample);
  write_partition_files(shard_table, sharding.shard_graph, directory, manifest, workspace);
  return std::move(sharding.global_ids);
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

void omit_last_feature_names(std::span<const std::string> names, uint32_t unnamed_count, DatasetInfo& info) {
  if (unnamed_count > 0 && unnamed_count < names.size() && !info.feature_name_hashes.are_generated()) {
    info.feature_name_hashes = hash_feature_names(names.first(names.size() - unnamed_count));
    info.feature_name_hashes.unnamed_count = unnamed_count;
  }
}

fs::path get_import_directory(const StagingDirectory& staging) {
  return staging.get_scratch_path() / "import";
}

struct ConvertedInput {
  // Has the NumPy layout: the input itself, or the directory of the import.
  fs::path directory;
  ImportFindings findings;
};

ConvertedInput convert_input(const PrepareOptions& options, const fs::path& import_directory) {
  ThreadPool pool(get_thread_count(options));
  ImportContext context = make_import_context(options, import_directory, pool);
  context.check_node_count = [&](uint64_t node_count) {
    if (compute_reserved_bytes(node_count, /*edge_count=*/0, /*feature_count=*/0) >
        options.memory_limit_bytes) {
      throw_memory_limit_too_low(
          options.memory_limit_bytes,
          compute_reserved_bytes(node_count, kMaxShardGraphEdgeCount, /*feature_count=*/0));
    }
  };
  fs::path directory = import_input(options.input_path, options.import_options, context);
  if (context.findings.schema.is_typed()) {
    return {std::move(directory), finish_import(options, context)};
  }
  directory = complete_series_layout(directory, options.series, context);
  if (options.model_pair_feature_count && !has_pair_files(directory)) {
    link_graph_files(std::exchange(directory, import_directory), import_directory);
    fs::create_symlink("edge_index.npy", directory / kPairIndexInputName);
  }
  return {std::move(directory), finish_import(options, context)};
}

// The import counted the rows of the edge list, including the held-out ones that `edges` lacks if
// `has_removed_edges`.
void update_degree_features(const fs::path& directory, const EdgeInput& edges, bool has_removed_edges,
                            const PrepareOptions& options, Workspace& workspace) {
  workspace.get_progress().begin_phase("counting degrees", 0.005, 4 * edges.get_edge_count());
  if (options.is_undirected.value_or(false) && !options.rules.has_input_row_degrees) {
    write_degree_features(count_undirected_degrees(edges, workspace), directory);
  } else if (has_removed_edges) {
    EdgeSummary summary = summarize_edges(edges, workspace);
    std::ranges::transform(summary.in_degrees, summary.out_degrees, summary.in_degrees.begin(), std::plus());
    write_degree_features(summary.in_degrees, directory);
  }
}

// `info` describes the written shards.
Preparation describe_preparation(const PrepareOptions& options, const ImportFindings& findings,
                                 const NodeInput& nodes, const std::optional<FeatureInput>& edge_features,
                                 const EdgeInput& edges, const DatasetInfo& info) {
  const bool has_added_degrees = findings.has_generated_features && !options.rules.has_input_row_degrees &&
                                 info.edge_count > edges.get_edge_count();
  Preparation preparation{
      .rules = options.rules,
      .has_rule_dependent_features = info.preparation.has_rule_dependent_features || has_added_degrees ||
                                     (edge_features && edge_features->has_unsampled_means()),
      .has_unequal_reverse_edges = options.is_undirected.value_or(false) && !info.is_symmetric,
      .has_added_reverse_edges = info.edge_count > edges.get_edge_count(),
      .has_unit_weights = findings.has_unit_weights && !info.has_edge_weights,
      .has_unlinked_rows = findings.has_unlinked_rows,
      .link_label_column = findings.link_label_column,
      .missing_label = options.import_options.tables.get_missing_label(),
      .derived_missing_features = options.derived_missing_features,
      .vocabularies = findings.vocabularies,
      .endpoint_columns = findings.endpoint_columns,
      .matrix_first_id = findings.matrix_first_id};
  // Unless training used a mean, NaN in an array stays an error for its model.
  if (options.import_options.missing_features == "zero") {
    preparation.missing_features = "zero";
  } else if (nodes.has_missing_values() || (edge_features && edge_features->has_missing_values())) {
    preparation.missing_features = "mean";
  }
  nodes.record_features(preparation);
  if (edge_features) {
    edge_features->record_replacements(/*first_column=*/0, preparation.edge_feature_replacements);
  }
  return preparation;
}

PrepareResult prepare_numpy_layout(PrepareOptions options, const ConvertedInput& input,
                                   StagingDirectory& staging) {
  if (!input.findings.reordered_assignment_file.empty()) {
    options.assignment_file = input.findings.reordered_assignment_file;
  }
  fs::path input_directory = input.directory;
  const GraphSchema& schema = input.findings.schema;
  // It has the arrays of the series.
  const fs::path& target_directory = schema.is_typed() && !schema.target_relation
                                         ? input.findings.type_directories[schema.target_type]
                                         : input.directory;
  select_series_input(target_directory, options);
  const NodeType all_nodes = schema.is_typed() ? join_node_types(schema) : describe_layout(input_directory);
  const uint32_t node_count = all_nodes.node_count;
  EdgeInput edges(input_directory, node_count, options.allows_negative_weights);
  if (!input.findings.are_endpoint_ids_checked && !options.import_options.tables.has_shared_ids) {
    if (const auto description =
            describe_separate_numberings(edges, !input.findings.has_generated_features)) {
      throw_error(ErrorCode::kInvalidArgument, "{}: {}; {}", edges.get_path().native(), *description,
                  kSharedIdsAdvice);
    }
  }
  Workspace workspace(staging.get_scratch_path(), get_thread_count(options), options.memory_limit_bytes,
                      compute_reserved_bytes(node_count, edges.get_edge_count(), all_nodes.feature_count) +
                          compute_pair_memory_bytes(input_directory, options),
                      options.report_progress);

  ImportFindings findings = input.findings;
  const bool splits_links = options.import_options.is_link_prediction;
  std::optional<uint64_t> link_split_seed;
  if (splits_links) {
    workspace.get_progress().begin_phase("splitting links", 0.004, 8 * edges.get_edge_count());
    input_directory = get_import_directory(staging) / "training_graph";
    link_split_seed = split_links(input.directory, edges, input_directory, options, findings, workspace);
    edges = EdgeInput(input_directory, node_count, options.allows_negative_weights);
    // The new layout has one split.
    options.split_index.reset();
  }
  if (findings.has_generated_features) {
    findings.feature_names = list_generated_feature_names(options.rules.has_input_row_degrees);
    update_degree_features(input_directory, edges, splits_links, options, workspace);
  }
  workspace.get_progress().begin_phase("reading labels", 0.01, 1);
  const NodeInput nodes(input_directory, options, findings);
  DatasetManifest manifest{nodes.describe_nodes(options.scaling, findings.notes)};
  omit_last_feature_names(nodes.list_feature_names(), options.unnamed_feature_count, manifest.info);
  const std::optional<FeatureInput> edge_features =
      open_edge_features(input_directory, edges, options, findings, manifest.info);
  copy_node_ids(input_directory, staging.get_path(), manifest);
  if (manifest.info.has_node_ids && !findings.has_distinct_node_ids) {
    check_node_ids_are_distinct(input_directory, node_count);
  }
  std::optional<PairInput> pairs;
  if (has_pair_files(input_directory)) {
    pairs.emplace(input_directory, node_count, options, findings, workspace);
  }
  const LargeVector<GlobalNodeId> global_ids =
      write_shards(options, nodes, edges, edge_features ? &*edge_features : nullptr, staging.get_path(),
                   manifest, workspace);
  DatasetInfo& info = manifest.info;
  info.preparation = describe_preparation(options, findings, nodes, edge_features, edges, info);
  for (const FeatureInput& features : nodes.features) {
    features.report_missing_values(findings.notes);
  }
  if (edge_features) {
    edge_features->report_missing_values(findings.notes);
  }
  const auto write_manifest = [&] {
    write_file_atomically(staging.get_path() / kManifestFileName, format_dataset_manifest(manifest));
    return open_dataset(staging.get_path());
  };
  if (pairs) {
    workspace.get_progress().begin_phase("writing pairs", 0.99, 4 * pairs->endpoints.get_edge_count());
    const bool is_aligned = edge_features && has_equal_endpoints(pairs->endpoints, edges, workspace);
    write_pairs(*pairs, {*write_manifest(), global_ids, is_aligned ? &*edge_features : nullptr}, options,
                staging.get_path(), manifest, findings, workspace);
    if (splits_links) {
      info.split_seed = link_split_seed;
    }
  }

  info.preparation.has_label_copies = findings.has_label_copies;
  if (const fs::path& path = options.series.input_path; !path.empty()) {
    const bool shares_node_rows = path == target_directory || path == options.input_path;
    const ImportFindings& target_findings =
        schema.is_typed() ? findings.type_findings[schema.target_type] : findings;
    add_series(options,
               {staging.get_path(), write_manifest()->get_info().shard_offsets, global_ids,
                shares_node_rows && !target_findings.has_distinct_node_ids},
               manifest, findings.notes, workspace);
  }

  check_categories_fit_job_record(info);
  workspace.get_progress().begin_phase("syncing to disk", 1, 1);
  PrepareResult result{write_manifest()->get_info(), std::move(findings.notes)};
  check_dataset_may_be_replaced(options, result.info);
  staging.publish_files();
  add_edge_notes(options, edges.get_edge_count(), result);
  return result;
}

// The user never sees the imported files, so a message names what they came from.
std::string replace_imported_paths(std::string message, const fs::path& import_directory,
                                   const fs::path& input_path) {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(import_directory)) {
    if (entry.is_symlink()) {
      boost::replace_all(message, entry.path().native(), fs::read_symlink(entry).native());
    }
  }
  boost::replace_all(message, (import_directory / "").native(), input_path.native() + ", imported as ");
  return boost::replace_all_copy(message, import_directory.native(), input_path.native());
}

PrepareResult prepare_within_limit(const PrepareOptions& options) {
  StagingDirectory staging(options.output_directory, list_dataset_file_names());
  const fs::path import_directory = get_import_directory(staging);
  fs::create_directory(import_directory);
  const bool is_derived = is_prepared_dataset(options.input_path);
  if (!is_derived && (!options.added_features_file.empty() || options.redraws_split)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is not a dataset, so --add-features and --redraw-split do not apply",
                options.input_path.native());
  }
  try {
    return is_derived ? derive_dataset(options, import_directory, staging)
                      : prepare_numpy_layout(options, convert_input(options, import_directory), staging);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument) {
      throw;
    }
    throw Error(error.get_code(), replace_imported_paths(error.what(), import_directory, options.input_path));
  }
}

}  // namespace

PrepareResult prepare_dataset(const PrepareOptions& options) {
  const double max_bytes = kMaxCgroupMemoryShare * options.cgroup_memory_bytes;
  if (static_cast<double>(options.memory_limit_bytes) <= max_bytes) {
    return prepare_within_limit(options);
  }
  PrepareOptions limited_options = options;
  limited_options.memory_limit_bytes = static_cast<uint64_t>(max_bytes);
  try {
    return prepare_within_limit(limited_options);
  } catch (const Error& error) {
    if (std::string_view(error.what()).find("--memory-limit") == std::string_view::npos) {
      throw;
    }
    throw_error(error.get_code(),
                "{}, and raise the cgroup's limit of {:.0f} MiB, of which prepare uses at most {:.0f}%",
                error.what(), options.cgroup_memory_bytes / (1 << 20), 100 * kMaxCgroupMemoryShare);
  }
}

bool is_prepared_dataset(const std::string& location) {
  return is_http_url(location) || fs::is_regular_file(fs::path(location) / kManifestFileName);
}

}  // namespace halograph
