// What the commands that prepare a dataset share.
#pragma once

#include <string>

#include "cli/progress_bar.h"
#include "dataset/prepare/prepare.h"

namespace CLI {
class App;
}

namespace halograph {

// Adds --task, --undirected, --assignment, --allow-negative-weights, --memory-limit and the import flags.
// `options` must outlive the parsing of the command line.
void add_prepare_flags(CLI::App& command, PrepareOptions& options);

// Prepares the dataset with a progress bar, and prints the notes to standard error.
DatasetInfo run_prepare(PrepareOptions options);

// Shows progress on `bar`, and ends the operation once the process has been interrupted.
ProgressCallback make_progress_callback(ProgressBar& bar, std::string label);

}  // namespace halograph
