#include "dataset/missing_values.h"

#include <bit>
#include <charconv>
#include <nlohmann/json.hpp>

#include "common/error.h"

namespace halograph {
namespace {

constexpr size_t kDigitsPerValue = 8;

}  // namespace

void to_json(nlohmann::json& object, const ReplacementRecord& record) {
  std::string values;
  std::string is_used;
  for (const ReplacementRecord::Column& column : record.columns) {
    values += fmt::format("{:0{}x}", std::bit_cast<uint32_t>(column.value), kDigitsPerValue);
    is_used += column.is_used ? '1' : '0';
  }
  object = {{"values", values}, {"is_used", is_used}};
}

void from_json(const nlohmann::json& object, ReplacementRecord& record) {
  const std::string values = object.at("values");
  std::string_view remaining_digits = values;
  for (const char is_used : object.at("is_used").get<std::string>()) {
    const std::string_view digits = remaining_digits.substr(0, kDigitsPerValue);
    uint32_t bits = 0;
    if (digits.size() < kDigitsPerValue ||
        std::from_chars(digits.begin(), digits.end(), bits, /*base=*/16).ptr != digits.end()) {
      throw_error(ErrorCode::kCorruption,
                  "the replacement of column {} is {:?}, expected {} hexadecimal digits",
                  record.columns.size(), digits, kDigitsPerValue);
    }
    record.columns.push_back({std::bit_cast<float>(bits), is_used == '1'});
    remaining_digits.remove_prefix(kDigitsPerValue);
  }
}

}  // namespace halograph
