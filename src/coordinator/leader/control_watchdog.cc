#include "coordinator/leader/control_watchdog.h"

namespace halograph {

void ControlWatchdog::start_watching(Duration timeout) {
  loop_.start_loop([this, timeout] {
    const Duration check_interval = timeout / 10;
    const Instant now = runtime_.get_time();
    if (progress_time_.load() < now - timeout) {
      store_.suspend_campaigns(3 * check_interval);
      if (const std::optional<Leadership> leadership = store_.get_leadership();
          leadership && leadership->is_self) {
        store_.resign_leadership(leadership->term);
      }
    }
    return now + check_interval;
  });
}

}  // namespace halograph
