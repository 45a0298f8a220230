// The values that replace missing features. A model's later input gets those of its training graph.
#pragma once

#include <cmath>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

namespace halograph {

// Bounds a ReplacementRecord, so that it fits in a job's record and in the header of a weights file.
constexpr uint32_t kMaxRecordedReplacementCount = 4096;

struct ReplacementRecord {
  struct Column {
    // 0 after --missing-features zero, and otherwise the mean. NaN if it is unknown.
    float value = NAN;
    // Whether it replaced any value of the dataset.
    bool is_used = false;
  };

  std::optional<float> find_value(size_t column) const {
    return column < columns.size() && std::isfinite(columns[column].value)
               ? std::optional(columns[column].value)
               : std::nullopt;
  }

  // Of the first columns. May be empty.
  std::vector<Column> columns;
};

void to_json(nlohmann::json& object, const ReplacementRecord& record);
// Throws kCorruption, or nlohmann::json::exception for a missing key or a wrong type.
void from_json(const nlohmann::json& object, ReplacementRecord& record);

}  // namespace halograph
