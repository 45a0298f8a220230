// Progress of a long operation on standard error.
#pragma once

#include <cstdint>
#include <cstdio>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "common/runtime.h"

namespace halograph {

// On a terminal it redraws two lines. Elsewhere it writes a plain line for each new label, at completion, and
// otherwise at intervals that grow from 2 to 60 seconds. Thread-safe, and cheap enough to call per chunk.
class ProgressBar {
 public:
  explicit ProgressBar(std::FILE* output = stderr, Runtime& runtime = get_system_runtime());
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  // Leaves the last state on the screen.
  ~ProgressBar();

  // A new `label` starts a new estimate of the time left. A `total_count` of 0 means unknown.
  void show_progress(std::string_view label, uint64_t done_count, uint64_t total_count,
                     std::string_view details = {});

  // Writes a line that stays above the bar.
  void print_message(std::string_view message);

 private:
  std::string format_time_left(Instant now) const;
  void draw_progress(Instant now);

  std::FILE* output_;
  Runtime& runtime_;
  const bool is_terminal_;

  std::mutex mutex_;
  std::optional<std::string> label_;
  std::string details_;
  uint64_t done_count_ = 0;
  uint64_t total_count_ = 0;
  // The rate is measured from this point.
  Instant start_time_;
  uint64_t start_count_ = 0;
  Instant next_draw_time_;
  bool is_drawn_ = false;  // on a terminal
};

// "7s", "3m 05s", "2h 10m" or "4d 03h".
std::string format_seconds(double seconds);

}  // namespace halograph
