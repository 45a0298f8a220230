#include "cli/table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <nlohmann/json.hpp>

#include "cli/terminal_text.h"

namespace halograph {

std::string format_cell(const nlohmann::json& value) {
  if (value.is_null() || value == "") {
    return "-";
  }
  if (value.is_boolean()) {
    return value == true ? "yes" : "no";
  }
  if (value.is_number_float()) {
    return fmt::format("{:.4g}", value.get<double>());
  }
  return escape_for_terminal(value.is_string() ? value.get<std::string>() : value.dump());
}

void print_table(const nlohmann::json& rows, const std::vector<std::string>& keys) {
  std::vector<std::vector<std::string>> lines(rows.size() + 1);
  std::vector<size_t> widths;
  for (const std::string& key : keys) {
    std::string& title = lines.front().emplace_back(key);
    std::ranges::transform(title, title.begin(), [](unsigned char letter) { return std::toupper(letter); });
    size_t& width = widths.emplace_back(title.size());
    for (size_t row_index = 0; row_index < rows.size(); ++row_index) {
      const std::string cell = format_cell(rows[row_index].value(key, nlohmann::json()));
      width = std::max(width, cell.size());
      lines[row_index + 1].push_back(cell);
    }
  }
  for (const std::vector<std::string>& cells : lines) {
    for (size_t column = 0; column + 1 < cells.size(); ++column) {
      fmt::print("{:<{}}  ", cells[column], widths[column]);
    }
    fmt::print("{}\n", cells.back());
  }
}

}  // namespace halograph
