#include "common/task.h"

#include <algorithm>
#include <array>

#include "common/error.h"

namespace halograph {
namespace {

constexpr std::array<std::string_view, 3> kTaskNames = {"multiclass", "multilabel", "regression"};

}  // namespace

std::string_view get_task_name(Task task) { return kTaskNames.at(static_cast<size_t>(task)); }

Task parse_task(std::string_view name) {
  const auto* match = std::ranges::find(kTaskNames, name);
  if (match == kTaskNames.end()) {
    throw_error(ErrorCode::kInvalidArgument, "task is '{}', expected one of {}", name,
                fmt::join(kTaskNames, ", "));
  }
  return static_cast<Task>(match - kTaskNames.begin());
}

}  // namespace halograph
