#include "dataset/progress.h"

#include <algorithm>
#include <utility>

namespace halograph {

void ProgressMeter::begin_phase(std::string name, double end_share, uint64_t expected_work) {
  {
    const std::lock_guard lock(mutex_);
    phase_name_ = std::move(name);
    begin_share_ = std::exchange(end_share_, end_share);
    expected_work_ = std::max<uint64_t>(expected_work, 1);
    completed_work_ = 0;
  }
  add_work(0);
}

void ProgressMeter::add_work(uint64_t work) {
  const std::lock_guard lock(mutex_);
  completed_work_ = std::min(completed_work_ + work, expected_work_);
  if (callback_) {
    callback_(phase_name_, begin_share_ + (end_share_ - begin_share_) * completed_work_ / expected_work_);
  }
}

}  // namespace halograph
