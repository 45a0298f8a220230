#include "cli/arguments/scheduling_flags.h"

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "cli/arguments/job_flags.h"

namespace halograph {

void add_scheduling_flags(CLI::App& command, SchedulingSettings& settings) {
  const auto add_option = [&](const char* key, const char* type_name, const char* description) {
    const auto store_value = [&settings, key](const std::string& text) {
      nlohmann::json object = {{key, text}};
      settings = extract_scheduling_settings(object, settings);
    };
    command.add_option_function<std::string>(get_flag_name(key), store_value, description)
        ->type_name(type_name)
        ->take_last()
        ->group("Scheduling");
  };
  add_option("priority", "low|normal|high",
             "A job preempts those of a lower priority. A new job has normal; high needs a permission");
  add_option("time_limit", "DURATION",
             "Save a checkpoint and cancel the job after this run time: seconds, or as in 90m, 12h, 2d and "
             "2:00:00; 0 for none");
}

}  // namespace halograph
