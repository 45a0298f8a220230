// A function with a stack of its own that can be suspended and resumed.
#pragma once

#include <ucontext.h>

#include <array>
#include <cstdint>
#include <functional>

namespace halograph::simulation {

class Fiber {
 public:
  // `body` must not throw.
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  // Runs the body until it suspends itself or ends. Not for use inside a fiber.
  void resume_fiber();
  // For the body only.
  void suspend_fiber();

  bool is_finished() const { return is_finished_; }

 private:
  static void run_body();
  void swap_exception_state();

  std::function<void()> body_;
  bool is_finished_ = false;
  void* stack_;
  ucontext_t context_{};
  ucontext_t caller_context_{};
  // The C++ ABI's record of the exceptions in flight, which is per thread and must be per fiber.
  std::array<uintptr_t, 2> exception_state_{};
  // For AddressSanitizer.
  const void* caller_stack_ = nullptr;
  size_t caller_stack_bytes_ = 0;
};

}  // namespace halograph::simulation
