#include "cli/arguments/submission_flags.h"

#include "cli/arguments/captured_model.h"
#include "cli/arguments/common_flags.h"
#include "cli/arguments/resumed_checkpoint.h"
#include "cli/exit_status.h"
#include "cli/export/initial_embeddings.h"
#include "cli/export/model_input.h"
#include "cli/export/node_embedding_files.h"
#include "cli/export/staged_results.h"
#include "cli/export/weights_description.h"
#include "cli/notice.h"
#include "common/files.h"
#include "dataset/input_description.h"
#include "dataset/job_view.h"
#include "dataset/preparation_migration.h"
#include "model/architecture.h"
#include "model/export.h"
#include "model/pair_spec.h"
#include "training/initial_architecture.h"
#include "training/job_settings.h"
#include "training/model_state.h"
#include "training/trainer.h"

namespace halograph {
namespace {

// Otherwise a captured model of nodes gets a new decoder, to which its classes do not apply.
bool has_same_target_kind(const DatasetInfo& training, const DatasetInfo& dataset) {
  return (dataset.pair_count > 0) == (training.pair_count > 0);
}

void imply_task(const DatasetInfo& training, PrepareOptions& options) {
  if (!options.task && is_input_recorded(training)) {
    options.task = training.task;
    options.import_options.is_link_prediction = training.is_link_prediction;
  }
}

// The job's settings may answer what prepare would ask.
void imply_scaling_options(const JobConfig& config, ScalingOptions& options) {
  if (config.standardize == "off") {
    options = {.outlier_policy = options.outlier_policy.value_or(OutlierPolicy::kKeep),
               .pools_columns = true};
  } else if (config.loss == "mae" || config.loss == "huber") {
    options.outlier_policy = options.outlier_policy.value_or(OutlierPolicy::kClip);
  }
}

void attach_replay_record(Submission& submission) {
  if (is_captured(submission.config) && submission.initial_model_state.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "the replay of a captured model needs --model DIR or --initial-weights, as its job did");
  }
  const DatasetInfo dataset = open_dataset(submission.dataset_location)->get_info();
  if (dataset.checksum != submission.replay->dataset_checksum) {
    throw_error(ErrorCode::kInvalidArgument, "the dataset has checksum {}, but the replayed job's had {}",
                dataset.checksum, submission.replay->dataset_checksum);
  }
  proto::ModelState state =
      parse_model_state(make_model_spec(submission.config, dataset), submission.initial_model_state);
  state.set_replay_record(submission.replay->record);
  state.set_replay_maps_json(submission.replay->partition_maps.dump());
  submission.initial_model_state = serialize_message(state);
}

// The value of standardize that gives `graph` the units of `training`. Those of other outputs fit no target.
std::string adapt_standardization(DatasetInfo training, const DatasetInfo& graph) {
  if (is_input_recorded(training) &&
      (training.task != graph.task || training.output_count != graph.output_count)) {
    training.standardization.targets = graph.standardization.targets;
  }
  // The shape of the first layer is then refused.
  if (is_input_recorded(training) && training.feature_count != graph.feature_count) {
    training.standardization.features = graph.standardization.features;
  }
  training.task = graph.task;
  training.output_count = graph.output_count;
  JobConfig config;
  adapt_job_settings(training, graph, config);
  return config.standardize;
}

// Whether the graph layers of `config` would read the edge features of a dataset that has some.
bool can_encoder_read_edge_features(JobConfig config, const DatasetInfo& dataset) {
  config.standardize = "off";
  ModelSpec spec = make_model_spec(config, dataset);
  spec.config.edge_features = true;
  spec.edge_feature_count = 1;
  return uses_edge_features(spec);
}

// `graph` is the job's view of its dataset.
void adopt_edge_features(const DatasetInfo& graph, DatasetInfo& training) {
  training.edge_feature_count = graph.edge_feature_count;
  training.edge_feature_name_hashes = graph.edge_feature_name_hashes;
  training.standardization.edge_features = graph.standardization.edge_features;
  training.preparation.vocabularies.edges = graph.preparation.vocabularies.edges;
  training.preparation.edge_feature_replacements = graph.preparation.edge_feature_replacements;
}

// `requested_count` is 0 without --workers.
int select_replay_worker_count(const Replay& replay, int requested_count) {
  if (requested_count == 0 || requested_count == replay.worker_count) {
    return replay.worker_count;
  }
  const int block_count = static_cast<int>(parse_job_config(replay.settings).blocks);
  const bool has_fixed_blocks =
      block_count > 0 && std::ranges::all_of(replay.partition_maps, [&](const nlohmann::json& map) {
        return map.at("partition_count") == block_count;
      });
  if (!has_fixed_blocks) {
    throw CommandExit(kExitUsage, fmt::format("--workers is {}, but the replayed job had {}", requested_count,
                                              replay.worker_count));
  }
  if (requested_count > block_count) {
    throw CommandExit(kExitUsage,
                      fmt::format("--workers is {}, expected at most the replayed job's blocks={}",
                                  requested_count, block_count));
  }
  return requested_count;
}

}  // namespace

