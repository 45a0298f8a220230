#include "model/exchange_point.h"

#include <algorithm>

#include "common/error.h"
#include "kernels/rows.h"
#include "model/architecture.h"
#include "model/partial_means.h"

namespace halograph {
namespace {

RowTile make_row_tile(RowRange rows, const MatrixView& values) {
  return {rows, values.get_row(0), values.stride};
}

}  // namespace

uint32_t get_exchanged_message_width(const ModelSpec& spec, const Layer& consumer, RowForm form) {
  const uint32_t width = consumer.get_message_width();
  return form == RowForm::kTransformed && width < spec.config.hidden ? width : 0;
}

void export_rows(const MatrixView& rows, LocalRowId first_row, size_t width, LargeVector<float>& output) {
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    std::copy_n(rows.get_row(row), width, &output[(first_row + row) * width]);
  }
}

HiddenRows::HiddenRows(const ModelContext& context, ElementType type)
    : activations(Matrix(type, context.owned_count + context.halo_count, context.spec.config.hidden),
                  context.scheduler),
      active_mask(context.owned_count *
                  (pad_column_count(context.spec.config.hidden) / kMaskColumnsPerByte)) {}

ExchangePoint::ExchangePoint(const ModelContext& context, int point, LocalRowId interior_begin,
                             Boundary& boundary, Layer& producer, Layer& consumer, HiddenRows& hidden_rows)
    : context_(context),
      point_(point - boundary.get_first_point()),
      boundary_(boundary),
      producer_(producer),
      consumer_(consumer),
      activations_(hidden_rows.activations),
      active_mask_(hidden_rows.active_mask),
      dropout_(context.training_step ? make_hidden_dropout(context.spec, *context.training_step, point)
                                     : Dropout()),
      hidden_width_(context.spec.config.hidden),
      message_width_(get_exchanged_message_width(context.spec, consumer, boundary.get_row_form())),
      boundary_rows_(is_exchanged() ? align_to_tiles({0, context.owned_count},
                                                     {0, boundary.needs_all_owned_rows() ? context.owned_count
                                                                                         : interior_begin})
                                    : RowRange{}),
      interior_rows_{boundary_rows_.end, context.owned_count},
      halo_rows_{context.owned_count, context.owned_count + context.halo_count} {}

RowRange ExchangePoint::align_to_tiles(RowRange grid, RowRange rows) const {
  if (rows.begin == rows.end) {
    return {grid.begin, grid.begin};
  }
  check_invariant(grid.begin <= rows.begin && rows.begin < rows.end && rows.end <= grid.end,
                  "interior_begin is an owned row and the required gradient rows are halo rows");
  const uint32_t tile_row_count = context_.scheduler.get_tile_row_count();
  const auto find_tile = [&](LocalRowId row) {
    return get_tile_rows(grid, tile_row_count, (row - grid.begin) / tile_row_count);
  };
  return {find_tile(rows.begin).begin, find_tile(rows.end - 1).end};
}

MatrixView ExchangePoint::allocate_exchanged_rows(Tile& tile) const {
  return tile.allocate_rows(ElementType::kFloat32, get_exchanged_width());
}

bool ExchangePoint::needs_active_mask(RowRange rows) const {
  return context_.training_step && rows.begin < boundary_rows_.end && !has_messages();
}

uint8_t* ExchangePoint::get_active_mask(const Tile& tile) const {
  const size_t row_bytes = pad_column_count(hidden_width_) / kMaskColumnsPerByte;
  get_prefetch_queue().add_values(active_mask_, tile.get_rows().end * row_bytes,
                                  tile.get_row_count() * row_bytes);
  return &active_mask_[tile.get_rows().begin * row_bytes];
}

void ExchangePoint::run_forward_pass(LargeVector<float>* embeddings) const {
  const auto compute_rows = [&](const Tile& tile) { compute_tile(tile, embeddings); };
  if (!is_exchanged()) {
    context_.scheduler.run_tiles(interior_rows_, compute_rows);
    context_.scheduler.run_tiles(halo_rows_, compute_rows);
    activations_.finish_pass();
    return;
  }
  context_.partial_means.clear_sums();
  context_.scheduler.run_tiles(boundary_rows_, compute_rows);
  context_.partial_means.write_means(boundary_, point_, get_exchanged_width());
  boundary_.send_embeddings(point_);
  context_.scheduler.run_tiles(interior_rows_, compute_rows);
  boundary_.wait_for_embeddings(point_);
  context_.scheduler.run_tiles(halo_rows_, [&](const Tile& tile) { read_halo_tile(tile); });
  activations_.finish_pass();
}

