// A user's model as the Python package captures it. docs/reference/program-format.md defines the text.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "program/value_graph.h"

namespace halograph::program {

// A program is part of its job's settings, which every record and manifest of the job repeats.
constexpr size_t kMaxProgramBytes = size_t{128} << 10;

// An entry of the module's state_dict.
struct Tensor {
  std::string key;
  std::vector<int64_t> shape;
  uint32_t element_count = 1;
  bool is_trainable = false;
  // The global value that replaces it after each step, such as a running mean.
  ValueId update = kNoValue;
  // The tensor whose memory it shares in the module, or its own index.
  uint32_t storage_index = 0;
};

// The node values of the module in one mode.
struct Outputs {
  ValueId scores = kNoValue;
  ValueId losses = kNoValue;      // absent if the job's built-in loss applies
  ValueId embeddings = kNoValue;  // optional
  // Only with prediction_columns: the module's result, of which `scores` has those columns.
  ValueId all_scores = kNoValue;
  // Only if the targets are pairs of two node types: the sources' rows. `scores` has the destinations'.
  ValueId source_scores = kNoValue;
};

constexpr uint32_t kFormatVersion = 2;

struct Program {
  uint32_t version = kFormatVersion;
  std::string class_name;
  std::vector<Tensor> tensors;  // sorted by key
  // Of the graphs on which it runs, without their counts of nodes and edges.
  GraphSchema schema;
  ValueGraph graph;
  Outputs training;
  Outputs evaluation;
  // Empty unless the captured loss has more scores than targets.
  std::vector<uint32_t> prediction_columns;
  // Of the evaluation's scores. The capture may declare it, and the compiler sets it if is_probability.
  bool has_probability_scores = false;
};

// Throws kInvalidArgument unless `text` is a well-typed program within the limits.
Program parse_program(std::string_view text);

// The valid program `text` without its checks of values, so that it can be timed on generated features.
std::string remove_value_checks(std::string_view text);

}  // namespace halograph::program
