// All that is particular to the datasets and models of releases up to 0.2.0. They computed some values by
// other rules, and recorded no Preparation. Loading converts that into the fields of one.
#pragma once

#include "dataset/dataset.h"

namespace halograph {

// The ValueRules of those releases.
constexpr ValueRules kLegacyValueRules = {true, true, true, true, true};

// Sets the Preparation of a dataset or model that records none. `info` has its other fields.
void infer_unrecorded_preparation(DatasetInfo& info);

// The stored form of the rules and of is_imputation_unknown is one flag, has_legacy_values.
bool has_legacy_values(const Preparation& preparation);
void apply_legacy_values_flag(bool flag, DatasetInfo& info);

// The rules with which an input may give a stored checksum that it does not give with `rules`.
ValueRules get_alternative_value_rules(const ValueRules& rules);

// Each check throws kInvalidArgument if `graph` may not be prepared as `training` was.

// The rules differ, and that changes the features. The next check covers generated features alone.
void check_value_rules(const DatasetInfo& training, const DatasetInfo& graph);
// Both have only generated features.
void check_generated_degrees(const DatasetInfo& training, const DatasetInfo& graph);
// `graph` may lack reverse edges that `training` got.
void check_direction_is_known(const DatasetInfo& training, const DatasetInfo& graph);
// `graph` has means where `training` may have got zeros.
void check_missing_value_policy_is_known(const DatasetInfo& training, const DatasetInfo& graph);

// Throws kInvalidArgument if `graph` probably had missing features, but has no record of them.
void check_replacements_are_recorded(const DatasetInfo& training, const DatasetInfo& graph);

}  // namespace halograph
