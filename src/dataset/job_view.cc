#include "dataset/job_view.h"

#include <algorithm>
#include <charconv>
#include <limits>
#include <nlohmann/json.hpp>

#include "common/arithmetic.h"
#include "common/error.h"
#include "common/json_parser.h"
#include "dataset/format.h"

namespace halograph {
namespace {

void replace_outputs(const JobConfig& config, DatasetInfo& dataset) {
  const std::string_view setting = config.model_outputs;
  const size_t separator = setting.find(':');
  uint32_t output_count = 0;
  const bool is_valid =
      separator != std::string_view::npos &&
      std::from_chars(setting.begin() + separator + 1, setting.end(), output_count).ptr == setting.end() &&
      output_count >= 1 && output_count <= kMaxOutputCount;
  const Task task = is_valid ? parse_task(setting.substr(0, separator)) : dataset.task;
  const bool keeps_labels = has_classes_of_model(dataset, task, output_count);
  if (!is_valid || dataset.series || (config.steps > 0 && !keeps_labels)) {
    throw_error(ErrorCode::kInvalidArgument,
                "model_outputs is {:?} with steps={}, expected a form such as multiclass:7 with steps=0",
                setting, config.steps);
  }
  dataset.task = task;
  dataset.output_count = output_count;
  if (!keeps_labels) {
    dataset.label_names.clear();
    dataset.has_sample_weights = false;
    dataset.standardization.targets.clear();
    dataset.train_count = dataset.validation_count = dataset.test_count = 0;
  }
}

NodeTargets make_unlabeled_targets(const DatasetInfo& dataset, size_t row_count) {
  const bool has_classes = dataset.task == Task::kMulticlass;
  return {std::vector(row_count, Split::kNone), std::vector<int32_t>(has_classes ? row_count : 0, -1),
          std::vector(has_classes ? 0 : row_count * dataset.output_count,
                      std::numeric_limits<float>::quiet_NaN())};
}

void standardize_matrix(std::span<const ColumnScaling> scalings, size_t column_count, std::span<float> values,
                        ThreadPool& pool) {
  constexpr size_t kRowsPerTask = 4096;
  const size_t task_size = kRowsPerTask * column_count;
  const size_t task_count = scalings.empty() ? 0 : divide_rounding_up(values.size(), task_size);
  pool.run_tasks(task_count, [&](size_t task, int /*thread_index*/) {
    const std::span rest = values.subspan(task * task_size);
    const std::span rows = rest.first(std::min(task_size, rest.size()));
    standardize_rows(scalings, column_count, rows);
    clip_rows(scalings, column_count, rows);
  });
}

void standardize_type_features(const DatasetInfo& view, ShardData& shards, ThreadPool& pool) {
  for (size_t index = 0; index < shards.type_features.size(); ++index) {
    const NodeType& type = view.schema.node_types[index];
    std::vector<ColumnScaling> scalings;
    for (ColumnScaling scaling : view.standardization.features) {
      const uint32_t end = type.first_feature + type.feature_count;
      scaling.begin = std::clamp(scaling.begin, type.first_feature, end) - type.first_feature;
      scaling.end = std::clamp(scaling.end, type.first_feature, end) - type.first_feature;
      if (scaling.begin < scaling.end) {
        scalings.push_back(scaling);
      }
    }
    standardize_matrix(scalings, type.feature_count, shards.type_features[index], pool);
  }
}

void standardize_targets(std::span<const ColumnScaling> scalings, size_t column_count, NodeTargets& targets) {
  standardize_rows(scalings, column_count, targets.values);
  for (size_t row = 0; !scalings.empty() && row < targets.splits.size(); ++row) {
    if (targets.splits[row] == Split::kTrain) {
      clip_rows(scalings, column_count, std::span(targets.values).subspan(row * column_count, column_count));
    }
  }
}

}  // namespace

bool has_classes_of_model(const DatasetInfo& dataset, Task task, uint32_t output_count) {
  // A dataset does not record the name of its only class, which may be any of the model's.
  return task == Task::kMulticlass && dataset.task == task && dataset.output_count <= output_count &&
         (dataset.output_count > 1 || output_count == 1) && dataset.label_names.empty() &&
         !dataset.is_link_prediction;
}

std::string format_model_outputs(const DatasetInfo& training) {
  return fmt::format("{}:{}", get_task_name(training.task), training.output_count);
}

DatasetInfo view_dataset_info(const JobConfig& config, DatasetInfo dataset) {
  if (!config.model_outputs.empty()) {
    replace_outputs(config, dataset);
  }
  if (config.standardize == "off") {
    dataset.standardization = {};
  } else if (config.standardize != "auto" && config.standardize != "on") {
    if (!config.standardize.starts_with('{')) {
      throw_error(ErrorCode::kInvalidArgument,
                  "standardize is {:?}, expected auto, on, off or the standardization of a model.json",
                  config.standardize.substr(0, 60));
    }
    dataset.standardization =
        parse_standardization(parse_json(config.standardize, "standardize"), dataset.feature_count,
                              count_targets(dataset), dataset.edge_feature_count);
  }
  return dataset;
}

void adapt_shards(const JobConfig& config, const DatasetInfo& dataset, ShardData& shards, ThreadPool& pool) {
  const DatasetInfo view = view_dataset_info(config, dataset);
  NodeTargets& targets = view.pair_count > 0 ? shards.pairs.targets : shards.targets;
  if (!config.model_outputs.empty() && !has_classes_of_model(dataset, view.task, view.output_count)) {
    targets = make_unlabeled_targets(view, targets.splits.size());
  }
  standardize_matrix(view.standardization.features, view.feature_count, shards.features, pool);
  standardize_type_features(view, shards, pool);
  standardize_matrix(view.standardization.edge_features, view.edge_feature_count, shards.edge_features, pool);
  standardize_matrix(view.standardization.edge_features, view.edge_feature_count, shards.pairs.features,
                     pool);
  if (!view.series) {
    standardize_targets(view.standardization.targets, view.output_count, targets);
  }
}

void adapt_job_settings(const DatasetInfo& training, const DatasetInfo& dataset, JobConfig& config) {
  const bool has_same_outputs =
      dataset.task == training.task && dataset.output_count == training.output_count;
  config.model_outputs = has_same_outputs ? "" : format_model_outputs(training);
  Standardization standardization = training.standardization;
  // Only a model that ignores edge features accepts another number of them.
  if (dataset.edge_feature_count != training.edge_feature_count) {
    standardization.edge_features = dataset.standardization.edge_features;
  }
  if (has_same_outputs && standardization == dataset.standardization) {
    config.standardize = "auto";
  } else {
    config.standardize =
        standardization.is_identity() ? "off" : format_standardization(standardization).dump();
  }
}

}  // namespace halograph
