// The result of one seed, and how the code that runs it reports to seed_runner.h.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <functional>
#include <map>
#include <string>

namespace halograph::simulation {

using EventCounts = std::map<std::string, uint64_t>;

struct Outcome {
  // The checker that failed, or an empty string.
  std::string checker;
  std::string message;
  EventCounts event_counts;
  uint64_t trace_hash = 0;
  double simulated_seconds = 0;
};

// Of the seed that this process runs.
Outcome& get_outcome();

// Counts an event, such as a fault or a recovery branch, and tells the listener.
void record_event(const std::string& name);
void set_event_listener(std::function<void(const std::string& name)> listener);

// exit_with_outcome writes JSON to `descriptor`, which parse_outcome reads.
void set_outcome_descriptor(int descriptor);
[[noreturn]] void exit_with_outcome();
Outcome parse_outcome(const std::string& text);

template <typename... Arguments>
[[noreturn]] void report_violation(const std::string& checker, fmt::format_string<Arguments...> format,
                                   Arguments&&... arguments) {
  get_outcome().checker = checker;
  get_outcome().message = fmt::format(format, std::forward<Arguments>(arguments)...);
  exit_with_outcome();
}

}  // namespace halograph::simulation
