#include "dataset/feature_names.h"

#include <cctype>
#include <map>

#include "common/checksum.h"
#include "common/random.h"

namespace halograph {

bool FeatureNameHashes::differs_from(const FeatureNameHashes& other) const {
  // Releases up to 0.2.0 recorded no exact names.
  return has_names() && other.has_names() &&
         (ordered != other.ordered || (exact != 0 && other.exact != 0 && exact != other.exact));
}

bool FeatureNameHashes::are_generated() const {
  return has_input_row_degrees() ||
         ordered == hash_feature_names(list_generated_feature_names(/*has_input_row_degrees=*/false)).ordered;
}

bool FeatureNameHashes::has_input_row_degrees() const {
  return ordered == hash_feature_names(list_generated_feature_names(/*has_input_row_degrees=*/true)).ordered;
}

FeatureNameHashes hash_feature_names(std::span<const std::string> names, size_t first_column,
                                     FeatureNameHashes hashes) {
  std::map<std::string, int> name_counts;
  for (const std::string& name : names) {
    ++name_counts[normalize_name(name)];
  }
  for (size_t column = 0; column < names.size(); ++column) {
    const std::string name = normalize_name(names[column]);
    const uint64_t hash = compute_hash(name);
    if (name_counts.at(name) > 1) {
      hashes.exact += static_cast<uint32_t>(hash_keys(compute_hash(names[column]), first_column + column));
    }
    hashes.unordered += static_cast<uint32_t>(hash);
    hashes.ordered += static_cast<uint32_t>(hash_keys(hash, first_column + column));
  }
  return hashes;
}

std::vector<std::string> list_generated_feature_names(bool has_input_row_degrees) {
  return {"generated constant",
          has_input_row_degrees ? "generated log degree" : "generated log graph degree"};
}

std::string normalize_name(std::string_view name) {
  std::string result;
  for (const unsigned char character : name) {
    if (character >= 0x80 || std::isalnum(character) != 0) {
      result.push_back(static_cast<char>(std::tolower(character)));
    }
  }
  return result;
}

}  // namespace halograph
