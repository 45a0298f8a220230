// check-parts: the checks that prepare applies to a directory of part files, for files of any format.
#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "dataset/import/part_files.h"

namespace halograph {
namespace {

void add_check_parts_command(CLI::App& app) {
  const auto directories = std::make_shared<std::vector<std::filesystem::path>>();
  CLI::App* command = app.add_subcommand(
      "check-parts", "Check that each directory holds the part files of one finished write");
  const CLI::Option* markers_only =
      command->add_flag("--markers-only")
          ->description("Check only for markers of an unfinished or replaced write");
  command->callback([directories, markers_only] {
    if (markers_only->as<bool>()) {
      check_no_write_markers(*directories);
    } else {
      check_part_files(*directories, [](const auto& path) { return !std::filesystem::is_empty(path); });
    }
  });
  command->add_option("DIRECTORY", *directories, "A table's directory; its subdirectories are not checked")
      ->type_name("")
      ->check(CLI::ExistingDirectory)
      ->required();
}

const CommandRegistration kCheckPartsRegistration(22, add_check_parts_command);

}  // namespace
}  // namespace halograph
