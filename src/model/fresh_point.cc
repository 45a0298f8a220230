#include "model/exchange_point.h"

namespace halograph {
namespace {

// The rows travel after ReLU and dropout, so the result is that of one partition up to the order of sums.
class FreshPoint : public ExchangePoint {
 public:
  FreshPoint(const PointContext& context, FreshBoundary& boundary, const RowPlan& plan, bool allows_messages)
      : ExchangePoint(context),
        boundary_(boundary),
        plan_(plan),
        messages_(allows_messages && consumer_.get_message_width() < hidden_width_ ? consumer_.get_messages()
                                                                                   : nullptr),
        width_(messages_ ? consumer_.get_message_width() : hidden_width_) {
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
        {point_, /*has_gradients=*/false, width_, plan_.sent_offsets, plan_.received_offsets});
    context_.scheduler.run_tiles(get_sent_slots(), [&](Tile tile) {
      const MatrixView rows = plan_.sent_rows.compute_sums(tile, messages_ ? *messages_ : activations_);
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
        {point_, /*has_gradients=*/true, width_, plan_.received_offsets, plan_.sent_offsets});
    context_.scheduler.run_tiles(get_halo_rows(), [&](const Tile& tile) { write_halo_gradient(tile); });
    boundary_.send_rows();
    propagate_local_tiles(context_.grid.interior);
    boundary_.wait_for_rows();
    const Matrix& gradients = gradient_buffers_.get_matrix(get_sent_slots().end, width_);
    context_.scheduler.run_tiles(get_sent_slots(), [&](Tile tile) {
      const MatrixView rows = gradients.get_rows(tile.get_rows());
      if (width_ < rows.column_count) {
        fill_with_zeros(rows);
      }
      boundary_.read_rows(list_slots(tile), rows);
    });
    boundary_.finish_round();
    context_.scheduler.run_tiles(context_.grid.boundary,
                                 [&](const Tile& tile) { propagate_boundary_tile(tile, gradients); });
  }

 protected:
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
    const Matrix& storage = messages_ ? *messages_ : activations_;
    const MatrixView values = storage.get_rows(tile.get_rows());
    tile.prefetch_next_rows(storage);
    fill_with_zeros(values);
    receive_rows(tile, values);
    if (messages_ == nullptr) {
      consumer_.compute_messages(tile, values);
    }
  }

  virtual void write_halo_gradient(Tile tile) const {
    if (messages_ == nullptr) {
      const MatrixView gradient = compute_activation_gradient(tile);
      return boundary_.write_rows(get_halo_slots(tile), gradient);
    }
    const MatrixView gradient = tile.allocate_rows(ElementType::kFloat32, width_);
    consumer_.compute_message_gradient(tile, gradient);
    boundary_.write_rows(get_halo_slots(tile), gradient);
  }

  FreshBoundary& boundary_;

 private:
  RowRange get_sent_slots() const { return {0, plan_.sent_offsets.back()}; }

  void propagate_boundary_tile(Tile tile, const Matrix& sent_gradients) const {
    std::optional<MatrixView> remote_messages;
    if (messages_ != nullptr) {
      remote_messages = plan_.sent_rows.compute_gradients(tile, sent_gradients);
    }
    const MatrixView gradient = compute_activation_gradient(tile, remote_messages);
    if (messages_ == nullptr) {
      plan_.sent_rows.add_gradients(tile, sent_gradients, gradient);
    }
    apply_derivative(tile, gradient);
    producer_.accept_output_gradient(tile, gradient);
  }

  const RowPlan& plan_;
  const Matrix* messages_;  // null if activations travel
  uint32_t width_;
  const Matrix* received_rows_ = nullptr;  // null unless the point is restored
};

class ComputedPoint final : public ExchangePoint {
 public:
  explicit ComputedPoint(const PointContext& context) : ExchangePoint(context) {}

  void run_forward_pass() const override {
    compute_local_tiles({0, context_.owned_count});
    compute_local_tiles(context_.grid.halo);
  }

  void run_backward_pass() const override {
    for (const TileOrder* tiles : {&context_.grid.owned_tiles, &context_.grid.halo_tiles}) {
      context_.scheduler.run_tiles(*tiles, [&](const Tile& tile) { propagate_local_tile(tile); });
    }
  }

 private:
  void read_halo_tile(Tile tile) const override { compute_tile(tile); }
};

class ComputedPointWithMeans final : public FreshPoint {
 public:
  using FreshPoint::FreshPoint;

 protected:
  RowRange get_halo_rows() const override { return context_.grid.halo; }

  void read_halo_tile(Tile tile) const override {
    if (context_.partial_means.find_halo_rows(tile.get_rows()).empty()) {
      return compute_tile(tile);
    }
    const MatrixView values = tile.allocate_rows(ElementType::kFloat32, hidden_width_);
    if (!is_restoring_) {
      producer_.compute_output(tile, values);
    }
    receive_rows(tile, values);
    store_halo_tile(tile, values, dropout_);
  }

  void write_halo_gradient(Tile tile) const override {
    const std::span mean_rows = context_.partial_means.find_halo_rows(tile.get_rows());
    if (mean_rows.empty()) {
      return propagate_local_tile(tile);
    }
    const MatrixView gradient = compute_activation_gradient(tile);
    boundary_.write_rows(get_halo_slots(tile), gradient);
    for (const LocalRowId row : mean_rows) {
      std::fill_n(gradient.get_row(row - tile.get_rows().begin), gradient.column_count, 0);
    }
    apply_derivative(tile, gradient);
    producer_.accept_output_gradient(tile, gradient);
  }
};

}  // namespace

std::unique_ptr<ExchangePoint> make_fresh_point(const PointContext& context, FreshBoundary& boundary,
                                                const RowPlan& plan, bool allows_messages) {
  return std::make_unique<FreshPoint>(context, boundary, plan, allows_messages);
}

std::unique_ptr<ExchangePoint> make_computed_point(const PointContext& context, FreshBoundary& boundary,
                                                   const RowPlan* mean_plan) {
  if (mean_plan != nullptr) {
    return std::make_unique<ComputedPointWithMeans>(context, boundary, *mean_plan, /*allows_messages=*/false);
  }
  return std::make_unique<ComputedPoint>(context);
}

}  // namespace halograph
