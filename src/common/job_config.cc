#include "common/job_config.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/error.h"

namespace halograph {
namespace {

using Config = JobConfig;

constexpr double kMaxSteps = 1e6;
// The stored settings of releases 0.2.0 and 0.3.0 have this key.
constexpr std::string_view kRetiredKey = "quorum";

// A stored job that lacks the setting reads it as kAutomatic.
JobConfigField make_automatic(JobConfigField field) {
  field.is_automatic_by_default = true;
  return field;
}

JobConfigField make_zero_automatic(JobConfigField field) {
  field.is_zero_automatic = true;
  return field;
}

template <typename Value>
bool is_automatic(const JobConfigField& field, const Value& value) {
  return field.is_automatic_by_default && nlohmann::json(value) == kAutomatic;
}

void read_field(const JobConfigField& field, const nlohmann::json& value, std::string& output) {
  if (value.is_boolean() && (std::ranges::count(field.choices, "on") > 0 || field.name == "standardize")) {
    output = value == true ? "on" : "off";
    return;
  }
  if (!value.is_string()) {
    throw_error(ErrorCode::kInvalidArgument, "{} is {}, expected a string", field.name, value.dump());
  }
  output = value.get<std::string>();
  if (!field.choices.empty() && std::ranges::find(field.choices, output) == field.choices.end()) {
    throw_error(ErrorCode::kInvalidArgument, "{} is {}, expected one of {}", field.name, value.dump(),
                fmt::join(field.choices, ", "));
  }
}

void read_field(const JobConfigField& field, const nlohmann::json& value, bool& output) {
  if (!value.is_boolean() && value != "on" && value != "off") {
    throw_error(ErrorCode::kInvalidArgument, "{} is {}, expected on, off, true or false", field.name,
                value.dump());
  }
  output = value == true || value == "on";
}

template <typename Number>
void read_field(const JobConfigField& field, const nlohmann::json& value, Number& output) {
  if (field.accepts_auto() && value == "auto") {
    output = field.is_zero_automatic ? 0 : kAutomatic;
    return;
  }
  constexpr bool kIsInteger = std::is_integral_v<Number>;
  const bool has_type = kIsInteger ? value.is_number_integer() : value.is_number();
  if (!has_type || !(value.get<double>() >= field.minimum && value.get<double>() <= field.maximum)) {
    throw_error(ErrorCode::kInvalidArgument, "{} is {}, expected {} from {} to {}", field.name, value.dump(),
                kIsInteger ? "an integer" : "a number", field.minimum, field.maximum);
  }
  output = value.get<Number>();
}

void validate_combination(const JobConfig& config) {
  if (const int64_t bits = config.wire_bits;
      bits != 0 && bits != 4 && bits != 8 && bits != 16 && bits != 32) {
    throw_error(ErrorCode::kInvalidArgument, "wire_bits is {}, expected 4, 8, 16 or 32", bits);
  }
  if ((config.model == kProgramModel) == config.program.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "model is {}, but the settings have {} program of a captured model", config.model,
                config.program.empty() ? "no" : "the");
  }
  if (config.heads != 1 && !config.model.starts_with("gat") && config.model != "transformer") {
    throw_error(ErrorCode::kInvalidArgument, "heads is {}, but model {} has no attention heads", config.heads,
                config.model);
  }
  if (config.optimizer == "whitened" && config.beta2 != JobConfig().beta2) {
    throw_error(ErrorCode::kInvalidArgument,
                "beta2 is {}, but optimizer whitened has no average of squared gradients", config.beta2);
  }
  if (config.pre_norm && config.linear_residual) {
    throw_error(ErrorCode::kInvalidArgument,
                "pre_norm has its own residual connections, so it excludes linear_residual");
  }
  if (config.hidden % config.heads != 0) {
    throw_error(ErrorCode::kInvalidArgument, "hidden is {}, expected a multiple of heads={}", config.hidden,
                config.heads);
  }
}

}  // namespace

