#include "dataset/feature_names.h"

#include <nlohmann/json.hpp>

#include "common/checksum.h"
#include "common/random.h"

namespace halograph {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FeatureNameHashes, unordered, ordered)

FeatureNameHashes hash_feature_names(std::span<const std::string> names) {
  FeatureNameHashes hashes;
  for (size_t column = 0; column < names.size(); ++column) {
    const uint64_t hash = compute_hash(names[column]);
    hashes.unordered += static_cast<uint32_t>(hash);
    hashes.ordered += static_cast<uint32_t>(hash_keys(hash, column));
  }
  return hashes;
}

void write_feature_name_hashes(const FeatureNameHashes& hashes, nlohmann::json& object) {
  if (hashes.has_names()) {
    object[kFeatureNameHashesKey] = hashes;
  }
}

FeatureNameHashes read_feature_name_hashes(const nlohmann::json& object) {
  return object.value(kFeatureNameHashesKey, FeatureNameHashes());
}

}  // namespace halograph
