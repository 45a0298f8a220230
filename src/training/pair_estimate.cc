#include "training/pair_estimate.h"

#include <algorithm>

#include "model/metric_sums.h"
#include "model/pair_decoder.h"
#include "model/pair_spec.h"

namespace halograph {
namespace {

// The endpoints and the candidates for negative pairs that other partitions own.
double count_remote_endpoints(const ModelSpec& spec, const PartitionSize& partition, bool is_upper_bound) {
  const auto remote_count = static_cast<double>(spec.node_count - partition.node_count);
  auto endpoint_count = static_cast<double>(partition.cut_pair_count);
  if (!is_upper_bound && partition.cut_edge_count > 0) {
    // Cut pairs that are edges share their sources as those do.
    const auto cut_edge_count = static_cast<double>(partition.cut_edge_count);
    endpoint_count -= std::min(endpoint_count, cut_edge_count) *
                      std::max(1 - static_cast<double>(partition.halo_row_count) / cut_edge_count, 0.0);
  }
  const double candidate_share = count_negative_candidates(spec) / static_cast<double>(spec.node_count);
  return std::min(endpoint_count + candidate_share * remote_count, remote_count);
}

}  // namespace

PairEstimate estimate_pair_costs(const ModelSpec& spec, const PartitionSize& partition, bool is_upper_bound) {
  if (!spec.pairs) {
    return {};
  }
  const auto stored_count = static_cast<double>(partition.pair_count);
  const auto total_training_count = static_cast<double>(spec.train_count);
  const double stored_training_count =
      is_upper_bound ? std::min(stored_count, total_training_count)
                     : stored_count * total_training_count / static_cast<double>(spec.pairs->pair_count);
  const double drawn_count = stored_training_count * count_drawn_negatives(spec);
  const double training_count = stored_training_count + drawn_count;
  const double width = pad_column_count(get_node_output_width(spec));
  const double endpoint_count = count_remote_endpoints(spec, partition, is_upper_bound);

  // An owner sends a row to every partition that reads it, and receives as many gradients.
  const double sent_count = endpoint_count + std::max(static_cast<double>(partition.sent_endpoint_count) -
                                                          static_cast<double>(partition.cut_pair_count),
                                                      0.0);

  // The ID, the endpoints and the features.
  const double stored_bytes = stored_count * (16 + 4.0 * spec.pairs->feature_count);
  // The split, the target, the weight, the scores of the final pass, and their ranks with a copy of the keys.
  const double target_bytes = (stored_count + drawn_count) *
                              (1 + 4.0 * (spec.task == Task::kMulticlass ? 1 : spec.output_count) +
                               (spec.has_sample_weights ? 8 : 0) + 4.0 * spec.output_count +
                               (RankedScores::kBytesPerScore + 4.0) * MetricLayout(spec).get_ranking_count());
  // The lists of the decoder and the loss, and that of the positive pairs.
  const double index_bytes = 8 * training_count + (drawn_count > 0 ? 12 * stored_training_count : 0);
  // The embeddings and their gradients, the frames of a round in both directions, and a batch.
  const double row_count =
      (spec.config.steps != 0 ? 2 : 1) * (static_cast<double>(partition.node_count) + endpoint_count) +
      2 * sent_count + 2.0 * PairDecoder::kGroupPairsPerThread * static_cast<double>(spec.config.threads);
  const double weight_count =
      has_mlp_decoder(spec)
          ? width * (3 * width + count_decoder_features(spec) + pad_column_count(spec.output_count))
          : 0;
  const size_t chunk_bytes = PairDecoder::get_chunk_sum_bytes(spec);
  const double sum_bytes = static_cast<double>(
      chunk_bytes * choose_fixed_chunk_count(static_cast<size_t>(stored_count + drawn_count), chunk_bytes));
  return {.memory_bytes = stored_bytes + target_bytes + index_bytes + sum_bytes + 4 * width * row_count,
          .fetched_bytes_per_pass = 4 * endpoint_count * get_node_output_width(spec),
          .sent_bytes_per_pass = 4 * sent_count * get_node_output_width(spec),
          .multiply_adds_per_step = 3 * weight_count * training_count,
          .gathered_values_per_step = 4 * width * training_count};
}

}  // namespace halograph
