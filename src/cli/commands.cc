#include "cli/commands.h"

#include <map>

namespace halograph {
namespace {

std::multimap<int, CommandRegistration::AddCommands>& get_registry() {
  static std::multimap<int, CommandRegistration::AddCommands> registry;
  return registry;
}

}  // namespace

CommandRegistration::CommandRegistration(int help_order, AddCommands add_commands) {
  get_registry().emplace(help_order, add_commands);
}

void add_registered_commands(CLI::App& app) {
  for (const auto& [help_order, add_commands] : get_registry()) {
    add_commands(app);
  }
}

}  // namespace halograph
