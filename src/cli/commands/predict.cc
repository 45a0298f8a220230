// predict: runs a saved model over a graph.
#include "cli/arguments/common_flags.h"
#include "cli/arguments/job_environment.h"
#include "cli/arguments/submission_flags.h"
#include "cli/commands.h"
#include "cli/export/inference.h"
#include "cli/export/job_report.h"
#include "cli/export/model_input.h"
#include "cli/export/node_embedding_files.h"
#include "cli/export/node_results.h"
#include "cli/export/series_match.h"
#include "cli/export/staged_results.h"
#include "cli/export/weights_description.h"
#include "cli/interruption.h"
#include "cli/json_files.h"
#include "cli/notice.h"
#include "common/checksum.h"
#include "dataset/job_view.h"
#include "dataset/preparation_migration.h"
#include "dataset/series_format.h"
#include "model/architecture.h"
#include "model/forecast_spec.h"
#include "model/pair_spec.h"
#include "training/initial_architecture.h"
#include "training/trainer.h"

namespace halograph {
namespace {

struct PredictFlags {
  std::filesystem::path run_directory;
  GraphInput input{/*can_replace_pairs=*/true};
  std::filesystem::path output_directory;
  int worker_count = 1;
  ResultSelection selection;
  std::string times;
  bool allows_mismatch = false;
  bool overwrites = false;
  ClientOptions client;
};

// Throws kInvalidArgument where `graph` has the model's shape, but probably not the meaning of its input.
void check_graph_matches_training(const DatasetInfo& training, const DatasetInfo& graph, bool is_prepared) {
  check_feature_names(training, graph);
  check_value_rules(training, graph);
  check_endpoint_names(training, graph);
  // The direction of input files follows the training graph or a flag.
  if (is_prepared) {
    check_reverse_edges(training, graph);
  }
}

// Returns `options` with the kind of targets that `training` has.
PrepareOptions adapt_targets(PrepareOptions options, const DatasetInfo& training) {
  options.task = options.task.value_or(training.task);
  options.output_count = training.output_count;
  options.draws_split = training.split_seed.has_value();
  if (training.series && !options.series.missing_reading) {
    options.series.missing_reading = training.series->missing_reading;
  }
  ImportOptions& import_options = options.import_options;
  import_options.is_link_prediction = training.is_link_prediction;
  if (training.pair_count > 0) {
    options.model_pair_feature_count = training.pair_feature_count;
    options.may_list_negatives = may_have_listed_negatives(training);
  }
  if (TableOptions& tables = import_options.tables; !tables.pairs_file.empty()) {
    if (training.pair_count == 0) {
      throw_error(ErrorCode::kInvalidArgument, "the model predicts nodes, so --pairs does not apply");
    }
    // These may be the model's training pairs, so their metrics need a request.
    import_options.ignores_labels = tables.edge_label_columns.empty();
    options.draws_split = false;
    tables.edge_split_column = tables.edge_split_column.empty() ? "none" : tables.edge_split_column;
  }
  return options;
}

// Returns the options with which input files get the shape and the edge directions of `training`.
PrepareOptions adapt_prepare_options(const PredictFlags& flags, const DatasetInfo& training) {
  const GraphInput& input = flags.input;
  PrepareOptions options = input.get_prepare_options();
  if (input.is_prepared()) {
    // The dataset keeps its edges, and only new pairs are prepared.
    const std::optional<bool> direction = std::exchange(options.is_undirected, false);
    options = repeat_preparation(training, std::move(options));
    options.is_undirected = direction;
    options.uses_edges_as_pairs =
        training.pair_count > 0 && flags.client.cluster_file.empty() && input.lacks_pairs();
    return adapt_targets(std::move(options), training);
  }
  options = repeat_preparation(training, std::move(options));
  options.requires_recorded_means = input.get_prepare_options().import_options.missing_features.empty() &&
                                    !training.preparation.is_imputation_unknown;
  // Such a model does not record whether its training graph was a Matrix Market file.
  options.requires_known_first_id =
      options.rules.counts_rows_beside_arrays_from_zero && !training.has_node_ids && !flags.allows_mismatch;
  options.is_undirected = options.is_undirected.value_or(false);
  return adapt_targets(std::move(options), training);
}

void check_pairs_match_training(const DatasetInfo& training, const DatasetInfo& graph) {
  if ((training.pair_count > 0) != (graph.pair_count > 0)) {
    throw_error(ErrorCode::kInvalidArgument, "{}",
                graph.pair_count > 0
                    ? "the model predicts nodes, but the graph's targets are node pairs"
                    : "the model predicts node pairs, but the dataset has none; pass --pairs");
  }
}

// A model of release 0.4.0 or earlier does not record whether training read a column of labels.
void check_link_labels_are_known(const DatasetInfo& training, const DatasetInfo& graph,
                                 const PrepareOptions& options) {
  if (const auto& column = graph.preparation.link_label_column;
      column && graph.preparation.has_unlinked_rows == true && !training.preparation.has_unlinked_rows &&
      !training.has_training_negatives && options.import_options.tables.edge_label_columns.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "the model was trained without negatives, so column {0:?} of the edges may be no label; pass "
                "--ignore-columns edges:{0} to keep the rows with 0, or --allow-mismatch to remove them",
                *column);
  }
}

// `spec` is that of the job on `graph`.
void check_pair_features_match_training(const ModelSpec& spec, const DatasetInfo& training,
                                        const DatasetInfo& graph) {
  if (count_decoder_features(spec) != training.pair_feature_count) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the model's pairs have {} features, but the dataset's have {}; pass --pairs or the input files, "
        "with the --edge-feature-columns of the training input",
        training.pair_feature_count, graph.pair_feature_count);
  }
}

