#include "exchange/evaluation_exchange.h"

#include <algorithm>

namespace halograph {

// Only point 0 qualifies: later caches hold the noise of dropout, or wider rows.
bool EvaluationExchange::can_build_on(const BoundaryExchange& training) const {
  const ExchangeSettings& training_settings = training.get_settings();
  return has_state() && get_first_point() == 0 && training.has_rows() &&
         training_settings.staleness_bound > 0 && training_settings.wire_bits < get_plan().wire_bits &&
         training_settings.widths[0] == get_settings().widths[0];
}

void EvaluationExchange::start_evaluation_pass(Step step, BoundaryExchange* training) {
  forget_rows();
  start_pass(step, nullptr);
  if (get_settings().widths.empty()) {
    return;
  }
  RowSender& sender = get_embedding_channel(0).sender;
  base_channel_ = nullptr;
  if (training != nullptr && can_build_on(*training)) {
    training->apply_pending_frames();
    base_channel_ = &training->get_embedding_channel(0);
    sender.start_pass({.phases = get_plan().phases, .wire_bits = training->get_settings().wire_bits});
  }
  sender.get_references().initialize_rows(
      get_pool(), base_channel_ != nullptr ? &base_channel_->sender.get_references() : nullptr);
}

void EvaluationExchange::send_embeddings(int point) {
  get_embedding_channel(point).sender.get_references().discard_rows();
  BoundaryExchange::send_embeddings(point);
}

void EvaluationExchange::wait_for_embeddings(int point) {
  if (point > 0) {
    get_embedding_channel(point - 1).cache.get_rows().discard_rows();
  }
  get_embedding_channel(point).cache.get_rows().initialize_rows(
      get_pool(), point == 0 && base_channel_ != nullptr ? &base_channel_->cache.get_rows() : nullptr);
  if (point + 1 < std::ssize(get_settings().widths)) {
    get_embedding_channel(point + 1).sender.get_references().initialize_rows(get_pool());
  }
  BoundaryExchange::wait_for_embeddings(point);
}

}  // namespace halograph
