// Runs a job's evaluations, and records their metrics in the model state.
#pragma once

#include <functional>

#include "model/metrics.h"
#include "training.pb.h"
#include "training/block_group.h"
#include "training/node_embeddings.h"

namespace halograph {

// Every reference must outlive the Evaluator.
struct EvaluatorContext {
  const ModelSpec& spec;
  BlockGroup& blocks;
  proto::ModelState& state;
  NodeEmbeddings& node_embeddings;
  std::function<void()> end_evaluation;  // Follows each evaluation but those of evaluate_result.
};

// Every method that is not const is a collective call.
class Evaluator {
 public:
  explicit Evaluator(EvaluatorContext context) : context_(std::move(context)) {}

  // Follows each update, once the state has its record.
  void evaluate_if_due(std::span<const float> weights);

  // Selects the job's result, and returns each block's GraphBlock::take_results for it. With
  // `is_evaluation_deferred`, its forward pass also replaces the last step's call of evaluate_if_due.
  std::vector<Bytes> evaluate_result(bool is_evaluation_deferred);

 private:
  // Records nothing. `model` names `weights`. See GraphBlock::evaluate_weights.
  Metrics evaluate_weights(std::span<const float> weights, bool keeps_outputs = false,
                           proto::ResultModel model = proto::LAST_MODEL);

  EvaluatorContext context_;
};

}  // namespace halograph
