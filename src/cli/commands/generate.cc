#include <fmt/format.h>

#include "cli/arguments/common_flags.h"
#include "cli/arguments/prepare_flags.h"
#include "cli/commands.h"
#include "dataset/format.h"
#include "dataset/road_sensor.h"

namespace halograph {
namespace {

void run_generate(RoadSensorOptions options) {
  uint64_t edge_count = 0;
  {
    ProgressBar bar;
    options.report_progress = make_progress_callback(bar, "generating");
    edge_count = generate_road_sensor_graph(options);
  }
  fmt::print("Wrote {} nodes, {} directed edges and {} features to {}\n", options.node_count, edge_count,
             options.feature_count, options.output_directory.native());
}

void add_generate_command(CLI::App& app) {
  auto options = std::make_shared<RoadSensorOptions>();
  CLI::App* command = app.add_subcommand("generate", "Write a synthetic graph in the NumPy layout");
  command->add_option("graph", "The kind of graph")->required()->check(CLI::IsMember({"road-sensor"}));
  command->add_option("--nodes", options->node_count, "Number of nodes")
      ->required()
      ->check(make_range_validator(1, kMaxNodeCount));
  command->add_option("--features", options->feature_count, "Features per node")
      ->capture_default_str()
      ->check(make_range_validator(2, kMaxFeatureCount));
  CLI::Option* time_steps = command
                                ->add_option("--time-steps", options->time_step_count,
                                             "Five-minute steps of sensor readings, which replace the labels")
                                ->check(make_range_validator(2, kMaxTimeCount));
  command
      ->add_option("--reading-share", options->reading_share,
                   "Share of the sensors, 31% of the nodes, that have readings")
      ->capture_default_str()
      ->check(make_range_validator(0, 1))
      ->needs(time_steps);
  command->add_option("--seed", options->seed, "Random seed")->capture_default_str();
  command->add_option("--output", options->output_directory, "Directory to write")
      ->required()
      ->type_name("DIR");
  command->callback([options] { run_generate(*options); });
}

const CommandRegistration kGenerateRegistration(10, add_generate_command);

}  // namespace
}  // namespace halograph