MatrixView ExchangePoint::compute_activations(Tile tile) const {
  const RowRange rows = tile.get_rows();
  const bool sends_values = rows.begin < boundary_rows_.end && !has_messages();
  const MatrixView values = tile.allocate_rows(ElementType::kFloat32, hidden_width_);
  const ActivationOutput output{.dropout = dropout_,
                                .nodes = &context_.input_node_ids[rows.begin],
                                .active_mask = needs_active_mask(rows) ? get_active_mask(tile) : nullptr,
                                .values = sends_values ? values.get_row(0) : nullptr};
  tile.prefetch_next_rows(activations_.get_matrix());
  tile.prefetch_next_values(context_.input_node_ids);
  const std::optional<DeferredProduct> product = producer_.defer_output(tile);
  std::optional<MatrixView> activations =
      product ? activations_.store_product(tile, *product, output) : std::nullopt;
  if (!activations) {
    product ? product->compute_values(values) : producer_.compute_output(tile, values);
    activations = activations_.store_activations(tile, values, dropout_, output.nodes, output.active_mask);
  }
  if (sends_values) {
    boundary_.write_embeddings(point_, make_row_tile(rows, values));
  }
  return *activations;
}

void ExchangePoint::compute_tile(Tile tile, LargeVector<float>* embeddings) const {
  const RowRange rows = tile.get_rows();
  const bool has_remote_readers = rows.begin < boundary_rows_.end;
  const MatrixView activations = compute_activations(tile);
  if (embeddings != nullptr) {
    export_rows(tile.convert_rows(activations, ElementType::kFloat32), rows.begin, hidden_width_,
                *embeddings);
  }
  consumer_.compute_messages(tile, activations);
  if (has_remote_readers && has_messages()) {
    const MatrixView messages = allocate_exchanged_rows(tile);
    copy_rows(consumer_.get_messages().get_rows(rows), messages);
    boundary_.write_embeddings(point_, make_row_tile(rows, messages));
    context_.partial_means.add_rows(tile, messages);
  } else {
    context_.partial_means.add_rows(tile, activations);
  }
}

void ExchangePoint::read_halo_tile(Tile tile) const {
  const RowRange rows = tile.get_rows();
  const MatrixView values = allocate_exchanged_rows(tile);
  tile.prefetch_next_values(context_.input_node_ids);
  if (!has_messages()) {
    tile.prefetch_next_rows(activations_.get_matrix());
  }
  boundary_.read_halo_embeddings(point_, make_row_tile(rows, values));
  if (has_messages()) {
    copy_rows(values, consumer_.get_messages().get_rows(rows));
  } else {
    const MatrixView activations =
        activations_.store_activations(tile, values, dropout_, &context_.input_node_ids[rows.begin], nullptr);
    for (const LocalRowId row : context_.partial_means.find_halo_rows(rows)) {
      const RowRange mean{row - rows.begin, row - rows.begin + 1};
      apply_relu_and_dropout(values.get_rows(mean), Dropout(), nullptr, activations.get_rows(mean));
    }
    consumer_.compute_messages(tile, activations);
  }
}

