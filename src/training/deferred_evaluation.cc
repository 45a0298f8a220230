#include "training/deferred_evaluation.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "exchange/round_tags.h"

namespace halograph {
namespace {

constexpr int kStageCount = 4;
// The largest QuorumShape::get_max_lag.
constexpr Step kStepsPerStage = 3;
constexpr PartitionId kSummingPartition = 0;

void send_sums(Transport& transport, PartitionId receiver, uint8_t tag, std::span<const double> sums) {
  Bytes message;
  ByteWriter(message).write_sized(sums);
  transport.send_message(receiver, Lane::kRows, get_transport_tag(tag), std::move(message),
                         TrafficClass::kEvaluation);
}

// Overwrites `totals` with the sum of the senders' values, added in their order.
void receive_sums(Transport& transport, std::span<const PartitionId> senders, uint8_t tag,
                  std::span<double> totals) {
  std::vector<double> sums(totals.size());
  std::ranges::fill(totals, 0);
  for (const Bytes& message : transport.receive_messages(senders, Lane::kRows, get_transport_tag(tag))) {
    ByteReader(message, "metric sums").read_sized_into(std::span(sums));
    std::ranges::transform(totals, sums, totals.begin(), std::plus());
  }
}

}  // namespace

DeferredEvaluation::DeferredEvaluation(Step step, std::span<const float> weights, Model& model,
                                       EvaluationExchange& exchange, Transport& transport)
    : step_(step),
      weights_(weights.begin(), weights.end()),
      model_(model),
      exchange_(exchange),
      transport_(transport) {}

void DeferredEvaluation::run_due_stages(Step current_step) {
  constexpr std::array<void (DeferredEvaluation::*)(), kStageCount> kStages = {
      &DeferredEvaluation::send_rows, &DeferredEvaluation::send_own_sums,
      &DeferredEvaluation::send_total_sums, &DeferredEvaluation::receive_total_sums};
  while (!has_run_all_stages() && step_ + next_stage_index_ * kStepsPerStage <= current_step) {
    (this->*kStages[next_stage_index_++])();
  }
}

bool DeferredEvaluation::has_run_all_stages() const { return next_stage_index_ == kStageCount; }

std::vector<double> DeferredEvaluation::finish_evaluation() {
  run_due_stages(step_ + kStageCount * kStepsPerStage);
  return std::move(sums_);
}

void DeferredEvaluation::send_rows() {
  exchange_.start_sending_pass(step_);
  model_.compute_hidden_layers(weights_, exchange_);
}

// Training passes have overwritten the activations, so the hidden layers are computed again.
void DeferredEvaluation::send_own_sums() {
  exchange_.start_receiving_pass();
  sums_ = model_.evaluate_nodes(weights_, exchange_, nullptr);
  send_sums(transport_, kSummingPartition, kOwnMetricSumsTag, sums_);
}

void DeferredEvaluation::send_total_sums() {
  if (transport_.get_partition() != kSummingPartition) {
    return;
  }
  std::vector<PartitionId> partitions(transport_.get_partition_count());
  std::iota(partitions.begin(), partitions.end(), 0);
  receive_sums(transport_, partitions, kOwnMetricSumsTag, sums_);
  for (const PartitionId partition : partitions) {
    send_sums(transport_, partition, kTotalMetricSumsTag, sums_);
  }
}

void DeferredEvaluation::receive_total_sums() {
  receive_sums(transport_, std::array{kSummingPartition}, kTotalMetricSumsTag, sums_);
}

}  // namespace halograph
