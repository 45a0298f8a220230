// The subcommands of the halograph program. A command reports failure by throwing.
#pragma once

#include <CLI/CLI.hpp>

namespace halograph {

// Each file below src/cli/commands registers its subcommands through one static instance of this class.
class CommandRegistration {
 public:
  using AddCommands = void (*)(CLI::App& app);

  // `help_order` sorts the commands in the output of --help.
  CommandRegistration(int help_order, AddCommands add_commands);
};

void add_registered_commands(CLI::App& app);

}  // namespace halograph
