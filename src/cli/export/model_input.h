// What a trained model assumes about its input, and the checks of another graph against that.
#pragma once

#include <optional>

#include "dataset/dataset.h"
#include "dataset/prepare/prepare.h"
#include "model/model_spec.h"

namespace halograph {

// Returns the options with which input files are prepared as `training` was. The user's flags in `options`
// take precedence.
PrepareOptions repeat_preparation(const DatasetInfo& training, PrepareOptions options);

// Returns PrepareOptions::may_list_negatives for a new input of the model.
bool may_have_listed_negatives(const DatasetInfo& training);

// Throws kInvalidArgument if only `training` has_reverse_edges, or if only `graph` does and may have got them
// from --undirected.
void check_reverse_edges(const DatasetInfo& training, const DatasetInfo& graph);

// Throws kInvalidArgument if a column that was the source in `training` is the destination, or the reverse.
void check_endpoint_names(const DatasetInfo& training, const DatasetInfo& graph);

// For a `graph` that was prepared from input files with `flags`. Throws kInvalidArgument if it may lack
// reverse edges or zeros for missing features that `training` got, and no flag decides that.
void check_preparation_is_known(const DatasetInfo& training, const DatasetInfo& graph,
                                const PrepareOptions& flags);

// Throws kInvalidArgument if a missing feature of `graph` may have got another value in `training`.
void check_missing_value_replacements(const ModelSpec& spec, const DatasetInfo& training,
                                      const DatasetInfo& graph);

// Throws kInvalidArgument where the features of `graph` probably do not mean what those of `training` did.
void check_feature_names(const DatasetInfo& training, const DatasetInfo& graph);

// The same for the edge features, if the layers of `spec` or the pairs use them.
void check_edge_feature_names(const ModelSpec& spec, const DatasetInfo& training, const DatasetInfo& graph);

// Whether the class indices of `graph` may be meant as the numbers that name the classes of `training`.
bool has_ambiguous_class_numbers(const DatasetInfo& training, const DatasetInfo& graph);

// The index of the first output that both name, and differently.
std::optional<size_t> find_renamed_output(const DatasetInfo& training, const DatasetInfo& graph);

// Throws kInvalidArgument for ambiguous class numbers, or if both name their outputs, and differently.
void check_label_names(const DatasetInfo& training, const DatasetInfo& graph);

}  // namespace halograph
