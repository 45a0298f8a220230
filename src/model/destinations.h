// The correspondence between a layer's destinations and the owned rows.
#pragma once

#include <cstdint>
#include <span>

#include "model/layer.h"

namespace halograph {

class Destinations {
 public:
  // `are_training_rows` is LayerOptions::computes_training_rows.
  Destinations(const ModelContext& context, bool are_training_rows)
      : context_(context), are_training_rows_(are_training_rows) {}
  Destinations(const ModelContext& context, const LayerOptions& options)
      : Destinations(context, options.computes_training_rows) {}

  uint32_t get_count() const {
    return are_training_rows_ ? context_.training_rows.size() : context_.owned_count;
  }
  LocalRowId get_owned_row(uint32_t destination) const {
    return are_training_rows_ ? context_.training_rows[destination] : destination;
  }

  // For a destination tile: its nodes, which may be in scratch memory.
  const InputNodeId* select_nodes(Tile& tile) const;
  // For a destination tile: its own rows of `sources`, which may be in scratch memory.
  MatrixView select_rows(Tile& tile, const Matrix& sources) const;
  // For a destination tile: its rows of `storage` in a training pass. Inference keeps nothing for a backward
  // pass, so it gets scratch memory and leaves `storage` unmapped.
  MatrixView get_saved_rows(Tile& tile, const Matrix& storage) const;

  // For a source tile: adds to each row of `output` that is a destination its row of `values`.
  void add_rows_to_sources(const Tile& tile, const Matrix& values, const MatrixView& output) const;

 private:
  const ModelContext& context_;
  bool are_training_rows_;
};

}  // namespace halograph
