#include "cli/export/model_input.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/notice.h"
#include "common/error.h"
#include "common/files.h"
#include "dataset/format.h"
#include "dataset/import/fields.h"
#include "model/architecture.h"
#include "model/export.h"

namespace halograph {

std::string format_input_description(const DatasetInfo& training) {
  nlohmann::json object = nlohmann::json::object();
  write_optional_dataset_keys(training, object);
  if (training.is_symmetric) {
    object["is_symmetric"] = true;
  }
  object.update({{"feature_count", training.feature_count},
                 {"task", get_task_name(training.task)},
                 {"output_count", training.output_count},
                 {"label_names", training.label_names}});
  return object.dump();
}

DatasetInfo read_input_description(const std::filesystem::path& weights_path) {
  const Bytes file = read_file(weights_path);
  DatasetInfo training{.has_legacy_values = true};
  try {
    if (const std::string text = decode_input_description(file); !text.empty()) {
      const auto object = nlohmann::json::parse(text);
      object.at("feature_count").get_to(training.feature_count);
      training.task = parse_task(object.at("task").get<std::string>());
      object.at("output_count").get_to(training.output_count);
      object.at("label_names").get_to(training.label_names);
      training.is_symmetric = object.value("is_symmetric", false);
      read_optional_dataset_keys(object, training);
    }
  } catch (const std::exception& error) {
    throw_error(ErrorCode::kInvalidArgument, "{}: {}", weights_path.native(), error.what());
  }
  return training;
}

bool has_reverse_edges(const DatasetInfo& dataset) {
  return dataset.is_symmetric || dataset.has_unequal_reverse_edges;
}

PrepareOptions repeat_preparation(const DatasetInfo& training, PrepareOptions options) {
  options.min_sparse_feature_count = training.feature_count;
  options.unnamed_feature_count = training.feature_name_hashes.unnamed_count;
  options.model_class_names = training.label_names;
  // A cluster of release 0.2.0 keeps the feature names of a later dataset, but not its has_legacy_values.
  const FeatureNameHashes& names = training.feature_name_hashes;
  options.uses_legacy_values =
      names.are_generated() ? names.has_input_row_degrees() : training.has_legacy_values;
  // Any other split would call some of the model's training nodes test nodes.
  options.seed = training.split_seed.value_or(options.seed);
  if (!options.is_undirected.has_value() && has_reverse_edges(training)) {
    options.is_undirected = true;
    print_notice("Each edge of the model's training graph had a reverse, so --undirected is implied.");
  }
  if (options.import_options.missing_features.empty()) {
    options.import_options.missing_features = training.missing_features;
    options.derived_missing_features = training.derived_missing_features;
  }
  return options;
}

void check_preparation_release(const DatasetInfo& training, const DatasetInfo& graph) {
  if (graph.checksum == training.checksum || training.has_legacy_values == graph.has_legacy_values ||
      (training.feature_name_hashes.are_generated() && training.edge_feature_count == 0)) {
    return;
  }
  if ((training.has_legacy_values ? graph : training).has_corrected_features) {
    throw_error(ErrorCode::kInvalidArgument,
                "the {} has the features of release 0.2.0 or earlier, which computed other degrees or other "
                "means for missing values; pass the input files instead of a dataset, or --allow-mismatch",
                training.has_legacy_values ? "model" : "dataset");
  }
}

void check_feature_names(const DatasetInfo& training, const DatasetInfo& graph) {
  // The releases name equal generated features differently.
  if (graph.checksum == training.checksum && training.has_legacy_values != graph.has_legacy_values) {
    return;
  }
  const FeatureNameHashes& training_names = training.feature_name_hashes;
  const FeatureNameHashes& graph_names = graph.feature_name_hashes;
  if (training_names.are_generated() != graph_names.are_generated()) {
    throw_error(ErrorCode::kInvalidArgument, "{}, or pass --allow-mismatch",
                graph_names.are_generated()
                    ? "the graph has no node features, but the model was trained on some; supply them"
                    : "the model was trained on generated degree features, but the graph has node features; "
                      "leave them out with --feature-columns none");
  }
  if (training_names.are_generated()) {
    // The two kinds of degree differ only where reverse edges were added.
    if (graph_names.ordered != training_names.ordered && has_reverse_edges(graph) &&
        graph.checksum != training.checksum) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "the {} has the degree features of release 0.2.0 or earlier, which omit the reverse edges that "
          "--undirected adds; pass the input files instead of a dataset, or --allow-mismatch if both "
          "inputs listed each edge in both directions",
          training_names.has_input_row_degrees() ? "model" : "dataset");
    }
  } else if (graph_names.differs_from(training_names) &&
             graph_names.unnamed_count != training_names.unnamed_count) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the feature names cannot be compared, because the last {} of the model and the last {} of the "
        "dataset are unknown; pass the input files instead of a dataset, or --allow-mismatch to match them "
        "by position",
        training_names.unnamed_count, graph_names.unnamed_count);
  } else if (graph_names.differs_from(training_names)) {
    throw_error(ErrorCode::kInvalidArgument, "{}",
                graph_names.unordered == training_names.unordered
                    ? "the graph has the model's feature columns in another order; list them in the order of "
                      "the training input with --feature-columns"
                    : "the graph's feature columns have other names than the model's; rename them, or pass "
                      "--allow-mismatch to match them by position");
  }
}

void check_edge_feature_names(const ModelSpec& spec, const DatasetInfo& training, const DatasetInfo& graph) {
  if (uses_edge_features(spec) &&
      graph.edge_feature_name_hashes.differs_from(training.edge_feature_name_hashes)) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the graph's edge features have other names or another order than the model's; repeat "
        "--edge-feature-columns of the training input, or pass --allow-mismatch to match them by position");
  }
}

bool has_ambiguous_class_numbers(const DatasetInfo& training, const DatasetInfo& graph) {
  if (graph.task != Task::kMulticlass || graph.train_count + graph.validation_count + graph.test_count == 0 ||
      !graph.label_names.empty()) {
    return false;
  }
  for (size_t index = 0; index < training.label_names.size(); ++index) {
    const std::optional<double> number = parse_number(training.label_names[index]);
    if (number && *number != static_cast<double>(index)) {
      return true;
    }
  }
  return false;
}

void check_label_names(const DatasetInfo& training, const DatasetInfo& graph) {
  if (has_ambiguous_class_numbers(training, graph)) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the model's class names are numbers, but the graph's labels are class indices; prepare it with "
        "--text-labels, or pass --allow-mismatch to match them by position");
  }
  const auto [training_name, graph_name] = std::ranges::mismatch(training.label_names, graph.label_names);
  if (training_name != training.label_names.end() && graph_name != graph.label_names.end()) {
    throw_error(ErrorCode::kInvalidArgument,
                "output {} is the class or label {:?} in the model, but {:?} in the graph; give the graph's "
                "labels the model's names and order, or pass --allow-mismatch to match them by position",
                training_name - training.label_names.begin(), *training_name, *graph_name);
  }
}

}  // namespace halograph
