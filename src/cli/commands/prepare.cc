#include <fmt/ranges.h>

#include "cli/arguments/common_flags.h"
#include "cli/arguments/prepare_flags.h"
#include "cli/commands.h"
#include "cli/terminal_text.h"
#include "common/timestamp.h"

namespace halograph {
namespace {

constexpr int kMaxThreadCount = 4096;
constexpr const char* kDerivationGroup = "If the input is a dataset";

void print_series_summary(const SeriesInfo& series, std::span<const std::string> channel_names) {
  fmt::print("  series    {} sensors, {} channels{}{}\n", series.sensor_count, series.channel_count,
             channel_names.empty() ? "" : ": ",
             escape_for_terminal(fmt::to_string(fmt::join(channel_names, ", "))));
  fmt::print("  times     {} steps of {}, from {} to {}\n", series.time_count,
             format_interval(series.interval_microseconds), format_time_index(0, series),
             format_time_index(series.time_count - 1, series));
  fmt::print("  periods   {} train, {} validation, {} test steps\n",
             series.get_period(Split::kTrain).get_step_count(),
             series.get_period(Split::kValidation).get_step_count(),
             series.get_period(Split::kTest).get_step_count());
}

void print_dataset_summary(const PrepareOptions& options, const DatasetInfo& info) {
  fmt::print("Prepared {}\n", options.output_directory.native());
  fmt::print("  graph     {} nodes, {} directed edges{}, {} features, {} shards\n", info.node_count,
             info.edge_count, info.has_edge_weights ? " with weights" : "", info.feature_count,
             info.shard_offsets.size() - 1);
  const GraphSchema& schema = info.schema;
  for (const NodeType& type : schema.node_types) {
    fmt::print("  type      {}: {} nodes, {} features\n", type.name, type.node_count, type.feature_count);
  }
  for (size_t relation = 0; relation < schema.relations.size(); ++relation) {
    fmt::print("  relation  {}: {} edges\n", schema.format_relation_key(relation),
               schema.relations[relation].edge_count);
  }
  if (schema.is_typed()) {
    fmt::print("  target    {}\n", schema.format_target());
  }
  if (info.edge_feature_count > 0) {
    fmt::print("  edges     {} features\n", info.edge_feature_count);
  }
  if (info.pair_count > 0) {
    fmt::print("  targets   {} node pairs, {} features\n", info.pair_count, info.pair_feature_count);
  }
  if (info.series) {
    print_series_summary(*info.series, info.label_names);
  } else {
    fmt::print("  task      {}, {} outputs{}\n",
               info.is_link_prediction ? "link-prediction" : get_task_name(info.task), info.output_count,
               info.has_sample_weights ? ", with sample weights" : "");
    fmt::print("  splits    {} train, {} validation, {} test\n", info.train_count, info.validation_count,
               info.test_count);
  }
  fmt::print("  checksum  {}\n", info.checksum);
}

void add_prepare_command(CLI::App& app) {
  auto options = std::make_shared<PrepareOptions>();
  CLI::App* command = app.add_subcommand("prepare", "Import a graph and split it into shards");
  command
      ->add_option("input", options->input_path,
                   "The graph's files, or a dataset to give other labels, splits or features")
      ->required()
      ->type_name("PATH");
  command->add_option("--output", options->output_directory, "Dataset directory to write")
      ->required()
      ->type_name("DIR");
  command->add_flag("--overwrite", options->overwrites, "Replace another dataset in DIR");
  command
      ->add_option("--seed", options->seed, "Seed of the partitioner, and of the split if the input has none")
      ->capture_default_str();
  command->add_option("--threads", options->thread_count, "Threads to use (default: all cores)")
      ->check(make_range_validator(1, kMaxThreadCount));
  command
      ->add_option("--add-features", options->added_features_file,
                   "More feature columns, in the format of --features")
      ->type_name("FILE")
      ->group(kDerivationGroup);
  command
      ->add_option("--append-series", options->series.appended_path,
                   "Later readings, in a format of --series, which extend the test period")
      ->type_name("FILE")
      ->group(kDerivationGroup);
  command->add_flag("--redraw-split", options->redraws_split, "Replace the split with one drawn from --seed")
      ->group(kDerivationGroup);
  add_prepare_flags(*command, *options);
  command->callback([options] { print_dataset_summary(*options, run_prepare(*options)); });
}

const CommandRegistration kPrepareRegistration(20, add_prepare_command);

}  // namespace
}  // namespace halograph
