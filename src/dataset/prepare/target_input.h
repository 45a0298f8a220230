// The labels, splits and sample weights of the NumPy layout, whose rows are nodes or pairs.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "dataset/input/node_sets.h"
#include "dataset/input/sample_weight_input.h"
#include "dataset/prepare/prepare.h"

namespace halograph {

struct TargetInput {
  // Opens the sample weights in `directory`, if there are any.
  void open_sample_weights(const std::filesystem::path& directory);

  LabelInput labels;
  LargeVector<Split> splits;
  // Present if the split was drawn.
  std::optional<uint64_t> split_seed;
  std::optional<SampleWeightInput> sample_weights;
};

using DrawSplits = std::function<LargeVector<Split>(const LabelInput& labels, std::optional<uint64_t> seed)>;

// Of a drawn split. Link prediction holds out less, because its graph loses the held-out edges.
inline SplitPercentages get_split_percentages(const PrepareOptions& options) {
  return options.import_options.is_link_prediction ? SplitPercentages{85, 5, 10} : kDefaultSplitPercentages;
}

// Whether a flag asks for a drawn split although the input may have one.
inline bool declines_given_split(const PrepareOptions& options) {
  const TableOptions& tables = options.import_options.tables;
  return tables.split_column == "none" || tables.edge_split_column == "none";
}

// `findings` holds what the import of `directory` found, and receives notes. Throws kInvalidArgument.
TargetInput read_targets(const std::filesystem::path& directory, uint64_t row_count, const LabelKind& kind,
                         const PrepareOptions& options, ImportFindings& findings,
                         const DrawSplits& draw_row_splits);

// What nodes.bin holds in a dataset with pairs.
TargetInput make_unlabeled_nodes(uint32_t node_count);

// Adds the facts and the standardization of `targets` to `info`, and a note for the latter to `notes`. Throws
// kInvalidArgument for outliers without a policy. Returns whether the targets keep a heavy tail.
bool describe_targets(const TargetInput& targets, ScalingOptions options, DatasetInfo& info,
                      std::vector<std::string>& notes);

// Returns result.scalings, and appends notes for them. `subject` is the plural noun for the columns. Throws
// kInvalidArgument if `result` has an unpoolable column.
std::vector<ColumnScaling> accept_scalings(std::string_view subject, const ColumnScalings& result,
                                           std::span<const std::string> names,
                                           std::vector<std::string>& notes);

}  // namespace halograph
