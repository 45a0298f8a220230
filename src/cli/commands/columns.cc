// columns: the roles that prepare would give the columns of a table of nodes.
#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>

#include "cli/arguments/import_flags.h"
#include "cli/commands.h"
#include "dataset/import/node_roles.h"

namespace halograph {
namespace {

void print_columns(const TableOptions& options) {
  constexpr std::array kSplitRoles = {"split", "train_mask", "valid_mask", "test_mask"};
  ThreadPool pool(get_core_count());
  ImportContext context{.pool = pool};
  const NodeTables tables = open_node_tables(options, context);
  const NodeTable& nodes = tables.tables.at(0);
  std::vector<std::string> selectors = options.categorical_columns;
  remove_matched_selectors(nodes.table, nodes.vocabularies, selectors);
  refuse_unmatched_selectors(selectors);
  nlohmann::json roles = nlohmann::json::object();
  const auto add_role = [&](const char* role, std::span<const size_t> columns) {
    for (const size_t column : columns) {
      roles[role].push_back(column + 1);
    }
  };
  add_role("id", nodes.get_id_columns());
  add_role("features", nodes.feature_columns);
  for (const auto& [column, vocabulary] : nodes.vocabularies) {
    add_role("categorical", {&column, 1});
  }
  add_role("labels", nodes.label_columns);
  add_role("sample_weight", nodes.sample_weight_columns);
  add_role("ignored", nodes.ignored_columns);
  for (const auto& [column, split] : nodes.split_columns) {
    add_role(kSplitRoles[static_cast<size_t>(split)], {&column, 1});
  }
  const nlohmann::json result = {{"roles", roles},
                                 {"notes", context.findings.notes},
                                 {"possible_split_columns", context.findings.possible_split_columns}};
  fmt::print("{}\n", result.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

void add_columns_command(CLI::App& app) {
  const auto options = std::make_shared<TableOptions>();
  CLI::App* command =
      app.add_subcommand("columns", "Print the column positions of each role in a table of nodes, as JSON")
          ->callback([options] { print_columns(*options); });
  command->add_option("FILE", options->nodes_file, "A table as for prepare --nodes")
      ->type_name("")
      ->required();
  add_table_flags(*command, *options);
}

const CommandRegistration kColumnsRegistration(21, add_columns_command);

}  // namespace
}  // namespace halograph
