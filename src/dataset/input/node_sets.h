// The per-node choices that a user may supply: the splits and a partition.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "common/large_vector.h"
#include "common/task.h"
#include "dataset/input/label_input.h"

namespace halograph {

// Reads the index lists or masks in `directory`. Without any, it draws a 60/20/20 split of the labeled
// nodes from `seed`, or throws kInvalidArgument if one of `other_names` looks like that of a training split.
// Appends what the user should know to `notes`.
LargeVector<Split> read_splits(const std::filesystem::path& directory, uint32_t node_count,
                               const LabelInput& labels, uint64_t seed,
                               std::span<const std::string> other_names, std::vector<std::string>& notes);

// Reads one part number per node from a .npy file, or from a text file with one number per line.
LargeVector<uint32_t> read_assignment(const std::filesystem::path& path, uint32_t node_count);

}  // namespace halograph
