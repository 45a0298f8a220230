// The files of a RUN_DIR that have one row per node, pair or sensor, in the order of the input.
#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <vector>

#include "cli/client/piece_transfer.h"
#include "cli/export/row_ids.h"
#include "cli/export/saved_job.h"
#include "dataset/format.h"

namespace halograph {

constexpr const char* kPredictionsFileName = "predictions.npy";
constexpr const char* kScoresFileName = "scores.npy";
constexpr const char* kEmbeddingsFileName = "embeddings.npy";
constexpr const char* kPredictionTableFileName = "predictions.csv";
constexpr const char* kExactPredictionsFileName = "predictions.jsonl";
constexpr const char* kLabelNamesFileName = "label_names.txt";
constexpr const char* kForecastTimesFileName = "forecast_times.npy";
constexpr std::array<std::string_view, 10> kNodeFileNames = {
    kExactPredictionsFileName, kPredictionsFileName,  kScoresFileName,     kEmbeddingsFileName,
    kPredictionTableFileName,  kNodeIdsFileName,      kLabelNamesFileName, kPairIndexFileName,
    kSensorIndexFileName,      kForecastTimesFileName};

// Reads an array of `Id` from a piece.
template <typename Id>
LargeVector<uint64_t> read_row_ids(PieceDownload& download, uint64_t byte_count) {
  LargeVector<uint64_t> ids(byte_count / sizeof(Id));
  for (size_t row = 0; row < ids.size();) {
    const size_t end_row = std::min<size_t>(row + kTransferChunkBytes / sizeof(Id), ids.size());
    const Bytes bytes = download.read_bytes((end_row - row) * sizeof(Id));
    for (ByteReader reader(bytes, "a piece"); row < end_row; ++row) {
      ids[row] = reader.read_value<Id>();
    }
  }
  return ids;
}

// Writes predictions.npy and, where the finished `job` saved them, scores.npy and embeddings.npy.
void download_node_results(ApiClient& client, const SavedJob& job, const std::filesystem::path& directory);

// The first part of write_named_results. Returns false, after a warning, if the dataset cannot be opened.
bool try_write_id_files(const SavedJob& job, const std::filesystem::path& directory,
                        const std::filesystem::path& id_directory);

// Writes the files of write_id_files, label_names.txt if there are names, forecast_times.npy for a series
// and, from predictions.npy, predictions.csv. Warns instead if the IDs are in a dataset that this host cannot
// read. If predictions.csv has to alter a name, also writes predictions.jsonl and warns. `id_directory`,
// unless it is empty, has a result of write_id_files that replaces the dataset.
void write_named_results(const SavedJob& job, const std::vector<std::string>& label_names,
                         const std::filesystem::path& directory,
                         const std::filesystem::path& id_directory = {});

// Quotes `text` where CSV requires it. Text that a spreadsheet would run as a formula gets an apostrophe.
std::string format_csv_field(std::string_view text);

}  // namespace halograph
