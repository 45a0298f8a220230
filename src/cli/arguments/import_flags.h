// The command-line flags that describe the user's input files.
#pragma once

#include "dataset/import/import.h"

namespace CLI {
class App;
}

namespace halograph {

// `command` writes into `options` while it parses.
void add_import_flags(CLI::App& command, ImportOptions& options);

// Only the flags for the columns and the syntax of text tables.
void add_table_flags(CLI::App& command, TableOptions& options);

}  // namespace halograph
