// GraphSAGE on a whole graph in double precision, as plain loops.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/ids.h"
#include "model/model_spec.h"
#include "tests/model/test_graph.h"

namespace halograph {

// kTf32 rounds the operands of every dense product to 11 significant bits, as a GPU does for fp32 models.
enum class ProductFormat : uint8_t { kFloat64, kTf32 };

struct SageReference {
  double loss = 0;
  std::vector<double> gradient;
  std::vector<double> scores;
  std::vector<double> embeddings;
};

// Applies the dropout masks of `step`, or none.
SageReference compute_sage_reference(const ModelSpec& spec, const TestGraph& graph,
                                     std::span<const float> weights, std::optional<Step> step,
                                     ProductFormat format = ProductFormat::kFloat64);

}  // namespace halograph
