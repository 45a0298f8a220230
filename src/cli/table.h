// Aligned columns on standard output.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace halograph {

// Prints one row per object of the array `rows`, and one column per key, under the key in capitals.
void print_table(const nlohmann::json& rows, const std::vector<std::string>& keys);

// One value for a terminal: "-" for null or "", "yes" or "no", and fractions to four significant digits.
std::string format_cell(const nlohmann::json& value);

}  // namespace halograph
