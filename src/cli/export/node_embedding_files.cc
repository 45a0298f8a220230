#include "cli/export/node_embedding_files.h"

#include <list>

#include "cli/client/piece_transfer.h"
#include "cli/export/node_results.h"
#include "cli/export/result_files.h"
#include "cli/export/row_sorter.h"
#include "cli/export/weights_description.h"
#include "training/node_embedding_table.h"

namespace halograph {
namespace {

struct EmbeddingFile {
  EmbeddingFile(const std::filesystem::path& path, const NpyHeader& header, proto::ResultModel file_model)
      : model(file_model), sorter(path, header) {}

  proto::ResultModel model;
  RowSorter sorter;
};

// An export may have promoted the unaveraged result to the best model.
proto::ResultModel identify_best_model(const proto::ModelState& state) {
  const auto& weights = state.training_weights();
  const bool is_promoted = state.result_model() == proto::UNAVERAGED_MODEL &&
                           state.best_step() == state.step() &&
                           state.best_weights() == view_bytes(std::span(weights.data(), weights.size()));
  return is_promoted ? proto::UNAVERAGED_MODEL : proto::BEST_MODEL;
}

void read_embeddings_piece(PieceDownload& download, const SavedJob& job, std::list<EmbeddingFile>& files) {
  download.read_bytes(kPieceHeaderBytes);
  const uint64_t payload_byte_count = download.get_remaining_size();
  const NodeEmbeddingHeader header = parse_node_embedding_header(
      download.read_bytes(sizeof(NodeEmbeddingHeader)), payload_byte_count, job.spec.config.node_embeddings);
  const LargeVector<uint64_t> nodes =
      read_row_ids<InputNodeId>(download, header.row_count * sizeof(InputNodeId));
  const size_t row_bytes = sizeof(float) * header.width;
  const size_t rows_per_chunk = std::max<size_t>(kTransferChunkBytes / row_bytes, 1);
  for (size_t array = 0; array < kNodeEmbeddingArrayCount; ++array) {
    for (size_t first_row = 0; header.has_array(array) && first_row < nodes.size();
         first_row += rows_per_chunk) {
      const auto chunk_nodes =
          std::span(nodes).subspan(first_row, std::min(rows_per_chunk, nodes.size() - first_row));
      const Bytes rows = download.read_bytes(chunk_nodes.size() * row_bytes);
      for (EmbeddingFile& file : files) {
        if (select_node_embedding_array(file.model, job.state, header.array_flags) == array) {
          file.sorter.add_rows(chunk_nodes, rows);
        }
      }
    }
  }
}

}  // namespace

std::filesystem::path get_node_embeddings_path(const std::filesystem::path& weights_path) {
  const std::filesystem::path name = weights_path.filename();
  return weights_path.parent_path() /
         (name == kModelFileName       ? kNodeEmbeddingsFileName
          : name == kBestModelFileName ? kBestNodeEmbeddingsFileName
                                       : fmt::format("{}_{}", name.stem().native(), kNodeEmbeddingsFileName));
}

void download_node_embeddings(ApiClient& client, const SavedJob& job, bool selects_best,
                              const std::filesystem::path& directory) {
  const NpyHeader header = {get_npy_type<float>(),
                            {job.dataset.node_count, static_cast<uint64_t>(job.spec.config.node_embeddings)}};
  std::list<EmbeddingFile> files;
  files.emplace_back(directory / kNodeEmbeddingsFileName, header,
                     selects_best ? identify_best_model(job.state) : job.state.result_model());
  if (!job.state.best_weights().empty()) {
    files.emplace_back(directory / kBestNodeEmbeddingsFileName, header, identify_best_model(job.state));
  }
  std::vector<proto::Piece> pieces;
  std::ranges::copy_if(job.manifest.pieces(), std::back_inserter(pieces), is_embeddings_piece);
  if (pieces.empty()) {
    throw_error(ErrorCode::kConflict,
                "job {} has saved no node embeddings yet; wait for its first checkpoint", job.job_id);
  }
  transfer_pieces(pieces, "exporting", [&](const proto::Piece& piece, const ReportBytes& report_bytes) {
    PieceDownload download(client, job.job_id, piece, report_bytes);
    read_embeddings_piece(download, job, files);
  });
  for (EmbeddingFile& file : files) {
    file.sorter.finish_file();
  }
}

void check_node_embeddings_match_weights(const std::filesystem::path& weights_path) {
  const std::filesystem::path path = get_node_embeddings_path(weights_path);
  if (!is_result_file(path)) {
    return;
  }
  const Bytes file = read_file(weights_path);
  const std::string digest = compute_tensor_digest(file, decode_weights_header(file));
  if (weights_path.filename() == kModelFileName
          ? find_result_files(weights_path.parent_path()).weights_digest != digest
          : are_weights_of_run(weights_path, digest) == false) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} was exported with other weights than those in {}; restore them, or pass --allow-mismatch",
                path.native(), weights_path.native());
  }
}

}  // namespace halograph
