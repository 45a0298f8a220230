#include "dataset/prepare/derive.h"

#include <algorithm>
#include <map>

#include "dataset/input/label_copy.h"
#include "dataset/input/layout_files.h"
#include "dataset/input/node_sets.h"
#include "dataset/input_description.h"
#include "dataset/node_sides.h"
#include "dataset/prepare/auxiliary_file_writer.h"
#include "dataset/prepare/bipartition.h"
#include "dataset/prepare/dataset_replacement.h"
#include "dataset/prepare/derived_input.h"
#include "dataset/prepare/import_context.h"
#include "dataset/prepare/label_copy_check.h"
#include "dataset/prepare/link_split.h"
#include "dataset/prepare/node_input.h"
#include "dataset/prepare/node_writer.h"
#include "dataset/prepare/pair_writer.h"
#include "dataset/prepare/series_preparation.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

// The memory outside the buffers: a node's global ID, and its old and new split.
constexpr uint64_t kDerivationBytesPerNode = 7;

// A new target is often one of the features, and a new feature may be the target.
void report_label_copies(const Dataset& dataset, const fs::path& scratch_directory,
                         const PrepareOptions& options, ImportFindings& findings) {
  constexpr uint64_t kSampleValueCount = 1 << 22;
  constexpr uint64_t kMaxSampleNodeCount = 1 << 15;
  const DatasetInfo& info = dataset.get_info();
  const uint64_t values_per_node = info.feature_count + get_target_word_count(info) +
                                   info.edge_count * get_edge_word_count(info) / info.node_count;
  const uint64_t stride =
      info.node_count / std::min(kSampleValueCount / values_per_node + 1, kMaxSampleNodeCount) + 1;
  std::vector<ShardId> shards;
  for (uint64_t shard = 0; shard + 1 < info.shard_offsets.size(); shard += stride) {
    shards.push_back(shard);
  }
  ThreadPool pool(1);
  const ShardData sample = dataset.read_shards(shards, pool);
  const uint64_t row_count = sample.input_node_ids.size();
  write_npy_file(scratch_directory / "features.npy", sample.features, {row_count, info.feature_count});
  write_file_atomically(scratch_directory / "labels.npy",
                        format_labels_header(info, row_count).append(view_targets(sample)));
  const std::vector<uint32_t> columns =
      find_label_copies(FeatureInput(scratch_directory, {}, "refuse"),
                        LabelInput(scratch_directory, row_count, info.task, info.output_count));
  report_copied_columns(columns, /*names=*/{}, /*are_edge_features=*/false, options, findings);
}

class Derivation {
 public:
  Derivation(const PrepareOptions& options, const fs::path& import_directory, StagingDirectory& staging)
      : options_(options),
        import_directory_(import_directory),
        staging_(staging),
        directory_(staging.get_path()),
        parent_(options.input_path),
        findings_(import_files()),
        workspace_(staging.get_scratch_path(), get_thread_count(options), options.memory_limit_bytes,
                   compute_reserved_bytes(), options.report_progress),
        manifest_(parent_.get_manifest()) {
    for (const auto& [name, file] : manifest_.auxiliary_files) {
      shared_files_[name] = name;
    }
    for (const std::string name : {kEdgesFileName, kNodesFileName}) {
      shared_files_[name] = name;
    }
    for (const RowFileNames& file : list_row_files(manifest_.info)) {
      shared_files_[file.rows] = file.rows;
    }
    for (size_t index = 0; index < manifest_.feature_files.size(); ++index) {
      shared_files_.erase(format_feature_hashes_name(index));
      manifest_.auxiliary_files.erase(format_feature_hashes_name(index));
    }
    manifest_.feature_files.clear();
  }

