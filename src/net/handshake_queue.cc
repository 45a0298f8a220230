#include "net/handshake_queue.h"

#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <ctime>

namespace halograph {
namespace {

namespace asio = boost::asio;

// A round admits one more step per this much of its CPU time, so that a saturated thread still spends about a
// fifth of its time on handshakes.
constexpr Duration kRoundTimePerStep = std::chrono::milliseconds(4);

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

asio::awaitable<void> HandshakeQueue::wait_for_admission(Instant start_time) {
  asio::steady_timer waiter(co_await asio::this_coro::executor, asio::steady_timer::time_point::max());
  waiters_.emplace(start_time, &waiter);
  schedule_admission(waiter.get_executor());
  boost::system::error_code error;
  co_await waiter.async_wait(asio::redirect_error(asio::use_awaitable, error));
}

void HandshakeQueue::schedule_admission(const asio::any_io_executor& executor) {
  if (waiters_.empty() || std::exchange(is_admission_scheduled_, true)) {
    return;
  }
  asio::post(executor, [this, executor, start_cpu_time = get_thread_cpu_time()] {
    for (int64_t step_count = 1 + (get_thread_cpu_time() - start_cpu_time) / kRoundTimePerStep;
         step_count > 0 && !waiters_.empty(); --step_count) {
      waiters_.extract(waiters_.begin()).mapped()->cancel();
    }
    is_admission_scheduled_ = false;
    schedule_admission(executor);
  });
}

}  // namespace halograph
