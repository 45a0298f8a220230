// One importer per input format. Each writes the NumPy layout to context.output_directory.
#pragma once

#include <filesystem>
#include <string>

#include "dataset/import/import.h"

namespace halograph {

// `input` is an edge list, or a directory whose files have the usual names. `options` overrides those.
void import_tables(const std::filesystem::path& input, TableOptions options, ImportContext& context);

// `directory` contains raw/ and split/ of an Open Graph Benchmark node property dataset.
void import_ogb_directory(const std::filesystem::path& directory, const std::string& split_name,
                          ImportContext& context);

// `metadata_path` is the metadata.json of a homogeneous graph in DGL's chunked format.
void import_dgl_chunks(const std::filesystem::path& metadata_path, ImportContext& context);

// `path` is a .npz file whose arrays have the names of the NumPy layout or of PyTorch Geometric's Data.
void import_npz_file(const std::filesystem::path& path, ImportContext& context);

}  // namespace halograph
