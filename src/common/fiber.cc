#include "common/fiber.h"

#include <cxxabi.h>
#include <sys/mman.h>

#include <algorithm>
#include <new>
#include <utility>

// Null unless their sanitizer is linked.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" [[gnu::weak]] void __sanitizer_start_switch_fiber(void**, const void*, size_t);
extern "C" [[gnu::weak]] void __sanitizer_finish_switch_fiber(void*, const void**, size_t*);
extern "C" [[gnu::weak]] void* __tsan_create_fiber(unsigned);
extern "C" [[gnu::weak]] void __tsan_destroy_fiber(void*);
extern "C" [[gnu::weak]] void* __tsan_get_current_fiber();
extern "C" [[gnu::weak]] void __tsan_switch_to_fiber(void*, unsigned);
// NOLINTEND(readability-identifier-naming)

namespace halograph {
namespace {

constexpr size_t kStackBytes = size_t{2} << 20;
constexpr size_t kGuardBytes = size_t{64} << 10;

thread_local Fiber* resumed_fiber = nullptr;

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
  if (stack_ == MAP_FAILED) {
    throw std::bad_alloc();
  }
  if (mprotect(stack_, kGuardBytes, PROT_NONE) != 0) {
    munmap(stack_, kStackBytes);
    throw std::bad_alloc();
  }
  suspended_stack_ = {stack_, kStackBytes};
  if (__tsan_create_fiber != nullptr) {
    sanitizer_fiber_ = __tsan_create_fiber(0);
  }
  getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_, .ss_flags = 0, .ss_size = kStackBytes};
  makecontext(&context_, run_body, 0);
  // AddressSanitizer would otherwise clear the whole stack's shadow memory at each switch.
  context_.uc_stack = {};
}

Fiber::~Fiber() {
  if (sanitizer_fiber_ != nullptr) {
    __tsan_destroy_fiber(sanitizer_fiber_);
  }
  munmap(stack_, kStackBytes);
}

void Fiber::run_body() {
  Fiber& fiber = *resumed_fiber;
  confirm_switch(nullptr, &fiber.caller_stack_.begin, &fiber.caller_stack_.byte_count);
  std::exchange(fiber.body_, nullptr)();
  fiber.is_finished_ = true;
  fiber.suspend_fiber();
}

void Fiber::resume_fiber() {
  resumed_fiber = this;
  void* fake_stack = nullptr;
  swap_exception_state();
  announce_switch(&fake_stack, suspended_stack_.begin, suspended_stack_.byte_count);
  if (sanitizer_fiber_ != nullptr) {
    caller_sanitizer_fiber_ = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(sanitizer_fiber_, 0);
  }
  swapcontext(&caller_context_, &context_);
  confirm_switch(fake_stack, &suspended_stack_.begin, &suspended_stack_.byte_count);
  swap_exception_state();
}

void Fiber::suspend_fiber() {
  void* fake_stack = nullptr;
  announce_switch(is_finished_ ? nullptr : &fake_stack, caller_stack_.begin, caller_stack_.byte_count);
  if (sanitizer_fiber_ != nullptr) {
    __tsan_switch_to_fiber(caller_sanitizer_fiber_, 0);
  }
  swapcontext(&context_, &caller_context_);
  confirm_switch(fake_stack, &caller_stack_.begin, &caller_stack_.byte_count);
}

void Fiber::swap_exception_state() {
  std::swap_ranges(exception_state_.begin(), exception_state_.end(),
                   reinterpret_cast<uintptr_t*>(abi::__cxa_get_globals()));
}

}  // namespace halograph
