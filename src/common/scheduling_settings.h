// The settings that decide when a job runs. They change none of its numbers, so no checkpoint stores them.
#pragma once

#include <array>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string_view>

namespace halograph {

// The values are stored.
enum class Priority : int8_t { kLow = -1, kNormal = 0, kHigh = 1 };

constexpr std::array<std::string_view, 3> kPriorityNames = {"low", "normal", "high"};

std::string_view get_priority_name(Priority priority);

// An absent member keeps the job's present value, or the default.
struct SchedulingSettings {
  std::optional<Priority> priority;
  std::optional<double> time_limit_seconds;  // 0 for none
};

// Removes the keys priority and time_limit from `object`, and returns `defaults` overridden by their values.
// A time limit is a number of seconds, or text such as "90m" or "1-12:00:00". Throws kInvalidArgument.
SchedulingSettings extract_scheduling_settings(nlohmann::json& object, SchedulingSettings defaults = {});

// An object with the keys of the present members.
nlohmann::json format_scheduling_settings(const SchedulingSettings& settings);

}  // namespace halograph
