// The passes between two consecutive layers: ReLU, dropout and every call of the Boundary.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "common/large_vector.h"
#include "kernels/activation.h"
#include "model/boundary.h"
#include "model/layer.h"
#include "model/row_plan.h"

namespace halograph {

// Copies fp32 `rows` without their padding to `output`, which has `width` columns, from `first_row` on.
void export_rows(const MatrixView& rows, LocalRowId first_row, size_t width, LargeVector<float>& output);

// For a tile of consecutive slots.
std::span<const uint32_t> list_slots(Tile& tile);

// What a hidden layer keeps from the forward pass.
struct HiddenRows {
  explicit HiddenRows(const ModelContext& context);

  // These share the memory of the buffers that the ActivationSchedule assigns to the point.
  Matrix activations;  // after dropout
  Matrix normalized;   // see LayerOptions::normalized_output
  // If set, a training pass calls restore_activations, and keeps for it the halo rows that arrive within the
  // pass.
  bool is_restored = false;
  Matrix received_rows;
  // In a stale pass, where the ReLU is active in the owned rows that other partitions read.
  LargeVector<uint8_t> active_mask;
};

// fp32 matrices that outlive a pass, because new pages are slow to touch. Equal shapes share one.
class MatrixPool {
 public:
  const Matrix& get_matrix(uint32_t row_count, uint32_t width) {
    return matrices_.try_emplace({row_count, width}, ElementType::kFloat32, row_count, width).first->second;
  }
  void release_matrices() { matrices_.clear(); }

 private:
  std::map<std::pair<uint32_t, uint32_t>, Matrix> matrices_;
};

// The output of `producer`, which is the input of `consumer`. Every reference must outlive the point.
struct PointContext {
  const ModelContext& model;
  int point = 0;
  Layer& producer;
  Layer& consumer;
  HiddenRows& hidden_rows;
  MatrixPool& gradient_buffers;
  // Unless it is null, receives the owned rows of the activations.
  LargeVector<float>* embeddings = nullptr;
};

// One point during one step or evaluation. A subclass orders the tiles around its exchange.
class ExchangePoint {
 public:
  virtual ~ExchangePoint() = default;

  // The producer's pass 2 and the consumer's pass 1 (see Layer).
  virtual void run_forward_pass() const = 0;

  // The consumer's pass 4 and the producer's pass 3.
  virtual void run_backward_pass() const = 0;

  // Writes the activations of this step's forward pass again, without any exchange.
  void restore_activations();

  // Makes run_forward_pass store the activations without dropout.
  void defer_dropout() { deferred_dropout_ = std::exchange(dropout_, Dropout()); }
  // Applies it to the stored activations, and repeats the consumer's pass 1.
  void apply_deferred_dropout();

 protected:
  explicit ExchangePoint(const PointContext& context);

  // The halo rows that the consumer reads, and the forward pass for a tile of them.
  virtual RowRange get_halo_rows() const { return context_.grid.halo; }
  virtual void read_halo_tile(Tile tile) const = 0;

  // Both passes for rows that no other partition reads.
  void compute_local_tiles(RowRange rows) const;
  void propagate_local_tiles(RowRange rows) const;
  void propagate_local_tile(Tile tile) const;

  // Unless they are null, `values` receives the fp32 rows before their ReLU, and `active_mask` its
  // derivative.
  void compute_tile(Tile tile, const MatrixView* values = nullptr, uint8_t* active_mask = nullptr) const;

  // Continues the forward pass from halo rows before their ReLU.
  void store_halo_tile(const Tile& tile, const MatrixView& values, const Dropout& dropout) const;

  // The consumer's pass 4. Returns the gradient of the activations, in the tile's memory.
  MatrixView compute_activation_gradient(Tile& tile) const;
  void apply_derivative(const Tile& tile, const MatrixView& gradient) const;

  const ModelContext& context_;
  int point_;
  Layer& producer_;
  Layer& consumer_;
  const Matrix& activations_;
  MatrixPool& gradient_buffers_;
  Dropout dropout_;
  uint32_t hidden_width_;
  bool is_restoring_ = false;

 private:
  void apply_deferred_dropout(Tile tile) const;

  LargeVector<float>* embeddings_;
  std::optional<Dropout> deferred_dropout_;
};

// Exchanges the rows of `plan` within the pass.
std::unique_ptr<ExchangePoint> make_fresh_point(const PointContext& context, FreshBoundary& boundary,
                                                const RowPlan& plan);

// Reads cached rows. Unless it is null, `deferred_point` is the preceding point, whose deferred dropout
// follows the computation of the sent rows.
std::unique_ptr<ExchangePoint> make_stale_point(const PointContext& context, StaleBoundary& boundary,
                                                ExchangePoint* deferred_point);

}  // namespace halograph
