#include "model/partial_means.h"

#include <algorithm>

#include "model/architecture.h"

namespace halograph {

PartialMeans::PartialMeans(const ModelSpec& spec, LocalGraph& graph)
    : halo_rows_(std::move(graph.mean_halo_rows)) {
  LargeVector<float> row_scales;
  if (const auto compute_scales = get_architecture(spec).compute_source_scales;
      compute_scales != nullptr && graph.mean_count > 0) {
    row_scales = compute_scales({graph.edge_offsets, graph.edge_sources,
                                 spec.config.edge_weights ? graph.edge_weights : LargeVector<float>()});
  }
  std::vector<MeanTerm> terms = std::move(graph.mean_terms);
  std::ranges::stable_sort(terms, {}, &MeanTerm::mean);
  const auto get_scaled_weight = [&](const MeanTerm& term) {
    return double{term.weight} * (row_scales.empty() ? 1 : row_scales[term.row]);
  };
  for (uint32_t mean = 0; mean < graph.mean_count; ++mean) {
    const auto mean_terms = std::ranges::equal_range(terms, mean, {}, &MeanTerm::mean);
    double weight_sum = 0;
    double scaled_weight_sum = 0;
    for (const MeanTerm& term : mean_terms) {
      weight_sum += term.weight;
      scaled_weight_sum += get_scaled_weight(term);
    }
    for (const MeanTerm& term : mean_terms) {
      terms_.columns.push_back(term.row);
      terms_.weights.push_back(
          scaled_weight_sum > 0 ? static_cast<float>(get_scaled_weight(term) / scaled_weight_sum) : 0);
    }
    terms_.offsets.push_back(terms_.columns.size());
    source_scales_.push_back(static_cast<float>(scaled_weight_sum / weight_sum));
  }
}

Matrix PartialMeans::compute_exact_means(const MatrixView& rows, ThreadPool& pool) const {
  Matrix means(ElementType::kFloat32, terms_.get_row_count(), rows.column_count);
  pool.run_tasks(terms_.get_row_count(), [&](size_t mean, int /*thread_index*/) {
    std::vector<double> sums(rows.column_count);
    for (EdgeIndex entry = terms_.offsets[mean]; entry < terms_.offsets[mean + 1]; ++entry) {
      const float* values = rows.get_row(terms_.columns[entry]);
      for (size_t column = 0; column < sums.size(); ++column) {
        sums[column] += double{terms_.weights[entry]} * values[column];
      }
    }
    std::ranges::transform(sums, means.get_view().get_row(mean),
                           [](double sum) { return static_cast<float>(sum); });
  });
  return means;
}

}  // namespace halograph
