#include <algorithm>

#include "model/exchange_point.h"

namespace halograph {
namespace {

RowTile make_row_tile(RowRange rows, const MatrixView& values) {
  return {rows, values.get_row(0), values.stride};
}

class StalePoint final : public ExchangePoint {
 public:
  StalePoint(const PointContext& context, StaleBoundary& boundary, ExchangePoint* deferred_point)
      : ExchangePoint(context),
        boundary_(boundary),
        deferred_point_(deferred_point),
        active_mask_(context.hidden_rows.active_mask) {}

  void run_forward_pass() const override {
    TileScheduler& scheduler = context_.scheduler;
    const LocalRowId written_end =
        boundary_.needs_all_owned_rows() ? context_.owned_count : context_.grid.boundary.end;
    if (deferred_point_ != nullptr) {
      scheduler.run_tiles({0, written_end}, [&](const Tile& tile) { write_denoised_tile(tile); });
      deferred_point_->apply_deferred_dropout();
    }
    scheduler.run_tiles(context_.grid.owned_tiles, [&](const Tile& tile) {
      tile.get_rows().begin < written_end ? write_owned_tile(tile) : compute_tile(tile);
    });
    boundary_.send_embeddings(point_);
    boundary_.wait_for_embeddings(point_);
    scheduler.run_tiles(context_.grid.halo, [&](const Tile& tile) { read_halo_tile(tile); });
  }

  void run_backward_pass() const override {
    TileScheduler& scheduler = context_.scheduler;
    propagate_halo_tiles();
    boundary_.wait_for_gradients(point_);
    scheduler.run_tiles(context_.grid.owned_tiles, [&](Tile tile) {
      if (tile.get_rows().begin >= context_.grid.interior.begin) {
        return propagate_local_tile(tile);
      }
      const MatrixView gradient = compute_activation_gradient(tile);
      apply_derivative(tile, gradient);
      // Remote gradients already include the dropout mask.
      boundary_.add_remote_gradients(point_, make_row_tile(tile.get_rows(), gradient), get_active_mask(tile));
      producer_.accept_output_gradient(tile, gradient);
    });
  }

 private:
  // The tile's part of HiddenRows::active_mask. It also prefetches the next tile's.
  uint8_t* get_active_mask(const Tile& tile) const {
    const size_t row_bytes = pad_column_count(hidden_width_) / kMaskColumnsPerByte;
    get_prefetch_queue().add_values(active_mask_, tile.get_rows().end * row_bytes,
                                    tile.get_row_count() * row_bytes);
    return &active_mask_[tile.get_rows().begin * row_bytes];
  }

  void write_owned_tile(Tile tile) const {
    const MatrixView values = tile.allocate_rows(ElementType::kFloat32, hidden_width_);
    compute_tile(tile, &values, get_active_mask(tile));
    if (deferred_point_ == nullptr) {
      boundary_.write_embeddings(point_, make_row_tile(tile.get_rows(), values));
    }
  }

  void write_denoised_tile(Tile tile) const {
    const MatrixView values = tile.allocate_rows(ElementType::kFloat32, hidden_width_);
    producer_.compute_output(tile, values);
    boundary_.write_embeddings(point_, make_row_tile(tile.get_rows(), values));
  }

  void read_halo_tile(Tile tile) const override {
    const MatrixView values = tile.allocate_rows(ElementType::kFloat32, hidden_width_);
    tile.prefetch_next_values(context_.input_node_ids);
    tile.prefetch_next_rows(activations_);
    boundary_.read_halo_embeddings(point_, make_row_tile(tile.get_rows(), values));
    store_halo_tile(tile, values, dropout_);
  }

  void propagate_halo_tiles() const {
    TileScheduler& scheduler = context_.scheduler;
    const RowRange halo_rows = context_.grid.halo;
    const std::vector<RowRange> required_rows = boundary_.get_required_gradient_rows(point_);
    std::vector<RowRange> other_tiles = {halo_rows};
    for (const RowRange rows : required_rows) {
      RowRange tiles = scheduler.align_to_tiles(halo_rows, rows);
      tiles.begin = other_tiles.back().end = std::max(tiles.begin, other_tiles.back().begin);
      other_tiles.push_back({tiles.end, halo_rows.end});
      scheduler.run_tiles(tiles, [&](const Tile& tile) { write_halo_gradient(tile, required_rows); });
    }
    boundary_.send_gradients(point_);
    // The other halo rows still contribute to the consumer's weight gradients.
    for (const RowRange tiles : other_tiles) {
      scheduler.run_tiles(tiles, [&](const Tile& tile) {
        tile.prefetch_next_rows(activations_);
        consumer_.propagate_gradient(tile, {});
      });
    }
  }

  void write_halo_gradient(Tile tile, std::span<const RowRange> required_rows) const {
    const RowRange rows = tile.get_rows();
    const MatrixView gradient = compute_activation_gradient(tile);
    // Only the owner knows where the ReLU is active now.
    apply_dropout(gradient, dropout_, &context_.input_node_ids[rows.begin]);
    for (const RowRange required : required_rows) {
      const RowRange sent_rows{std::max(rows.begin, required.begin), std::min(rows.end, required.end)};
      if (sent_rows.begin < sent_rows.end) {
        boundary_.write_halo_gradients(
            point_, {sent_rows, gradient.get_row(sent_rows.begin - rows.begin), gradient.stride});
      }
    }
  }

  StaleBoundary& boundary_;
  ExchangePoint* deferred_point_;
  std::span<uint8_t> active_mask_;
};

}  // namespace

std::unique_ptr<ExchangePoint> make_stale_point(const PointContext& context, StaleBoundary& boundary,
                                                ExchangePoint* deferred_point) {
  return std::make_unique<StalePoint>(context, boundary, deferred_point);
}

}  // namespace halograph