std::span<const JobConfigField> get_job_config_fields() {
  static const std::vector<JobConfigField> fields = {
      {"model",
       &Config::model,
       "Layer type, or a directory from halograph.export_model, which selects program",
       0,
       0,
       {"sage", "gcn", "gat", "gin", "gine", "gatv2", "transformer", kProgramModel}},
      {"layers", &Config::layers, "Number of graph layers", 1, 32},
      {"hidden", &Config::hidden, "Width of the hidden layers", 1, 4096},
      {"heads", &Config::heads, "Attention heads of gat, gatv2 or transformer; must divide hidden", 1, 64},
      {"dropout", &Config::dropout,
       "Dropout probability after each hidden layer, and of attention coefficients", 0, 0.95},
      {"layer_norm", &Config::layer_norm,
       "Per-node layer normalization in the hidden layers; on by default for gin"},
      {"residual", &Config::residual, "Add each layer's input to its output; gat adds a linear map of it"},
      {"linear_residual", &Config::linear_residual,
       "Add a learned linear map of every layer's input to its output"},
      {"pre_norm", &Config::pre_norm,
       "Residual connections that bypass normalization, ReLU and dropout, for deep models"},
      {"input_projection", &Config::input_projection,
       "Start with a linear layer, ReLU and dropout on the features"},
      {"linear_head",
       &Config::linear_head,
       "End with a linear layer after the last graph layer; auto is on for gin",
       0,
       0,
       {"auto", "on", "off"}},
      {"edge_weights", &Config::edge_weights, "Use the dataset's edge weights, if it has any"},
      {"edge_features", &Config::edge_features,
       "Use the dataset's edge features, if it has any and the layers or the decoder can"},
      make_zero_automatic(
          {"node_embeddings", &Config::node_embeddings,
           "Trained columns per node, after its features; auto is 0, or those that a captured model reads", 0,
           4096}),
      {"decoder",
       &Config::decoder,
       "How the scores of a node pair follow from its endpoints' embeddings",
       0,
       0,
       {"mlp", "dot"}},
      {"standardize", &Config::standardize,
       "Standardize badly scaled features and targets: on, off, or the JSON of a model's standardization; "
       "auto is on, or that of --initial-weights"},
      {"model_outputs", &Config::model_outputs,
       "Compute these outputs, such as multiclass:7. Labels other than their class indices are ignored, with "
       "0 steps"},
      {"program", &Config::program, "The text of a captured model's program.json; --model DIR sets it"},
      // whitened needs about 4 times fewer steps. It is not the default, because 9 of 285 runs ended over
      // half a point behind Adam. Select it when time matters more (journal/whitened-optimizer.md).
      {"optimizer",
       &Config::optimizer,
       "Update rule; it determines the settings that are auto",
       0,
       0,
       {"adam", "adamw", "whitened"}},
      make_automatic({"steps", &Config::steps,
                      "Number of optimizer updates; auto is 400, and up to 2000 with batch_size", 0,
                      kMaxSteps}),
      make_automatic({"learning_rate", &Config::learning_rate, "Learning rate", 0, 1e30}),
      {"learning_rate_schedule",
       &Config::learning_rate_schedule,
       "Learning rate over the job's steps",
       0,
       0,
       {"constant", "cosine"}},
      {"warmup_steps", &Config::warmup_steps, "Steps over which the learning rate rises linearly", 0,
       kMaxSteps},
      {"beta2", &Config::beta2, "Decay of the average of squared gradients in adam and adamw", 0, 0.999999},
      make_automatic({"weight_decay", &Config::weight_decay,
                      "L2 penalty of adam, or decoupled decay of the other optimizers; auto is 0 for adam", 0,
                      1e3}),
      {"max_gradient_norm", &Config::max_gradient_norm, "Clip gradients to this L2 norm; 0 disables", 0,
       1e30},
      {"loss",
       &Config::loss,
       "Training loss; auto is cross_entropy, mse for regression, or mae for forecasting",
       0,
       0,
       {"auto", "cross_entropy", "focal", "mse", "mae", "huber"}},
      {"huber_delta", &Config::huber_delta, "Error, after standardization, above which loss huber is linear",
       1e-9, 1e30},
      {"focal_gamma", &Config::focal_gamma, "Exponent of loss focal", 0, 100},
      {"class_weights", &Config::class_weights,
       "Loss weights: 'balanced', or one number per class with commas"},
      make_automatic({"negative_edges", &Config::negative_edges,
                      "Negative pairs that each step draws per training link; auto is 1, or 0 if the dataset "
                      "has its own",
                      0, 1000}),
      make_automatic({"early_stopping_evaluations", &Config::early_stopping_evaluations,
                      "Stop after this many evaluations without a better validation metric; 0, which is auto "
                      "for adam, disables",
                      0, kMaxSteps}),
      {"metric",
       &Config::metric,
       "Validation metric that selects the best model; auto follows the task",
       0,
       0,
       {"auto", "accuracy", "f1", "roc_auc", "mae", "rmse", "mrr", "hits_at_1", "hits_at_10", "hits_at_20",
        "hits_at_50", "hits_at_100"}},
      {"target_metric", &Config::target_metric,
       "Stop once the validation metric is this good, such as 0.95 for an accuracy; 0 disables", 0, 1e30},
      {"seed", &Config::seed, "Seed of the initial weights, dropout masks, negative pairs and batches", 0,
       1e15},
      make_zero_automatic(
          {"window", &Config::window, "Time steps that a forecast reads; auto is 12", 0, 1 << 14}),
      make_zero_automatic(
          {"horizon", &Config::horizon, "Time steps that a forecast predicts; auto is 12", 0, 4096}),
      make_zero_automatic(
          {"batch_size", &Config::batch_size,
           "Training nodes, pairs or windows per update; auto is all nodes or pairs, and 16 windows", 0,
           1e15}),
      {"time_features", &Config::time_features,
       "Cycles whose sine and cosine a forecast reads: any of hour, day, week and year, with commas"},
      make_zero_automatic(
          {"evaluation_windows", &Config::evaluation_windows,
           "Windows per split in an evaluation; auto is 32 to 512, and all test windows at the end", 0, 1e9}),
      {"forecast_times", &Config::forecast_times,
       "The times to forecast from, with 0 steps; predict --times sets it"},
      // background never waits for a row, which suits long links. auto does not select it, because its rows
      // are biased. Select it if compare shows no loss on your graph (journal/corrected-exchange.md).
      {"exchange",
       &Config::exchange,
       "How halo rows travel: in fp32, as corrections of cached rows, or a step late; auto is corrected for "
       "a large job, and otherwise exact",
       0,
       0,
       {"auto", "exact", "corrected", "background"}},
      {"row_tolerance", &Config::row_tolerance,
       "Error bound of a corrected embedding, relative to the spread of the rows", 1e-4, 1},
      {"staleness", &Config::staleness, "Largest age of a halo row in steps; 0 is synchronous training", 0,
       64},
      // 4 halves the bytes of background rows. It is not the default, because its accuracy was measured on
      // one job only. Select it when the network limits the steps (journal/default-rounding.md).
      make_zero_automatic(
          {"wire_bits", &Config::wire_bits,
           "Bits per value of background rows: 4, 8, 16 or 32; auto is 8, and 4 can cost accuracy", 0, 32}),
      {"correction", &Config::correction, "Predict the drift of background rows; off selects that exchange"},
      {"guard", &Config::guard, "With exchange auto, off selects background, which can cost accuracy"},
      make_automatic(
          {"synchronous_steps", &Config::synchronous_steps,
           "First steps with exact rows; with exchange auto, a number makes the others corrected in a job of "
           "any size",
           0, kMaxSteps}),
      {"rebalance", &Config::rebalance, "Move work away from slow or lost workers"},
      make_zero_automatic(
          {"blocks", &Config::blocks,
           "Parts of the graph, with the same result on any number of workers up to this; auto "
           "or 0 is up to 8 per worker in a large job, and otherwise one",
           0, 1000}),
      {"precision",
       &Config::precision,
       "Arithmetic of training steps; auto, bf16 and int8 are mixed for a large job, and otherwise fp32",
       0,
       0,
       {"auto", "fp32", "int16", "mixed", "bf16", "int8"}},
      make_zero_automatic({"threads", &Config::threads,
                           "Threads per worker; auto or 0 is the worker's share of its machine's cores", 0,
                           1024}),
      {"recompute_activations",
       &Config::recompute_activations,
       "Save memory by computing hidden layers again, with identical results; auto does if the job would not "
       "fit otherwise",
       0,
       0,
       {"auto", "on", "off"}},
      make_automatic({"evaluation_interval", &Config::evaluation_interval,
                      "Steps between evaluations; auto is 25 for adam", 1, kMaxSteps}),
      make_zero_automatic({"checkpoint_interval", &Config::checkpoint_interval,
                           "Steps between checkpoints; auto or 0 chooses a period from their cost. "
                           "Recent faults add further ones",
                           0, kMaxSteps}),
      {"keep_checkpoints", &Config::keep_checkpoints, "Number of saved checkpoints to retain", 1, 100},
      {"archive_directory", &Config::archive_directory,
       "Shared directory for checkpoint copies that outlive the cluster"},
      // Lets the staleness bound be checked from outside. It is off because a wide job logs millions of
      // lines. Turn it on for an audit (journal/promise-checker.md).
      {"trace_rows", &Config::trace_rows,
       "Log the version stamps of the rows that each worker sends and uses"},
      {"output_scores", &Config::output_scores, "Save the final class scores of every node or pair"},
      {"output_embeddings", &Config::output_embeddings, "Save the final last hidden layer of every node"},
  };
  return fields;
}

