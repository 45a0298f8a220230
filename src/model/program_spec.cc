#include "model/program_spec.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "common/error.h"
#include "model/forecast_spec.h"
#include "model/layer_program.h"
#include "program/compiler.h"
#include "program/type_rules.h"

namespace halograph {
namespace {

using program::Opcode;

int64_t get_setting_maximum(std::string_view name) {
  return static_cast<int64_t>(
      std::ranges::find(get_job_config_fields(), name, &JobConfigField::name)->maximum);
}

void require_equal_counts(std::string_view subject, uint32_t model_count, uint32_t dataset_count) {
  if (model_count != 0 && model_count != dataset_count) {
    throw_error(ErrorCode::kInvalidArgument, "the captured model has {} {}, but the dataset has {}{}",
                model_count, subject, dataset_count,
                subject == "outputs" && model_count == 1 && dataset_count == 2
                    ? "; for a single logit, prepare it with --task multilabel"
                : subject == "outputs" && model_count > dataset_count
                    ? "; for a loss with more scores than targets, pass prediction_columns to export_model"
                    : "");
  }
}

void derive_settings(ModelSpec& spec) {
  JobConfig& config = spec.config;
  const program::ValueGraph& graph = spec.program->graph;
  config.layers = config.hidden = 1;
  config.dropout = 0;
  for (program::ValueId id = 0; id < graph.get_value_count(); ++id) {
    if (graph[id].opcode == Opcode::kDropout) {
      config.dropout = std::max(config.dropout, graph[id].attributes[0]);
    } else if (graph[id].opcode == Opcode::kLinear) {
      config.hidden = std::clamp<int64_t>(graph[id].width, config.hidden, get_setting_maximum("hidden"));
    }
  }
  // A program beyond the limits of these settings exchanges fresh rows.
  if (const std::vector<uint32_t>& widths = spec.program->cached_point_widths;
      !widths.empty() && std::ssize(widths) < get_setting_maximum("layers") &&
      std::ranges::max(widths) <= get_setting_maximum("hidden")) {
    config.layers = std::ssize(widths) + 1;
    config.hidden = std::ranges::max(widths);
  }
  if (config.node_embeddings == 0) {
    config.node_embeddings = spec.program->get_input_width(Opcode::kNodeEmbeddings);
  }
  config.edge_weights = spec.program->get_input_width(Opcode::kEdgeWeights) > 0;
}

void validate_node_embedding_input(const ModelSpec& spec) {
  const int64_t width = spec.program->get_input_width(Opcode::kNodeEmbeddings);
  if (width != spec.config.node_embeddings || width > get_setting_maximum("node_embeddings")) {
    throw_error(ErrorCode::kInvalidArgument,
                "node_embeddings is {}, and the captured model reads {} columns of node_embeddings, expected "
                "the same number of at most {}; "
                "export it with example_data.node_embeddings of that width, as a parameter of forward",
                spec.config.node_embeddings, width, get_setting_maximum("node_embeddings"));
  }
  if (width > 0 && spec.program->node_embedding_gradients.empty()) {
    throw_error(ErrorCode::kInvalidArgument, "the captured model's loss has no gradient for node_embeddings");
  }
}

}  // namespace

void attach_program(ModelSpec& spec) {
  attach_series(spec);
  if (is_captured(spec.config)) {
    spec.program = std::make_shared<program::CompiledProgram>(
        compile_program(program::parse_program(spec.config.program)));
    derive_settings(spec);
  } else if (needs_layer_program(spec.config) || spec.schema.is_typed()) {
    spec.program = std::make_shared<program::CompiledProgram>(compile_program(
        build_layer_program(spec), /*exchanges_every_layer=*/spec.schema.is_typed() && !spec.series));
    check_invariant(std::ssize(spec.program->cached_point_widths) == spec.config.layers - 1 || spec.series ||
                        spec.config.node_embeddings > 0,
                    "a built-in program has an exchange point between each two layers");
  }
}

void validate_program_spec(const ModelSpec& spec) {
  const program::CompiledProgram& program = *spec.program;
  const JobConfig& config = spec.config;
  validate_operands(program.graph);
  validate_node_embedding_input(spec);
  require_equal_types(program.schema, spec.schema);
  if (!spec.schema.is_typed()) {
    require_equal_counts("features", program.get_input_width(Opcode::kFeatures), spec.feature_count);
  }
  require_equal_counts("edge features", program.get_input_width(Opcode::kEdgeFeatures),
                       spec.edge_feature_count);
  if (program.get_input_width(Opcode::kEdgeFeatures) > 0 && !config.edge_features) {
    throw_error(ErrorCode::kInvalidArgument, "the captured model reads edge_attr, but edge_features is off");
  }
  for (const Opcode opcode : {Opcode::kSeries, Opcode::kSeriesMask, Opcode::kTimeFeatures}) {
    if (program.get_input_width(opcode) > 0 && !spec.series) {
      throw_error(ErrorCode::kInvalidArgument, "the captured model reads a series, but the dataset has none");
    }
  }
  require_equal_counts("outputs", program.graph[program.evaluation.scores].width,
                       get_node_output_width(spec));
  require_equal_counts("labels per node", program.get_input_width(Opcode::kLabels),
                       spec.task == Task::kMulticlass ? 1 : spec.output_count);
  if (!program.prediction_columns.empty() && !spec.standardization.targets.empty() && !spec.series) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the captured model has more scores than targets, whose units are unknown; pass --standardize off");
  }
  if (config.edge_weights && !spec.dataset_has_edge_weights) {
    throw_error(ErrorCode::kInvalidArgument,
                "the captured model reads edge_weight, but the dataset has none");
  }
  if (program.get_input_width(Opcode::kSampleWeights) > 0 && !spec.has_sample_weights && config.steps != 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "the captured loss reads sample weights, but the dataset has none");
  }
  if (config.output_embeddings && get_embedding_width(spec) == 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "output_embeddings needs a linear layer on node rows, but the captured model has none");
  }
  if (program.training.losses != program::kNoValue &&
      (config.loss != "auto" || !config.class_weights.empty())) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the captured model has its own loss, so the settings loss and class_weights would have no effect");
  }
}

