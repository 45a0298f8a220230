// Turns exported node embeddings into the pieces from which a job starts.
#pragma once

#include <filesystem>
#include <memory>

#include "cli/client/submission.h"
#include "model/model_spec.h"

namespace halograph {

// For a job on the dataset whose nodes are the rows of the .npy file `path`. Both functions write below
// `scratch_parent`, and return null if `spec` has no node embeddings.
std::shared_ptr<const InitialEmbeddings> copy_initial_embeddings(const ModelSpec& spec,
                                                                 const std::filesystem::path& path,
                                                                 const std::filesystem::path& scratch_parent);

// For a job on any dataset, whose nodes get the embeddings beside `weights_path` by their IDs, or else zeros.
std::shared_ptr<const InitialEmbeddings> match_initial_embeddings(
    const ModelSpec& spec, const std::filesystem::path& weights_path, const std::string& dataset_location,
    const std::filesystem::path& scratch_parent);

}  // namespace halograph
