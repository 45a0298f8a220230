// The part of prepare that gives a graph its series.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "dataset/external/workspace.h"
#include "dataset/format.h"
#include "dataset/prepare/prepare.h"
#include "dataset/staging_directory.h"

namespace halograph {

// Follows import_input, whose result is `directory`. Static features are optional beside a series, so it
// returns a directory with the same graph that has features.npy.
std::filesystem::path complete_series_layout(const std::filesystem::path& directory,
                                             const SeriesOptions& options, ImportContext& context);

// Makes the arrays in `directory`, a result of complete_series_layout, the series unless a flag names
// another. Throws kInvalidArgument for flags that do not apply.
void select_series_input(const std::filesystem::path& directory, PrepareOptions& options);

// A dataset without its series. The references must outlive the call that takes it.
struct SeriesGraph {
  const std::filesystem::path& directory;  // has its files, and receives those of the series
  std::span<const GlobalNodeId> shard_offsets;
  std::span<const GlobalNodeId> global_ids;  // by input row
  // Whether the readings' arrays were beside those of the graph, whose rows they therefore share.
  bool shares_node_rows = false;
};

// Makes options.series.input_path the series and the only targets of `manifest`.
void add_series(const PrepareOptions& options, const SeriesGraph& graph, DatasetManifest& manifest,
                std::vector<std::string>& notes, Workspace& workspace);

// Gives the dataset at options.input_path a series, later readings or other periods.
PrepareResult derive_series_dataset(const PrepareOptions& options, StagingDirectory& staging);

}  // namespace halograph
