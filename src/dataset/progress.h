// Progress reports of long operations on datasets.
#pragma once

#include <functional>
#include <string_view>

namespace halograph {

// Receives the name of the current phase and the completed share of the whole operation, from 0 to 1.
// Calls come from any thread, but never concurrently. An exception that it throws cancels the operation,
// which then removes its temporary files.
using ProgressCallback = std::function<void(std::string_view phase, double completed_share)>;

}  // namespace halograph