// Returns the settings with which the model computes on `graph` what it computed on `training`.
JobConfig adapt_config_to_graph(JobConfig config, const DatasetInfo& training, const DatasetInfo& graph) {
  require_equal_types(training.schema, graph.schema);
  if (graph.feature_count != training.feature_count) {
    throw_error(ErrorCode::kInvalidArgument,
                "the model has {} features, but the dataset has {} features; repeat the column flags of the "
                "training input, such as --feature-columns and --label-columns",
                training.feature_count, graph.feature_count);
  }
  config.edge_features = reads_edge_feature_columns(make_model_spec(config, training));
  if (config.edge_features && graph.edge_feature_count != training.edge_feature_count) {
    throw_error(ErrorCode::kInvalidArgument,
                "the model has {} edge features, but the dataset has {}; repeat --edge-feature-columns of "
                "the training input",
                training.edge_feature_count, graph.edge_feature_count);
  }
  config.steps = 0;
  adapt_job_settings(training, graph, config);
  config.edge_weights =
      config.edge_weights && training.has_edge_weights && !graph.preparation.has_unit_weights;
  if (config.edge_weights && !graph.has_edge_weights) {
    throw_error(ErrorCode::kInvalidArgument,
                "the model was trained with edge weights, but the graph has none; --weight-column selects "
                "them in a table");
  }
  return config;
}

std::filesystem::path get_weights_path(const PredictFlags& flags) {
  return flags.run_directory / (flags.selection.model == "best" ? kBestModelFileName : kModelFileName);
}

// The user may have replaced the file with the weights of another run.
std::vector<float> read_run_weights(const PredictFlags& flags, const JobConfig& config,
                                    const DatasetInfo& training) {
  const std::filesystem::path path = get_weights_path(flags);
  const ModelSpec spec = make_model_spec(config, training);
  std::vector<float> weights = read_weights_file(spec, path);
  const std::string conflict = match_architecture(read_architecture(path, is_captured(spec.config)),
                                                  describe_architecture(spec), training)
                                   .conflict;
  if (!conflict.empty()) {
    throw_error(ErrorCode::kInvalidArgument, "{} does not belong to the {} beside it, because {}",
                path.native(), kSummaryFileName, conflict);
  }
  if (!flags.allows_mismatch) {
    check_unrecorded_weights_are_of_run(path);
    check_node_embeddings_match_weights(path);
  }
  return weights;
}

