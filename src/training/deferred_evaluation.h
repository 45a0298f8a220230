// An evaluation that is no barrier. Its stages run in the waits of later steps, so far apart that even a late
// partition has finished the previous one. journal/deferred-evaluation.md has the measurements.
#pragma once

#include <span>
#include <vector>

#include "exchange/evaluation_exchange.h"
#include "model/model.h"
#include "net/transport.h"

namespace halograph {

// Every method that is not const is a collective call. The references must outlive the evaluation.
class DeferredEvaluation {
 public:
  // `weights` are those of `step`, and `exchange` has one point.
  DeferredEvaluation(Step step, std::span<const float> weights, Model& model, EvaluationExchange& exchange,
                     Transport& transport);

  Step get_step() const { return step_; }
  std::span<const float> get_weights() const { return weights_; }

  // It may run a pass of the model.
  void run_due_stages(Step current_step);
  bool has_run_all_stages() const;

  // Runs the remaining stages, and returns the metric sums of the whole graph.
  std::vector<double> finish_evaluation();

 private:
  void send_rows();
  void send_own_sums();
  void send_total_sums();
  void receive_total_sums();

  Step step_;
  std::vector<float> weights_;
  Model& model_;
  EvaluationExchange& exchange_;
  Transport& transport_;
  int next_stage_index_ = 0;
  std::vector<double> sums_;
};

}  // namespace halograph