  PrepareResult write_dataset() && {
    const uint64_t node_count = manifest_.info.node_count;
    workspace_.get_progress().begin_phase("reading the node order", 0.3, node_count);
    const ParentNodes nodes = parent_.read_nodes(workspace_);
    const NodeWriter writer(directory_, parent_.get_info().shard_offsets, nodes.global_ids, workspace_);

    // nodes.bin may hold features too, so it is replaced along with them.
    const bool keeps_features = options_.import_options.tables.features_file.empty();
    const bool keeps_node_file =
        keeps_features && !changes_targets(options_) && has_pairs() == (parent_.get_info().pair_count > 0);
    if (keeps_features) {
      share_features(keeps_node_file);
    }
    if (!keeps_node_file) {
      write_targets(nodes.splits, writer);
    }
    if (!keeps_features || !options_.added_features_file.empty()) {
      write_features(keeps_features, writer);
    }
    if (options_.uses_edges_as_pairs) {
      export_edges_as_pairs(nodes.global_ids);
    }
    if (has_pair_files(import_directory_)) {
      replace_pairs(nodes.global_ids);
    }
    check_categories_fit_job_record(manifest_.info);
    for (const auto& [name, parent_name] : shared_files_) {
      if (!options_.is_temporary || !parent_.try_link_file(parent_name, directory_ / name)) {
        parent_.copy_file(parent_name, directory_ / name, workspace_.get_progress());
      }
    }

    workspace_.get_progress().begin_phase("syncing to disk", 1, 1);
    const auto write_manifest = [&] {
      write_file_atomically(directory_ / kManifestFileName, format_dataset_manifest(manifest_));
      return open_dataset(directory_);
    };
    if (!has_pairs()) {
      report_label_copies(*write_manifest(), staging_.get_scratch_path(), options_, findings_);
    }
    // Pairs that are kept are not checked again.
    if (!has_pairs() || has_pair_files(import_directory_)) {
      manifest_.info.preparation.has_label_copies = findings_.has_label_copies;
    }
    PrepareResult result{write_manifest()->get_info(), std::move(findings_.notes)};
    check_dataset_may_be_replaced(options_, result.info);
    staging_.publish_files();
    return result;
  }

 private:
  uint64_t compute_reserved_bytes() const {
    const uint64_t node_count = parent_.get_info().node_count;
    // Pairs need a hash of each node's ID, and then its pair count. Links also need the nodes' sides.
    const uint64_t side_bytes =
        options_.import_options.is_link_prediction ? kBipartitionBytesPerNode * node_count : 0;
    const uint64_t pair_bytes =
        options_.uses_edges_as_pairs
            ? sizeof(uint64_t) * node_count + compute_pair_memory_bytes(parent_.get_info().edge_count)
        : has_pair_files(import_directory_)
            ? sizeof(uint64_t) * node_count + compute_pair_memory_bytes(import_directory_, options_)
            : 0;
    return kProgramBytes + kDerivationBytesPerNode * node_count + pair_bytes + side_bytes;
  }

  ImportFindings import_files() const {
    ThreadPool pool(get_thread_count(options_));
    ImportContext context = make_import_context(options_, import_directory_, pool);
    import_derived_input(options_, parent_, context);
    return finish_import(options_, context);
  }

  // Unless `keeps_node_file`, the parent's nodes.bin becomes the first feature file.
  void share_features(bool keeps_node_file) {
    const DatasetManifest& parent = parent_.get_manifest();
    if (const FeatureFile node_file = describe_node_file(parent);
        !keeps_node_file && node_file.feature_count > 0) {
      std::vector<uint64_t> hashes;
      std::ranges::transform(read_shard_table(parent_.get_dataset()), std::back_inserter(hashes),
                             &ShardEntry::node_block_hash);
      share_feature_file(kNodesFileName, node_file, view_bytes(hashes));
    }
    for (size_t index = 0; index < parent.feature_files.size(); ++index) {
      share_feature_file(format_feature_file_name(index), parent.feature_files[index],
                         parent_.get_dataset().read_auxiliary_file(format_feature_hashes_name(index)));
    }
  }

  void share_feature_file(const std::string& parent_name, const FeatureFile& file, ByteView hashes) {
    shared_files_[format_feature_file_name(manifest_.feature_files.size())] = parent_name;
    register_feature_file(file, hashes, directory_, manifest_);
  }

  LabelInput read_labels() {
    const DatasetInfo& parent = parent_.get_info();
    if (!options_.import_options.tables.labels_file.empty()) {
      return {import_directory_, static_cast<uint32_t>(parent.node_count), options_.task, /*output_count=*/0};
    }
    workspace_.get_progress().begin_phase("reading labels", 0.5, 2 * parent.node_count);
    parent_.export_labels(import_directory_, workspace_);
    return {import_directory_, static_cast<uint32_t>(parent.node_count), parent.task, parent.output_count};
  }

  // Without a new split, a drawn one is drawn again with its seed, and so covers newly labeled nodes too.
  LargeVector<Split> choose_splits(const LabelInput& labels, std::span<const Split> parent_splits) {
    std::optional<uint64_t>& seed = manifest_.info.split_seed;
    LargeVector<Split> splits = read_splits(import_directory_, labels, options_.split_index, findings_.notes);
    if (!splits.empty()) {
      if (options_.redraws_split) {
        throw_error(ErrorCode::kInvalidArgument, "the input has a split, so --redraw-split is not allowed");
      }
      seed.reset();
      return splits;
    }
    if (options_.redraws_split ||
        (!seed && parent_.get_info().train_count == 0 && changes_targets(options_))) {
      seed = options_.seed;
    }
    if (!seed) {
      return keep_splits(labels, parent_splits);
    }
    findings_.notes.push_back(
        fmt::format("The labeled nodes were split about 60/20/20 by their IDs, with seed {}.", *seed));
    return draw_splits(import_directory_, labels, seed);
  }

