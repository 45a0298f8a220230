#include "model/partial_means.h"

#include <algorithm>

#include "kernels/rows.h"
#include "model/architecture.h"

namespace halograph {
namespace {

// Calls visit(tile) for `means`, whose first row has the number `first_row`.
template <typename Visitor>
void visit_row_tiles(const MatrixView& means, LocalRowId first_row, const Visitor& visit) {
  for (uint32_t begin = 0; begin < means.row_count; begin += kMaxTileRows) {
    const uint32_t end = std::min(begin + kMaxTileRows, means.row_count);
    visit(RowTile{{first_row + begin, first_row + end}, means.get_row(begin), means.stride});
  }
}

void add_scaled_row(const MatrixView& source, uint32_t source_row, float scale, const MatrixView& destination,
                    uint32_t destination_row) {
  copy_rows(source.get_rows({source_row, source_row + 1}),
            destination.get_rows({destination_row, destination_row + 1}),
            {.row_scales = &scale, .accumulate = true});
}

}  // namespace

PartialMeans::PartialMeans(const ModelSpec& spec, LocalGraph& graph, const TileScheduler& scheduler)
    : owned_count_(graph.owned_count),
      mean_count_(graph.mean_count),
      chunk_count_(mean_count_ > 0 ? scheduler.get_chunk_count() : 0),
      terms_(std::move(graph.mean_terms)),
      halo_rows_(std::move(graph.mean_halo_rows)),
      chunk_sums_(ElementType::kFloat32, chunk_count_ * mean_count_, spec.config.hidden),
      gradients_(ElementType::kFloat32, mean_count_, spec.config.hidden) {
  LargeVector<float> row_scales;
  if (const auto compute_scales = get_architecture(spec).compute_source_scales;
      compute_scales != nullptr && mean_count_ > 0) {
    row_scales = compute_scales({graph.edge_offsets, graph.edge_sources,
                                 spec.config.edge_weights ? graph.edge_weights : LargeVector<float>()});
  }
  std::ranges::stable_sort(terms_, {}, &MeanTerm::row);
  std::vector<double> weight_sums(mean_count_);
  std::vector<double> scaled_weight_sums(mean_count_);
  for (MeanTerm& term : terms_) {
    weight_sums[term.mean] += term.weight;
    term.weight *= row_scales.empty() ? 1 : row_scales[term.row];
    scaled_weight_sums[term.mean] += term.weight;
  }
  for (MeanTerm& term : terms_) {
    term.weight = term.weight > 0 ? static_cast<float>(term.weight / scaled_weight_sums[term.mean]) : 0;
  }
  for (uint32_t mean = 0; mean < mean_count_; ++mean) {
    source_scales_.push_back(static_cast<float>(scaled_weight_sums[mean] / weight_sums[mean]));
  }
}

std::span<const LocalRowId> PartialMeans::find_halo_rows(RowRange rows) const {
  return {std::ranges::lower_bound(halo_rows_, rows.begin), std::ranges::lower_bound(halo_rows_, rows.end)};
}

std::span<const MeanTerm> PartialMeans::find_terms(RowRange rows) const {
  return {std::ranges::lower_bound(terms_, rows.begin, {}, &MeanTerm::row),
          std::ranges::lower_bound(terms_, rows.end, {}, &MeanTerm::row)};
}

MatrixView PartialMeans::view_rows(const Matrix& storage, size_t chunk_index, uint32_t width) const {
  return view_matrix(storage.get_view().get_row(chunk_index * mean_count_), mean_count_,
                     pad_column_count(width));
}

void PartialMeans::append_means(LargeVector<float>& owned_rows, size_t width) const {
  std::vector<double> means(mean_count_ * width);
  for (const MeanTerm& term : terms_) {
    for (size_t column = 0; column < width; ++column) {
      means[term.mean * width + column] += double{term.weight} * owned_rows[term.row * width + column];
    }
  }
  owned_rows.reserve(owned_rows.size() + means.size());
  owned_rows.insert(owned_rows.end(), means.begin(), means.end());
}

void PartialMeans::clear_sums() const { fill_with_zeros(chunk_sums_.get_view()); }

void PartialMeans::add_rows(const Tile& tile, const MatrixView& rows) const {
  for (const MeanTerm& term : find_terms(tile.get_rows())) {
    add_scaled_row(rows, term.row - tile.get_rows().begin, term.weight,
                   view_rows(chunk_sums_, tile.get_chunk_index(), rows.column_count), term.mean);
  }
}

void PartialMeans::write_means(Boundary& boundary, int point, uint32_t width) const {
  const MatrixView means = view_rows(chunk_sums_, 0, width);
  for (size_t chunk_index = 1; chunk_index < chunk_count_; ++chunk_index) {
    copy_rows(view_rows(chunk_sums_, chunk_index, width), means, {.accumulate = true});
  }
  visit_row_tiles(means, owned_count_, [&](const RowTile& tile) { boundary.write_embeddings(point, tile); });
}

void PartialMeans::read_gradients(Boundary& boundary, int point, uint32_t width) const {
  const MatrixView gradients = view_rows(gradients_, 0, width);
  fill_with_zeros(gradients);
  visit_row_tiles(gradients, owned_count_,
                  [&](const RowTile& tile) { boundary.add_remote_gradients(point, tile, nullptr); });
}

void PartialMeans::add_gradients(const Tile& tile, const MatrixView& gradient) const {
  for (const MeanTerm& term : find_terms(tile.get_rows())) {
    add_scaled_row(view_rows(gradients_, 0, gradient.column_count), term.mean, term.weight, gradient,
                   term.row - tile.get_rows().begin);
  }
}

}  // namespace halograph
