// Adjacency and feature matrices in the formats of SciPy and Matrix Market. The entry (i, j) of an adjacency
// matrix is the weight of an edge from i to j. Zeros are no edges, and a matrix of ones has no weights.
#pragma once

#include <filesystem>
#include <string>

#include "dataset/import/npz_file.h"

namespace halograph {

// Each function writes files of the NumPy layout and returns the matrix's row count.

// The matrix is in the members PREFIXshape, PREFIXdata, and PREFIXindices and PREFIXindptr or PREFIXrow and
// PREFIXcol.
uint64_t import_sparse_adjacency(const NpzFile& archive, const std::string& prefix, ImportContext& context);
uint64_t import_sparse_features(const NpzFile& archive, const std::string& prefix, ImportContext& context);

uint64_t import_matrix_market(const std::filesystem::path& path, ImportContext& context);

bool is_matrix_market_file(const std::filesystem::path& path);

}  // namespace halograph
