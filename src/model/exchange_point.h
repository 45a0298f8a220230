// The passes between two consecutive layers: ReLU, dropout and every call of the Boundary.
#pragma once

#include <cstdint>

#include "common/large_vector.h"
#include "kernels/activation.h"
#include "model/boundary.h"
#include "model/layer.h"
#include "model/row_store.h"
#include "model/tile_scheduler.h"

namespace halograph {

// The width of the messages that are exchanged instead of the consumer's input, or 0.
uint32_t get_exchanged_message_width(const ModelSpec& spec, const Layer& consumer, RowForm form);

// Copies fp32 `rows` without their padding to `output`, which has `width` columns, from `first_row` on.
void export_rows(const MatrixView& rows, LocalRowId first_row, size_t width, LargeVector<float>& output);

// What a hidden layer keeps from the forward pass.
struct HiddenRows {
  HiddenRows(const ModelContext& context, ElementType type);

  RowStore activations;  // after dropout
  // Where the ReLU is active in the owned rows that other partitions read.
  LargeVector<uint8_t> active_mask;
};

// The output of `producer`, which is the input of `consumer`, during one step or evaluation.
class ExchangePoint {
 public:
  // `interior_begin` is that of the LocalGraph. Every reference must outlive the object.
  ExchangePoint(const ModelContext& context, int point, LocalRowId interior_begin, Boundary& boundary,
                Layer& producer, Layer& consumer, HiddenRows& hidden_rows);

  // The producer's pass 2 and the consumer's pass 1 (see Layer). Unless `embeddings` is null, it receives the
  // owned rows of the activations.
  void run_forward_pass(LargeVector<float>* embeddings) const;

  // The consumer's pass 4 and the producer's pass 3.
  void run_backward_pass() const;

 private:
  // The smallest range of whole tiles of `grid` that contains `rows`.
  RowRange align_to_tiles(RowRange grid, RowRange rows) const;
  bool has_messages() const { return message_width_ > 0; }
  uint32_t get_exchanged_width() const { return has_messages() ? message_width_ : hidden_width_; }

  bool needs_active_mask(RowRange rows) const;
  // The tile's part of HiddenRows::active_mask. It also prefetches the next tile's.
  uint8_t* get_active_mask(const Tile& tile) const;
  MatrixView allocate_exchanged_rows(Tile& tile) const;

  // Also writes the rows before their ReLU to the Boundary, if they are sent.
  MatrixView compute_activations(Tile tile) const;
  void compute_tile(Tile tile, LargeVector<float>* embeddings) const;
  bool is_exchanged() const { return point_ >= 0; }
  void read_halo_tile(Tile tile) const;
  // Skips the partial means.
  void apply_halo_dropout(RowRange rows, const MatrixView& gradient) const;
  void write_halo_gradient(Tile tile, std::span<const RowRange> required_rows) const;
  void propagate_tile(Tile tile) const;

  const ModelContext& context_;
  int point_;  // as the Boundary counts; negative if the producer computes the halo rows
  Boundary& boundary_;
  Layer& producer_;
  Layer& consumer_;
  RowStore& activations_;
  std::span<uint8_t> active_mask_;
  Dropout dropout_;
  uint32_t hidden_width_;
  uint32_t message_width_;
  RowRange boundary_rows_;  // the owned tiles that other partitions may read
  RowRange interior_rows_;
  RowRange halo_rows_;
};

}  // namespace halograph
