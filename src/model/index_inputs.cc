#include "model/index_inputs.h"

#include <cmath>

#include "common/error.h"
#include "program/compiler.h"

namespace halograph {

void validate_index_inputs(const ModelSpec& spec, const LocalGraph& graph) {
  for (const program::IndexInput& input : spec.program->index_inputs) {
    const bool is_of_nodes = input.opcode == program::Opcode::kFeatures;
    const std::span<const float> values = is_of_nodes ? graph.features : graph.edge_features;
    const size_t width = is_of_nodes ? spec.feature_count : spec.edge_feature_count;
    const auto end = static_cast<float>(input.entry_count);
    const float begin = input.may_be_negative ? -end : 0;
    for (size_t offset = input.column; input.column < width && offset < values.size(); offset += width) {
      if (const float value = values[offset];
          !(value >= begin && value < end && value == std::floor(value))) {
        throw_error(
            ErrorCode::kInvalidArgument,
            "the captured model looks up column {} of {} in a table of {} entries, but it has the value {}; "
            "expected an integer from {} to {} that neither --standardize nor --missing-features has changed",
            input.column, is_of_nodes ? "x" : "edge_attr", input.entry_count, value, begin, end - 1);
      }
    }
  }
}

}  // namespace halograph
