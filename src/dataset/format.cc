#include "dataset/format.h"

#include <nlohmann/json.hpp>

#include "common/checksum.h"
#include "common/json_parser.h"
#include "common/text.h"
#include "dataset/node_sides.h"
#include "dataset/preparation_migration.h"

namespace halograph {

void to_json(nlohmann::json& object, const FeatureNameHashes& hashes) {
  object = {{"unordered", hashes.unordered}, {"ordered", hashes.ordered}};
  if (hashes.exact != 0) {
    object["exact"] = hashes.exact;
  }
  if (hashes.unnamed_count != 0) {
    object["unnamed_count"] = hashes.unnamed_count;
  }
}

void from_json(const nlohmann::json& object, FeatureNameHashes& hashes) {
  hashes = {object.at("unordered"), object.at("ordered"), object.value("exact", 0U),
            object.value("unnamed_count", 0U)};
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Vocabulary, column, categories)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Vocabularies, nodes, edges)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FeatureFile, skipped_word_count, feature_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AuxiliaryFile, byte_count, block_hashes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DatasetInfo, node_count, edge_count, feature_count, output_count,
                                   train_count, validation_count, test_count, has_edge_weights,
                                   has_negative_edge_weights, is_symmetric, has_node_ids, label_names)

namespace {

constexpr int kLatestFormatVersion = 5;
constexpr const char* kFeatureNameHashesKey = "feature_name_hashes";
constexpr const char* kEdgeFeatureNameHashesKey = "edge_feature_name_hashes";
constexpr const char* kEdgeFeatureCountKey = "edge_feature_count";
constexpr const char* kFeatureFilesKey = "feature_files";
constexpr const char* kStandardizationKey = "standardization";
constexpr const char* kSplitSeedKey = "split_seed";
constexpr const char* kPairCountKey = "pair_count";
constexpr const char* kPairFeatureCountKey = "pair_feature_count";
constexpr const char* kLinkPredictionKey = "is_link_prediction";
constexpr const char* kTrainingNegativesKey = "has_training_negatives";
constexpr const char* kNegativeEdgeWeightsKey = "has_negative_edge_weights";
constexpr const char* kSchemaKey = "schema";
constexpr const char* kSeriesKey = "series";
constexpr const char* kSeriesStorageKey = "series_storage";
constexpr const char* kSampleWeightsKey = "has_sample_weights";
// An object with the keys below. It is part of kFeatureNameHashesKey, which `checksum` does not cover.
constexpr const char* kPreparationKey = "preparation";
constexpr const char* kLegacyValuesKey = "has_legacy_values";
constexpr const char* kCorrectedFeaturesKey = "has_corrected_features";
constexpr const char* kDerivedMissingFeaturesKey = "derived_missing_features";
constexpr const char* kUnequalReverseEdgesKey = "has_unequal_reverse_edges";
constexpr const char* kUnknownDirectionKey = "is_direction_unknown";
constexpr const char* kAddedReverseEdgesKey = "has_added_reverse_edges";
constexpr const char* kEndpointNamesKey = "endpoint_names";
constexpr const char* kReversedEndpointsKey = "has_reversed_endpoint_columns";
constexpr const char* kDisjointIdsKey = "has_disjoint_endpoint_ids";
constexpr const char* kLabelCopiesKey = "has_label_copies";
constexpr const char* kUnitWeightsKey = "has_unit_weights";
constexpr const char* kUnlinkedRowsKey = "has_unlinked_rows";
constexpr size_t kMaxMissingLabelBytes = 1000;
constexpr const char* kMissingLabelKey = "missing_label";
constexpr const char* kLinkLabelColumnKey = "link_label_column";
constexpr const char* kMatrixFirstIdKey = "matrix_first_id";
constexpr const char* kMissingFeaturesKey = "missing_features";
constexpr const char* kFeatureReplacementsKey = "feature_replacements";
constexpr const char* kEdgeFeatureReplacementsKey = "edge_feature_replacements";
constexpr const char* kVocabulariesKey = "vocabularies";

std::string compute_manifest_checksum(nlohmann::json object) {
  for (const char* key : {"checksum", kFeatureNameHashesKey, kEdgeFeatureNameHashesKey, kSplitSeedKey}) {
    object.erase(key);
  }
  return compute_checksum(object.dump());
}

[[noreturn]] void throw_invalid_manifest(const std::string& location, std::string_view cause) {
  throw_error(ErrorCode::kCorruption, "{}/{} is damaged: {}; copy or prepare the dataset again", location,
              kManifestFileName, cause);
}

nlohmann::json format_preparation(const Preparation& preparation) {
  nlohmann::json object = {{kLegacyValuesKey, has_legacy_values(preparation)},
                           {kCorrectedFeaturesKey, preparation.has_rule_dependent_features},
                           {kUnequalReverseEdgesKey, preparation.has_unequal_reverse_edges},
                           {kUnknownDirectionKey, preparation.is_direction_unknown},
                           {kMissingFeaturesKey, preparation.missing_features},
                           {kFeatureReplacementsKey, preparation.feature_replacements},
                           {kEdgeFeatureReplacementsKey, preparation.edge_feature_replacements},
                           {kDerivedMissingFeaturesKey, preparation.derived_missing_features}};
  if (!preparation.vocabularies.is_empty()) {
    object[kVocabulariesKey] = preparation.vocabularies;
  }
  for (const auto& [key, flag] : {std::pair(kAddedReverseEdgesKey, preparation.has_added_reverse_edges),
                                  std::pair(kUnlinkedRowsKey, preparation.has_unlinked_rows)}) {
    if (flag) {
      object[key] = *flag;
    }
  }
  if (preparation.endpoint_columns != EndpointColumns()) {
    object[kEndpointNamesKey] = preparation.endpoint_columns.names;
    object[kReversedEndpointsKey] = preparation.endpoint_columns.is_reversed;
  }
  for (const auto& [key, flag] : {std::pair(kDisjointIdsKey, preparation.endpoint_columns.has_disjoint_ids),
                                  std::pair(kLabelCopiesKey, preparation.has_label_copies),
                                  std::pair(kUnitWeightsKey, preparation.has_unit_weights)}) {
    if (flag) {
      object[key] = true;
    }
  }
  if (preparation.link_label_column) {
    object[kLinkLabelColumnKey] = *preparation.link_label_column;
  }
  if (!preparation.missing_label.empty()) {
    object[kMissingLabelKey] = abbreviate_text(preparation.missing_label, kMaxMissingLabelBytes);
  }
  if (preparation.matrix_first_id) {
    object[kMatrixFirstIdKey] = *preparation.matrix_first_id;
  }
  return object;
}

// An absent key keeps its value in `info`.
void read_preparation(const nlohmann::json& object, DatasetInfo& info) {
  const auto read_key = [&](const char* key, auto& value) { value = object.value(key, value); };
  Preparation& preparation = info.preparation;
  apply_legacy_values_flag(object.value(kLegacyValuesKey, true), info);
  read_key(kCorrectedFeaturesKey, preparation.has_rule_dependent_features);
  read_key(kUnequalReverseEdgesKey, preparation.has_unequal_reverse_edges);
  read_key(kUnknownDirectionKey, preparation.is_direction_unknown);
  read_key(kEndpointNamesKey, preparation.endpoint_columns.names);
  read_key(kReversedEndpointsKey, preparation.endpoint_columns.is_reversed);
  read_key(kDisjointIdsKey, preparation.endpoint_columns.has_disjoint_ids);
  read_key(kLabelCopiesKey, preparation.has_label_copies);
  read_key(kUnitWeightsKey, preparation.has_unit_weights);
  read_key(kMissingLabelKey, preparation.missing_label);
  read_key(kMissingFeaturesKey, preparation.missing_features);
  read_key(kFeatureReplacementsKey, preparation.feature_replacements);
  read_key(kEdgeFeatureReplacementsKey, preparation.edge_feature_replacements);
  read_key(kDerivedMissingFeaturesKey, preparation.derived_missing_features);
  read_key(kVocabulariesKey, preparation.vocabularies);
  for (const auto& [key, flag] : {std::pair(kAddedReverseEdgesKey, &preparation.has_added_reverse_edges),
                                  std::pair(kUnlinkedRowsKey, &preparation.has_unlinked_rows)}) {
    if (object.contains(key)) {
      *flag = object.at(key).get<bool>();
    }
  }
  if (object.contains(kLinkLabelColumnKey)) {
    preparation.link_label_column = object.at(kLinkLabelColumnKey).get<std::string>();
  }
  if (object.contains(kMatrixFirstIdKey)) {
    preparation.matrix_first_id = object.at(kMatrixFirstIdKey) == 0 ? 0 : 1;
  }
}

bool has_valid_schema(const DatasetManifest& manifest) {
  const DatasetInfo& info = manifest.info;
  if (!info.schema.is_typed()) {
    return info.feature_count >= 1 || info.series;
  }
  const NodeType& last = info.schema.node_types.back();
  return last.first_node + last.node_count == info.node_count &&
         last.first_feature + last.feature_count == info.feature_count && manifest.feature_files.empty() &&
         info.edge_feature_count == 0 && info.has_node_ids;
}

bool has_valid_counts(const DatasetManifest& manifest) {
  const DatasetInfo& info = manifest.info;
  for (const auto& [name, file] : manifest.auxiliary_files) {
    const uint64_t block_count =
        file.byte_count / kAuxiliaryBlockBytes + (file.byte_count % kAuxiliaryBlockBytes > 0 ? 1 : 0);
    if (file.block_hashes.size() != block_count) {
      return false;
    }
  }
  uint64_t feature_count = 0;
  for (const FeatureFile& file : manifest.feature_files) {
    feature_count += file.feature_count;
    if (file.feature_count == 0 || feature_count > info.feature_count ||
        file.skipped_word_count > 2 + kMaxOutputCount) {
      return false;
    }
  }
  if (const std::optional<SeriesInfo>& series = info.series;
      series && (!is_valid_storage(manifest.series_storage, *series) ||
                 series->sensor_count > info.node_count || series->channel_count != info.output_count ||
                 info.task != Task::kRegression || info.pair_count > 0 || info.has_sample_weights)) {
    return false;
  }
  return manifest.feature_files.size() <= kMaxFeatureFileCount && info.pair_count <= kMaxEdgeCount &&
         (info.pair_feature_count == 0 || info.pair_feature_count == info.edge_feature_count) &&
         info.edge_feature_count <= kMaxEdgeFeatureCount && info.node_count >= 1 &&
         info.node_count <= kMaxNodeCount && info.edge_count <= kMaxEdgeCount && has_valid_schema(manifest) &&
         info.feature_count <= kMaxFeatureCount && info.output_count >= 1 &&
         info.output_count <= kMaxOutputCount &&
         (info.label_names.empty() || info.label_names.size() == info.output_count);
}

DatasetManifest convert_manifest(const nlohmann::json& object, const std::string& location) {
  if (const auto version = object.at("format_version").get<int64_t>();
      version < 1 || version > kLatestFormatVersion) {
    throw_error(ErrorCode::kInvalidArgument,
                "dataset {} has format_version={}, and this program reads versions 1 to {}; upgrade it, or "
                "run prepare again",
                location, version, kLatestFormatVersion);
  }
  DatasetManifest manifest{object.get<DatasetInfo>()};
  object.at("auxiliary_files").get_to(manifest.auxiliary_files);
  object.at("checksum").get_to(manifest.info.checksum);
  if (compute_manifest_checksum(object) != manifest.info.checksum) {
    throw_invalid_manifest(location, "its checksum does not match its contents");
  }
  // Releases up to 0.2.0 wrote neither of these keys.
  if (const nlohmann::json hashes = object.value(kFeatureNameHashesKey, nlohmann::json::object());
      (hashes.contains(kPreparationKey) || hashes.contains("checksum")) &&
      hashes.at("checksum") != compute_manifest_checksum(hashes)) {
    throw_invalid_manifest(location, "the checksum of feature_name_hashes does not match its contents");
  }
  manifest.info.task = parse_task(object.at("task").get<std::string>());
  read_optional_dataset_keys(object, manifest.info);
  manifest.feature_files = object.value(kFeatureFilesKey, std::vector<FeatureFile>());
  if (manifest.info.series) {
    object.at(kSeriesStorageKey).get_to(manifest.series_storage);
  }
  if (!has_valid_counts(manifest)) {
    throw_invalid_manifest(location, "a count is out of range");
  }
  return manifest;
}

}  // namespace

