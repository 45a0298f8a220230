#include "tests/simulation/outcome.h"

#include <unistd.h>

#include <cstdio>
#include <nlohmann/json.hpp>

namespace halograph::simulation {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outcome, checker, message, event_counts, trace_hash, simulated_seconds)

namespace {

Outcome outcome;
std::function<void(const std::string&)> event_listener;
int outcome_descriptor = STDERR_FILENO;

}  // namespace

Outcome& get_outcome() { return outcome; }

void record_event(const std::string& name) {
  ++outcome.event_counts[name];
  if (event_listener) {
    event_listener(name);
  }
}

void set_event_listener(std::function<void(const std::string&)> listener) {
  event_listener = std::move(listener);
}

void set_outcome_descriptor(int descriptor) { outcome_descriptor = descriptor; }

void exit_with_outcome() {
  // It must fit into a pipe's buffer, because the parent reads it after the exit.
  constexpr size_t kMaxMessageBytes = 4000;
  outcome.message = outcome.message.substr(0, kMaxMessageBytes);
  const std::string text =
      nlohmann::json(outcome).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
  std::fflush(nullptr);
  _exit(write(outcome_descriptor, text.data(), text.size()) == std::ssize(text) ? 0 : 1);
}

Outcome parse_outcome(const std::string& text) { return nlohmann::json::parse(text).get<Outcome>(); }

}  // namespace halograph::simulation
