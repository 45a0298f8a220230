#include "common/byte_count.h"

#include <fmt/format.h>

#include <array>

namespace halograph {

std::string format_byte_count(uint64_t byte_count) {
  if (byte_count < 1024) {
    return fmt::format("{} B", byte_count);
  }
  constexpr std::array kUnits = {"KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  double value = byte_count / 1024.0;
  size_t unit_index = 0;
  for (; value >= 1024; value /= 1024) {
    ++unit_index;
  }
  return fmt::format("{:.1f} {}", value, kUnits.at(unit_index));
}

}  // namespace halograph