  LargeVector<Split> keep_splits(const LabelInput& labels, std::span<const Split> parent_splits) {
    LargeVector<Split> splits(parent_splits.size());
    uint64_t removed_count = 0;
    uint64_t unused_count = 0;
    for (uint32_t node = 0; node < splits.size(); ++node) {
      splits[node] = labels.is_labeled(node) ? parent_splits[node] : Split::kNone;
      removed_count += splits[node] != parent_splits[node] ? 1 : 0;
      unused_count += labels.is_labeled(node) && splits[node] == Split::kNone ? 1 : 0;
    }
    if (removed_count + unused_count > 0) {
      findings_.notes.push_back(
          fmt::format("The split is that of {}, less {} nodes without a label. {} labeled nodes are in no "
                      "split; to use them, pass --splits or --redraw-split.",
                      parent_.get_directory().native(), removed_count, unused_count));
    }
    return splits;
  }

  bool has_pairs() const {
    return parent_.get_info().pair_count > 0 || options_.uses_edges_as_pairs ||
           has_pair_files(import_directory_);
  }

  void export_edges_as_pairs(std::span<const GlobalNodeId> global_ids) {
    workspace_.get_progress().begin_phase("reading edges", 0.92, parent_.get_info().edge_count + 1);
    parent_.export_pairs(global_ids, /*has_features=*/options_.model_pair_feature_count > 0U,
                         import_directory_, workspace_.get_progress());
    findings_.notes.emplace_back(
        "warning: the dataset has no pairs, so its edges are scored, but not in the order of its input; "
        "predictions.csv and pair_index.npy name each one, and --pairs gives an order");
  }

  // Leaves these files of the parent out of the new dataset.
  void omit_files(std::initializer_list<const char*> names) {
    for (const char* name : names) {
      shared_files_.erase(name);
      manifest_.auxiliary_files.erase(name);
    }
  }

  // The parent's sample weights belong to its labels.
  TargetInput replace_node_targets(std::span<const Split> parent_splits, const NodeWriter& writer) {
    TargetInput targets{read_labels()};
    targets.splits = choose_splits(targets.labels, parent_splits);
    targets.split_seed = manifest_.info.split_seed;
    targets.open_sample_weights(import_directory_);
    describe_targets(targets, options_.scaling, manifest_.info, findings_.notes);
    if (const TableOptions& tables = options_.import_options.tables; !tables.labels_file.empty()) {
      manifest_.info.preparation.missing_label = tables.get_missing_label();
    }
    if (!targets.sample_weights && options_.import_options.tables.labels_file.empty()) {
      manifest_.info.has_sample_weights = parent_.get_info().has_sample_weights;
      return targets;
    }
    omit_files({kSampleWeightFile.rows, kSampleWeightFile.blocks});
    if (targets.sample_weights) {
      writer.write_sample_weights(targets, manifest_);
    } else if (parent_.get_info().has_sample_weights) {
      findings_.notes.emplace_back(
          "warning: the sample weights are dropped with the labels that they belong to");
    }
    return targets;
  }

  void replace_pairs(std::span<const GlobalNodeId> global_ids) {
    const DatasetInfo& parent = parent_.get_info();
    PrepareOptions options = options_;
    // Pairs without labels are for a model of the parent.
    if (parent.pair_count > 0 && !options.model_pair_feature_count &&
        !fs::exists(import_directory_ / kPairLabelsInputName)) {
      options.model_pair_feature_count = parent.pair_feature_count;
    }
    for (const RowFileNames& file : list_row_files(parent)) {
      omit_files({file.rows, file.blocks, kPairNodesFileName, kNodeSidesFileName});
    }
    manifest_.info.preparation.missing_label = options.import_options.tables.get_missing_label();
    fs::path pair_directory = import_directory_;
    std::optional<uint64_t> link_split_seed;
    if (options.import_options.is_link_prediction) {
      pair_directory /= "links";
      link_split_seed = split_links(import_directory_, parent_.get_dataset(), global_ids, pair_directory,
                                    options_, findings_, workspace_);
    }
    const PairInput pairs(pair_directory, parent.node_count, options, findings_, workspace_);
    workspace_.get_progress().begin_phase("writing pairs", 0.93, 4 * pairs.endpoints.get_edge_count());
    write_pairs(pairs, {parent_.get_dataset(), global_ids}, options, directory_, manifest_, findings_,
                workspace_);
    if (options.import_options.is_link_prediction) {
      manifest_.info.split_seed = link_split_seed;
    }
  }

