#include "training/node_results.h"

#include <algorithm>
#include <array>

#include "common/pages.h"
#include "model/program_spec.h"
#include "program/compiler.h"
#include "training.pb.h"

namespace halograph {
namespace {

// A tag and a size.
constexpr size_t kMaxFieldHeaderBytes = 11;

Bytes encode_predictions(const ModelSpec& spec, std::span<const float> scores) {
  std::vector<float> selected_scores;
  if (spec.program && !spec.program->prediction_columns.empty() && !spec.series) {
    for (size_t offset = 0; offset < scores.size(); offset += get_score_width(spec)) {
      for (const uint32_t column : spec.program->prediction_columns) {
        selected_scores.push_back(scores[offset + column]);
      }
    }
    scores = selected_scores;
  }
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
      for (const bool are_probabilities = has_probability_scores(spec); const float score : scores) {
        writer.write_value<uint8_t>((are_probabilities ? convert_to_logit(score) : score) > 0);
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
                          const NodeOutputs& outputs, std::span<const InputPairId> input_pair_ids) {
  using Results = proto::NodeResults;
  // The outputs of a node task have only the target type's rows, which the results number from 0.
  LargeVector<InputNodeId> target_rows;
  if (spec.schema.is_typed() && !spec.pairs && !spec.series) {
    const NodeType& type = spec.schema.node_types[spec.schema.target_type];
    for (const InputNodeId node : input_node_ids) {
      if (type.has_node(node)) {
        target_rows.push_back(node - type.first_node);
      }
    }
    input_node_ids = target_rows;
  }
  const Bytes predictions = encode_predictions(spec, outputs.scores);
  const std::array<std::pair<int, ByteView>, 5> fields = {
      {{Results::kInputNodeIdsFieldNumber, view_bytes(input_node_ids)},
       {Results::kInputPairIdsFieldNumber,
        spec.series ? view_bytes(outputs.sensor_columns) : view_bytes(input_pair_ids)},
       {Results::kPredictionsFieldNumber, predictions},
       {Results::kScoresFieldNumber, spec.config.output_scores ? view_bytes(outputs.scores) : ""},
       {Results::kEmbeddingsFieldNumber,
        spec.config.output_embeddings ? view_bytes(outputs.embeddings) : ""}}};
  size_t max_byte_count = 0;
  for (const auto& [field_number, contents] : fields) {
    max_byte_count += kMaxFieldHeaderBytes + contents.size();
  }
  Bytes message;
  reserve_large_bytes(message, max_byte_count);
  ByteWriter writer(message);
  for (const auto& [field_number, contents] : fields) {
    if (!contents.empty()) {
      writer.write_varint(field_number * 8 + kLengthDelimitedWireType);
      writer.write_sized(contents);
    }
  }
  return message;
}

}  // namespace halograph