void check_no_training_results(const std::filesystem::path& directory) {
  if (std::filesystem::exists(directory / kModelFileName) || !find_result_files(directory).job_id.empty()) {
    throw_error(ErrorCode::kConflict, "{} holds the results of a training job; choose another --output",
                directory.native());
  }
}

// Labels and splits serve only the metrics, so an input that is refused with them is read without them. That
// gives the same graph, and so repeats any refusal that they did not cause.
std::unique_ptr<JobEnvironment> make_environment(const PredictFlags& flags, PrepareOptions options,
                                                 const std::filesystem::path& scratch_parent) {
  const auto prepare_environment = [&] {
    return std::make_unique<JobEnvironment>(flags.input, options, flags.client, flags.worker_count,
                                            scratch_parent);
  };
  try {
    return prepare_environment();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument || flags.input.is_prepared() ||
        options.import_options.ignores_labels) {
      throw;
    }
    options.import_options.ignores_labels = true;
    std::unique_ptr<JobEnvironment> environment = prepare_environment();
    print_notice("warning: no metrics are reported, because the labels or splits cannot be used: {}",
                 error.what());
    return environment;
  }
}

// In a graph without a split, every labeled node is stored as a training node. `is_prepared_for_model` says
// that this command has prepared the targets, and so has found no training link among the edges.
nlohmann::json select_metrics(const SavedJob& job, const DatasetInfo& training, const DatasetInfo& graph,
                              bool is_prepared_for_model) {
  const bool has_split = graph.validation_count + graph.test_count > 0 || graph.series;
  nlohmann::json metrics = nlohmann::json::object();
  if ((!graph.label_names.empty() && graph.label_names.size() != training.label_names.size()) ||
      find_renamed_output(training, graph) || has_ambiguous_class_numbers(training, graph)) {
    print_notice("warning: no metrics are reported, because the graph's label names are not the model's");
  } else if (graph.train_count + graph.validation_count + graph.test_count > 0 &&
             !job.spec.config.model_outputs.empty() &&
             !has_classes_of_model(graph, training.task, training.output_count)) {
    print_notice(
        "warning: no metrics are reported, because the graph's labels are {}, but the model's are {}",
        format_model_outputs(graph), format_model_outputs(training));
  } else if (graph.split_seed && graph.split_seed != training.split_seed) {
    print_notice(
        "warning: no metrics are reported, because the dataset's random split is not the model's, so its "
        "test nodes may include the model's training nodes");
  } else if (graph.is_link_prediction && graph.train_count > 0 && !has_split && !is_prepared_for_model) {
    print_notice(
        "warning: no metrics are reported, because the dataset has no validation or test links, and its "
        "training links may be edges");
  } else {
    const nlohmann::json saved_metrics = get_saved_metrics(job.state);
    for (const auto& [key, value] : saved_metrics.items()) {
      metrics[has_split ? key : "labeled" + key.substr(key.find('_'))] = value;
    }
  }
  return metrics;
}

