#include "common/scheduling_settings.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <regex>

#include "common/error.h"
#include "common/text.h"

namespace halograph {
namespace {

constexpr double kMaxTimeLimitSeconds = 1e9;
constexpr size_t kMaxValueBytes = 64;

std::string quote_value(const nlohmann::json& value) {
  return abbreviate_text(value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
                         kMaxValueBytes);
}

Priority parse_priority(const nlohmann::json& value) {
  for (const Priority priority : {Priority::kLow, Priority::kNormal, Priority::kHigh}) {
    if (value.is_string() && value.get<std::string>() == get_priority_name(priority)) {
      return priority;
    }
  }
  throw_error(ErrorCode::kInvalidArgument, "priority is {}, expected one of {}", quote_value(value),
              fmt::join(kPriorityNames, ", "));
}

// "1:30" is refused, because it may mean minutes or hours.
std::optional<double> parse_duration_seconds(const std::string& text) {
  static const std::regex unit_pattern(R"((\d+(?:\.\d+)?) ?([smhd]?))");
  static const std::regex clock_pattern(R"((?:(\d+)-)?(\d+):([0-5]\d):([0-5]\d))");
  static const std::map<std::string, double> unit_seconds = {
      {"", 1}, {"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86'400}};
  if (text.size() > kMaxValueBytes) {
    return std::nullopt;
  }
  std::smatch match;
  const auto get_number = [&](size_t group) { return match[group].matched ? std::stod(match[group]) : 0; };
  if (std::regex_match(text, match, unit_pattern)) {
    return get_number(1) * unit_seconds.at(match[2]);
  }
  if (std::regex_match(text, match, clock_pattern)) {
    return ((get_number(1) * 24 + get_number(2)) * 60 + get_number(3)) * 60 + get_number(4);
  }
  return std::nullopt;
}

double parse_time_limit(const nlohmann::json& value) {
  const std::optional<double> seconds = value.is_number()   ? std::optional(value.get<double>())
                                        : value.is_string() ? parse_duration_seconds(value)
                                                            : std::nullopt;
  if (!seconds || *seconds < 0 || *seconds > kMaxTimeLimitSeconds) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "time_limit is {}, expected 0 (none) to {:.0f} seconds, a duration such as 90m, 12h or 2d, or "
        "[DAYS-]HOURS:MM:SS",
        quote_value(value), kMaxTimeLimitSeconds);
  }
  return *seconds;
}

}  // namespace

std::string_view get_priority_name(Priority priority) {
  return kPriorityNames.at(static_cast<int>(priority) - static_cast<int>(Priority::kLow));
}

SchedulingSettings extract_scheduling_settings(nlohmann::json& object, SchedulingSettings defaults) {
  const auto extract_value = [&](const char* key, auto& member, auto parse_value) {
    if (const auto entry = object.find(key); entry != object.end()) {
      if (!entry->is_null()) {
        member = parse_value(*entry);
      }
      object.erase(entry);
    }
  };
  extract_value("priority", defaults.priority, parse_priority);
  extract_value("time_limit", defaults.time_limit_seconds, parse_time_limit);
  return defaults;
}

nlohmann::json format_scheduling_settings(const SchedulingSettings& settings) {
  nlohmann::json object = nlohmann::json::object();
  if (settings.priority) {
    object["priority"] = get_priority_name(*settings.priority);
  }
  if (settings.time_limit_seconds) {
    object["time_limit"] = *settings.time_limit_seconds;
  }
  return object;
}

}  // namespace halograph
