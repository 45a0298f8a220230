// What a step of a job with batches computes, compared with a step over the whole graph.
#pragma once

#include <cstdint>
#include <vector>

#include "dataset/dataset.h"
#include "model/model_spec.h"

namespace halograph {

// The nodes within some hops of a batch, and their in-edges.
struct FieldLevel {
  uint64_t node_count = 0;
  uint64_t edge_count = 0;
};

// By distance; see model/receptive_field.h.
using FieldSize = std::vector<FieldLevel>;

// That of the first step. It reads the targets once, and the edges once per hop.
FieldSize measure_field_size(const ModelSpec& spec, const Dataset& dataset);

// That of a random graph, in which nodes share no more sources than by chance.
FieldSize assume_field_size(const ModelSpec& spec, const DatasetInfo& info);

// The field's rows and edges in all layers, relative to those of a step without batches.
double compute_field_share(const FieldSize& field, const DatasetInfo& info);

// The time per row of a batch, which is planned in its step, relative to that of a step without batches.
double get_relative_row_time(const ModelSpec& spec);

}  // namespace halograph
