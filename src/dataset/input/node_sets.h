// The subsets that a user may supply: the splits of the nodes or pairs, and a partition.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/large_vector.h"
#include "common/task.h"
#include "dataset/input/label_input.h"

namespace halograph {

// Calls visit_value(row, value) for each element of an integer vector.
void scan_integers(const NpyReader& reader, const std::function<void(uint64_t, int64_t)>& visit_value);

// Whether a file of a split is a mask, as opposed to a list of indices.
bool is_mask_file(const NpyReader& reader);

// Reads the index lists or masks in `directory`. The result is empty without any. `split_index` selects from
// masks of shape [N, S] or [S, N]. Appends what the user should know to `notes`.
LargeVector<Split> read_splits(const std::filesystem::path& directory, const LabelInput& labels,
                               std::optional<uint32_t> split_index, std::vector<std::string>& notes);

// Of train, validation and test.
using SplitPercentages = std::array<uint32_t, 3>;
constexpr SplitPercentages kDefaultSplitPercentages = {60, 20, 20};

// Calls visit_hash(node, hash) with the hash of each node's ID: its line of node_ids.txt in `directory`, or
// else its row in decimal.
void scan_node_id_hashes(const std::filesystem::path& directory, uint32_t node_count,
                         const std::function<void(uint32_t, uint64_t)>& visit_hash);

// Throws kInvalidArgument if two lines of node_ids.txt in `directory` are equal.
void check_node_ids_are_distinct(const std::filesystem::path& directory, uint32_t node_count);

// A function of its arguments. Without a seed, the result is Split::kTrain.
Split draw_split(uint64_t id_hash, std::optional<uint64_t> seed, const SplitPercentages& percentages);

// Draws each labeled node's split from its ID, with kDefaultSplitPercentages.
LargeVector<Split> draw_splits(const std::filesystem::path& directory, const LabelInput& labels,
                               std::optional<uint64_t> seed);

// Reads one part number per node from a .npy file, or from a text file with one number per line.
LargeVector<uint32_t> read_assignment(const std::filesystem::path& path, uint32_t node_count);

}  // namespace halograph
