#include "model/destinations.h"

#include <algorithm>

#include "kernels/rows.h"

namespace halograph {

const InputNodeId* Destinations::select_nodes(Tile& tile) const {
  if (!are_training_rows_) {
    return &context_.input_node_ids[tile.get_rows().begin];
  }
  const std::span<InputNodeId> nodes = tile.allocate_values<InputNodeId>(tile.get_row_count());
  for (uint32_t row = 0; row < nodes.size(); ++row) {
    nodes[row] = context_.input_node_ids[get_owned_row(tile.get_rows().begin + row)];
  }
  return nodes.data();
}

MatrixView Destinations::select_rows(Tile& tile, const Matrix& sources) const {
  if (!are_training_rows_) {
    return sources.get_rows(tile.get_rows());
  }
  const MatrixView rows = tile.allocate_rows(sources.get_view().type, sources.get_view().column_count);
  copy_rows(sources.get_view(), rows, {.source_rows = &context_.training_rows[tile.get_rows().begin]});
  return rows;
}

MatrixView Destinations::get_saved_rows(Tile& tile, const Matrix& storage) const {
  if (!context_.training_step) {
    return tile.allocate_rows(storage.get_view().type, storage.get_view().column_count);
  }
  tile.prefetch_next_rows(storage);
  return storage.get_rows(tile.get_rows());
}

void Destinations::add_rows_to_sources(const Tile& tile, const Matrix& values,
                                       const MatrixView& output) const {
  const RowRange rows = tile.get_rows();
  if (rows.begin >= context_.owned_count) {
    return;
  }
  if (!are_training_rows_) {
    tile.prefetch_next_rows(values);
    copy_rows(values.get_rows(rows), output, {.accumulate = true});
    return;
  }
  const std::span<const LocalRowId> training_rows = context_.training_rows;
  const auto find_destination = [&](LocalRowId row) -> uint32_t {
    return std::ranges::lower_bound(training_rows, row) - training_rows.begin();
  };
  const RowRange destinations{find_destination(rows.begin), find_destination(rows.end)};
  if (destinations.get_row_count() > 0) {
    copy_rows(values.get_rows(destinations), output,
              {.destination_rows = &training_rows[destinations.begin],
               .first_destination_row = rows.begin,
               .accumulate = true});
  }
}

}  // namespace halograph
