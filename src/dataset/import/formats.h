// One importer per input format. Each writes the NumPy layout to context.output_directory.
#pragma once

#include <filesystem>
#include <string>

#include "dataset/import/import.h"
#include "dataset/import/node_table.h"

namespace halograph {

// `input` is an edge list, or a directory whose files have the default names. `options` overrides those.
void import_tables(const std::filesystem::path& input, TableOptions options, ImportContext& context);

// Writes those of features.npy, labels.npy, label_names.txt and the index files that the tables of nodes and
// the ID lists in `options` supply.
void import_node_tables(const TableOptions& options, const NodeSet& nodes, ImportContext& context);

// `directory` contains raw/ and split/ of an Open Graph Benchmark node property dataset.
void import_ogb_directory(const std::filesystem::path& directory, const std::string& split_name,
                          ImportContext& context);

// `metadata_path` is the metadata.json of a homogeneous graph in DGL's chunked format.
void import_dgl_chunks(const std::filesystem::path& metadata_path, ImportContext& context);

// `path` is a .npz file whose arrays have the names of the NumPy layout, of PyTorch Geometric's Data or of
// published benchmarks.
void import_npz_file(const std::filesystem::path& path, ImportContext& context);

// Whether `path` is a directory with an entry edges/SOURCE__RELATION__DESTINATION.
bool is_typed_input(const std::filesystem::path& path);

// Sets context.findings.schema and the members after it.
void import_typed_graph(const std::filesystem::path& directory, const ImportOptions& options,
                        ImportContext& context);

}  // namespace halograph
