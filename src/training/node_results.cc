#include "training/node_results.h"

#include <algorithm>

#include "training/model_state.h"

namespace halograph {
namespace {

Bytes encode_predictions(const ModelSpec& spec, std::span<const float> scores) {
  Bytes predictions;
  ByteWriter writer(predictions);
  switch (spec.task) {
    case Task::kMulticlass:
      for (size_t offset = 0; offset < scores.size(); offset += spec.output_count) {
        const std::span<const float> logits = scores.subspan(offset, spec.output_count);
        writer.write_value<int32_t>(std::ranges::max_element(logits) - logits.begin());
      }
      break;
    case Task::kMultilabel:
      for (const float logit : scores) {
        writer.write_value<uint8_t>(logit > 0);
      }
      break;
    case Task::kRegression:
      writer.write_bytes(view_bytes(scores));
      break;
  }
  return predictions;
}

}  // namespace

Bytes encode_node_results(const ModelSpec& spec, std::span<const InputNodeId> input_node_ids,
                          const NodeOutputs& outputs) {
  proto::NodeResults results;
  results.mutable_input_node_ids()->assign(view_bytes(input_node_ids));
  results.set_predictions(encode_predictions(spec, outputs.scores));
  if (spec.config.output_scores) {
    results.mutable_scores()->assign(view_bytes(outputs.scores));
  }
  if (spec.config.output_embeddings) {
    results.mutable_embeddings()->assign(view_bytes(outputs.embeddings));
  }
  return serialize_message(results);
}

}  // namespace halograph
