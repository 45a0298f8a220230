// Orders the TLS handshakes of one network thread, each step of which takes up to a millisecond of CPU time.
//
// Hundreds start at once after a failover and at the start of a wide job. In the order of the event loop,
// they would delay every heartbeat, and all advance together until all time out.
// See journal/failover-evicts-workers.md.
#pragma once

// Boost 1.81's awaitable.hpp uses std::exchange without including its header.
#include <utility>

#include <boost/asio/awaitable.hpp>
#include <boost/asio/execution_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>

#include "common/runtime.h"

namespace halograph {

// One per execution context, from boost::asio::use_service. Used on that context's only thread.
class HandshakeQueue final : public boost::asio::execution_context::service {
 public:
  static inline boost::asio::execution_context::id id;

  explicit HandshakeQueue(boost::asio::execution_context& context) : service(context) {}

  // Returns when the handshake that began at `start_time` may compute one step. Each round of the event loop
  // admits a few steps, those of the oldest handshakes first.
  boost::asio::awaitable<void> wait_for_admission(Instant start_time);

 private:
  void shutdown() override {}
  void schedule_admission(const boost::asio::any_io_executor& executor);

  std::multimap<Instant, boost::asio::steady_timer*> waiters_;
  bool is_admission_scheduled_ = false;
};

}  // namespace halograph
