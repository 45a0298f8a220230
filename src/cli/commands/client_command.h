// Declares a subcommand that sends requests to a cluster.
#pragma once

#include <memory>

#include "cli/arguments/common_flags.h"
#include "cli/commands.h"

namespace halograph {

// Adds the connection flags, and calls `run_command` with a client and `flags` once they are parsed.
template <typename Flags>
CLI::App* add_client_command(CLI::App& parent, const char* name, const char* description,
                             const std::shared_ptr<Flags>& flags,
                             void (*run_command)(ApiClient&, const Flags&), ClientOptions defaults = {}) {
  const auto options = std::make_shared<ClientOptions>(std::move(defaults));
  CLI::App* command = parent.add_subcommand(name, description)->callback([=] {
    ApiClient client(*options);
    run_command(client, *flags);
  });
  add_client_flags(*command, *options);
  return command;
}

}  // namespace halograph
