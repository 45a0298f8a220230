// Sizes in messages and tables.
#pragma once

#include <cstdint>
#include <string>

namespace halograph {

// "512 B", "1.5 KiB", "20.0 GiB".
std::string format_byte_count(uint64_t byte_count);

}  // namespace halograph
