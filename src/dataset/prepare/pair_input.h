// The node pairs of the NumPy layout with their targets, checked against each other.
#pragma once

#include <filesystem>
#include <optional>

#include "dataset/input/edge_input.h"
#include "dataset/input/feature_input.h"
#include "dataset/prepare/target_input.h"

namespace halograph {

// The pairs are those of edge_label_index.npy or, without it, the edges.
struct PairInput {
  // `directory` has_pair_files. `findings` holds what its import found, and receives notes. Throws
  // kInvalidArgument.
  PairInput(const std::filesystem::path& directory, uint32_t node_count, const PrepareOptions& options,
            ImportFindings& findings, Workspace& workspace);

  EdgeInput endpoints;
  TargetInput targets;
  // Names the user's file of the pairs in messages.
  std::string source_name;
};

// The file of the pairs' endpoints in `directory`.
std::filesystem::path find_pair_index(const std::filesystem::path& directory);

// Whether pair i is edge i, for every i.
bool has_equal_endpoints(const EdgeInput& pairs, const EdgeInput& edges, Workspace& workspace);

// By node, as in scan_node_id_hashes.
LargeVector<uint64_t> hash_node_ids(const std::filesystem::path& directory, uint32_t node_count);

// The memory outside the buffers for this many pairs.
uint64_t compute_pair_memory_bytes(uint64_t pair_count);

// The same for the pairs in `directory`, if it has any or gets them from its edges.
uint64_t compute_pair_memory_bytes(const std::filesystem::path& directory, const PrepareOptions& options);

}  // namespace halograph