bool has_probability_scores(const ModelSpec& spec) {
  return spec.program && !spec.pairs && spec.program->has_probability_scores;
}

float convert_to_logit(float probability) {
  return std::log(std::max(probability, std::numeric_limits<float>::min())) -
         std::log(std::max(1 - probability, std::numeric_limits<float>::epsilon() / 4));
}

std::vector<std::string> describe_unused_inputs(const ModelSpec& spec) {
  std::vector<std::string> notes;
  if (spec.dataset_has_edge_weights && !uses_edge_weights(spec)) {
    notes.emplace_back(
        "The captured model does not read edge_weight, so it ignores the dataset's edge weights.");
  }
  if (spec.edge_feature_count > 0 && spec.config.edge_features && !uses_edge_features(spec)) {
    notes.emplace_back(
        "The captured model does not read edge_attr, so it ignores the dataset's edge features.");
  }
  return notes;
}

std::vector<TensorSpec> list_program_tensors(const ModelSpec& spec) {
  std::vector<TensorSpec> tensors;
  for (const program::Tensor& tensor : spec.program->tensors) {
    const float maximum = tensor.shape.empty() ? 1 : 1 / static_cast<float>(tensor.shape.back());
    tensors.push_back({tensor.key, tensor.shape, 0, maximum});
  }
  return tensors;
}

uint32_t get_score_width(const ModelSpec& spec) {
  return spec.program && !spec.program->prediction_columns.empty()
             ? spec.program->graph[spec.program->evaluation.all_scores].width
             : spec.output_count;
}

uint32_t get_embedding_width(const ModelSpec& spec) {
  if (spec.pairs) {
    return get_node_output_width(spec);
  }
  if (!spec.program) {
    return is_hidden_layer(spec, 0) ? spec.config.hidden : 0;
  }
  const program::ValueId embeddings = spec.program->evaluation.embeddings;
  return embeddings == program::kNoValue ? 0 : spec.program->graph[embeddings].width;
}

}  // namespace halograph
