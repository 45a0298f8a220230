// The files of a RUN_DIR that have one row per node, in the order of the input.
#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <vector>

#include "cli/export/saved_job.h"
#include "dataset/format.h"

namespace halograph {

constexpr const char* kPredictionsFileName = "predictions.npy";
constexpr const char* kScoresFileName = "scores.npy";
constexpr const char* kEmbeddingsFileName = "embeddings.npy";
constexpr const char* kPredictionTableFileName = "predictions.csv";
constexpr const char* kExactPredictionsFileName = "predictions.jsonl";
constexpr const char* kLabelNamesFileName = "label_names.txt";
constexpr std::array<std::string_view, 7> kNodeFileNames = {
    kExactPredictionsFileName, kPredictionsFileName, kScoresFileName,    kEmbeddingsFileName,
    kPredictionTableFileName,  kNodeIdsFileName,     kLabelNamesFileName};

// Writes predictions.npy and, where the finished `job` saved them, scores.npy and embeddings.npy.
void download_node_results(ApiClient& client, const SavedJob& job, const std::filesystem::path& directory);

// From predictions.npy, writes predictions.csv and the user's own names, if there are any: node_ids.txt and
// label_names.txt. Warns instead if the node IDs are in a dataset that this host cannot read. If
// predictions.csv has to alter a name, also writes predictions.jsonl and warns. `node_ids_file`, unless it is
// empty, is a result of copy_node_ids that replaces the dataset.
void write_named_results(const SavedJob& job, const std::vector<std::string>& label_names,
                         const std::filesystem::path& directory,
                         const std::filesystem::path& node_ids_file = {});

// Writes the node IDs of `dataset` to `path`, one per line.
void copy_node_ids(const Dataset& dataset, const std::filesystem::path& path);

// Quotes `text` where CSV requires it. Text that a spreadsheet would run as a formula gets an apostrophe.
std::string format_csv_field(std::string_view text);

}  // namespace halograph
