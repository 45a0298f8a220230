// The sizes and choices of one partition's trainer, from which its memory, traffic and time are estimated.
#pragma once

#include <algorithm>

#include "exchange/row_codec.h"
#include "model/precision.h"
#include "training/resource_estimate.h"

namespace halograph {

// Whether the subgraphs of a trainer that computes the first layer's halo rows have private sources.
struct PrivateSources {
  bool is_certain = false;
  double added_share = 0;  // the rows beyond the halo that they compute, per owned row
};

PrivateSources predict_private_sources(const ModelSpec& spec, const JobLayout& layout, bool is_upper_bound);

// Widths are padded unless their name ends in `width`. `model` must outlive it.
struct JobShape {
  JobShape(const ModelCosts& model_costs, const PartitionSize& partition, const JobLayout& layout,
           const ExchangeCounts& counts);

  // Those of `counts` that a fresh pass exchanges at one point, and at the last point of a step.
  // With one round there, each direction counts half of its rows.
  double get_fresh_rows(const RowCounts& counts) const {
    return is_convolution ? counts.condensed : counts.all;
  }
  double get_fresh_loss_rows(const RowCounts& counts) const {
    return has_one_output_round ? (counts.shared_sums + counts.shared_outputs) / 2
           : is_convolution     ? counts.condensed_loss
                                : counts.loss;
  }
  // Those at the last point of a scheduled evaluation.
  double get_evaluated_rows(const RowCounts& counts) const {
    return is_convolution && !spec.pairs ? std::min(counts.condensed_split, counts.condensed)
                                         : get_fresh_rows(counts);
  }

  // The sum over the exchanged points, of which the last has `last_value` and each other `value`.
  double sum_over_points(double value, double last_value) const {
    return exchanged_points > 0 ? (exchanged_points - 1) * value + last_value : 0;
  }

  // What a checkpoint of a stale period has of the caches of both directions, and of the drift predictors.
  double get_saved_cache_bytes() const;
  double get_saved_predictor_bytes() const;
  // The node embeddings with their optimizer state, in memory and in a checkpoint.
  double get_node_embedding_bytes() const;
  // The node IDs, the predictions and the requested outputs of a final checkpoint.
  double get_result_bytes() const;

  const ModelCosts& model;
  const ModelSpec& spec;
  RowCounts received;
  RowCounts sent;
  double owned_rows;
  double rows;  // with the halo
  double pairs;
  double training_share;
  double edges;
  double cut_edges;
  double weights;
  double features;
  double hidden;
  double outputs;
  bool is_convolution;  // see uses_subgraphs
  double hidden_width;
  // Of the last point's rows in an evaluation, and in a fresh step.
  double evaluation_width;
  double loss_width;
  bool has_one_output_round;       // see SharedOutputs
  bool computes_first_layer_halo;  // which may be the input projection
  bool computes_halo_outputs;      // of the first graph layer
  double points;
  double exchanged_points;
  bool is_stale;
  Precision precision;  // of most steps
  double phases;
  RowFormat stale_format;
  PrivateSources private_sources;
  // Whether memory that depends on exact counts or on timing takes its larger size.
  bool is_upper_bound = false;
  // An upper bound may also allow for subgraphs that fall back to fp32, and for hidden layers that omit rows.
  bool has_outliers = false;
  bool may_omit_rows = false;
};

}  // namespace halograph
