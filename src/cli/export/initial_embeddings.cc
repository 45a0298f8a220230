#include "cli/export/initial_embeddings.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <numeric>

#include "checkpoint/piece_writer.h"
#include "cli/export/node_embedding_files.h"
#include "cli/export/result_files.h"
#include "cli/export/row_ids.h"
#include "cli/export/weights_description.h"
#include "cli/interruption.h"
#include "cli/json_files.h"
#include "cli/notice.h"
#include "common/checksum.h"
#include "dataset/format.h"
#include "training/node_embedding_table.h"

namespace halograph {
namespace {

constexpr uint32_t kNoRow = UINT32_MAX;
constexpr uint64_t kMinPieceBytes = uint64_t{16} << 20;
constexpr uint64_t kMaxPieceCount = 128;

// 128 bits of an ID's hashes, and its row.
struct IdEntry {
  std::array<uint64_t, 2> key;
  uint32_t row;
};

LargeVector<IdEntry> list_sorted_ids(DatasetInfo dataset, const std::filesystem::path& directory) {
  dataset.pair_count = 0;
  dataset.series.reset();
  const RowIdReader reader(dataset, directory);
  const size_t column_count = reader.list_column_names().size();
  constexpr uint64_t kChunkRowCount = 1 << 16;
  LargeVector<IdEntry> entries;
  entries.reserve(dataset.node_count);
  while (entries.size() < dataset.node_count) {
    throw_if_interrupted();
    const std::vector<std::string> fields = reader.read_ids(
        entries.size(), std::min<uint64_t>(kChunkRowCount, dataset.node_count - entries.size()));
    for (size_t offset = 0; offset < fields.size(); offset += column_count) {
      IdEntry& entry = entries.emplace_back(IdEntry{{0, 1}, static_cast<uint32_t>(entries.size())});
      for (const std::string& field : std::span(fields).subspan(offset, column_count)) {
        entry.key = {compute_hash(field, entry.key[0]), compute_hash(field, entry.key[1])};
      }
    }
  }
  std::ranges::sort(entries, {}, &IdEntry::key);
  return entries;
}

// By node of `dataset`, the row with its ID among those of `training`, whose ID files are in `directory`.
LargeVector<uint32_t> match_node_ids(const DatasetInfo& training, const std::filesystem::path& directory,
                                     const Dataset& dataset, const std::filesystem::path& scratch_parent) {
  const LargeVector<IdEntry> known_ids = list_sorted_ids(training, directory);
  if (const auto repeated = std::ranges::adjacent_find(known_ids, {}, &IdEntry::key);
      repeated != known_ids.end()) {
    throw_error(ErrorCode::kInvalidArgument, "{} has the ID of row {} twice",
                (directory / kNodeIdsFileName).native(), repeated->row);
  }
  const TemporaryDirectory id_directory(scratch_parent);
  write_id_files(dataset, id_directory.get_path());
  LargeVector<uint32_t> rows(dataset.get_info().node_count);
  auto known = known_ids.begin();
  for (const IdEntry& entry : list_sorted_ids(dataset.get_info(), id_directory.get_path())) {
    known =
        std::find_if(known, known_ids.end(), [&](const IdEntry& other) { return other.key >= entry.key; });
    rows[entry.row] = known != known_ids.end() && known->key == entry.key ? known->row : kNoRow;
  }
  return rows;
}

NpyReader open_embeddings(const std::filesystem::path& path, uint64_t width) {
  if (!std::filesystem::exists(path)) {
    throw_error(ErrorCode::kInvalidArgument,
                "the weights were trained with node_embeddings={}, but {} does not exist; copy it from their "
                "run directory, with {}",
                width, path.native(), kNodeIdsFileName);
  }
  NpyReader reader(path);
  if (reader.get_column_count() != width) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} columns, expected node_embeddings={}", path.native(),
                reader.get_column_count(), width);
  }
  return reader;
}

// Describes the `row_count` nodes whose embeddings are beside `weights_path`.
DatasetInfo read_embedded_nodes(const std::filesystem::path& weights_path, uint64_t row_count,
                                const DatasetInfo& graph) {
  const std::filesystem::path directory = weights_path.parent_path();
  const std::filesystem::path ids_path = directory / kNodeIdsFileName;
  const bool is_of_summary = is_result_file(get_node_embeddings_path(weights_path));
  DatasetInfo training =
      is_of_summary ? parse_dataset_info(read_json_file(directory / kSummaryFileName).at("dataset_info"))
                    : read_input_description(weights_path);
  training.node_count = row_count;
  // Only a summary can confirm that the rows themselves are the IDs of a graph that has others.
  training.has_node_ids |= !is_of_summary && (std::filesystem::exists(ids_path) || graph.has_node_ids);
  if (!training.has_node_ids) {
    return training;
  }
  if (!std::filesystem::exists(ids_path)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} does not exist, but names the rows of the node embeddings; copy it from their run "
                "directory, or export the job with --dataset",
                ids_path.native());
  }
  std::ifstream lines(ids_path);
  if (const auto line_count = std::count(std::istreambuf_iterator<char>(lines), {}, '\n');
      std::cmp_not_equal(line_count, row_count)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has {} lines, expected one for each of the {} rows of the node embeddings",
                ids_path.native(), line_count, row_count);
  }
  return training;
}

