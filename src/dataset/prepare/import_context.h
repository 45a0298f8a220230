// What preparing a dataset and deriving one share.
#pragma once

#include <filesystem>

#include "dataset/prepare/prepare.h"

namespace halograph {

// The memory of the program itself.
constexpr uint64_t kProgramBytes = uint64_t{32} << 20;

inline int get_thread_count(const PrepareOptions& options) {
  return options.thread_count > 0 ? options.thread_count : get_core_count();
}

inline ImportContext make_import_context(const PrepareOptions& options,
                                         const std::filesystem::path& import_directory, ThreadPool& pool) {
  return {.output_directory = import_directory,
          .pool = pool,
          .memory_limit_bytes = options.memory_limit_bytes,
          .allows_negative_weights = options.allows_negative_weights,
          .report_progress = options.report_progress,
          .min_sparse_feature_count = options.min_sparse_feature_count,
          .model_class_names = options.model_class_names,
          .known_vocabularies = options.known_vocabularies,
          .model_matrix_first_id = options.model_matrix_first_id,
          .requires_known_first_id = options.requires_known_first_id,
          .is_fine_tuning = options.is_fine_tuning,
          .keeps_unit_weights = options.keeps_unit_weights,
          .assignment_file = options.assignment_file,
          .rules = options.rules,
          .is_direction_stated = options.is_undirected.has_value(),
          .is_undirected = options.is_undirected.value_or(false),
          .may_list_negatives = options.may_list_negatives,
          .model_endpoint_columns = options.model_endpoint_columns,
          .model_link_label_column = options.model_link_label_column,
          .ignores_labels = options.import_options.ignores_labels,
          .allows_similar_categories = options.import_options.tables.allows_similar_categories ||
                                       options.import_options.tables.accepts_ambiguous_input,
          .is_link_prediction = options.import_options.is_link_prediction,
          .has_numeric_targets = options.task.value_or(Task::kMulticlass) != Task::kMulticlass,
          .has_series = !options.series.input_path.empty(),
          .min_feature_file_bytes = options.min_feature_file_bytes};
}

inline ImportFindings finish_import(const PrepareOptions& options, ImportContext& context) {
  if (!options.import_options.missing_features.empty()) {
    context.findings.missing_feature_policy = options.import_options.missing_features;
    context.findings.missing_edge_feature_policy = options.import_options.missing_features;
    for (ImportFindings& findings : context.findings.type_findings) {
      findings.missing_feature_policy = options.import_options.missing_features;
    }
  }
  return std::move(context.findings);
}

}  // namespace halograph