void SubmissionFlags::add_to_command(CLI::App& command) {
  add_workers_flag(command, worker_count_);
  command.add_option("--name", name_, "A name for the job in lists and on the dashboard");
  CLI::Option* initial_weights = command
                                     .add_option("--initial-weights", initial_weights_path_,
                                                 "Start from a safetensors file with PyTorch Geometric's "
                                                 "keys; the architecture settings default to the file's")
                                     ->type_name("FILE");
  command.add_flag("--new-output-layer", has_new_output_layer_,
                   "Replace the output layer of --initial-weights with a random one, for other labels");
  command.add_flag("--allow-mismatch", allows_mismatch_,
                   "Match the features and classes of --initial-weights by position, whatever their names, "
                   "and accept settings that conflict with their architecture");
  command.add_flag("--allow-foreign-weights", allows_foreign_weights_,
                   "Confirm that another program's --initial-weights are of the built-in formulas");
  command
      .add_option("--resume-from", resume_directory_,
                  "Continue from the output of export --checkpoint or from an --archive-directory; the "
                  "settings and --workers default to the checkpoint's")
      ->type_name("DIR")
      ->excludes(initial_weights);
  command
      .add_option("--replay", replay_directory_,
                  "Repeat the job of a run directory bit for bit, with its settings and block maps")
      ->type_name("RUN_DIR")
      ->excludes("--resume-from");
  job_flags_.add_to_command(command);
}

Submission SubmissionFlags::read_submission(const std::string& model_checksum) const {
  // Unlike CLI11's needs, this accepts the value off.
  for (const auto& [flag, is_given] : {std::pair("--new-output-layer", has_new_output_layer_),
                                       std::pair("--allow-mismatch", allows_mismatch_),
                                       std::pair("--allow-foreign-weights", allows_foreign_weights_)}) {
    if (is_given && initial_weights_path_.empty()) {
      throw CommandExit(kExitUsage, fmt::format("{} requires --initial-weights", flag));
    }
  }
  Submission submission{.worker_count = worker_count_, .name = name_};
  nlohmann::json settings = nlohmann::json::object();
  if (!resume_directory_.empty()) {
    submission.checkpoint = find_checkpoint_to_resume(resume_directory_, model_checksum);
    const proto::Manifest& manifest = submission.checkpoint->manifest;
    settings = nlohmann::json::parse(manifest.config_json());
    if (worker_count_ == 0) {
      submission.worker_count = static_cast<int>(manifest.partition_map().partition_count());
    }
    submission.worker_count = std::max(submission.worker_count, count_replay_workers(*submission.checkpoint));
  }
  if (!replay_directory_.empty()) {
    restore_interrupted_results(replay_directory_);
    submission.replay = read_replay(replay_directory_);
    settings = submission.replay->settings;
    submission.worker_count = select_replay_worker_count(*submission.replay, worker_count_);
  }
  if (submission.worker_count == 0) {
    throw CommandExit(kExitUsage, "--workers is required");
  }
  // A replay repeats its job's steps, whereas a continuation may ask for the default number.
  settings = merge_job_settings(settings, job_flags_.read_settings(), submission.checkpoint.has_value());
  if (!initial_weights_path_.empty()) {
    settings = merge_architecture(
        read_architecture(initial_weights_path_, settings.value("model", nlohmann::json()) == kProgramModel),
        settings);
  }
  submission.config = job_flags_.make_config(settings, submission.checkpoint || submission.replay);
  submission.scheduling = job_flags_.read_scheduling_settings();
  return submission;
}

std::set<std::string> SubmissionFlags::list_explicit_settings() const {
  const nlohmann::json settings = job_flags_.read_settings();
  std::set<std::string> names;
  for (const JobConfigField& field : get_job_config_fields()) {
    if (const auto value = settings.find(field.name);
        value != settings.end() && !is_automatic_value(field, *value)) {
      names.emplace(field.name);
    }
  }
  return names;
}