std::string format_feature_file_name(size_t index) { return fmt::format("features_{}.bin", index); }

std::string format_feature_hashes_name(size_t index) { return fmt::format("feature_hashes_{}.bin", index); }

std::string format_type_features_name(NodeTypeId type) { return fmt::format("type_features_{}.bin", type); }

std::string format_type_feature_blocks_name(NodeTypeId type) {
  return fmt::format("type_feature_blocks_{}.bin", type);
}

std::vector<std::string> list_dataset_file_names() {
  std::vector<std::string> names = {kManifestFileName,   kEdgesFileName,      kNodesFileName,
                                    kShardTableFileName, kShardGraphFileName, kStoredMapsFileName,
                                    kNodeIdsFileName,    kPairNodesFileName,  kSensorNodesFileName,
                                    kChunkKeysFileName,  kNodeSidesFileName,  kTypedCandidatesFileName};
  for (const RowFileNames& file : {kPairFile, kPairFeatureFile, kSampleWeightFile, kSensorFile}) {
    names.insert(names.end(), {file.rows, file.blocks});
  }
  for (size_t index = 0; index < kMaxFeatureFileCount; ++index) {
    names.insert(names.end(), {format_feature_file_name(index), format_feature_hashes_name(index)});
  }
  for (size_t type = 0; type < kMaxNodeTypeCount; ++type) {
    names.insert(names.end(), {format_type_features_name(type), format_type_feature_blocks_name(type)});
  }
  for (size_t index = 0; index < kMaxSeriesFileCount; ++index) {
    names.push_back(format_series_file_name(index));
  }
  return names;
}

