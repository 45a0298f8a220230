#include "model/exchange_point.h"

#include <algorithm>
#include <numeric>

#include "model/architecture.h"

namespace halograph {

void export_rows(const MatrixView& rows, LocalRowId first_row, size_t width, LargeVector<float>& output) {
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    std::copy_n(rows.get_row(row), width, &output[(first_row + row) * width]);
  }
}

std::span<const uint32_t> list_slots(Tile& tile) {
  const std::span slots = tile.allocate_values<uint32_t>(tile.get_row_count());
  std::iota(slots.begin(), slots.end(), tile.get_rows().begin);
  return slots;
}

HiddenRows::HiddenRows(const ModelContext& context)
    : active_mask(context.owned_count *
                  (pad_column_count(context.spec.config.hidden) / kMaskColumnsPerByte)) {}

ExchangePoint::ExchangePoint(const PointContext& context)
    : context_(context.model),
      point_(context.point),
      producer_(context.producer),
      consumer_(context.consumer),
      activations_(context.hidden_rows.activations),
      gradient_buffers_(context.gradient_buffers),
      dropout_(context_.training_step ? make_hidden_dropout(context_.spec, *context_.training_step, point_)
                                      : Dropout()),
      hidden_width_(context_.spec.config.hidden),
      embeddings_(context.embeddings) {}

void ExchangePoint::compute_local_tiles(RowRange rows) const {
  context_.scheduler.run_tiles(rows, [&](const Tile& tile) { compute_tile(tile); });
}

void ExchangePoint::apply_deferred_dropout() {
  for (const RowRange rows : {RowRange{0, context_.owned_count}, context_.grid.halo}) {
    context_.scheduler.run_tiles(rows, [&](const Tile& tile) {
      tile.prefetch_next_rows(activations_);
      apply_deferred_dropout(tile);
    });
  }
}

void ExchangePoint::apply_deferred_dropout(Tile tile) const {
  if (deferred_dropout_) {
    const MatrixView values = tile.allocate_rows(ElementType::kFloat32, hidden_width_);
    copy_rows(activations_.get_rows(tile.get_rows()), values);
    store_halo_tile(tile, values, *deferred_dropout_);
  }
}

void ExchangePoint::restore_activations() {
  is_restoring_ = true;
  context_.scheduler.run_tiles(context_.grid.owned_tiles, [&](const Tile& tile) { compute_tile(tile); });
  context_.scheduler.run_tiles(get_halo_rows(), [&](const Tile& tile) { read_halo_tile(tile); });
}

void ExchangePoint::propagate_local_tiles(RowRange rows) const {
  context_.scheduler.run_tiles(rows, [&](const Tile& tile) { propagate_local_tile(tile); });
}

void ExchangePoint::compute_tile(Tile tile, const MatrixView* values, uint8_t* active_mask) const {
  const RowRange rows = tile.get_rows();
  ActivationOutput output{
      .values = values ? *values : tile.allocate_rows(ElementType::kFloat32, hidden_width_),
      .dropout = dropout_,
      .nodes = &context_.input_node_ids[rows.begin],
      .rows = activations_.get_rows(rows),
      .keeps_values = values != nullptr,
      .bypasses_cache = context_.scheduler.should_bypass_cache(activations_),
      .active_mask = active_mask};
  MatrixView activations = output.rows;
  if (!output.bypasses_cache) {
    tile.prefetch_next_rows(activations_);
  } else {
    activations = values ? tile.allocate_rows(ElementType::kFloat32, hidden_width_) : output.values;
    output.cached_rows = activations.get_row(0);
  }
  tile.prefetch_next_values(context_.input_node_ids);
  is_restoring_ ? producer_.restore_activations(tile, output) : producer_.compute_activations(tile, output);
  if (embeddings_ != nullptr) {
    export_rows(activations, rows.begin, hidden_width_, *embeddings_);
  }
  consumer_.compute_messages(tile, activations);
}

void ExchangePoint::store_halo_tile(const Tile& tile, const MatrixView& values,
                                    const Dropout& dropout) const {
  const RowRange rows = tile.get_rows();
  const MatrixView activations = activations_.get_rows(rows);
  apply_relu_and_dropout(values, dropout, &context_.input_node_ids[rows.begin], activations);
  consumer_.compute_messages(tile, activations);
}

MatrixView ExchangePoint::compute_activation_gradient(Tile& tile) const {
  const MatrixView gradient = tile.allocate_rows(ElementType::kFloat32, hidden_width_);
  tile.prefetch_next_rows(activations_);
  consumer_.propagate_gradient(tile, {gradient});
  return gradient;
}

void ExchangePoint::apply_derivative(const Tile& tile, const MatrixView& gradient) const {
  apply_activation_derivative(dropout_, activations_.get_rows(tile.get_rows()), gradient);
}

void ExchangePoint::propagate_local_tile(Tile tile) const {
  const MatrixView gradient = compute_activation_gradient(tile);
  apply_derivative(tile, gradient);
  producer_.accept_output_gradient(tile, gradient);
}

}  // namespace halograph