void SubmissionFlags::check_inputs_are_kept(const Submission& submission,
                                            const std::filesystem::path& output_directory,
                                            bool writes_checkpoint) const {
  std::vector<std::filesystem::path> paths = job_flags_.list_input_files();
  std::error_code ignored_error;
  if (const std::filesystem::path model_path = output_directory / kModelFileName;
      !is_result_file(model_path) ||
      !std::filesystem::equivalent(initial_weights_path_, model_path, ignored_error)) {
    paths.emplace_back(initial_weights_path_);
  }
  if (submission.checkpoint) {
    paths.push_back(submission.checkpoint->directory);
  }
  if (submission.replay) {
    paths.push_back(std::filesystem::path(replay_directory_) / kHistoryFileName);
  }
  for (const std::filesystem::path& path : paths) {
    check_input_is_kept(output_directory, path, writes_checkpoint);
  }
}

PrepareOptions SubmissionFlags::adapt_prepare_options(const Submission& submission,
                                                      PrepareOptions options) const {
  const ScalingOptions given_scaling = options.scaling;
  if (!submission.checkpoint && !submission.replay && initial_weights_path_.empty()) {
    imply_scaling_options(submission.config, options.scaling);
  }
  if (submission.checkpoint && !submission.checkpoint->manifest.input_description().empty()) {
    const DatasetInfo training = parse_input_description(submission.checkpoint->manifest.input_description());
    imply_task(training, options);
    return repeat_preparation(training, std::move(options));
  }
  std::filesystem::path weights_path = initial_weights_path_;
  if (submission.checkpoint) {
    weights_path = submission.checkpoint->directory / ".." / kModelFileName;
  } else if (submission.replay) {
    weights_path = std::filesystem::path(replay_directory_) / kModelFileName;
  }
  if (!std::filesystem::exists(weights_path)) {
    return options;
  }
  const DatasetInfo training = read_input_description(weights_path);
  const bool has_own_vocabularies = !options.known_vocabularies.is_empty();
  options = repeat_preparation(training, std::move(options));
  options.is_fine_tuning = !submission.checkpoint && !submission.replay;
  options.may_list_negatives = options.is_fine_tuning && may_have_listed_negatives(training);
  // A captured model of nodes may become the encoder of an edge task.
  const bool may_get_decoder = is_captured(submission.config) && training.pair_count == 0;
  TableOptions& tables = options.import_options.tables;
  const std::vector<std::string>& edge_labels = tables.edge_label_columns;
  const bool has_other_edge_labels = !edge_labels.empty() && edge_labels[0] != "none" &&
                                     edge_labels[0] != training.preparation.link_label_column;
  const bool has_node_labels =
      !tables.label_columns.empty() && tables.label_columns[0] != "none" && !tables.selects_pair_targets();
  if (training.is_link_prediction && (has_other_edge_labels || has_node_labels) && options.is_fine_tuning &&
      !has_new_output_layer_ && !options.task) {
    throw_error(ErrorCode::kInvalidArgument,
                "--initial-weights predict links, and {} label another task; "
                "pass --task link-prediction, or another --task, with --new-output-layer for other outputs",
                has_node_labels ? "--label-columns may" : "--edge-label-columns may mark links or");
  }
  if (!options.is_fine_tuning || (!has_new_output_layer_ && !may_get_decoder)) {
    imply_task(training, options);
  }
  if (has_new_output_layer_) {
    options.model_class_names.clear();
  }
  // New layers, and weights that record no input, get the dataset's standardization.
  if (options.is_fine_tuning && (has_new_output_layer_ || !is_input_recorded(training))) {
    options.scaling.outlier_policy = given_scaling.outlier_policy;
    imply_scaling_options(submission.config, options.scaling);
  }
  if (options.is_fine_tuning &&
      (has_new_output_layer_ ||
       (may_get_decoder && (options.import_options.is_link_prediction || tables.selects_pair_targets())))) {
    tables.model_missing_label.clear();
    options.model_class_names.clear();
  }
  // The columns may hold other quantities than the model's.
  if (allows_mismatch_) {
    options.feature_replacements = options.edge_feature_replacements = {};
  }
  // Only the new decoder reads the edge features, so they may be other quantities.
  if (has_new_output_layer_ && training.edge_feature_count > 0 &&
      !can_encoder_read_edge_features(submission.config, training)) {
    options.replaced_edge_features = {options.known_vocabularies.edges,
                                      std::exchange(options.edge_feature_replacements, {})};
    if (!has_own_vocabularies) {
      options.known_vocabularies.edges.clear();
    }
  }
  return options;
}

