#include "training/job_shape.h"

#include <algorithm>
#include <array>

#include "exchange/drift_predictor.h"
#include "exchange/partition_builder.h"
#include "exchange/schedule.h"
#include "model/architecture.h"
#include "model/optimizer.h"
#include "model/program_spec.h"
#include "model/subgraph_network.h"
#include "model/subgraph_rows.h"
#include "training/forecast_estimate.h"
#include "training/weight_update.h"

namespace halograph {
namespace {

bool predict_one_output_round(const ModelSpec& spec, const JobLayout& layout) {
  const RowCounts& rows = layout.mean_rows;
  return may_share_outputs(spec) &&
         layout.mean_neighbor_count >= kDenseNeighborShare * (layout.partition_count - 1) &&
         prefers_one_round(rows.shared_sums + rows.shared_outputs, 2 * rows.condensed_loss,
                           layout.mean_neighbor_count, spec.output_count);
}

}  // namespace

// It follows choose_subgraph_size, which averages as many subgraphs as the sample has runs.
PrivateSources predict_private_sources(const ModelSpec& spec, const JobLayout& layout, bool is_upper_bound) {
  // Of a graph with locality, by the subgraphs' size.
  constexpr std::array kTypicalAddedShares = {0.11, 0.075};
  // Blocks differ in their halos, and their shards are not all consecutive.
  constexpr double kBlockVariation = 0.04;
  if (!uses_subgraphs(spec)) {
    return {};
  }
  const double max_share = get_max_added_sources(spec);
  const double min_ratio = 1 + layout.mean_rows.all / std::max(layout.mean_node_count, 1.0);
  for (size_t index = 0; index < kTypicalAddedShares.size() && (layout.sample || !is_upper_bound); ++index) {
    double share = kTypicalAddedShares[index];
    if (layout.sample) {
      const GraphSample::SourceRatio ratio = layout.sample->source_ratios[index];
      share =
          std::max(ratio.mean + (is_upper_bound ? ratio.deviation + kBlockVariation : 0) - min_ratio, 0.0);
    }
    if (share <= max_share) {
      // Some blocks may still have the smaller subgraphs.
      return {.is_certain = true, .added_share = is_upper_bound && index > 0 ? max_share : share};
    }
  }
  return {.added_share = is_upper_bound ? max_share : 0};
}

JobShape::JobShape(const ModelCosts& model_costs, const PartitionSize& partition, const JobLayout& layout,
                   const ExchangeCounts& counts)
    : model(model_costs),
      spec(model.spec),
      received(counts.received),
      sent(counts.sent),
      owned_rows(static_cast<double>(partition.node_count)),
      rows(owned_rows + received.all),
      pairs(static_cast<double>(partition.pair_count)),
      training_share(counts.training_share),
      edges(static_cast<double>(partition.edge_count)),
      cut_edges(static_cast<double>(partition.cut_edge_count)),
      weights(static_cast<double>(model.weight_count)),
      features(pad_column_count(spec.feature_count)),
      hidden(pad_column_count(spec.config.hidden)),
      outputs(pad_column_count(get_node_output_width(spec))),
      is_convolution(uses_subgraphs(spec)),
      hidden_width(static_cast<double>(spec.config.hidden)),
      evaluation_width(is_convolution && uses_messages(spec, /*is_training=*/false)
                           ? get_node_output_width(spec)
                           : hidden_width),
      loss_width(is_whitened(spec.config) ? hidden_width : evaluation_width),
      has_one_output_round(is_convolution && predict_one_output_round(spec, layout)),
      computes_first_layer_halo(is_convolution &&
                                should_compute_halo_rows(spec, layout.mean_node_count, layout.mean_rows.all)),
      computes_halo_outputs(computes_first_layer_halo && !spec.config.input_projection),
      points(static_cast<double>(spec.config.layers - 1)),
      exchanged_points(points - (computes_halo_outputs ? 1 : 0)),
      is_stale(has_stale_schedule(spec.config) && layout.partition_count > 1 && points > 0),
      precision(select_precision(spec)),
      phases(is_stale ? get_phase_count(spec.config) : 1),
      stale_format{static_cast<uint32_t>(spec.config.hidden), static_cast<uint32_t>(spec.config.wire_bits)},
      private_sources(predict_private_sources(spec, layout, /*is_upper_bound=*/false)) {
  if (spec.program) {
    // Its last point has all rows.
    received.loss = received.all;
    sent.loss = sent.all;
  }
}

double JobShape::get_node_embedding_bytes() const {
  const JobConfig& config = spec.config;
  // Training adds two moments, the best model's and perhaps an average; see node_embedding_table.h.
  const int array_count = config.steps == 0 ? 1 : (averages_approximate_weights(config) ? 5 : 4);
  return config.node_embeddings > 0
             ? 4 * owned_rows * static_cast<double>(1 + array_count * config.node_embeddings)
             : 0;
}

double JobShape::get_saved_cache_bytes() const {
  return is_stale ? sum_over_points(received.all + sent.all, received.loss + sent.loss) *
                        static_cast<double>(stale_format.get_stored_bytes())
                  : 0;
}

// The samples are bf16.
double JobShape::get_saved_predictor_bytes() const {
  const double sample_rows =
      std::min<double>(get_predictor_sample_count(static_cast<uint32_t>(hidden)), owned_rows);
  return is_stale && spec.config.correction && received.all > 0
             ? 2 * exchanged_points * phases * sample_rows * hidden
             : 0;
}

double JobShape::get_result_bytes() const {
  if (spec.series) {
    return 4 * owned_rows + estimate_forecast_result_bytes(*this);
  }
  const double prediction_bytes =
      spec.task == Task::kMulticlass ? 4 : (spec.task == Task::kMultilabel ? 1.0 : 4.0) * spec.output_count;
  const double output_bytes =
      prediction_bytes + (spec.config.output_scores ? 4.0 * get_score_width(spec) : 0);
  const double embedding_bytes = spec.config.output_embeddings ? 4.0 * get_embedding_width(spec) : 0;
  return owned_rows * (4 + embedding_bytes) +
         (spec.pairs ? pairs * (8 + output_bytes) : owned_rows * output_bytes);
}

}  // namespace halograph
