// The command-line flags that describe the user's input files.
#pragma once

#include "dataset/import/import.h"

namespace CLI {
class App;
}

namespace halograph {

// `command` writes into `options` while it parses.
void add_import_flags(CLI::App& command, ImportOptions& options);

}  // namespace halograph