void SubmissionFlags::check_implied_preparation(const std::string& dataset_location,
                                                const PrepareOptions& options) const {
  if (!initial_weights_path_.empty() && !allows_mismatch_) {
    check_preparation_is_known(read_input_description(initial_weights_path_),
                               open_dataset(dataset_location)->get_info(), options);
  }
}

void SubmissionFlags::attach_dataset(Submission& submission, const std::string& dataset_location,
                                     bool is_from_input_files) const {
  submission.dataset_location = dataset_location;
  if (!is_from_input_files && open_dataset(dataset_location)->get_info().preparation.has_label_copies) {
    print_notice(
        "warning: the dataset was prepared with --allow-label-copies, and its input has a copy of the "
        "labels");
  }
  if (!initial_weights_path_.empty()) {
    attach_initial_weights(submission, is_from_input_files);
  } else if (!submission.checkpoint) {
    attach_captured_weights(job_flags_, submission);
  }
  if (submission.replay) {
    attach_replay_record(submission);
  }
}

JobConfig SubmissionFlags::match_initial_weights(const Submission& submission, DatasetInfo& training,
                                                 const DatasetInfo& dataset) const {
  nlohmann::json settings = merge_job_settings(
      submission.replay ? submission.replay->settings : nlohmann::json::object(), job_flags_.read_settings());
  nlohmann::json architecture =
      read_architecture(initial_weights_path_, settings.value("model", nlohmann::json()) == kProgramModel);
  if (!has_new_output_layer_ && has_same_target_kind(training, dataset) &&
      !settings.contains("model_outputs") && is_input_recorded(training) &&
      dataset.output_count < training.output_count &&
      has_classes_of_model(dataset, training.task, training.output_count)) {
    settings["model_outputs"] = format_model_outputs(training);
    print_notice(
        "warning: the labels have only the first {} of the model's {} classes; if they are other classes, "
        "pass "
        "--new-output-layer",
        dataset.output_count, training.output_count);
  }
  // The new layers get the dataset's units, unless the flags give them others.
  JobConfig view_config = submission.config;
  view_config.model_outputs = settings.value("model_outputs", "");
  view_config.standardize =
      parse_job_config({{"standardize", settings.value("standardize", nlohmann::json("auto"))}}).standardize;
  const DatasetInfo graph = view_dataset_info(view_config, dataset);
  if (has_new_output_layer_ || (is_input_recorded(training) && !has_same_target_kind(training, dataset))) {
    training.standardization.targets = graph.standardization.targets;
  }
  // A captured module is the encoder alone, so it gets a decoder unless its weights have one.
  if (has_new_output_layer_ ||
      (architecture.contains("program") && !architecture.contains("decoder") && dataset.pair_count > 0)) {
    architecture.erase("decoder");
    if (!can_encoder_read_edge_features(submission.config, dataset)) {
      architecture.erase("edge_features");
      adopt_edge_features(graph, training);
    }
  }
  if (is_input_recorded(training) || architecture.value("standardize", nlohmann::json()) == "off") {
    view_config.standardize = "auto";
    architecture["standardize"] = adapt_standardization(training, view_dataset_info(view_config, dataset));
  }
  // A new output layer may add or remove the linear head, so the weights are matched with their own.
  const bool may_change_head = has_new_output_layer_ && settings.erase("linear_head") > 0;
  const bool may_change_horizon =
      has_new_output_layer_ && submission.config.horizon != 0 && settings.erase("horizon") > 0;
  auto [config, conflict] = match_architecture(architecture, settings, dataset);
  if (may_change_horizon) {
    config.horizon = submission.config.horizon;
  }
  if (may_change_head) {
    config.linear_head = submission.config.linear_head;
  }
  if (!conflict.empty()) {
    if (!allows_mismatch_ && !submission.replay) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}: {}. Omit a setting to get the weights' value, or pass --allow-mismatch to change the model; "
          "--new-output-layer may change linear_head{}",
          initial_weights_path_, conflict,
          !dataset.has_edge_weights && architecture.value("edge_weights", nlohmann::json()) == true
              ? ", and --weight-column selects edge weights"
              : "");
    }
    print_notice("warning: {}", conflict);
  }
  return config;
}

