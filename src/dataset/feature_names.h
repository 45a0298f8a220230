// A fingerprint of the names of a dataset's feature columns, which is small enough for a job's record.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace halograph {

// All are 0 if the input had no names.
struct FeatureNameHashes {
  // Does not depend on the order of the names.
  uint32_t unordered = 0;
  uint32_t ordered = 0;
  // Like `ordered`, of the exact names that normalize_name does not tell apart, such as "t+1" and "t-1". It
  // is 0 if there are none.
  uint32_t exact = 0;
  // The last columns, which the hashes do not cover because the first of them has no name.
  uint32_t unnamed_count = 0;

  bool has_names() const { return unordered != 0 || ordered != 0; }
  // False unless both have names.
  bool differs_from(const FeatureNameHashes& other) const;
  // Whether the names are those of list_generated_feature_names.
  bool are_generated() const;
  // Whether the features were generated as with ValueRules::has_input_row_degrees.
  bool has_input_row_degrees() const;
};

// Hashes the results of normalize_name. `hashes` is the result for the columns before `first_column`.
FeatureNameHashes hash_feature_names(std::span<const std::string> names, size_t first_column = 0,
                                     FeatureNameHashes hashes = {});

// The names of the features that a graph without any gets. They record whether the degree counts the input's
// rows, or the graph's edges with the reverses that prepare added.
std::vector<std::string> list_generated_feature_names(bool has_input_row_degrees);

// Lower case without spaces and ASCII punctuation, so that "Node ID" and "node_id" are equal.
std::string normalize_name(std::string_view name);

}  // namespace halograph
