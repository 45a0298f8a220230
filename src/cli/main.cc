#include <fmt/format.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/commands.h"
#include "common/build_info.h"

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("halograph"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l %v");

  CLI::App app("Trains graph neural networks on whole graphs across many machines.", "halograph");
  app.set_version_flag(
      "--version", fmt::format("halograph {} ({})", halograph::get_version(), halograph::get_build_commit()));
  app.require_subcommand(1);
  halograph::add_registered_commands(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
  return 0;
}
