// Splits the aggregation of a hub among the owners of its in-neighbors (docs/design/exchange.md).
//
// Each owner sends the weighted mean of its in-neighbors' rows, after ReLU and dropout, and the hub's
// partition points their edges at that one halo row. A linear aggregation then has the same result. For the
// StaleBoundary and the StaticExchange, partial mean i is the owned row owned_count + i.
#pragma once

#include <span>
#include <vector>

#include "kernels/sparse_matrix.h"
#include "model/local_graph.h"
#include "model/model_spec.h"

namespace halograph {

class PartialMeans {
 public:
  // Takes graph.mean_terms and graph.mean_halo_rows.
  PartialMeans(const ModelSpec& spec, LocalGraph& graph);

  // The ascending halo rows that are partial means. Dropout does not apply to them again.
  std::span<const LocalRowId> get_halo_rows() const { return halo_rows_; }

  // The counterpart of Architecture::compute_source_scales for the partial means that this partition sends.
  std::span<const float> get_source_scales() const { return source_scales_; }

  // The partial means of the fp32 `rows`, summed in double precision.
  Matrix compute_exact_means(const MatrixView& rows, ThreadPool& pool) const;

  // One row per partial mean that this partition sends. The weights of a row add up to 1.
  const CsrMatrix& get_terms() const { return terms_; }

 private:
  CsrMatrix terms_;
  std::vector<LocalRowId> halo_rows_;
  std::vector<float> source_scales_;
};

}  // namespace halograph
