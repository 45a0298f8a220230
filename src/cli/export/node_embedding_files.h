// The trained node embeddings of a RUN_DIR: one .npy file beside each file of weights.
#pragma once

#include <filesystem>

#include "cli/export/saved_job.h"

namespace halograph {

constexpr const char* kNodeEmbeddingsFileName = "node_embeddings.npy";
constexpr const char* kBestNodeEmbeddingsFileName = "best_node_embeddings.npy";

// The file of the node embeddings that belong to these weights.
std::filesystem::path get_node_embeddings_path(const std::filesystem::path& weights_path);

// Writes those of the job's result or, with `selects_best`, of its best model. Also writes the latter under
// their own name, if it has one.
void download_node_embeddings(ApiClient& client, const SavedJob& job, bool selects_best,
                              const std::filesystem::path& directory);

// Throws kInvalidArgument if the summary beside `weights_path` has the node embeddings of other weights.
void check_node_embeddings_match_weights(const std::filesystem::path& weights_path);

}  // namespace halograph
