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

  // Whether pair i is edge i, for every i.
  bool matches_edges(const EdgeInput& edges, Workspace& workspace) const;

  EdgeInput endpoints;
  TargetInput targets;
  // Names the user's file of the pairs in messages.
  std::string source_name;
};

// The memory outside the buffers for the pairs in `directory`, if it has any or gets them from its edges.
uint64_t compute_pair_memory_bytes(const std::filesystem::path& directory, const PrepareOptions& options);

// Draws a pair's split from nothing but the seed and the IDs of its nodes, so that its reverse and its
// duplicates get the same.
class PairSplitter {
 public:
  PairSplitter(const std::filesystem::path& directory, uint32_t node_count, std::optional<uint64_t> seed,
               const SplitPercentages& percentages);

  Split draw_pair_split(const InputEdge& pair) const {
    return draw_split(id_hashes_[pair.source] + id_hashes_[pair.destination], seed_, percentages_);
  }

 private:
  LargeVector<uint64_t> id_hashes_;
  std::optional<uint64_t> seed_;
  SplitPercentages percentages_;
};

}  // namespace halograph
