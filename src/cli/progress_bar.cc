#include "cli/progress_bar.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace halograph {
namespace {

using namespace std::chrono_literals;

// From the second line of the bar: move to the start of the first, and erase all below.
constexpr const char* kEraseLines = "\r\x1b[A\x1b[J";
constexpr size_t kBarWidth = 40;

size_t get_column_count(std::FILE* terminal) {
  winsize size{};
  return ::ioctl(::fileno(terminal), TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

}  // namespace

ProgressBar::ProgressBar(std::FILE* output, Runtime& runtime)
    : output_(output), runtime_(runtime), is_terminal_(::isatty(::fileno(output)) != 0) {}

ProgressBar::~ProgressBar() {
  if (is_drawn_) {
    draw_progress(runtime_.get_time());
    std::fputc('\n', output_);
  }
}

void ProgressBar::show_progress(std::string_view label, uint64_t done_count, uint64_t total_count,
                                std::string_view details) {
  const std::lock_guard lock(mutex_);
  const Instant now = runtime_.get_time();
  const bool is_new_label = label_ != label;
  const bool has_completed = total_count > 0 && done_count == total_count && done_count != done_count_;
  if (is_new_label || done_count < start_count_) {
    label_ = label;
    start_time_ = now;
    start_count_ = done_count;
  }
  done_count_ = done_count;
  total_count_ = total_count;
  details_ = details;
  if (is_new_label || has_completed || now >= next_draw_time_) {
    draw_progress(now);
    next_draw_time_ = now + (is_terminal_ ? 100ms : std::clamp<Duration>((now - start_time_) / 4, 2s, 60s));
  }
}

void ProgressBar::print_message(std::string_view message) {
  const std::lock_guard lock(mutex_);
  std::fputs(fmt::format("{}{}\n", is_drawn_ ? kEraseLines : "", message).c_str(), output_);
  if (std::exchange(is_drawn_, false)) {
    draw_progress(runtime_.get_time());
  }
}

std::string ProgressBar::format_time_left(Instant now) const {
  if (done_count_ <= start_count_ || done_count_ >= total_count_) {
    return "";
  }
  const double seconds_per_unit = convert_to_seconds(now - start_time_) / (done_count_ - start_count_);
  return fmt::format("  {} left", format_seconds(seconds_per_unit * (total_count_ - done_count_)));
}

// Errors are ignored: a closed standard error must not fail the operation.
void ProgressBar::draw_progress(Instant now) {
  std::string heading = *label_;
  if (total_count_ > 0) {
    const double share = std::min(1.0, static_cast<double>(done_count_) / total_count_);
    if (is_terminal_) {
      heading +=
          fmt::format(" [{:-<{}}]", std::string(static_cast<size_t>(share * kBarWidth), '#'), kBarWidth);
    }
    heading += fmt::format(" {:3}%", static_cast<int>(share * 100));
  }
  std::string text = fmt::format("{}  {}{}\n", heading, details_, format_time_left(now));
  if (is_terminal_) {
    // A line that wraps could not be erased.
    const size_t width = get_column_count(output_) - 1;
    text = fmt::format("{}{}\n{}", is_drawn_ ? kEraseLines : "",
                       (heading + format_time_left(now)).substr(0, width), details_.substr(0, width));
    is_drawn_ = true;
  }
  std::fputs(text.c_str(), output_);
  std::fflush(output_);
}

std::string format_seconds(double seconds) {
  const int64_t count = std::llround(seconds);
  if (count < 60) {
    return fmt::format("{}s", count);
  }
  if (count < 3600) {
    return fmt::format("{}m {:02}s", count / 60, count % 60);
  }
  if (count < 86400) {
    return fmt::format("{}h {:02}m", count / 3600, count / 60 % 60);
  }
  return fmt::format("{}d {:02}h", count / 86400, count / 3600 % 24);
}

}  // namespace halograph
