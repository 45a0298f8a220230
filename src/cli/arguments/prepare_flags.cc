#include "cli/arguments/prepare_flags.h"

#include <CLI/CLI.hpp>
#include <array>

#include "cli/arguments/import_flags.h"
#include "cli/arguments/series_flags.h"
#include "cli/export/weights_description.h"
#include "cli/interruption.h"
#include "cli/notice.h"
#include "common/error.h"

namespace halograph {

void add_prepare_flags(CLI::App& command, PrepareOptions& options) {
  const std::string group = "Input";
  command
      .add_option_function<std::string>(
          "--task",
          [&options](const std::string& name) {
            options.import_options.is_link_prediction = name == "link-prediction";
            options.task = options.import_options.is_link_prediction ? Task::kMultilabel : parse_task(name);
          },
          "What to predict (default: inferred from the labels)")
      ->check(CLI::IsMember({"multiclass", "multilabel", "regression", "link-prediction"}))
      ->group(group);
  // A count is negative for the value off, which CLI11's excludes would refuse too.
  const auto add_direction_flag = [&, counts = std::make_shared<std::array<int64_t, 2>>()](
                                      size_t index, const char* name, const char* description) {
    const auto set_direction = [&options, counts, index](int64_t count) {
      counts->at(index) = count;
      const auto [undirected_count, directed_count] = *counts;
      if (undirected_count > 0 && directed_count > 0) {
        throw CLI::ExcludesError("--undirected", "--directed");
      }
      options.is_undirected = undirected_count > directed_count;
    };
    command.add_flag_function(name, set_direction, description)->group(group);
  };
  add_direction_flag(0, "--undirected", "Add each missing reverse edge");
  add_direction_flag(1, "--directed",
                     "Keep the edges as given (the default; OGB input needs this or --undirected)");
  command
      .add_option("--assignment", options.assignment_file,
                  "Your own partition: each node's part, in a .npy file or one per line of a text file")
      ->type_name("FILE")
      ->group(group);
  // Accepts signed graphs. It is off because GCN's normalization turns a negative weight into NaN. Pass it
  // for the other models (journal/model-options.md).
  command
      .add_flag("--allow-negative-weights", options.allows_negative_weights,
                "Accept negative edge weights, which rules out --model gcn")
      ->group(group);
  command
      .add_option("--memory-limit", options.memory_limit_bytes,
                  "Most memory to use for preparing the dataset (default: 4GiB)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
      ->type_name("SIZE")
      ->group(group);
  command
      .add_option("--missing-features", options.import_options.missing_features,
                  "What replaces a missing feature value (default: mean in a table, refuse in an array)")
      ->check(CLI::IsMember({"mean", "zero", "refuse"}))
      ->group(group);
  command
      .add_option_function<std::string>(
          "--outliers",
          [&options](const std::string& name) {
            options.scaling.outlier_policy = name == "clip" ? OutlierPolicy::kClip : OutlierPolicy::kKeep;
          },
          "How the standardization treats outliers (default: clip those of features, refuse those of "
          "targets)")
      ->check(CLI::IsMember({"clip", "keep"}))
      ->group(group);
  // Accepts any width. It is off because a column beside larger ones becomes nearly constant. Pass it if the
  // columns have one unit (journal/outliers.md).
  command
      .add_flag("--pool-columns", options.scaling.pools_columns,
                "Beyond 512 badly scaled columns, standardize neighbors together even if their scales differ")
      ->group(group);
  command
      .add_flag("--allow-label-copies", options.allows_label_copies,
                "Accept features or edge weights that are a copy of the labels")
      ->group(group);
  // Gives the negatives of the usual link benchmarks. It is off because random interactions of users and
  // items then score a ROC AUC of 0.9. Pass it for a grid or a tree (journal/bipartite-links.md).
  command
      .add_flag("--uniform-negatives", options.ignores_node_sides,
                "Draw and accept negatives among all nodes, even if the links join two sides")
      ->group(group);
  command
      .add_option("--split-index", options.split_index, "Selects from masks that hold several splits, from 0")
      ->group(group);
  command
      .add_option_function<std::string>(
          "--categories-from",
          [&options](const std::string& location) {
            options.known_vocabularies = read_recorded_vocabularies(location);
          },
          "Encode categorical columns as for this RUN_DIR, weights file or dataset")
      ->type_name("PATH")
      ->group(group);
  add_import_flags(command, options.import_options);
  add_series_flags(command, options.series);
}

DatasetInfo run_prepare(PrepareOptions options) {
  PrepareResult result;
  {
    ProgressBar bar;
    options.report_progress = make_progress_callback(bar, "preparing");
    result = prepare_dataset(options);
    bar.show_progress("preparing", 1, 1, "done");
  }
  for (const std::string& note : result.notes) {
    print_notice("{}", note);
  }
  return result.info;
}

ProgressCallback make_progress_callback(ProgressBar& bar, std::string label) {
  constexpr uint64_t kTotalCount = 1000;
  defer_interruptions();
  return [&bar, label = std::move(label)](std::string_view phase, double completed_share) {
    throw_if_interrupted();
    bar.show_progress(label, static_cast<uint64_t>(completed_share * kTotalCount), kTotalCount, phase);
  };
}

}  // namespace halograph
