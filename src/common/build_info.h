// Identifies this build.
#pragma once

#include <string_view>

namespace halograph {

std::string_view get_version();

// The git commit of the source tree, or "unknown" outside a checkout.
std::string_view get_build_commit();

}  // namespace halograph
