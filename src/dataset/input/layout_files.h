// The file names of the NumPy layout.
#pragma once

#include <filesystem>
#include <initializer_list>
#include <string>

namespace halograph {

constexpr const char* kPairIndexInputName = "edge_label_index.npy";
constexpr const char* kPairLabelsInputName = "edge_labels.npy";
// Only the import of a typed graph writes it.
constexpr const char* kEdgeRelationsInputName = "edge_relations.npy";
constexpr const char* kSeriesInputName = "series.npy";
constexpr const char* kTimestampsInputName = "timestamps.npy";
constexpr const char* kSeriesNodeIndexInputName = "series_node_index.npy";
constexpr const char* kSeriesNodeIdsInputName = "series_node_ids.txt";
constexpr const char* kChannelNamesInputName = "channel_names.txt";

// Whether `name` is that of a file of the NumPy layout.
bool is_layout_name(const std::string& name);

// Whether that file describes what to predict, as opposed to the graph.
bool is_target_file_name(const std::string& name);

// Whether that file lists or masks a split.
bool is_split_file_name(const std::string& name);

// Whether the targets in `directory` belong to node pairs.
bool has_pair_files(const std::filesystem::path& directory);

// Creates a symbolic link in `output_directory` for each file of the NumPy layout in `directory`.
void link_layout_files(const std::filesystem::path& directory, const std::filesystem::path& output_directory);

// The same for those of `names` that `directory` has.
void link_files(const std::filesystem::path& directory, std::initializer_list<const char*> names,
                const std::filesystem::path& output_directory);

// Removes the files of `directory` that have an is_target_file_name.
void remove_target_files(const std::filesystem::path& directory);

// Leaves the graph of `directory`, without its targets, in `output_directory`, which may be the same.
void link_graph_files(const std::filesystem::path& directory, const std::filesystem::path& output_directory);

}  // namespace halograph
