#include "common/concurrent_tasks.h"

#include <exception>
#include <vector>

#include "common/error.h"

namespace halograph {

void run_concurrent_tasks(Runtime& runtime, const std::string& thread_name, size_t task_count,
                          const std::function<void(size_t index)>& run_task) {
  // The second half has those with kAborted.
  std::vector<std::exception_ptr> exceptions(2 * task_count);
  const auto run_and_catch = [&](size_t index) {
    try {
      run_task(index);
    } catch (const Error& error) {
      exceptions[index + (error.get_code() == ErrorCode::kAborted ? task_count : 0)] =
          std::current_exception();
    } catch (...) {
      exceptions[index] = std::current_exception();
    }
  };
  std::vector<std::unique_ptr<Thread>> threads;
  for (size_t index = 1; index < task_count; ++index) {
    threads.push_back(runtime.start_thread(thread_name, [&, index] { run_and_catch(index); }));
  }
  if (task_count > 0) {
    run_and_catch(0);
  }
  threads.clear();
  for (const std::exception_ptr& exception : exceptions) {
    if (exception) {
      std::rethrow_exception(exception);
    }
  }
}

}  // namespace halograph