JobConfig parse_job_config(const nlohmann::json& object) {
  if (!object.is_object()) {
    throw_error(ErrorCode::kInvalidArgument, "job settings have type {}, expected an object",
                object.type_name());
  }
  JobConfig config;
  const auto fields = get_job_config_fields();
  for (const JobConfigField& field : fields) {
    if (field.is_automatic_by_default) {
      std::visit([&](auto member) { read_field(field, "auto", config.*member); }, field.member);
    }
  }
  for (const auto& item : object.items()) {
    if (item.key() == kRetiredKey) {
      continue;
    }
    const auto field = std::ranges::find(fields, item.key(), &JobConfigField::name);
    if (field == fields.end()) {
      throw_error(ErrorCode::kInvalidArgument, "'{}' is not a job setting; see halograph submit --help",
                  item.key());
    }
    std::visit([&](auto member) { read_field(*field, item.value(), config.*member); }, field->member);
  }
  // GIN and GINE sum their neighbors, so the rows of hubs need normalization. Stored settings have every key.
  if (config.model.starts_with("gin") && !object.contains("layer_norm")) {
    config.layer_norm = config.hidden > 1 && (config.layers > 1 || config.linear_head != "off");
  }
  if (config.pre_norm && !object.contains("layer_norm")) {
    config.layer_norm = true;
  }
  validate_combination(config);
  return config;
}

nlohmann::json format_job_config(const JobConfig& config) {
  nlohmann::json object = nlohmann::json::object();
  for (const JobConfigField& field : get_job_config_fields()) {
    object[std::string(field.name)] = std::visit(
        [&](auto member) {
          return is_automatic(field, config.*member) ? "auto" : nlohmann::json(config.*member);
        },
        field.member);
  }
  return object;
}

JobConfig replace_automatic_numbers(JobConfig config, const JobConfig& values) {
  for (const JobConfigField& field : get_job_config_fields()) {
    std::visit(
        [&](auto member) {
          if (is_automatic(field, config.*member)) {
            config.*member = values.*member;
          }
        },
        field.member);
  }
  return config;
}

// wire_bits applies to background rows only, whose age causes a larger error (journal/reduced-defaults.md).
JobConfig resolve_job_config(JobConfig config, int cores_per_worker) {
  if (config.wire_bits == 0) {
    config.wire_bits = 8;
  }
  if (config.threads == 0) {
    config.threads = std::max(cores_per_worker, 1);
  }
  return config;
}

}  // namespace halograph
