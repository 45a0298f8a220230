// Splits the aggregation of a hub among the owners of its in-neighbors (docs/exchange.md).
//
// Each owner sends the weighted mean of its in-neighbors' rows, after ReLU and dropout, and the hub's
// partition points their edges at that one halo row. A linear aggregation then has the same result. For the
// Boundary and the StaticExchange, partial mean i is the owned row owned_count + i.
#pragma once

#include <span>
#include <vector>

#include "model/boundary.h"
#include "model/local_graph.h"
#include "model/tile_scheduler.h"

namespace halograph {

class PartialMeans {
 public:
  // Takes graph.mean_terms and graph.mean_halo_rows.
  PartialMeans(const ModelSpec& spec, LocalGraph& graph, const TileScheduler& scheduler);

  // The halo rows among `rows` that are partial means. Dropout does not apply to them again.
  std::span<const LocalRowId> find_halo_rows(RowRange rows) const;

  // The counterpart of Architecture::compute_source_scales for the partial means that this partition sends.
  std::span<const float> get_source_scales() const { return source_scales_; }

  // Extends `owned_rows`, of `width` values each, by their partial means.
  void append_means(LargeVector<float>& owned_rows, size_t width) const;

  // A forward pass clears the sums, adds the rows of every owned tile that other partitions read, and then
  // writes the means.
  void clear_sums() const;
  void add_rows(const Tile& tile, const MatrixView& rows) const;
  void write_means(Boundary& boundary, int point, uint32_t width) const;

  // A backward pass reads the means' gradients, and then adds them to those of the same tiles.
  void read_gradients(Boundary& boundary, int point, uint32_t width) const;
  void add_gradients(const Tile& tile, const MatrixView& gradient) const;

 private:
  std::span<const MeanTerm> find_terms(RowRange rows) const;
  // The rows of `storage` that belong to `chunk_index`, as a contiguous matrix with one row per mean.
  MatrixView view_rows(const Matrix& storage, size_t chunk_index, uint32_t width) const;

  LocalRowId owned_count_;
  uint32_t mean_count_;
  uint32_t chunk_count_;
  std::vector<MeanTerm> terms_;  // by ascending row; the weights of a mean add up to 1
  std::vector<LocalRowId> halo_rows_;
  std::vector<float> source_scales_;
  Matrix chunk_sums_;
  Matrix gradients_;
};

}  // namespace halograph
