// A fingerprint of the names of a dataset's feature columns, which is small enough for a job's record.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

namespace halograph {

constexpr const char* kFeatureNameHashesKey = "feature_name_hashes";

// Both are 0 if the input had no names.
struct FeatureNameHashes {
  // Does not depend on the order of the names.
  uint32_t unordered = 0;
  uint32_t ordered = 0;

  bool has_names() const { return unordered != 0 || ordered != 0; }
};

FeatureNameHashes hash_feature_names(std::span<const std::string> names);

// Adds kFeatureNameHashesKey to `object` if there are names.
void write_feature_name_hashes(const FeatureNameHashes& hashes, nlohmann::json& object);

FeatureNameHashes read_feature_name_hashes(const nlohmann::json& object);

}  // namespace halograph