void SubmissionFlags::attach_initial_weights(Submission& submission, bool is_from_input_files) const {
  const DatasetInfo dataset = open_dataset(submission.dataset_location)->get_info();
  DatasetInfo training = read_input_description(initial_weights_path_);
  if (is_input_recorded(training)) {
    GraphSchema schema = training.schema;
    // The tensors of all node types and relations exist whatever the target is.
    if (has_new_output_layer_ && schema.node_types.size() == dataset.schema.node_types.size() &&
        schema.relations.size() == dataset.schema.relations.size()) {
      schema.target_type = dataset.schema.target_type;
      schema.target_relation = dataset.schema.target_relation;
    }
    require_equal_types(schema, dataset.schema);
  }
  submission.config = match_initial_weights(submission, training, dataset);
  const DatasetInfo graph = view_dataset_info(submission.config, dataset);
  const ModelSpec spec = make_model_spec(submission.config, graph);
  validate_model_spec(spec);
  submission.initial_model_state = make_initial_model_state(
      spec, read_weights_file(spec, initial_weights_path_,
                              has_new_output_layer_ ? OutputLayer::kNew : OutputLayer::kFromFile));

  // A captured model brings its formulas, and a replay compares its digests.
  if (!allows_foreign_weights_ && !is_captured(spec.config) && !submission.replay) {
    check_formulas_are_recorded(initial_weights_path_);
  }
  if (!allows_mismatch_ && is_input_recorded(training)) {
    check_feature_names(training, graph);
    check_edge_feature_names(spec, training, graph);
    check_endpoint_names(training, graph);
    if (!has_new_output_layer_ && has_same_target_kind(training, graph)) {
      check_label_names(training, graph);
    }
    // A built-in model's input files have its task, unless --task names another.
    if (!has_new_output_layer_ && !submission.replay && (!is_from_input_files || is_captured(spec.config)) &&
        has_same_target_kind(training, graph) && graph.task != training.task) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "the dataset's task is {}, but that of --initial-weights is {}; prepare it with --task, or pass "
          "--new-output-layer or --allow-mismatch",
          get_task_name(graph.task), get_task_name(training.task));
    }
  }
  if (!allows_mismatch_ && (is_input_recorded(training) || is_result_file(initial_weights_path_))) {
    check_value_rules(training, graph);
  }
  if (!allows_mismatch_ && !is_from_input_files) {
    check_reverse_edges(training, graph);
    check_missing_value_replacements(spec, training, graph);
  }
  if (!allows_mismatch_) {
    check_node_embeddings_match_weights(initial_weights_path_);
  }
  submission.initial_embeddings = match_initial_embeddings(
      spec, initial_weights_path_, submission.dataset_location, std::filesystem::temp_directory_path());
  if (has_mlp_decoder(spec) && spec.pairs->feature_count > 0 && count_decoder_features(spec) == 0 &&
      !has_setting("edge_features")) {
    print_notice(
        "warning: the decoder ignores the pairs' features, because --initial-weights were trained without "
        "edge features");
  }
  if (submission.config.standardize == "off" && !has_setting("standardize")) {
    print_notice(
        "warning: the dataset has badly scaled columns, but --initial-weights were trained without a "
        "standardization, so the job uses none; --standardize on --allow-mismatch applies the dataset's");
  }
}

void attach_captured_weights(const JobFlags& flags, Submission& submission) {
  const std::filesystem::path model_directory = flags.find_model_directory();
  if (model_directory.empty()) {
    return;
  }
  const DatasetInfo dataset = open_dataset(submission.dataset_location)->get_info();
  const ModelSpec spec = make_model_spec(submission.config, dataset);
  validate_model_spec(spec);
  submission.initial_model_state = make_initial_model_state(
      spec, read_weights_file(spec, model_directory / kCapturedWeightsFileName,
                              spec.pairs ? OutputLayer::kNew : OutputLayer::kFromFile));
  if (!flags.read_settings().contains("standardize") && spec.standardization != dataset.standardization) {
    print_notice(
        "warning: the dataset has badly scaled columns, which a captured model receives as they are; scale "
        "them in the module or the dataset");
  }
}

std::vector<float> read_weights_file(const ModelSpec& spec, const std::filesystem::path& path,
                                     OutputLayer output_layer) {
  const Bytes file = read_file(path);
  try {
    return decode_safetensors(spec, file, output_layer);
  } catch (const Error& error) {
    throw_error(ErrorCode::kInvalidArgument, "{}: {}", path.native(), error.what());
  }
}

}  // namespace halograph