void ExchangePoint::run_backward_pass() const {
  TileScheduler& scheduler = context_.scheduler;
  consumer_.finish_output_gradient();
  const auto propagate_rows = [&](const Tile& tile) { propagate_tile(tile); };
  if (!is_exchanged()) {
    scheduler.run_tiles(interior_rows_, propagate_rows);
    scheduler.run_tiles(halo_rows_, propagate_rows);
    return;
  }
  const std::vector<RowRange> required_rows = boundary_.get_required_gradient_rows(point_);
  std::vector<RowRange> other_tiles = {halo_rows_};
  for (const RowRange rows : required_rows) {
    RowRange tiles = align_to_tiles(halo_rows_, rows);
    tiles.begin = other_tiles.back().end = std::max(tiles.begin, other_tiles.back().begin);
    other_tiles.push_back({tiles.end, halo_rows_.end});
    scheduler.run_tiles(tiles, [&](const Tile& tile) { write_halo_gradient(tile, required_rows); });
  }
  boundary_.send_gradients(point_);
  if (!has_messages()) {
    // The other halo rows still contribute to the consumer's weight gradients.
    const auto add_weight_gradients = [&](const Tile& tile) {
      tile.prefetch_next_rows(activations_.get_matrix());
      consumer_.propagate_gradient(tile, {});
    };
    for (const RowRange tiles : other_tiles) {
      scheduler.run_tiles(tiles, add_weight_gradients);
    }
  }
  scheduler.run_tiles(interior_rows_, propagate_rows);
  boundary_.wait_for_gradients(point_);
  context_.partial_means.read_gradients(boundary_, point_, get_exchanged_width());
  scheduler.run_tiles(boundary_rows_, propagate_rows);
}

void ExchangePoint::apply_halo_dropout(RowRange rows, const MatrixView& gradient) const {
  LocalRowId begin = rows.begin;
  const auto apply_until = [&](LocalRowId end) {
    if (begin < end) {
      apply_dropout(gradient.get_rows({begin - rows.begin, end - rows.begin}), dropout_,
                    &context_.input_node_ids[begin]);
    }
    begin = end + 1;
  };
  std::ranges::for_each(context_.partial_means.find_halo_rows(rows), apply_until);
  apply_until(rows.end);
}

void ExchangePoint::write_halo_gradient(Tile tile, std::span<const RowRange> required_rows) const {
  const RowRange rows = tile.get_rows();
  const MatrixView gradient = allocate_exchanged_rows(tile);
  if (has_messages()) {
    consumer_.compute_message_gradient(tile, gradient);
  } else {
    tile.prefetch_next_rows(activations_.get_matrix());
    consumer_.propagate_gradient(tile, {.input = gradient});
    // Only the owner knows where the ReLU is active now.
    apply_halo_dropout(rows, gradient);
  }
  for (const RowRange required : required_rows) {
    const RowRange sent_rows{std::max(rows.begin, required.begin), std::min(rows.end, required.end)};
    if (sent_rows.begin < sent_rows.end) {
      boundary_.write_halo_gradients(
          point_, {sent_rows, gradient.get_row(sent_rows.begin - rows.begin), gradient.stride});
    }
  }
}

void ExchangePoint::propagate_tile(Tile tile) const {
  const RowRange rows = tile.get_rows();
  const bool has_remote_readers = rows.begin < boundary_rows_.end;
  const MatrixView activations = activations_.get_matrix().get_rows(rows);
  const MatrixView gradient = tile.allocate_rows(ElementType::kFloat32, hidden_width_);
  Layer::SourceGradients gradients{.input = gradient};
  if (has_remote_readers && has_messages()) {
    gradients.remote_messages = allocate_exchanged_rows(tile);
    fill_with_zeros(*gradients.remote_messages);
    boundary_.add_remote_gradients(point_, make_row_tile(rows, *gradients.remote_messages), nullptr);
    context_.partial_means.add_gradients(tile, *gradients.remote_messages);
  }
  tile.prefetch_next_rows(activations_.get_matrix());
  const std::optional<DeferredProduct> product =
      has_messages() ? std::nullopt : consumer_.defer_input_gradient(tile);
  if (product && !has_remote_readers &&
      producer_.accept_deferred_gradient(tile, *product, dropout_, activations)) {
    return;
  }
  product ? product->compute_values(gradient) : consumer_.propagate_gradient(tile, gradients);
  if (!has_messages()) {
    context_.partial_means.add_gradients(tile, gradient);
  }
  apply_activation_derivative(dropout_, activations, gradient);
  if (needs_active_mask(rows)) {
    // Remote gradients already include the dropout mask.
    boundary_.add_remote_gradients(point_, make_row_tile(rows, gradient), get_active_mask(tile));
  }
  producer_.accept_output_gradient(tile, gradient);
}

}  // namespace halograph
