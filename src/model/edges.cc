#include "model/edges.h"

#include <cmath>
#include <optional>

#include "common/error.h"

namespace halograph {

double compute_weighted_degree(const CsrMatrix& edges, uint32_t row) {
  if (edges.weights.empty()) {
    return static_cast<double>(edges.get_degree(row));
  }
  double degree = 0;
  for (EdgeIndex entry = edges.offsets[row]; entry < edges.offsets[row + 1]; ++entry) {
    degree += std::abs(edges.weights[entry]);
  }
  return degree;
}

void normalize_edge_weights(CsrMatrix& edges) {
  for (uint32_t row = 0; row < edges.get_row_count(); ++row) {
    const double degree = compute_weighted_degree(edges, row);
    for (EdgeIndex entry = edges.offsets[row]; degree > 0 && entry < edges.offsets[row + 1]; ++entry) {
      edges.weights[entry] = static_cast<float>(edges.weights[entry] / degree);
    }
  }
}

LargeVector<float> compute_inverse_degrees(const CsrMatrix& edges) {
  LargeVector<float> inverse_degrees(edges.get_row_count());
  for (LocalRowId row = 0; row < edges.get_row_count(); ++row) {
    const auto degree = static_cast<float>(edges.get_degree(row));
    inverse_degrees[row] = degree > 0 ? 1 / degree : 1;
  }
  return inverse_degrees;
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): taking `edges` by value frees them early.
CsrMatrix add_self_loops(CsrMatrix edges, ExistingSelfLoops existing) {
  const bool has_weights = !edges.weights.empty();
  CsrMatrix result;
  result.offsets.reserve(edges.offsets.size());
  result.columns.resize(edges.columns.size() + edges.get_row_count());
  result.weights.resize(has_weights ? result.columns.size() : 0);
  EdgeIndex entry_count = 0;
  const auto append_entry = [&](uint32_t column, float weight) {
    if (has_weights) {
      result.weights[entry_count] = weight;
    }
    result.columns[entry_count++] = column;
  };
  for (uint32_t row = 0; row < edges.get_row_count(); ++row) {
    std::optional<float> loop_weight;
    for (EdgeIndex entry = edges.offsets[row]; entry < edges.offsets[row + 1]; ++entry) {
      const float weight = has_weights ? edges.weights[entry] : 1;
      if (edges.columns[entry] != row || existing == ExistingSelfLoops::kKeep) {
        append_entry(edges.columns[entry], weight);
      } else if (loop_weight.value_or(weight) == weight) {
        loop_weight = weight;
      } else {
        throw_error(
            ErrorCode::kInvalidArgument,
            "a node has self-loops with weights {} and {}, but the model uses one self-loop per node; "
            "merge them in the input",
            loop_weight.value_or(weight), weight);
      }
    }
    append_entry(row, loop_weight.value_or(1));
    result.offsets.push_back(entry_count);
  }
  result.columns.resize(entry_count);
  result.weights.resize(has_weights ? entry_count : 0);
  return result;
}

}  // namespace halograph
