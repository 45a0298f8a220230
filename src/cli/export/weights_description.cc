#include "cli/export/weights_description.h"

#include <nlohmann/json.hpp>

#include "cli/export/result_files.h"
#include "cli/export/saved_job.h"
#include "cli/json_files.h"
#include "common/checksum.h"
#include "common/error.h"
#include "common/files.h"
#include "dataset/input_description.h"
#include "dataset/preparation_migration.h"
#include "dataset/prepare/prepare.h"
#include "model/architecture.h"
#include "model/export.h"
#include "training/trainer.h"

namespace halograph {
namespace {

void read_direction_from_summary(const std::filesystem::path& weights_path, DatasetInfo& training) {
  training.preparation.is_direction_unknown = true;
  if (is_result_file(weights_path)) {
    const DatasetInfo recorded =
        parse_dataset_info(read_json_file(weights_path.parent_path() / kSummaryFileName).at("dataset_info"));
    training.is_symmetric = recorded.is_symmetric;
    // The same input then needs no flag for its direction or its missing values.
    training.checksum = recorded.checksum;
    training.preparation.is_direction_unknown = recorded.preparation.is_direction_unknown;
  }
}

// Empty unless the summary beside the file describes it.
nlohmann::json read_architecture_from_summary(const std::filesystem::path& weights_path,
                                              const std::string& digest) {
  if (!is_result_file(weights_path) || are_weights_of_run(weights_path, digest) != true) {
    return nlohmann::json::object();
  }
  const nlohmann::json summary = read_json_file(weights_path.parent_path() / kSummaryFileName);
  return describe_architecture(make_model_spec(parse_job_config(summary.at("config")),
                                               parse_dataset_info(summary.at("dataset_info"))));
}

}  // namespace

std::string compute_tensor_digest(ByteView file, const WeightsHeader& header) {
  return encode_hex(compute_sha256(file.substr(header.data_offset)));
}

DatasetInfo read_input_description(const std::filesystem::path& weights_path) {
  const Bytes file = read_file(weights_path);
  DatasetInfo training;
  infer_unrecorded_preparation(training);
  try {
    const WeightsHeader header = decode_weights_header(file);
    const std::string& text = header.input_description;
    if (!text.empty()) {
      training = parse_input_description(text);
    }
    if (text.empty() ? header.is_native : !nlohmann::json::parse(text).contains("is_symmetric")) {
      read_direction_from_summary(weights_path, training);
    }
  } catch (const std::exception& error) {
    throw_error(ErrorCode::kInvalidArgument, "{}: {}", weights_path.native(), error.what());
  }
  return training;
}

Vocabularies read_recorded_vocabularies(const std::string& location) {
  const std::filesystem::path path = location;
  const DatasetInfo info =
      is_prepared_dataset(location)
          ? open_dataset(location)->get_info()
          : read_input_description(std::filesystem::is_directory(path) ? path / kModelFileName : path);
  if (info.preparation.vocabularies.is_empty()) {
    throw_error(ErrorCode::kInvalidArgument, "--categories-from {} has no categorical columns", location);
  }
  return info.preparation.vocabularies;
}

nlohmann::json read_architecture(const std::filesystem::path& weights_path, bool is_for_captured_model) {
  const Bytes file = read_file(weights_path);
  try {
    const WeightsHeader header = decode_weights_header(file);
    nlohmann::json recorded = parse_architecture(header.architecture.empty() ? "{}" : header.architecture);
    // The keys of a captured model may be those of a built-in one, or any others.
    if (recorded.contains("program")) {
      return recorded;
    }
    if (is_for_captured_model) {
      return {{"standardize", "off"}};
    }
    nlohmann::json architecture = infer_architecture(header.shapes);
    if (header.is_native && header.input_description.empty()) {
      architecture["standardize"] = "off";  // Release 0.1.0 had no standardization.
    }
    if (!header.architecture.empty()) {
      architecture.update(recorded);
    } else if (header.is_native) {
      architecture.update(read_architecture_from_summary(weights_path, compute_tensor_digest(file, header)));
    }
    if (!architecture.contains("model")) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "the safetensors file has {}, expected all keys of a supported layer type below 'convs.0.', "
          "such as 'convs.0.lin_l.bias', 'convs.0.lin_l.weight' and 'convs.0.lin_r.weight'",
          header.shapes.empty() ? "no tensor"
                                : fmt::format("keys such as '{}'", header.shapes.begin()->first));
    }
    return architecture;
  } catch (const std::exception& error) {
    throw_error(ErrorCode::kInvalidArgument, "{}: {}", weights_path.native(), error.what());
  }
}

void check_formulas_are_recorded(const std::filesystem::path& weights_path) {
  const WeightsHeader header = decode_weights_header(read_file(weights_path));
  if (!header.is_native && header.architecture.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is another program's file, and does not record its model's activation, aggregation or "
                "normalization mode; pass --allow-foreign-weights if those are ReLU, the layer's default and "
                "mode=\"node\", or capture the module with halograph.export_model",
                weights_path.native());
  }
}

void check_unrecorded_weights_are_of_run(const std::filesystem::path& weights_path) {
  const Bytes file = read_file(weights_path);
  const WeightsHeader header = decode_weights_header(file);
  if (header.is_native && header.architecture.empty() &&
      are_weights_of_run(weights_path, compute_tensor_digest(file, header)) == false) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} does not belong to the {} beside it, and does not record its architecture; use its own "
                "run directory, or pass --allow-mismatch if both runs have the same architecture",
                weights_path.native(), kSummaryFileName);
  }
}

}  // namespace halograph
