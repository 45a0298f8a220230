#include "common/timestamp.h"

#include <charconv>
#include <chrono>
#include <cmath>

#include "common/error.h"

namespace halograph {
namespace {

namespace chrono = std::chrono;

// Consumes the start of a text. A failed read makes is_complete false.
class TimeScanner {
 public:
  explicit TimeScanner(std::string_view text) : text_(text) {}

  bool is_at_end() const { return text_.empty(); }
  bool is_complete() const { return is_valid_ && is_at_end(); }

  // Consumes and returns the next character if it is one of `characters`, and otherwise returns 0.
  char accept_character(std::string_view characters) {
    const char next = text_.empty() || characters.find(text_[0]) == std::string_view::npos ? '\0' : text_[0];
    text_.remove_prefix(next == 0 ? 0 : 1);
    return next;
  }

  bool accept_text(std::string_view prefix) {
    const bool has_prefix = text_.starts_with(prefix);
    text_.remove_prefix(has_prefix ? prefix.size() : 0);
    return has_prefix;
  }

  void require_character(std::string_view characters) { is_valid_ &= accept_character(characters) != 0; }

  int read_number(int min_digit_count, int max_digit_count, int maximum) {
    int number = 0;
    int digit_count = 0;
    for (; digit_count < max_digit_count && has_digit(); ++digit_count) {
      number = 10 * number + (accept_character(kDigits) - '0');
    }
    is_valid_ &= digit_count >= min_digit_count && number <= maximum;
    return number;
  }

  // Digits beyond microseconds are ignored.
  int64_t read_fraction() {
    is_valid_ &= has_digit();
    int64_t microseconds = 0;
    for (int64_t unit = kMicrosecondsPerSecond / 10; has_digit(); unit /= 10) {
      microseconds += unit * (accept_character(kDigits) - '0');
    }
    return microseconds;
  }

 private:
  static constexpr std::string_view kDigits = "0123456789";

  bool has_digit() const { return !text_.empty() && text_[0] >= '0' && text_[0] <= '9'; }

  std::string_view text_;
  bool is_valid_ = true;
};

int64_t read_time_of_day(TimeScanner& scanner) {
  int64_t seconds = int64_t{3600} * scanner.read_number(1, 2, 23);
  scanner.require_character(":");
  seconds += int64_t{60} * scanner.read_number(2, 2, 59);
  if (scanner.accept_character(":") == 0) {
    return seconds * kMicrosecondsPerSecond;
  }
  seconds += scanner.read_number(2, 2, 59);
  return seconds * kMicrosecondsPerSecond +
         (scanner.accept_character(".,") != 0 ? scanner.read_fraction() : 0);
}

// In microseconds.
std::optional<int64_t> read_utc_offset(TimeScanner& scanner) {
  if (scanner.is_at_end()) {
    return std::nullopt;
  }
  scanner.accept_character(" ");
  if (scanner.accept_character("Zz") != 0 || scanner.accept_text("UTC")) {
    return 0;
  }
  const int64_t sign = scanner.accept_character("-") != 0 ? -1 : 1;
  if (sign > 0) {
    scanner.require_character("+");
  }
  int64_t minutes = int64_t{60} * scanner.read_number(2, 2, 23);
  if (scanner.accept_character(":") != 0 || !scanner.is_at_end()) {
    minutes += scanner.read_number(2, 2, 59);
  }
  return sign * minutes * 60 * kMicrosecondsPerSecond;
}

std::optional<ParsedTime> parse_date_time(std::string_view text) {
  TimeScanner scanner(text);
  const chrono::year year(scanner.read_number(4, 4, 9999));
  scanner.require_character("-/");
  const chrono::month month(scanner.read_number(1, 2, 12));
  scanner.require_character("-/");
  const chrono::year_month_day date(year, month, chrono::day(scanner.read_number(1, 2, 31)));
  ParsedTime time{chrono::sys_days(date).time_since_epoch().count() * kMicrosecondsPerDay};
  if (scanner.accept_character("Tt ") != 0) {
    time.timestamp += read_time_of_day(scanner);
    const std::optional<int64_t> offset = read_utc_offset(scanner);
    time = {time.timestamp - offset.value_or(0), offset ? TimeNotation::kUtc : TimeNotation::kLocal};
  }
  return scanner.is_complete() && date.ok() && time.timestamp >= kMinTimestamp &&
                 time.timestamp <= kMaxTimestamp
             ? std::optional(time)
             : std::nullopt;
}

}  // namespace

std::optional<ParsedTime> parse_time(std::string_view text) {
  double seconds = 0;
  if (const auto [end, error] = std::from_chars(text.begin(), text.end(), seconds);
      error != std::errc() || end != text.end()) {
    return parse_date_time(text);
  }
  const std::optional<Timestamp> timestamp = convert_unix_seconds(seconds);
  return timestamp ? std::optional(ParsedTime{*timestamp, TimeNotation::kUnixSeconds}) : std::nullopt;
}

std::optional<Timestamp> convert_unix_seconds(double seconds) {
  if (!(std::abs(seconds) < 1e10)) {
    return std::nullopt;
  }
  const double whole_seconds = std::floor(seconds);
  return static_cast<int64_t>(whole_seconds) * kMicrosecondsPerSecond +
         std::llround((seconds - whole_seconds) * kMicrosecondsPerSecond);
}

std::string format_timestamp(Timestamp timestamp, TimeNotation notation) {
  const auto format_fraction = [](int64_t microseconds) {
    return microseconds == 0 ? "" : fmt::format(".{:06}", microseconds);
  };
  if (notation == TimeNotation::kUnixSeconds) {
    return fmt::format("{}{}{}", timestamp < 0 ? "-" : "", std::abs(timestamp) / kMicrosecondsPerSecond,
                       format_fraction(std::abs(timestamp) % kMicrosecondsPerSecond));
  }
  const chrono::sys_time<chrono::microseconds> time{chrono::microseconds(timestamp)};
  const auto day = chrono::floor<chrono::days>(time);
  const chrono::year_month_day date(day);
  const chrono::hh_mm_ss clock(time - day);
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}{}{}", static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()),
                     clock.hours().count(), clock.minutes().count(), clock.seconds().count(),
                     format_fraction(clock.subseconds().count()), notation == TimeNotation::kUtc ? "Z" : "");
}

std::string format_time_index(int64_t time_index, const SeriesInfo& series) {
  return format_timestamp(series.get_timestamp(time_index), series.time_notation);
}

std::string format_interval(int64_t microseconds) {
  return fmt::format("{} s", static_cast<double>(microseconds) / kMicrosecondsPerSecond);
}

int64_t parse_time_index(std::string_view setting, std::string_view text, const SeriesInfo& series) {
  const std::optional<ParsedTime> time = parse_time(text);
  if (time && time->notation == TimeNotation::kUtc && series.time_notation == TimeNotation::kLocal) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has {:?} with a UTC offset, but the times of the series have none", setting, text);
  }
  if (!time || (time->timestamp - series.start_time) % series.interval_microseconds != 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has {:?}, expected the time of a step; the series starts at {} and has an interval of {}",
                setting, text, format_time_index(0, series), format_interval(series.interval_microseconds));
  }
  return (time->timestamp - series.start_time) / series.interval_microseconds;
}

}  // namespace halograph
