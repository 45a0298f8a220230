#include <algorithm>
#include <map>

#include "checkpoint/manifest.h"
#include "cli/client/piece_transfer.h"
#include "cli/export/node_results.h"
#include "cli/export/row_sorter.h"
#include "model/forecast_spec.h"
#include "model/program_spec.h"
#include "training/node_results.h"

namespace halograph {
namespace {

using NodeResults = proto::NodeResults;
// By field number of NodeResults.
using SortersByField = std::map<uint64_t, RowSorter>;

NpyHeader get_predictions_header(const DatasetInfo& dataset) {
  const uint64_t row_count = count_predictions(dataset);
  switch (dataset.task) {
    case Task::kMulticlass:
      return {get_npy_type<int32_t>(), {row_count}};
    case Task::kMultilabel:
      return {get_npy_type<uint8_t>(), {row_count, dataset.output_count}};
    case Task::kRegression:
      break;
  }
  return dataset.output_count == 1 ? NpyHeader{get_npy_type<float>(), {row_count}}
                                   : NpyHeader{get_npy_type<float>(), {row_count, dataset.output_count}};
}

NpyHeader get_forecasts_header(const ModelSpec& spec) {
  return {get_npy_type<float>(),
          {spec.series->sensor_count, list_forecast_times(spec).size(),
           static_cast<uint64_t>(spec.config.horizon), spec.series->channel_count}};
}

uint64_t read_varint(PieceDownload& download) {
  Bytes bytes;
  do {
    bytes += download.read_bytes(1);
  } while (static_cast<uint8_t>(bytes.back()) >= 0x80 && bytes.size() < 10);
  return ByteReader(bytes, "a results piece").read_varint();
}

void copy_rows(PieceDownload& download, std::span<const uint64_t> row_ids, RowSorter& sorter) {
  const size_t rows_per_chunk = std::max<size_t>(kTransferChunkBytes / sorter.get_row_bytes(), 1);
  for (size_t first_row = 0; first_row < row_ids.size(); first_row += rows_per_chunk) {
    const auto chunk_ids = row_ids.subspan(first_row, std::min(rows_per_chunk, row_ids.size() - first_row));
    sorter.add_rows(chunk_ids, download.read_bytes(chunk_ids.size() * sorter.get_row_bytes()));
  }
}

// A partition's embeddings can exceed both memory and protobuf's 2 GiB limit, so the message is read field by
// field. The IDs come first.
void read_results_piece(PieceDownload& download, const std::string& piece_name, bool has_pairs,
                        SortersByField& sorters) {
  download.read_bytes(kPieceHeaderBytes);
  LargeVector<uint64_t> node_ids;
  LargeVector<uint64_t> pair_ids;
  while (download.get_remaining_size() > 0) {
    const uint64_t tag = read_varint(download);
    const uint64_t byte_count = read_varint(download);
    const uint64_t field_number =
        tag % 8 == kLengthDelimitedWireType && byte_count <= download.get_remaining_size() ? tag / 8 : 0;
    const auto sorter = sorters.find(field_number);
    const auto& row_ids =
        has_pairs && field_number != NodeResults::kEmbeddingsFieldNumber ? pair_ids : node_ids;
    if (field_number == NodeResults::kInputNodeIdsFieldNumber && byte_count % sizeof(InputNodeId) == 0) {
      node_ids = read_row_ids<InputNodeId>(download, byte_count);
    } else if (field_number == NodeResults::kInputPairIdsFieldNumber &&
               byte_count % sizeof(InputPairId) == 0) {
      pair_ids = read_row_ids<InputPairId>(download, byte_count);
    } else if (sorter != sorters.end() && byte_count == row_ids.size() * sorter->second.get_row_bytes()) {
      copy_rows(download, row_ids, sorter->second);
    } else {
      throw_error(ErrorCode::kCorruption, "piece {} of {} rows has an unexpected field: tag {}, {} bytes",
                  piece_name, row_ids.size(), tag, byte_count);
    }
  }
}

}  // namespace

void download_node_results(ApiClient& client, const SavedJob& job, const std::filesystem::path& directory) {
  SortersByField sorters;
  sorters.try_emplace(NodeResults::kPredictionsFieldNumber, directory / kPredictionsFileName,
                      job.spec.series ? get_forecasts_header(job.spec) : get_predictions_header(job.dataset));
  const auto add_matrix = [&](int field_number, const char* file_name, uint64_t row_count,
                              uint64_t column_count) {
    sorters.try_emplace(field_number, directory / file_name,
                        NpyHeader{get_npy_type<float>(), {row_count, column_count}});
  };
  if (job.spec.config.output_scores) {
    add_matrix(NodeResults::kScoresFieldNumber, kScoresFileName, count_predictions(job.dataset),
               get_score_width(job.spec));
  }
  if (job.spec.config.output_embeddings) {
    add_matrix(NodeResults::kEmbeddingsFieldNumber, kEmbeddingsFileName,
               select_result_nodes(job.dataset).node_count, get_embedding_width(job.spec));
  }

  std::vector<proto::Piece> pieces;
  std::ranges::copy_if(job.manifest.pieces(), std::back_inserter(pieces),
                       [](const proto::Piece& piece) { return piece.name().starts_with("results-"); });
  transfer_pieces(pieces, "exporting", [&](const proto::Piece& piece, const ReportBytes& report_bytes) {
    PieceDownload download(client, job.job_id, piece, report_bytes);
    read_results_piece(download, piece.name(), /*has_pairs=*/job.dataset.pair_count > 0 || job.dataset.series,
                       sorters);
  });
  for (auto& [field_number, sorter] : sorters) {
    sorter.finish_file();
  }
}

}  // namespace halograph
