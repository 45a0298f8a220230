#include "model/edge_features.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "common/error.h"
#include "model/architecture.h"
#include "model/edges.h"

namespace halograph {
namespace {

// Stores each entry's index in the bits of its weight, which select_rows and transpose_matrix carry along.
void number_entries(CsrMatrix& edges) {
  if (edges.columns.size() > UINT32_MAX) {
    throw_error(ErrorCode::kResourceExhausted,
                "a partition has {} edges, expected at most {} with edge features; use more workers",
                edges.columns.size(), UINT32_MAX);
  }
  edges.weights.resize(edges.columns.size());
  for (uint32_t entry = 0; entry < edges.weights.size(); ++entry) {
    edges.weights[entry] = std::bit_cast<float>(entry);
  }
}

template <typename Rearrange>
EdgesWithFeatures rearrange_edges(const ModelContext& context, CsrMatrix& edges,
                                  std::span<const float> features, const Rearrange& rearrange_matrix) {
  if (features.empty()) {
    return {rearrange_matrix()};
  }
  number_entries(edges);
  CsrMatrix result = rearrange_matrix();
  edges.weights = LargeVector<float>();
  const size_t width = context.spec.edge_feature_count;
  LargeVector<float> values(result.columns.size() * width);
  context.scheduler.run_tiles({0, result.get_row_count()}, [&](const Tile& tile) {
    const RowRange rows = tile.get_rows();
    for (EdgeIndex entry = result.offsets[rows.begin]; entry < result.offsets[rows.end]; ++entry) {
      std::copy_n(&features[std::bit_cast<uint32_t>(result.weights[entry]) * width], width,
                  &values[entry * width]);
    }
  });
  result.weights = LargeVector<float>();
  return {std::move(result), std::move(values)};
}

}  // namespace

EdgesWithFeatures transpose_edges(const ModelContext& context, CsrMatrix& edges,
                                  std::span<const float> features) {
  return rearrange_edges(context, edges, features, [&] {
    return transpose_matrix(edges, context.owned_count + context.halo_count, context.scheduler.get_pool());
  });
}

EdgesWithFeatures select_training_edges(const ModelContext& context, CsrMatrix& edges,
                                        std::span<const float> features) {
  return rearrange_edges(context, edges, features, [&] { return select_rows(edges, context.training_rows); });
}

EdgesWithFeatures replace_self_loops(const ModelContext& context, CsrMatrix in_edges) {
  const size_t width = uses_edge_features(context.spec) ? context.spec.edge_feature_count : 0;
  LargeVector<float> features;
  features.reserve((in_edges.columns.size() + in_edges.get_row_count()) * width);
  std::vector<double> sums(width);
  for (uint32_t row = 0; width > 0 && row < in_edges.get_row_count(); ++row) {
    std::ranges::fill(sums, 0);
    double edge_count = 0;
    for (EdgeIndex entry = in_edges.offsets[row]; entry < in_edges.offsets[row + 1]; ++entry) {
      if (in_edges.columns[entry] != row) {
        const std::span values = context.edge_features.subspan(entry * width, width);
        features.insert(features.end(), values.begin(), values.end());
        std::ranges::transform(sums, values, sums.begin(), std::plus());
        edge_count += 1;
      }
    }
    for (const double sum : sums) {
      features.push_back(static_cast<float>(sum / std::max(edge_count, 1.0)));
    }
  }
  return {add_self_loops(std::move(in_edges), ExistingSelfLoops::kReplace), std::move(features)};
}

}  // namespace halograph
