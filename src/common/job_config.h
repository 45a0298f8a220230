// The settings of one job. One table of fields drives JSON, TOML and command-line flags.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

namespace halograph {

// The value of a number that is "auto"; see JobConfigField::is_automatic_by_default.
constexpr int64_t kAutomatic = -1;

// The value of JobConfig::model for a captured model, which JobConfig::program defines.
constexpr const char* kProgramModel = "program";

struct JobConfig {
  std::string model = "sage";
  int64_t layers = 3;
  int64_t hidden = 64;
  int64_t heads = 1;
  double dropout = 0;
  bool layer_norm = false;
  bool residual = false;
  bool linear_residual = false;
  bool pre_norm = false;
  bool input_projection = false;
  std::string linear_head = "auto";
  bool edge_weights = true;
  bool edge_features = true;
  int64_t node_embeddings = 0;
  std::string decoder = "mlp";
  std::string standardize = "auto";
  std::string model_outputs;
  std::string program;

  std::string optimizer = "adam";
  int64_t steps = 400;
  double learning_rate = 0.01;
  std::string learning_rate_schedule = "constant";
  int64_t warmup_steps = 0;
  double beta2 = 0.999;
  double weight_decay = 0;
  double max_gradient_norm = 0;
  std::string loss = "auto";
  double huber_delta = 1;
  double focal_gamma = 2;
  std::string class_weights;
  int64_t negative_edges = kAutomatic;  // stays automatic; see count_drawn_negatives
  int64_t early_stopping_evaluations = 0;
  std::string metric = "auto";
  double target_metric = 0;
  int64_t seed = 0;

  int64_t window = 0;      // 0 unless the job forecasts
  int64_t horizon = 0;     // 0 unless the job forecasts
  int64_t batch_size = 0;  // 0 is automatic
  std::string time_features;
  int64_t evaluation_windows = 0;  // 0 is automatic
  std::string forecast_times;

  std::string exchange = "auto";
  double row_tolerance = 0.03;
  int64_t blocks = 0;  // 0 is automatic
  int64_t staleness = 8;
  int64_t wire_bits = 0;
  bool correction = true;
  bool guard = true;
  int64_t synchronous_steps = kAutomatic;  // stays automatic
  bool rebalance = true;
  std::string precision = "auto";
  int64_t threads = 0;
  std::string recompute_activations = "auto";  // stays automatic; the leader decides for each generation

  int64_t evaluation_interval = 25;
  int64_t checkpoint_interval = 0;
  int64_t keep_checkpoints = 1;
  std::string archive_directory;
  bool trace_rows = false;
  bool output_scores = false;
  bool output_embeddings = false;

  bool operator==(const JobConfig&) const = default;
};

inline bool is_captured(const JobConfig& config) { return config.model == kProgramModel; }

// bf16 and int8 are the formats of earlier releases.
inline bool is_automatic_precision(std::string_view precision) {
  return precision == "auto" || precision == "bf16" || precision == "int8";
}

struct JobConfigField {
  // The key in JSON and TOML. The flag is "--" and the name with hyphens for underscores.
  std::string_view name;
  std::variant<std::string JobConfig::*, int64_t JobConfig::*, double JobConfig::*, bool JobConfig::*> member;
  std::string_view description;
  // Inclusive limits of a number.
  double minimum = 0;
  double maximum = 0;
  // The accepted values of a string; empty accepts any.
  std::vector<std::string_view> choices = {};
  // Marks a number that parse_job_config sets to kAutomatic if it is absent or "auto". The coordinator
  // replaces that with resolve_optimizer_defaults when it admits the job.
  bool is_automatic_by_default = false;
  // Marks a number for which parse_job_config reads "auto" as 0.
  bool is_zero_automatic = false;

  bool accepts_auto() const { return is_automatic_by_default || is_zero_automatic; }
};

std::span<const JobConfigField> get_job_config_fields();

// Reads a JSON object over the defaults and validates the result. Throws kInvalidArgument for an unknown
// key, a wrong type, a value out of range, or settings that contradict each other.
JobConfig parse_job_config(const nlohmann::json& object);

nlohmann::json format_job_config(const JobConfig& config);

// Replaces every kAutomatic in `config` by the same member of `values`.
JobConfig replace_automatic_numbers(JobConfig config, const JobConfig& values);

// Replaces the automatic values of wire_bits and threads. A job does this once, at its first
// start.
JobConfig resolve_job_config(JobConfig config, int cores_per_worker);

}  // namespace halograph
