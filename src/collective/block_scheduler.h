// Interleaves the blocks of one worker on the calling thread.
//
// All blocks make the same collective calls, so each runs up to its next one in turn, and the worker then
// communicates once for all of them. The first block uses the caller's stack, and each other one a Fiber. See
// journal/blocks.md.
#pragma once

#include <exception>
#include <functional>
#include <memory>
#include <vector>

#include "common/fiber.h"

namespace halograph {

// Not thread-safe.
class BlockScheduler {
 public:
  explicit BlockScheduler(size_t block_count);

  // Calls body(index) for every index below block_count. If a call throws, the others are unwound, and the
  // first exception is rethrown.
  void run_blocks(const std::function<void(size_t index)>& body);

  // For the bodies, which pass the same sequence of `call_id`. Once all have called it, the `operation` of
  // the first block runs, and then all continue. A sole block may also call it outside run_blocks.
  void synchronize_blocks(uint32_t call_id, const std::function<void()>& operation);

 private:
  enum class State : uint8_t { kIdle, kReady, kActive };

  struct Task {
    std::unique_ptr<Fiber> fiber;
    State state = State::kIdle;
    uint32_t call_id = 0;
  };

  void run_task(size_t index);
  void resume_task(size_t index);
  void cancel_tasks();

  std::vector<Task> tasks_;  // The first has no fiber.
  const std::function<void(size_t)>* body_ = nullptr;
  size_t running_index_ = 0;
  bool is_cancelled_ = false;
  std::exception_ptr exception_;
};

}  // namespace halograph
