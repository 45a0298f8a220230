#include "common/scheduling_settings.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "common/error.h"

namespace halograph {
namespace {

using nlohmann::json;

SchedulingSettings parse_setting(const char* key, const json& value) {
  json object = {{key, value}};
  return extract_scheduling_settings(object);
}

TEST(SchedulingSettingsTest, EveryFormOfATimeLimitGivesTheSameSeconds) {
  for (const json& value :
       json{129'600, "129600", "129600.0s", "2160m", "36 h", "1.5d", "36:00:00", "1-12:00:00"}) {
    EXPECT_EQ(parse_setting("time_limit", value).time_limit_seconds, 129'600) << value;
  }
}

TEST(SchedulingSettingsTest, RefusesInvalidAndAmbiguousValues) {
  for (const json& value :
       json{-1, 1e10, true, "", "1:30", "0:60:00", "2w", "-5", "nan", std::string(100'000, '9')}) {
    EXPECT_THROW(parse_setting("time_limit", value), Error) << value;
  }
  for (const json& value : json{1, "", "urgent"}) {
    EXPECT_THROW(parse_setting("priority", value), Error) << value;
  }
}

TEST(SchedulingSettingsTest, RemovesOnlyItsKeysAndKeepsAbsentDefaults) {
  json object = {{"priority", "low"}, {"time_limit", nullptr}, {"steps", 1}};
  const SchedulingSettings settings = extract_scheduling_settings(object, {Priority::kHigh, 5});
  EXPECT_EQ(format_scheduling_settings(settings), (json{{"priority", "low"}, {"time_limit", 5}}));
  EXPECT_EQ(object, (json{{"steps", 1}}));
}

}  // namespace
}  // namespace halograph
