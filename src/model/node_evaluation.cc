#include "model/node_evaluation.h"

#include <algorithm>

#include "model/exchange_point.h"
#include "model/metric_sums.h"

namespace halograph {

std::vector<LocalRowId> find_training_rows(const NodeTargets& targets) {
  std::vector<LocalRowId> rows;
  for (LocalRowId row = 0; row < targets.splits.size(); ++row) {
    if (targets.splits[row] == Split::kTrain) {
      rows.push_back(row);
    }
  }
  return rows;
}

std::vector<double> evaluate_scores(
    const NodeEvaluation& evaluation,
    const std::function<void(const Tile& tile, const MatrixView& scores)>& compute_scores) {
  const ModelSpec& spec = evaluation.spec;
  NodeOutputs* outputs = evaluation.outputs;
  const LocalRowId owned_count = evaluation.owned_tiles.rows.end;
  if (outputs != nullptr) {
    outputs->scores.resize(size_t{owned_count} * spec.output_count);
  }
  if (evaluation.ranked_scores != nullptr) {
    *evaluation.ranked_scores = RankedScores(owned_count, MetricLayout(spec).get_ranking_count());
  }
  std::vector<std::vector<double>> sums(evaluation.scheduler.get_chunk_count(),
                                        std::vector<double>(evaluation.loss.get_metric_sum_count()));
  evaluation.scheduler.run_tiles(evaluation.owned_tiles, [&](Tile tile) {
    const MatrixView scores = tile.allocate_rows(ElementType::kFloat32, spec.output_count);
    compute_scores(tile, scores);
    if (outputs != nullptr) {
      export_rows(scores, tile.get_rows().begin, spec.output_count, outputs->scores);
      restore_units(spec.standardization.targets, spec.output_count,
                    std::span(outputs->scores)
                        .subspan(size_t{tile.get_rows().begin} * spec.output_count,
                                 size_t{tile.get_row_count()} * spec.output_count));
    }
    evaluation.loss.add_metric_sums(tile, scores, sums[tile.get_chunk_index()], evaluation.ranked_scores);
  });
  for (size_t chunk_index = 1; chunk_index < sums.size(); ++chunk_index) {
    std::ranges::transform(sums[0], sums[chunk_index], sums[0].begin(), std::plus());
  }
  return std::move(sums[0]);
}

}  // namespace halograph