void run_predict_command(const PredictFlags& flags) {
  restore_interrupted_results(flags.run_directory);
  const nlohmann::json training_summary = read_json_file(flags.run_directory / kSummaryFileName);
  if (!training_summary.contains("config") || !training_summary.contains("dataset_info")) {
    throw_error(ErrorCode::kInvalidArgument, "{} is not the output of train or export",
                flags.run_directory.native());
  }
  const JobConfig config = parse_job_config(training_summary.at("config"));
  DatasetInfo training = view_dataset_info(config, parse_dataset_info(training_summary.at("dataset_info")));
  // A decoder that ignores the edge's features can score pairs that are not edges.
  training.pair_feature_count = count_decoder_features(make_model_spec(config, training));
  const std::vector<float> weights = read_run_weights(flags, config, training);
  check_no_training_results(flags.output_directory);
  flags.input.check_files_are_kept(flags.output_directory);

  defer_interruptions();
  const StagedResults staging(flags.output_directory, /*job_id=*/"", flags.overwrites);
  // Again under the lock, for which this command may have waited.
  check_no_training_results(flags.output_directory);
  const PrepareOptions options = adapt_prepare_options(flags, training);
  const std::unique_ptr<JobEnvironment> environment =
      make_environment(flags, options, staging.get_path().parent_path());
  const std::string& location = environment->get_dataset_location();
  const DatasetInfo graph = open_dataset(location)->get_info();
  check_pairs_match_training(training, graph);
  check_series_matches_training(config, training, graph, flags.allows_mismatch);
  if (!flags.allows_mismatch) {
    check_edge_feature_names(make_model_spec(config, training), training, graph);
    check_graph_matches_training(training, graph, flags.input.is_prepared());
    if (flags.input.is_prepared()) {
      check_missing_value_replacements(make_model_spec(config, training), training, graph);
    } else {
      check_preparation_is_known(training, graph, flags.input.get_prepare_options());
      check_link_labels_are_known(training, graph, options);
    }
  }
  JobConfig graph_config = adapt_config_to_graph(config, training, graph);
  graph_config.forecast_times = flags.times.empty() && graph.series ? "last" : flags.times;
  const ModelSpec spec = make_model_spec(graph_config, graph);
  validate_series_spec(spec);
  check_pair_features_match_training(spec, training, graph);
  ResultSelection selection = flags.selection;
  // Links are ranked by their scores.
  selection.has_scores |= training.is_link_prediction;
  SavedJob job =
      run_inference(environment->get_client(),
                    {.dataset_location = location,
                     .dataset_checksum = graph.checksum,
                     .worker_count = flags.worker_count,
                     .job_name = "predict",
                     .spec = spec,
                     .weights = weights,
                     .selection = selection,
                     .accepts_outdated_dataset = false,
                     .node_embeddings = match_initial_embeddings(spec, get_weights_path(flags), location,
                                                                 staging.get_path().parent_path())},
                    staging.get_path());
  job.dataset.is_link_prediction = training.is_link_prediction;
  write_named_results(job, training.label_names, staging.get_path());

  nlohmann::json summary = {{"weights_digest", encode_hex(compute_weights_digest(weights))},
                            {"dataset_checksum", graph.checksum},
                            {"node_count", graph.node_count},
                            {"selection_metric", training_summary.at("selection_metric")}};
  if (graph.pair_count > 0) {
    summary["pair_count"] = graph.pair_count;
  }
  if (graph.schema.is_typed()) {
    summary["schema"] = format_graph_schema(graph.schema);
  }
  if (graph.series) {
    summary["series"] = format_series_info(*graph.series);
  }
  summary.update(
      select_metrics(job, training, graph, !flags.input.is_prepared() || flags.input.replaces_pairs()));
  staging.publish_files(summary);
  fmt::print("Wrote the predictions of {} {} to {}: {}\n", count_predictions(graph),
             graph.series           ? "sensors"
             : graph.pair_count > 0 ? "pairs"
                                    : "nodes",
             flags.output_directory.native(), describe_metrics(summary));
}

void add_predict_command(CLI::App& app) {
  const auto flags = std::make_shared<PredictFlags>();
  CLI::App* command = app.add_subcommand("predict", "Run a trained model over a graph, which needs no labels")
                          ->callback([flags] { run_predict_command(*flags); });
  command->add_option("RUN_DIR", flags->run_directory, "The output of train or export")
      ->type_name("")
      ->required();
  command->add_option("--output", flags->output_directory, "The directory for the predictions")
      ->type_name("DIR")
      ->required();
  add_workers_flag(*command, flags->worker_count)->capture_default_str();
  add_result_flags(*command, flags->selection);
  command
      ->add_option("--times", flags->times,
                   "Where a forecasting model's forecasts begin: last (the default), train, validation, "
                   "test, times, or ranges FIRST..LAST, with commas")
      ->type_name("LIST");
  command->add_flag("--allow-mismatch", flags->allows_mismatch,
                    "Match feature columns by position, and accept a dataset whose reverse edges or "
                    "replacements of missing values are not those of training");
  command->add_flag("--overwrite", flags->overwrites, "Replace earlier predictions in the directory");
  flags->input.add_to_command(*command);
  add_optional_cluster_flags(*command, flags->client);
}

const CommandRegistration kPredictRegistration(42, add_predict_command);

}  // namespace
}  // namespace halograph
