// Gives every input of link prediction the same form: labeled pairs beside a list of edges.
#pragma once

#include <filesystem>

#include "dataset/input/edge_input.h"
#include "dataset/input/label_input.h"
#include "dataset/prepare/prepare.h"
#include "dataset/prepare/row_selection.h"

namespace halograph {

struct LinkInput {
  // Has the files of a PairInput with labels.
  std::filesystem::path directory;
  // Whether the pairs are an edge list without any labels, split or sample weights.
  bool is_bare_edge_list = false;
};

// `directory` has the NumPy layout. Pairs without labels get the label 1 in `scratch_directory`, which is
// created. Without pairs, they are the `edges`, and get the split and the sample weights that are not the
// nodes'. Throws kInvalidArgument where those may belong to either.
LinkInput make_link_input(const std::filesystem::path& directory, const EdgeInput& edges,
                          const std::filesystem::path& scratch_directory, const PrepareOptions& options,
                          ImportFindings& findings);

// The rows with label 1.
RowSelection select_links(const LabelInput& labels, Workspace& workspace);

// In a labeled edge list, only the rows with label 1 are edges. Returns the other rows of `edges`, or none if
// the labels in `label_directory` are absent or belong to other pairs.
RowSelection select_unlinked_rows(const std::filesystem::path& label_directory, const EdgeInput& edges,
                                  Workspace& workspace);

}  // namespace halograph
