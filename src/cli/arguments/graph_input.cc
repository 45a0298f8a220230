#include "cli/arguments/graph_input.h"

#include <CLI/CLI.hpp>

#include "cli/arguments/prepare_flags.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/exit_status.h"
#include "cli/export/result_files.h"
#include "cli/notice.h"
#include "common/error.h"
#include "dataset/byte_source.h"

namespace halograph {
namespace {

PrepareOptions apply_rules_of_0_4_1(PrepareOptions options) {
  options.scaling = {.outlier_policy = OutlierPolicy::kKeep, .pools_columns = true};
  options.allows_label_copies = true;
  options.ignores_node_sides = true;
  options.import_options.tables.has_shared_ids = true;
  return options;
}

PrepareOptions apply_rules_of_0_4_0(PrepareOptions options) {
  options.depends_on_edge_order = true;
  options.import_options.tables.accepts_ambiguous_input = true;
  if (options.replaced_edge_features) {
    options.known_vocabularies.edges = options.replaced_edge_features->vocabularies;
    options.edge_feature_replacements = options.replaced_edge_features->replacements;
  }
  return apply_rules_of_0_4_1(std::move(options));
}

}  // namespace

void GraphInput::add_to_command(CLI::App& command) {
  command.add_option("INPUT_OR_DATASET", location_, "Any input of prepare, or a dataset that it wrote")
      ->type_name("")
      ->required();
  const auto earlier_option_count = std::ssize(command.get_options());
  add_prepare_flags(command, prepare_options_);
  prepare_flags_ = command.get_options();
  prepare_flags_.erase(prepare_flags_.begin(), prepare_flags_.begin() + earlier_option_count);
  for (CLI::Option* flag : prepare_flags_) {
    flag->group("Preparing an INPUT");
  }
}

bool GraphInput::is_prepared() const { return is_prepared_dataset(location_); }

bool GraphInput::replaces_pairs() const {
  return can_replace_pairs_ && is_prepared() && !prepare_options_.import_options.tables.pairs_file.empty();
}

bool GraphInput::lacks_pairs() const {
  return is_prepared() && !is_http_url(location_) && !replaces_pairs() &&
         open_dataset(location_)->get_info().pair_count == 0;
}

void GraphInput::check_files_are_kept(const std::filesystem::path& output_directory) const {
  check_input_is_kept(output_directory, location_);
  for (const CLI::Option* flag : prepare_flags_) {
    if (flag->get_type_name() == "FILE" && flag->count() > 0) {
      check_input_is_kept(output_directory, flag->as<std::string>());
    }
  }
}

std::string GraphInput::make_dataset(const std::filesystem::path& scratch_directory,
                                     PrepareOptions options) const {
  if (is_prepared() && !replaces_pairs()) {
    for (const CLI::Option* flag : prepare_flags_) {
      if (flag->count() > 0) {
        throw CommandExit(
            kExitUsage, fmt::format("{} has no effect, because {} is already a prepared dataset; `halograph "
                                    "prepare` derives one with other labels, splits or features",
                                    flag->get_name(), location_));
      }
    }
    if (!options.uses_edges_as_pairs) {
      return resolve_location(location_);
    }
  }
  options.is_temporary = true;
  options.overwrites = true;
  options.input_path = location_;
  options.output_directory = scratch_directory;
  run_prepare(options);
  return resolve_location(scratch_directory);
}

std::string GraphInput::make_dataset(const std::filesystem::path& scratch_directory,
                                     const PrepareOptions& options, std::string_view expected_checksum,
                                     bool has_current_rules) const {
  if (expected_checksum.empty()) {
    return make_dataset(scratch_directory, options);
  }
  const auto has_expected_checksum = [&](const PrepareOptions& earlier_options) {
    try {
      return open_dataset(make_dataset(scratch_directory, earlier_options))->get_info().checksum ==
             expected_checksum;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidArgument) {
        throw;
      }
      return false;
    }
  };
  const auto repeats_earlier_dataset = [&] {
    return has_expected_checksum(apply_rules_of_0_4_1(options)) ||
           has_expected_checksum(apply_rules_of_0_4_0(options));
  };
  std::string location;
  try {
    location = make_dataset(scratch_directory, options);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument || !repeats_earlier_dataset()) {
      throw;
    }
    print_notice("warning: the input is read as for the earlier job, but a new job would be refused: {}",
                 error.what());
    return resolve_location(scratch_directory);
  }
  const DatasetInfo info = open_dataset(location)->get_info();
  if (info.checksum == expected_checksum || has_current_rules || repeats_earlier_dataset()) {
    return location;
  }
  if (info.is_link_prediction) {
    print_notice(
        "The input does not give the earlier job's dataset. If it is unchanged, release 0.4.0 prepared its "
        "links in a way that can distort the metrics, and the job should be repeated.");
  }
  return make_dataset(scratch_directory, options);
}

}  // namespace halograph