// A node with kNoRow gets zeros. Consecutive rows are read together.
NodeEmbeddingTable read_table(const NpyReader& reader, std::span<const uint32_t> rows,
                              InputNodeId first_node) {
  const size_t width = reader.get_column_count();
  NodeEmbeddingTable table = {.nodes = std::vector<InputNodeId>(rows.size())};
  std::iota(table.nodes.begin(), table.nodes.end(), first_node);
  std::vector<float>& values = table.arrays[kTrainedEmbeddings];
  values.resize(rows.size() * width);
  for (size_t begin = 0, end = 1; begin < rows.size(); begin = end++) {
    if (rows[begin] == kNoRow) {
      continue;
    }
    while (end < rows.size() && rows[end] == rows[end - 1] + 1) {
      ++end;
    }
    reader.read_rows(rows[begin], std::span(values).subspan(begin * width, (end - begin) * width));
  }
  if (const auto value = std::ranges::find_if_not(values, [](float number) { return std::isfinite(number); });
      value != values.end()) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} in row {}, expected finite values",
                reader.get_path().native(), *value, rows[(value - values.begin()) / width]);
  }
  return table;
}

std::shared_ptr<const InitialEmbeddings> write_pieces(const NpyReader& reader, std::span<const uint32_t> rows,
                                                      const std::filesystem::path& scratch_parent) {
  const auto embeddings = std::make_shared<InitialEmbeddings>(scratch_parent);
  const uint64_t width = reader.get_column_count();
  const uint64_t piece_count =
      std::clamp<uint64_t>(rows.size() * width * sizeof(float) / kMinPieceBytes, 1, kMaxPieceCount);
  for (uint32_t index = 0; index < piece_count; ++index) {
    throw_if_interrupted();
    const uint64_t begin = rows.size() * index / piece_count;
    const uint64_t end = rows.size() * (index + 1) / piece_count;
    const EncodedPiece encoded = encode_piece(
        get_embeddings_piece_name(index), /*step=*/0, /*generation=*/0,
        encode_node_embeddings(read_table(reader, rows.subspan(begin, end - begin), begin), width));
    PieceWriter(get_system_file_system(), embeddings->directory.get_path(), encoded.piece)
        .write_encoded_piece(encoded);
    embeddings->pieces.push_back(encoded.piece);
  }
  return embeddings;
}

}  // namespace

std::shared_ptr<const InitialEmbeddings> copy_initial_embeddings(
    const ModelSpec& spec, const std::filesystem::path& path, const std::filesystem::path& scratch_parent) {
  if (spec.config.node_embeddings == 0) {
    return nullptr;
  }
  const NpyReader reader = open_embeddings(path, spec.config.node_embeddings);
  LargeVector<uint32_t> rows(reader.get_row_count());
  std::iota(rows.begin(), rows.end(), 0);
  return write_pieces(reader, rows, scratch_parent);
}

std::shared_ptr<const InitialEmbeddings> match_initial_embeddings(
    const ModelSpec& spec, const std::filesystem::path& weights_path, const std::string& dataset_location,
    const std::filesystem::path& scratch_parent) {
  if (spec.config.node_embeddings == 0) {
    return nullptr;
  }
  const NpyReader reader =
      open_embeddings(get_node_embeddings_path(weights_path), spec.config.node_embeddings);
  const std::unique_ptr<Dataset> dataset = open_dataset(dataset_location);
  const DatasetInfo training = read_embedded_nodes(weights_path, reader.get_row_count(), dataset->get_info());
  const LargeVector<uint32_t> rows =
      match_node_ids(training, weights_path.parent_path(), *dataset, scratch_parent);
  if (const auto new_count = std::ranges::count(rows, kNoRow); new_count > 0) {
    print_notice(
        "warning: {} of the {} nodes have an ID that the model was not trained with, so their node "
        "embeddings are zeros",
        new_count, rows.size());
  }
  return write_pieces(reader, rows, scratch_parent);
}

}  // namespace halograph
