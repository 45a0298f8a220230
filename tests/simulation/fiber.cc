#include "tests/simulation/fiber.h"

#include <cxxabi.h>
#include <sys/mman.h>

#include <algorithm>

#include "common/error.h"

// Null unless AddressSanitizer is linked.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" [[gnu::weak]] void __sanitizer_start_switch_fiber(void**, const void*, size_t);
extern "C" [[gnu::weak]] void __sanitizer_finish_switch_fiber(void*, const void**, size_t*);
// NOLINTEND(readability-identifier-naming)

namespace halograph::simulation {
namespace {

constexpr size_t kStackBytes = size_t{2} << 20;
constexpr size_t kGuardBytes = size_t{64} << 10;

Fiber* resumed_fiber = nullptr;

void announce_switch(void** fake_stack, const void* stack, size_t stack_bytes) {
  if (__sanitizer_start_switch_fiber != nullptr) {
    __sanitizer_start_switch_fiber(fake_stack, stack, stack_bytes);
  }
}

void confirm_switch(void* fake_stack, const void** previous_stack, size_t* previous_stack_bytes) {
  if (__sanitizer_finish_switch_fiber != nullptr) {
    __sanitizer_finish_switch_fiber(fake_stack, previous_stack, previous_stack_bytes);
  }
}

}  // namespace

Fiber::Fiber(std::function<void()> body)
    : body_(std::move(body)),
      stack_(mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1,
                  0)) {
  check_invariant(stack_ != MAP_FAILED && mprotect(stack_, kGuardBytes, PROT_NONE) == 0, "a stack is mapped");
  getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_, .ss_flags = 0, .ss_size = kStackBytes};
  context_.uc_link = &caller_context_;
  makecontext(&context_, run_body, 0);
  // AddressSanitizer would otherwise clear the whole stack's shadow memory at each switch.
  context_.uc_stack = {};
}

Fiber::~Fiber() { munmap(stack_, kStackBytes); }

void Fiber::run_body() {
  Fiber& fiber = *resumed_fiber;
  confirm_switch(nullptr, &fiber.caller_stack_, &fiber.caller_stack_bytes_);
  std::exchange(fiber.body_, nullptr)();
  fiber.is_finished_ = true;
  announce_switch(nullptr, fiber.caller_stack_, fiber.caller_stack_bytes_);
}

void Fiber::resume_fiber() {
  resumed_fiber = this;
  void* fake_stack = nullptr;
  swap_exception_state();
  announce_switch(&fake_stack, stack_, kStackBytes);
  swapcontext(&caller_context_, &context_);
  confirm_switch(fake_stack, nullptr, nullptr);
  swap_exception_state();
}

void Fiber::suspend_fiber() {
  void* fake_stack = nullptr;
  announce_switch(&fake_stack, caller_stack_, caller_stack_bytes_);
  swapcontext(&context_, &caller_context_);
  confirm_switch(fake_stack, &caller_stack_, &caller_stack_bytes_);
}

void Fiber::swap_exception_state() {
  std::swap_ranges(exception_state_.begin(), exception_state_.end(),
                   reinterpret_cast<uintptr_t*>(abi::__cxa_get_globals()));
}

}  // namespace halograph::simulation
