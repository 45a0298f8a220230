#include "dataset/prepare/link_layout.h"

#include <algorithm>

#include "common/arithmetic.h"
#include "dataset/import/matrix_writer.h"
#include "dataset/input/feature_input.h"
#include "dataset/input/layout_files.h"
#include "dataset/input/sample_weight_input.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

void write_remaining_rows(const NpyReader& reader, const RowSelection& removed_rows, const fs::path& path,
                          Workspace& workspace) {
  const uint64_t row_count = reader.get_row_count();
  const uint64_t width = reader.get_column_count();
  const uint64_t batch_size = kInputBufferBytes / 4 / sizeof(float) / (width + 1) + 1;
  const NpyWriter<float> writer(path);
  workspace.run_tasks(
      divide_rounding_up(row_count, batch_size), workspace.get_thread_count(), [&](size_t batch, int) {
        const uint64_t first_row = batch * batch_size;
        const uint64_t batch_row_count = std::min(batch_size, row_count - first_row);
        std::vector<float> values(batch_row_count * width);
        reader.read_rows(first_row, std::span(values));
        std::vector<float> remaining_values;
        for (uint64_t index = 0; index < batch_row_count; ++index) {
          if (!removed_rows.contains_row(first_row + index)) {
            const std::span row = std::span(values).subspan(index * width, width);
            remaining_values.insert(remaining_values.end(), row.begin(), row.end());
          }
        }
        writer.write_values_at((first_row - removed_rows.count_rows_before(first_row)) * width,
                               remaining_values);
        workspace.get_progress().add_work(batch_row_count);
      });
  writer.finish_file({row_count - removed_rows.count_rows(), width});
}

}  // namespace

LinkWriter::LinkWriter(const fs::path& directory, bool has_sample_weights)
    : endpoints_(directory / kPairIndexInputName), labels_(directory / kPairLabelsInputName) {
  for (const char* name : {"train_mask.npy", "valid_mask.npy", "test_mask.npy"}) {
    masks_.emplace_back(directory / name);
  }
  if (has_sample_weights) {
    sample_weights_.emplace(directory / kSampleWeightsInputName);
  }
}

void LinkWriter::write_rows(uint64_t first_row, std::span<const LabeledPair> rows) const {
  std::vector<InputNodeId> nodes;
  for (const LabeledPair& row : rows) {
    nodes.push_back(row.source);
    nodes.push_back(row.destination);
  }
  endpoints_.write_values_at(2 * first_row, nodes);
  const auto write_column = [&]<typename T>(const NpyWriter<T>& writer, const auto& get_value) {
    std::vector<T> values(rows.size());
    std::ranges::transform(rows, values.begin(), get_value);
    writer.write_values_at(first_row, values);
  };
  write_column(labels_, &LabeledPair::label);
  for (size_t index = 0; index < masks_.size(); ++index) {
    write_column(masks_[index],
                 [&](const LabeledPair& row) { return row.split == static_cast<Split>(index + 1); });
  }
  if (sample_weights_) {
    write_column(*sample_weights_, &LabeledPair::sample_weight);
  }
}

void LinkWriter::finish_files(uint64_t row_count) const {
  endpoints_.finish_file({2, row_count}, /*is_fortran_order=*/true);
  labels_.finish_file({row_count});
  for (const NpyWriter<uint8_t>& mask : masks_) {
    mask.finish_file({row_count});
  }
  if (sample_weights_) {
    sample_weights_->finish_file({row_count});
  }
}

void write_remaining_edges(const fs::path& directory, const EdgeInput& edges,
                           const RowSelection& removed_edges, const fs::path& output_directory,
                           Workspace& workspace) {
  if (removed_edges.count_rows() == 0) {
    link_files(directory,
               {"edge_index.npy", "edge_weight.npy", kEdgeFeatures.file_name, kEdgeRelationsInputName},
               output_directory);
    return;
  }
  const NpyWriter<InputNodeId> writer(output_directory / "edge_index.npy");
  edges.scan_numbered_edges(workspace, [&](std::span<InputEdge> batch, int, uint64_t first_row) {
    std::vector<InputNodeId> nodes;
    for (uint64_t row = first_row; const InputEdge& edge : batch) {
      if (!removed_edges.contains_row(row++)) {
        nodes.push_back(edge.source);
        nodes.push_back(edge.destination);
      }
    }
    writer.write_values_at(2 * (first_row - removed_edges.count_rows_before(first_row)), nodes);
  });
  writer.finish_file({2, edges.get_edge_count() - removed_edges.count_rows()}, /*is_fortran_order=*/true);
  for (const char* name : {"edge_weight.npy", kEdgeFeatures.file_name, kEdgeRelationsInputName}) {
    if (fs::exists(directory / name)) {
      const NpyReader reader(directory / name);
      check_row_count(reader.get_path(), reader.get_row_count(), edges.get_edge_count(), edges.get_path());
      write_remaining_rows(reader, removed_edges, output_directory / name, workspace);
    }
  }
}

}  // namespace halograph
