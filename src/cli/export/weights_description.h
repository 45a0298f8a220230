// What a safetensors file, or the run directory around it, records about the model and its training input.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "dataset/dataset.h"
#include "model/export.h"

namespace halograph {

// The weights_digest of a safetensors file that this program wrote.
std::string compute_tensor_digest(ByteView file, const WeightsHeader& header);

// The inverse of format_input_description, from a safetensors file. For weights from another program, the
// result has no names and no standardization. Its preparation is unrecorded, as the weights of release 0.1.0
// look the same. The files of releases up to 0.2.0 lack the edges' direction, so their RUN_DIR's summary
// supplies it.
DatasetInfo read_input_description(const std::filesystem::path& weights_path);

// Those of a dataset, a RUN_DIR or a safetensors file. Throws kInvalidArgument if it has none.
Vocabularies read_recorded_vocabularies(const std::string& location);

// The known part of the describe_architecture of a safetensors file. Files of releases up to 0.3.0 get it
// from their RUN_DIR's summary. Without either, it has only what the tensors determine.
nlohmann::json read_architecture(const std::filesystem::path& weights_path, bool is_for_captured_model);

// Throws kInvalidArgument for a file of release 0.3.0 or earlier in the directory of another run.
void check_unrecorded_weights_are_of_run(const std::filesystem::path& weights_path);

// Throws kInvalidArgument for another program's file, whose keys do not determine what its model computes.
void check_formulas_are_recorded(const std::filesystem::path& weights_path);

}  // namespace halograph
