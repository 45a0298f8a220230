// A function with a stack of its own that can be suspended and resumed.
#pragma once

#include <ucontext.h>

#include <array>
#include <cstdint>
#include <functional>

namespace halograph {

class Fiber {
 public:
  // `body` must not throw. Destroying a suspended fiber destroys nothing on its stack.
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  // Runs the body until it suspends itself or ends. The caller may be another fiber.
  void resume_fiber();
  // For the body only, and for the fibers that it has resumed, which are then suspended with it.
  void suspend_fiber();

  bool is_finished() const { return is_finished_; }

 private:
  struct StackExtent {
    const void* begin = nullptr;
    size_t byte_count = 0;
  };

  static void run_body();
  void swap_exception_state();

  std::function<void()> body_;
  bool is_finished_ = false;
  void* stack_;
  ucontext_t context_{};
  ucontext_t caller_context_{};
  // The C++ ABI's record of the exceptions in flight, which is per thread and must be per fiber.
  std::array<uintptr_t, 2> exception_state_{};
  // For the sanitizers.
  StackExtent suspended_stack_;
  StackExtent caller_stack_;
  void* sanitizer_fiber_ = nullptr;
  void* caller_sanitizer_fiber_ = nullptr;
};

}  // namespace halograph
