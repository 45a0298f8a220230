#include "training/setup_log.h"

#include <algorithm>

#include "collective/all_reduce.h"
#include "net/forwarding_transport.h"

namespace halograph {

class SetupLog::LoggingTransport final : public ForwardingTransport {
 public:
  LoggingTransport(SetupLog& log, Transport& base, const std::vector<bool>& is_building)
      : ForwardingTransport(base), log_(log), is_building_(is_building) {}

  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    log_.add_message({peer, lane, tag}, message);
    if (is_building_[peer]) {
      ForwardingTransport::send_message(peer, lane, tag, std::move(message), traffic);
    }
  }

  // The log has one thread.
  void post_eager_receive(QueueId queue, ReceiveHandler handler) override {
    post_receive(queue, std::move(handler));
  }

 private:
  SetupLog& log_;
  const std::vector<bool>& is_building_;
};

void SetupLog::record_setup(Transport& transport, const std::vector<bool>& is_building,
                            const std::function<void(Transport&)>& set_up) {
  LoggingTransport logging_transport(*this, transport, is_building);
  set_up(logging_transport);
}

void SetupLog::add_message(QueueId queue, const Bytes& message) {
  byte_count_ += message.size();
  if (is_complete()) {
    messages_.emplace_back(queue, message);
  } else {
    messages_.clear();
  }
}

void SetupLog::resend_messages(Transport& transport, const std::vector<bool>& is_building) const {
  for (const auto& [queue, message] : messages_) {
    if (is_building[queue.peer]) {
      transport.send_message(queue.peer, queue.lane, queue.tag, message, TrafficClass::kSetup);
    }
  }
}

std::vector<bool> agree_on_building_partitions(Transport& transport, const SetupLog* log) {
  constexpr float kHasNoTrainer = 1;
  constexpr float kHasIncompleteLog = 2;
  std::vector<float> states(transport.get_partition_count());
  states[transport.get_partition()] = log == nullptr       ? kHasNoTrainer
                                      : log->is_complete() ? 0
                                                           : kHasIncompleteLog;
  all_reduce(transport, states, TrafficClass::kSetup);
  const bool must_all_build =
      std::ranges::count(states, kHasNoTrainer) > 0 && std::ranges::count(states, kHasIncompleteLog) > 0;
  std::vector<bool> is_building;
  is_building.reserve(states.size());
  for (const float state : states) {
    is_building.push_back(must_all_build || state == kHasNoTrainer);
  }
  return is_building;
}

}  // namespace halograph
