#include <fmt/format.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cctype>
#include <csignal>
#include <span>

#include "cli/commands.h"
#include "cli/exit_status.h"
#include "cli/notice.h"
#include "common/build_info.h"
#include "common/local_path.h"

namespace halograph {
namespace {

constexpr const char* kHelpFooter = R"(Start with:
  halograph generate road-sensor --nodes 100000 --output graph
  halograph train graph --workers 4 --output run

Run `halograph SUBCOMMAND --help` for the options of a subcommand.
Exit status: 0 success, 1 error, 2 wrong usage, 3 job failed, 4 job cancelled, 5 cluster unavailable,
6 --timeout of wait passed, 128+N interrupted by signal N.)";

// Returns the arguments in the reverse order that CLI11 expects. "--flag on" becomes "--flag=on", the only
// form in which a flag that is valid without a value accepts one.
std::vector<std::string> collect_arguments(std::span<char*> arguments) {
  std::vector<std::string> result;
  for (const std::string_view argument : arguments) {
    const bool follows_flag = !result.empty() && result.back().size() > 2 &&
                              result.back().starts_with("--") && result.back().find('=') == std::string::npos;
    if (follows_flag && (argument == "on" || argument == "off")) {
      result.back() += fmt::format("={}", argument);
    } else {
      result.emplace_back(argument);
    }
  }
  std::ranges::reverse(result);
  return result;
}

// CLI11 would only say that a subcommand is required.
void check_subcommand(CLI::App& app, std::span<char*> arguments) {
  if (arguments.empty()) {
    throw CommandExit(kExitUsage, "a subcommand is required\n" + app.help());
  }
  const std::string name = arguments.front();
  const auto has_name = [&](const CLI::App* command) { return command->check_name(name); };
  if (!name.starts_with('-') && app.get_subcommands(has_name).empty()) {
    throw CommandExit(kExitUsage, fmt::format("'{}' is not a subcommand; see `halograph --help`", name));
  }
}

// CLI11 accepts an empty value for a required flag and a URL for a path, and reads an integer with a leading
// zero as octal.
void add_value_rules(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_required() && option->nonpositional()) {
      option->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; });
    }
    const std::string type = option->get_type_name();
    if (type.starts_with("DIR") || type.starts_with("RUN_DIR") || type.starts_with("FILE")) {
      option->each([name = option->get_name()](const std::string& path) { require_local_path(name, path); });
    }
    if (type.starts_with("INT") || type.starts_with("UINT")) {
      option->transform([](std::string text) {
        while (text.size() > 1 && text[0] == '0' && std::isdigit(static_cast<unsigned char>(text[1])) != 0) {
          text.erase(0, 1);
        }
        return text;
      });
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    add_value_rules(*subcommand);
  }
}

int report_error(const std::exception& error, int exit_status) {
  print_notice("error: {}", error.what());
  return exit_status;
}

int run_program(std::span<char*> arguments) {
  CLI::App app("Trains graph neural networks on whole graphs across many machines.", "halograph");
  app.set_version_flag("--version", fmt::format("halograph {} ({})", get_version(), get_build_commit()));
  app.get_formatter()->column_width(38);
  app.require_subcommand(1);
  add_registered_commands(app);
  add_value_rules(app);
  // Set last, so that the subcommands do not inherit it.
  app.footer(kHelpFooter);
  try {
    check_subcommand(app, arguments);
    app.parse(collect_arguments(arguments));
    if (std::fflush(stdout) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
    }
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitUsage;
  } catch (const CommandExit& error) {
    return report_error(error, error.get_exit_status());
  } catch (const std::system_error& error) {
    // A reader such as `head` has seen enough.
    return error.code() == std::errc::broken_pipe ? kExitSignalBase + SIGPIPE
                                                  : report_error(error, kExitError);
  } catch (const std::exception& error) {
    return report_error(error, kExitError);
  }
}

}  // namespace
}  // namespace halograph

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("halograph"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l %v");
  return halograph::run_program(std::span(arguments, argument_count).subspan(1));
}
