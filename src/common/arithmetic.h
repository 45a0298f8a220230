// Integer arithmetic on sizes and counts.
#pragma once

#include <cstddef>

namespace halograph {

constexpr size_t divide_rounding_up(size_t value, size_t divisor) { return (value + divisor - 1) / divisor; }

}  // namespace halograph