std::vector<RowFileNames> list_row_files(const DatasetInfo& info) {
  std::vector<RowFileNames> files;
  for (const auto& [file, is_present] :
       {std::pair(kPairFile, info.pair_count > 0), std::pair(kPairFeatureFile, info.pair_feature_count > 0),
        std::pair(kSampleWeightFile, info.has_sample_weights),
        std::pair(kSensorFile, info.series.has_value())}) {
    if (is_present) {
      files.push_back(file);
    }
  }
  return files;
}

FeatureFile describe_node_file(const DatasetManifest& manifest) {
  const DatasetInfo& info = manifest.info;
  FeatureFile node_file{static_cast<uint32_t>(2 + (info.pair_count > 0 ? 1 : get_target_word_count(info))),
                        info.schema.is_typed() ? 0 : info.feature_count};
  if (info.series) {
    node_file.skipped_word_count = 1 + manifest.series_storage.unused_node_word_count;
  }
  for (const FeatureFile& file : manifest.feature_files) {
    node_file.feature_count -= file.feature_count;
  }
  return node_file;
}

Bytes format_dataset_manifest(const DatasetManifest& manifest) {
  nlohmann::json object = manifest.info;
  // The lowest version that suffices, so that the same graph keeps its checksum.
  object["format_version"] = 1;
  if (!manifest.feature_files.empty() || manifest.info.edge_feature_count > 0) {
    object["format_version"] = 2;
    object[kFeatureFilesKey] = manifest.feature_files;
  }
  if (!list_row_files(manifest.info).empty()) {
    object["format_version"] = 3;
  }
  if (manifest.info.series) {
    object["format_version"] = 4;
    object[kSeriesStorageKey] = manifest.series_storage;
  }
  if (manifest.info.schema.is_typed()) {
    object["format_version"] = 5;
  }
  object["task"] = get_task_name(manifest.info.task);
  object["auxiliary_files"] = manifest.auxiliary_files;
  // Label names that are not UTF-8 get replacement characters, before the checksum covers them.
  object = nlohmann::json::parse(object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  write_optional_dataset_keys(manifest.info, object);
  object[kFeatureNameHashesKey]["checksum"] = compute_manifest_checksum(object[kFeatureNameHashesKey]);
  object["checksum"] = compute_manifest_checksum(object);
  return object.dump(1) + '\n';
}

DatasetManifest parse_dataset_manifest(ByteView text, const std::string& location) {
  nlohmann::json object;
  try {
    object = parse_json(text, "it");
  } catch (const Error& error) {
    throw_invalid_manifest(location, error.what());
  }
  try {
    return convert_manifest(object, location);
  } catch (const nlohmann::json::exception& error) {
    throw_invalid_manifest(location, error.what());
  }
}

void write_optional_dataset_keys(const DatasetInfo& info, nlohmann::json& object) {
  object[kFeatureNameHashesKey] = info.feature_name_hashes;
  object[kFeatureNameHashesKey][kPreparationKey] = format_preparation(info.preparation);
  if (info.edge_feature_count > 0) {
    object[kEdgeFeatureCountKey] = info.edge_feature_count;
  }
  if (info.pair_count > 0) {
    object[kPairCountKey] = info.pair_count;
    object[kPairFeatureCountKey] = info.pair_feature_count;
    object[kLinkPredictionKey] = info.is_link_prediction;
    object[kTrainingNegativesKey] = info.has_training_negatives;
  }
  if (info.series) {
    object[kSeriesKey] = format_series_info(*info.series);
  }
  if (info.schema.is_typed()) {
    object[kSchemaKey] = format_graph_schema(info.schema);
  }
  if (info.has_negative_edge_weights) {
    object[kNegativeEdgeWeightsKey] = true;
  }
  if (info.has_sample_weights) {
    object[kSampleWeightsKey] = true;
  }
  if (info.edge_feature_name_hashes.has_names()) {
    object[kEdgeFeatureNameHashesKey] = info.edge_feature_name_hashes;
  }
  if (!info.standardization.is_identity()) {
    object[kStandardizationKey] = format_standardization(info.standardization);
  }
  if (info.split_seed) {
    object[kSplitSeedKey] = *info.split_seed;
  }
}

void read_optional_dataset_keys(const nlohmann::json& object, DatasetInfo& info) {
  info.feature_name_hashes = object.value(kFeatureNameHashesKey, FeatureNameHashes());
  info.edge_feature_count = object.value(kEdgeFeatureCountKey, uint32_t{0});
  info.pair_count = object.value(kPairCountKey, uint64_t{0});
  if (info.pair_count > 0) {
    object.at(kPairFeatureCountKey).get_to(info.pair_feature_count);
    object.at(kLinkPredictionKey).get_to(info.is_link_prediction);
    object.at(kTrainingNegativesKey).get_to(info.has_training_negatives);
  }
  if (object.contains(kSeriesKey)) {
    info.series = parse_series_info(object.at(kSeriesKey));
  }
  if (object.contains(kSchemaKey)) {
    info.schema = parse_graph_schema(object.at(kSchemaKey));
  }
  info.has_negative_edge_weights = object.value(kNegativeEdgeWeightsKey, false);
  info.has_sample_weights = object.value(kSampleWeightsKey, false);
  info.edge_feature_name_hashes = object.value(kEdgeFeatureNameHashesKey, FeatureNameHashes());
  if (object.contains(kStandardizationKey)) {
    info.standardization = parse_standardization(object.at(kStandardizationKey), info.feature_count,
                                                 count_targets(info), info.edge_feature_count);
  }
  if (object.contains(kSplitSeedKey)) {
    info.split_seed = object.at(kSplitSeedKey).get<uint64_t>();
  }
  infer_unrecorded_preparation(info);
  if (const auto hashes = object.find(kFeatureNameHashesKey);
      hashes != object.end() && hashes->contains(kPreparationKey)) {
    read_preparation(hashes->at(kPreparationKey), info);
  }
}

std::vector<ShardEntry> read_shard_table(const Dataset& dataset) {
  const DatasetInfo& info = dataset.get_info();
  const Bytes bytes = dataset.read_auxiliary_file(kShardTableFileName);
  ByteReader reader(bytes, kShardTableFileName);
  auto table = reader.read_sized_vector<ShardEntry>();
  reader.expect_end();
  uint64_t node_count = 0;
  uint64_t edge_count = 0;
  bool is_valid = true;
  for (const ShardEntry& entry : table) {
    is_valid = is_valid && entry.node_count >= 1 && entry.node_count <= info.node_count - node_count &&
               entry.edge_count <= info.edge_count - edge_count;
    node_count += entry.node_count;
    edge_count += entry.edge_count;
  }
  if (!is_valid || node_count != info.node_count || edge_count != info.edge_count) {
    throw_error(ErrorCode::kCorruption, "{} does not add up to node_count={} and edge_count={}",
                kShardTableFileName, info.node_count, info.edge_count);
  }
  return table;
}

}  // namespace halograph
