#include "model/exchange_point.h"

namespace halograph {
namespace {

// The rows travel after ReLU and dropout, so the result is that of one partition up to the order of sums.
class FreshPoint final : public ExchangePoint {
 public:
  FreshPoint(const PointContext& context, FreshBoundary& boundary, const RowPlan& plan)
      : ExchangePoint(context), boundary_(boundary), plan_(plan) {
    if (HiddenRows& rows = context.hidden_rows; rows.is_restored && context_.training_step) {
      if (rows.received_rows.get_view().data == nullptr) {
        rows.received_rows = Matrix(ElementType::kFloat32, plan.halo_slots.size(), hidden_width_);
      }
      received_rows_ = &rows.received_rows;
    }
  }

  void run_forward_pass() const override {
    compute_local_tiles(context_.grid.boundary);
    boundary_.start_round(
        {point_, /*has_gradients=*/false, hidden_width_, plan_.sent_offsets, plan_.received_offsets});
    context_.scheduler.run_tiles(get_sent_slots(), [&](Tile tile) {
      const MatrixView rows = plan_.sent_rows.compute_sums(tile, activations_);
      boundary_.write_rows(list_slots(tile), rows);
    });
    boundary_.send_rows();
    compute_local_tiles(context_.grid.interior);
    boundary_.wait_for_rows();
    context_.scheduler.run_tiles(get_halo_rows(), [&](const Tile& tile) { read_halo_tile(tile); });
    boundary_.finish_round();
  }

  void run_backward_pass() const override {
    boundary_.start_round(
        {point_, /*has_gradients=*/true, hidden_width_, plan_.received_offsets, plan_.sent_offsets});
    context_.scheduler.run_tiles(get_halo_rows(), [&](const Tile& tile) { write_halo_gradient(tile); });
    boundary_.send_rows();
    propagate_local_tiles(context_.grid.interior);
    boundary_.wait_for_rows();
    const Matrix& gradients = gradient_buffers_.get_matrix(get_sent_slots().end, hidden_width_);
    context_.scheduler.run_tiles(get_sent_slots(), [&](Tile tile) {
      const MatrixView rows = gradients.get_rows(tile.get_rows());
      if (hidden_width_ < rows.column_count) {
        fill_with_zeros(rows);
      }
      boundary_.read_rows(list_slots(tile), rows);
    });
    boundary_.finish_round();
    context_.scheduler.run_tiles(context_.grid.boundary,
                                 [&](const Tile& tile) { propagate_boundary_tile(tile, gradients); });
  }

 private:
  RowRange get_halo_rows() const override {
    return {context_.owned_count, static_cast<LocalRowId>(context_.owned_count + plan_.halo_slots.size())};
  }

  std::span<const uint32_t> get_halo_slots(const Tile& tile) const {
    return std::span(plan_.halo_slots)
        .subspan(tile.get_rows().begin - context_.owned_count, tile.get_row_count());
  }

  // Overwrites the rows of `values` that travel. While restoring, it repeats the whole tile instead.
  void receive_rows(const Tile& tile, const MatrixView& values) const {
    const RowRange rows{tile.get_rows().begin - context_.owned_count,
                        tile.get_rows().end - context_.owned_count};
    if (is_restoring_) {
      return copy_rows(received_rows_->get_rows(rows), values);
    }
    boundary_.read_rows(get_halo_slots(tile), values);
    if (received_rows_ != nullptr) {
      copy_rows(values, received_rows_->get_rows(rows));
    }
  }

  void read_halo_tile(Tile tile) const override {
    const MatrixView values = activations_.get_rows(tile.get_rows());
    tile.prefetch_next_rows(activations_);
    fill_with_zeros(values);
    receive_rows(tile, values);
    consumer_.compute_messages(tile, values);
  }

  void write_halo_gradient(Tile tile) const {
    const MatrixView gradient = compute_activation_gradient(tile);
    boundary_.write_rows(get_halo_slots(tile), gradient);
  }

  RowRange get_sent_slots() const { return {0, plan_.sent_offsets.back()}; }

  void propagate_boundary_tile(Tile tile, const Matrix& sent_gradients) const {
    const MatrixView gradient = compute_activation_gradient(tile);
    plan_.sent_rows.add_gradients(tile, sent_gradients, gradient);
    apply_derivative(tile, gradient);
    producer_.accept_output_gradient(tile, gradient);
  }

  FreshBoundary& boundary_;
  const RowPlan& plan_;
  const Matrix* received_rows_ = nullptr;  // null unless the point is restored
};

}  // namespace

std::unique_ptr<ExchangePoint> make_fresh_point(const PointContext& context, FreshBoundary& boundary,
                                                const RowPlan& plan) {
  return std::make_unique<FreshPoint>(context, boundary, plan);
}

}  // namespace halograph