  void write_targets(std::span<const Split> parent_splits, const NodeWriter& writer) {
    const TargetInput targets = has_pairs() ? make_unlabeled_nodes(parent_splits.size())
                                            : replace_node_targets(parent_splits, writer);
    workspace_.get_progress().begin_phase("writing labels", 0.7, 2 * parent_splits.size());
    std::vector<ShardEntry> shard_table = read_shard_table(parent_.get_dataset());
    writer.write_node_file(targets, /*features=*/nullptr, shard_table);
    write_shard_table(shard_table, directory_, manifest_);
    shared_files_.erase(kNodesFileName);
    shared_files_.erase(kShardTableFileName);
  }

  void write_features(bool keeps_features, const NodeWriter& writer) {
    DatasetInfo& info = manifest_.info;
    if (!keeps_features) {
      info.feature_count = 0;
      info.feature_name_hashes = {};
      info.standardization.features.clear();
      info.preparation.derived_missing_features.clear();
      info.preparation.vocabularies.nodes.clear();
    }
    std::ranges::copy(findings_.vocabularies.nodes, std::back_inserter(info.preparation.vocabularies.nodes));
    const uint32_t first_column = info.feature_count;
    const FeatureInput features(import_directory_, findings_.feature_names, findings_.missing_feature_policy,
                                kNodeFeatures, {.scaling = options_.scaling}, findings_.feature_nodes_file);
    append_feature_columns(features, info, findings_.notes);
    workspace_.get_progress().begin_phase("writing features", 0.9, 2 * info.node_count);
    writer.add_feature_file(features, manifest_);
    features.record_replacements(first_column, info.preparation.feature_replacements);
    info.preparation.has_rule_dependent_features =
        features.has_unsampled_means() ||
        (info.preparation.has_rule_dependent_features &&
         (keeps_features || info.edge_feature_count > 0 || info.has_edge_weights));
    // Otherwise an import of all columns treats these in the same way.
    if (info.preparation.rules.samples_all_statistics || !info.preparation.derived_missing_features.empty() ||
        info.preparation.missing_features == "zero" || findings_.missing_feature_policy == "zero" ||
        features.has_missing_values()) {
      info.preparation.derived_missing_features[first_column] = findings_.missing_feature_policy;
    }
    features.report_missing_values(findings_.notes);
  }

  const PrepareOptions& options_;
  const fs::path& import_directory_;
  StagingDirectory& staging_;
  const fs::path directory_;
  const ParentDataset parent_;
  ImportFindings findings_;
  Workspace workspace_;
  DatasetManifest manifest_;
  // The parent's file for each name in the new dataset.
  std::map<std::string, std::string> shared_files_;
};

}  // namespace

PrepareResult derive_dataset(const PrepareOptions& options, const fs::path& import_directory,
                             StagingDirectory& staging) {
  if (open_dataset(options.input_path)->get_info().schema.is_typed() ||
      !options.import_options.target.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "no typed dataset can be derived from {}; prepare the changed input files instead",
                options.input_path.native());
  }
  validate_derivation(options);
  if (options.series != SeriesOptions() || open_dataset(options.input_path)->get_info().series) {
    return derive_series_dataset(options, staging);
  }
  PrepareOptions inherited_options = options;
  // The user has decided about the copies and the outliers of the parts that are kept.
  const DatasetInfo parent = open_dataset(options.input_path)->get_info();
  const TableOptions& tables = options.import_options.tables;
  if (tables.labels_file.empty() && tables.pairs_file.empty()) {
    inherited_options.allows_label_copies |= parent.preparation.has_label_copies &&
                                             tables.features_file.empty() &&
                                             options.added_features_file.empty();
    if (!options.scaling.outlier_policy && has_limits(parent.standardization.targets)) {
      inherited_options.scaling.outlier_policy = OutlierPolicy::kClip;
    }
  }
  if (!options.task && !tables.pairs_file.empty()) {
    inherited_options.import_options.is_link_prediction = parent.is_link_prediction;
  }
  return Derivation(inherited_options, import_directory, staging).write_dataset();
}

}  // namespace halograph
