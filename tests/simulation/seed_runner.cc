#include "tests/simulation/seed_runner.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "common/parallel.h"
#include "dataset/prepare/prepare.h"
#include "dataset/road_sensor.h"
#include "tests/simulation/simulation.h"

namespace halograph::simulation {
namespace {

constexpr uint32_t kNodeCount = 256;
constexpr rlim_t kMaxCpuSeconds = 300;

struct Child {
  pid_t pid;
  int outcome_descriptor;
};

// `body` ends with exit_with_outcome. The parent starts no thread, so the child may do anything.
Child start_child(const std::function<void()>& body) {
  std::array<int, 2> descriptors{};
  check_invariant(pipe(descriptors.data()) == 0, "a pipe is created");
  std::fflush(nullptr);
  const pid_t pid = fork();
  check_invariant(pid >= 0, "a child process is started");
  if (pid == 0) {
    const rlimit limit{kMaxCpuSeconds, kMaxCpuSeconds};
    setrlimit(RLIMIT_CPU, &limit);
    set_outcome_descriptor(descriptors[1]);
    try {
      body();
    } catch (const std::exception& error) {
      report_violation("runtime", "{}", error.what());
    }
  }
  close(descriptors[1]);
  return {pid, descriptors[0]};
}

Outcome read_outcome(int descriptor, int exit_status) {
  std::string text(64 << 10, '\0');
  text.resize(std::max<ssize_t>(0, read(descriptor, text.data(), text.size())));
  close(descriptor);
  if (exit_status != 0) {
    return {"crash", WIFSIGNALED(exit_status) ? strsignal(WTERMSIG(exit_status)) : "see the output above"};
  }
  return parse_outcome(text);
}

}  // namespace

SeedRunner::SeedRunner(uint64_t series_step_count) {
  const Child child = start_child([&] {
    const std::filesystem::path input_directory = directory_.get_path() / "input";
    RoadSensorOptions options{
        .node_count = kNodeCount, .feature_count = 8, .output_directory = input_directory};
    options.time_step_count = series_step_count;
    generate_road_sensor_graph(options);
    prepare_dataset({.input_path = input_directory, .output_directory = directory_.get_path() / "dataset"});
    exit_with_outcome();
  });
  int status = 0;
  waitpid(child.pid, &status, 0);
  const Outcome outcome = read_outcome(child.outcome_descriptor, status);
  check_invariant(outcome.checker.empty(), outcome.message);
}

std::vector<Outcome> SeedRunner::run_scenarios(std::vector<Scenario> scenarios, bool prints_log) {
  std::vector<Outcome> outcomes(scenarios.size());
  // The index of the scenario and the outcome's descriptor.
  std::map<pid_t, std::pair<size_t, int>> children;
  for (size_t next_index = 0; next_index < scenarios.size() || !children.empty();) {
    if (next_index < scenarios.size() && std::ssize(children) < get_core_count()) {
      Scenario& scenario = scenarios[next_index];
      scenario.dataset_directory = directory_.get_path() / "dataset";
      const Child child = start_child([&] {
        spdlog::set_level(prints_log ? spdlog::level::info : spdlog::level::off);
        spdlog::cfg::load_env_levels();
        run_simulation(scenario);
      });
      children[child.pid] = {next_index++, child.outcome_descriptor};
    } else {
      int status = 0;
      const auto [index, descriptor] = children.extract(wait(&status)).mapped();
      outcomes[index] = read_outcome(descriptor, status);
    }
  }
  return outcomes;
}

}  // namespace halograph::simulation
