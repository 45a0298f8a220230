#include "dataset/prepare/series_preparation.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "common/timestamp.h"
#include "dataset/import/fields.h"
#include "dataset/import/npz_file.h"
#include "dataset/import/unused_input.h"
#include "dataset/input/feature_input.h"
#include "dataset/input/text_lines.h"
#include "dataset/input_description.h"
#include "dataset/node_sides.h"
#include "dataset/npy.h"
#include "dataset/prepare/dataset_replacement.h"
#include "dataset/prepare/derived_input.h"
#include "dataset/prepare/import_context.h"
#include "dataset/prepare/parent_dataset.h"
#include "dataset/prepare/series_writer.h"
#include "dataset/series/reading_source.h"
#include "dataset/series/series_statistics.h"
#include "dataset/series/time_grid.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

// One more than the largest element of the array, or 0 if there is none.
uint64_t count_indexed_nodes(const fs::path& path) {
  constexpr uint64_t kElementsPerRead = 1 << 16;
  if (!fs::exists(path)) {
    return 0;
  }
  const NpyReader array(path);
  const uint64_t element_count = array.get_row_count() * array.get_column_count();
  int64_t max_node = -1;
  std::vector<int64_t> nodes;
  for (uint64_t first = 0; first < element_count; first += nodes.size()) {
    nodes.resize(std::min(kElementsPerRead, element_count - first));
    array.read_elements(first, std::span(nodes));
    max_node = std::max(max_node, std::ranges::max(nodes));
  }
  return static_cast<uint64_t>(max_node) + 1;
}

// Of a graph without features.
uint64_t infer_node_count(const fs::path& directory) {
  if (uint64_t line_count = 0; fs::exists(directory / kNodeIdsFileName)) {
    scan_text_lines(directory / kNodeIdsFileName,
                    [&](uint64_t line_number, std::string_view /*line*/) { line_count = line_number; });
    return line_count;
  }
  uint64_t node_count = std::max(count_indexed_nodes(directory / "edge_index.npy"),
                                 count_indexed_nodes(directory / kSeriesNodeIndexInputName));
  if (fs::exists(directory / kSeriesInputName)) {
    const NpyReader series(directory / kSeriesInputName, NpyContent::kTensor);
    node_count =
        std::max(node_count, series.get_header().shape.size() > 1 ? series.get_header().shape[1] : 0);
  }
  return node_count;
}

std::unique_ptr<ReadingSource> open_source(const fs::path& path, const SourceContext& context) {
  const std::string extension = convert_to_lower_case(path.extension().native());
  if (!fs::exists(path)) {
    throw_error(ErrorCode::kNotFound, "the series {} does not exist", path.native());
  }
  if (fs::is_directory(path) && fs::exists(path / kSeriesInputName)) {
    return open_series_arrays(path, context);
  }
  if (path.filename() == kSeriesInputName) {
    return open_series_arrays(fs::absolute(path).parent_path(), context);
  }
  if (extension == ".npy" || extension == ".npz" || extension == ".parquet") {
    throw_error(ErrorCode::kInvalidArgument,
                "{}: expected a text table, or a directory with {} and {}; prepare_parquet of the halograph "
                "Python package reads Parquet files",
                path.native(), kSeriesInputName, kTimestampsInputName);
  }
  return open_series_table(path, context);
}

// Runs one of the three changes of a series on the files and the manifest of its graph.
class SeriesPreparation {
 public:
  SeriesPreparation(const PrepareOptions& options, const SeriesGraph& graph, DatasetManifest& manifest,
                    std::vector<std::string>& notes, Workspace& workspace)
      : options_(options),
        series_options_(options.series),
        graph_(graph),
        manifest_(manifest),
        info_(manifest.info),
        notes_(notes),
        workspace_(workspace),
        pool_(workspace.get_thread_count()),
        import_context_(make_import_context(options, workspace.get_scratch_directory(), pool_)) {}

  void replace_series() {
    omit_targets();
    const std::unique_ptr<ReadingSource> source = open_readings(series_options_.input_path, nullptr);
    const SeriesColumns& columns = source->get_columns();
    SeriesInfo series{.sensor_count = static_cast<uint32_t>(columns.sensor_nodes.size()),
                      .channel_count = columns.channel_count,
                      .time_notation = columns.time_notation,
                      .missing_reading = series_options_.missing_reading};
    extend_time_grid(*source, series, notes_);
    apply_time_split(series_options_.time_split, series);
    info_.series = series;
    info_.task = Task::kRegression;
    info_.output_count = columns.channel_count;
    info_.label_names = columns.channel_names;
    std::vector<InputNodeId> sensor_nodes = columns.sensor_nodes;
    std::ranges::for_each(sensor_nodes, [&](InputNodeId& node) { node += get_sensor_type().first_node; });
    manifest_.series_storage.chunk_step_count = choose_chunk_step_count(series);
    const SensorLayout layout(sensor_nodes, graph_.global_ids, graph_.shard_offsets);
    write_sensor_files(layout, sensor_nodes, graph_.directory, manifest_);
    write_steps(*source, layout, columns.sensor_nodes, /*chunk_keys=*/{});
    describe_periods(options_.scaling);
    check_new_readings(/*first_step=*/0);
  }

  // The test period gets the new steps, so that the other two and the standardization stay as they are.
  void append_readings(const Dataset& parent) {
    SeriesInfo& series = *info_.series;
    series.missing_reading = series_options_.missing_reading =
        series_options_.missing_reading ? series_options_.missing_reading : series.missing_reading;
    SeriesColumns columns{std::vector<InputNodeId>(series.sensor_count), series.channel_count,
                          info_.label_names, series.time_notation};
    const Bytes node_bytes = parent.read_auxiliary_file(kSensorNodesFileName);
    ByteReader nodes(node_bytes, kSensorNodesFileName);
    for (InputNodeId& node : columns.sensor_nodes) {
      if (node = nodes.read_value<InputNodeId>(); node >= info_.node_count) {
        throw_error(ErrorCode::kCorruption, "{} has node {} of {}", kSensorNodesFileName, node,
                    info_.node_count);
      }
    }
    const std::unique_ptr<ReadingSource> source = open_readings(series_options_.appended_path, &columns);
    require_same_columns(source->get_columns(), columns);
    const int64_t first_step = series.time_count;
    extend_time_grid(*source, series, notes_);
    write_steps(*source, SensorLayout(columns.sensor_nodes, graph_.global_ids, graph_.shard_offsets),
                columns.sensor_nodes, parent.read_auxiliary_file(kChunkKeysFileName));
    info_.test_count = series.sensor_count;
    check_new_readings(first_step);
  }

  void replace_periods() {
    apply_time_split(series_options_.time_split, *info_.series);
    ScalingOptions scaling = options_.scaling;
    if (!scaling.outlier_policy && has_limits(info_.standardization.targets)) {
      scaling.outlier_policy = OutlierPolicy::kClip;
    }
    describe_periods(scaling);
  }

 private:
  // The labels stay in nodes.bin as unused words, and so do the features of a graph that had none.
  void omit_targets() {
    const FeatureFile node_file = describe_node_file(manifest_);
    uint32_t unused_word_count = node_file.skipped_word_count - 1;
    if (info_.feature_name_hashes.are_generated()) {
      unused_word_count += node_file.feature_count;
      for (size_t index = 0; index < manifest_.feature_files.size(); ++index) {
        omit_file(format_feature_file_name(index));
        omit_file(format_feature_hashes_name(index));
      }
      manifest_.feature_files.clear();
      info_.feature_count = 0;
      info_.feature_name_hashes = {};
      info_.standardization.features.clear();
      info_.preparation.feature_replacements = {};
    }
    manifest_.series_storage = {.unused_node_word_count = unused_word_count};
    info_.pair_count = info_.pair_feature_count = 0;
    info_.is_link_prediction = info_.has_training_negatives = info_.has_sample_weights = false;
    info_.split_seed.reset();
  }

  void omit_file(const std::string& name) {
    fs::remove(graph_.directory / name);
    manifest_.auxiliary_files.erase(name);
  }

  // The nodes that may have a sensor. A source numbers them from 0.
  NodeType get_sensor_type() const {
    return info_.schema.is_typed() ? info_.schema.node_types[info_.schema.target_type]
                                   : NodeType{.node_count = static_cast<uint32_t>(info_.node_count)};
  }

  std::unique_ptr<ReadingSource> open_readings(const fs::path& path, const SeriesColumns* earlier_columns) {
    NodeIdList node_ids{graph_.directory, get_sensor_type().node_count};
    if (info_.has_node_ids) {
      node_ids.scan_ids = [this, type = get_sensor_type()](const NodeIdList::VisitId& visit_id) {
        scan_text_lines(graph_.directory / kNodeIdsFileName, [&](uint64_t line_number, std::string_view id) {
          if (type.has_node(line_number - 1)) {
            visit_id(line_number - type.first_node, id);
          }
        });
      };
    }
    std::unique_ptr<ReadingSource> source =
        open_source(path, {series_options_, options_.import_options.tables, node_ids, graph_.shares_node_rows,
                           earlier_columns, import_context_});
    std::ranges::move(import_context_.findings.notes, std::back_inserter(notes_));
    return source;
  }

  void require_same_columns(const SeriesColumns& added, const SeriesColumns& earlier) const {
    const std::string& path = series_options_.appended_path.native();
    if (added.channel_count != earlier.channel_count ||
        (!added.channel_names.empty() && !earlier.channel_names.empty() &&
         !std::ranges::equal(added.channel_names, earlier.channel_names, {}, normalize_name,
                             normalize_name))) {
      throw_error(ErrorCode::kInvalidArgument, "{} has {} channels {}, but the dataset has {} channels {}",
                  path, added.channel_count, added.channel_names, earlier.channel_count,
                  earlier.channel_names);
    }
    if ((added.time_notation == TimeNotation::kLocal) != (earlier.time_notation == TimeNotation::kLocal)) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "the times of {} {} a UTC offset, unlike those of the dataset, such as {}; write them alike", path,
          added.time_notation == TimeNotation::kLocal ? "lack" : "are Unix seconds or have",
          format_time_index(0, *info_.series));
    }
  }

  std::string format_node_id(InputNodeId node) const {
    std::string id = std::to_string(node);
    if (info_.has_node_ids) {
      scan_text_lines(graph_.directory / kNodeIdsFileName, [&](uint64_t line_number, std::string_view line) {
        id = line_number == node + 1 ? line : id;
      });
    }
    return id;
  }

  // The index in `sensor_nodes` of each sensor of `source`, or nothing if the two are equal.
  std::vector<uint32_t> match_sensors(const ReadingSource& source,
                                      std::span<const InputNodeId> sensor_nodes) const {
    std::vector<uint32_t> sensors;
    if (std::ranges::equal(source.get_columns().sensor_nodes, sensor_nodes)) {
      return sensors;
    }
    std::vector<uint32_t> order(sensor_nodes.size());
    std::iota(order.begin(), order.end(), 0);
    const auto get_node = [&](uint32_t sensor) { return sensor_nodes[sensor]; };
    std::ranges::sort(order, {}, get_node);
    for (const InputNodeId node : source.get_columns().sensor_nodes) {
      const auto sensor = std::ranges::lower_bound(order, node, {}, get_node);
      if (sensor == order.end() || get_node(*sensor) != node) {
        throw_error(
            ErrorCode::kInvalidArgument,
            "{} has readings of node {}, which has no sensor in the dataset; leave them out, or pass all "
            "readings with --series",
            series_options_.appended_path.native(), quote_text(format_node_id(node)));
      }
      sensors.push_back(*sensor);
    }
    return sensors;
  }

  void write_steps(ReadingSource& source, const SensorLayout& layout,
                   std::span<const InputNodeId> sensor_nodes, Bytes chunk_keys) {
    const SeriesInfo& series = *info_.series;
    const std::vector<uint32_t> sensors = match_sensors(source, sensor_nodes);
    // It throws if the memory limit is too low.
    workspace_.get_concurrency(estimate_writer_bytes(series, manifest_.series_storage.chunk_step_count));
    workspace_.get_progress().begin_phase("writing the series", 0.995, series.time_count);
    SeriesWriter writer(layout, std::move(chunk_keys), graph_.directory, manifest_, pool_);
    reading_extents_.assign(series.channel_count, {HUGE_VAL, -HUGE_VAL});
    source.visit_steps([&](Timestamp time, std::span<const float> readings) {
      extend_reading_extents(readings);
      const std::span step = writer.add_step((time - series.start_time) / series.interval_microseconds);
      for (size_t index = 0; index < sensors.size(); ++index) {
        std::ranges::copy(readings.subspan(index * series.channel_count, series.channel_count),
                          &step[size_t{sensors[index]} * series.channel_count]);
      }
      if (sensors.empty()) {
        std::ranges::copy(readings, step.begin());
      }
      workspace_.get_progress().add_work(1);
    });
    writer.finish_files();
  }

  void extend_reading_extents(std::span<const float> readings) {
    for (size_t channel = 0; channel < reading_extents_.size(); ++channel) {
      auto [minimum, maximum] = reading_extents_[channel];
      // Both functions return their first argument if the second is NaN.
      for (size_t index = channel; index < readings.size(); index += reading_extents_.size()) {
        minimum = std::min<double>(minimum, readings[index]);
        maximum = std::max<double>(maximum, readings[index]);
      }
      reading_extents_[channel] = {minimum, maximum};
    }
  }

  std::unique_ptr<Dataset> open_written_dataset() const {
    write_file_atomically(graph_.directory / kManifestFileName, format_dataset_manifest(manifest_));
    return open_dataset(graph_.directory);
  }

  void check_new_readings(int64_t first_step) const {
    if (options_.model_channel_scalings || options_.scaling.outlier_policy != OutlierPolicy::kKeep) {
      check_no_reading_is_isolated(*open_written_dataset(), manifest_.series_storage.chunk_step_count,
                                   first_step, reading_extents_,
                                   options_.model_channel_scalings.value_or(info_.standardization.targets));
    }
  }

  void describe_periods(const ScalingOptions& scaling) {
    const SeriesInfo& series = *info_.series;
    const auto count_sensors = [&](Split split) {
      return series.get_period(split).get_step_count() > 0 ? series.sensor_count : 0;
    };
    info_.train_count = count_sensors(Split::kTrain);
    info_.validation_count = count_sensors(Split::kValidation);
    info_.test_count = count_sensors(Split::kTest);
    info_.standardization.targets.clear();
    info_.standardization.targets =
        compute_channel_scalings(*open_written_dataset(), manifest_.series_storage.chunk_step_count, scaling,
                                 notes_, workspace_.get_progress());
  }

  const PrepareOptions& options_;
  SeriesOptions series_options_;
  const SeriesGraph& graph_;
  DatasetManifest& manifest_;
  DatasetInfo& info_;
  std::vector<std::string>& notes_;
  Workspace& workspace_;
  ThreadPool pool_;
  ImportContext import_context_;
  std::vector<ValueRange> reading_extents_;  // by channel, of the steps that write_steps has written
};

void validate_series_derivation(const PrepareOptions& options, const DatasetInfo& parent) {
  const SeriesOptions& series = options.series;
  const std::string& input = options.input_path.native();
  const TableOptions& tables = options.import_options.tables;
  if (changes_targets(options) || !tables.pairs_file.empty() || options.uses_edges_as_pairs ||
      !tables.features_file.empty() || !options.added_features_file.empty()) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "{} is a dataset, so a series excludes new labels, splits, pairs and features; change the features "
        "of a dataset without a series, and then pass --series",
        input);
  }
  if (!series.input_path.empty() && !series.appended_path.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "--series replaces the series, so --append-series is not allowed");
  }
  if (series.input_path.empty() && !parent.series) {
    throw_error(ErrorCode::kInvalidArgument, "the dataset {} has no series; pass --series", input);
  }
  if (series.input_path.empty() && series.appended_path.empty() &&
      series != SeriesOptions{.time_split = series.time_split}) {
    throw_error(ErrorCode::kInvalidArgument,
                "--missing-reading and the flags of a series' columns need --series or --append-series");
  }
  validate_time_split(series.time_split);
}

// The files of `parent` that the new dataset has too. They are true if they hold readings.
std::map<std::string, bool> list_shared_files(const DatasetManifest& parent, const SeriesOptions& options) {
  std::map<std::string, bool> files = {{kEdgesFileName, false}, {kNodesFileName, false}};
  for (const auto& [name, file] : parent.auxiliary_files) {
    files[name] = false;
  }
  for (size_t index = 0; index < parent.feature_files.size(); ++index) {
    files[format_feature_file_name(index)] = false;
  }
  if (!options.appended_path.empty()) {
    files.erase(kChunkKeysFileName);
  }
  if (options.input_path.empty()) {
    files[kSensorFile.rows] = false;
    for (size_t index = 0; index < parent.series_storage.file_step_counts.size(); ++index) {
      files[format_series_file_name(index)] = true;
    }
    return files;
  }
  for (const RowFileNames& file : list_row_files(parent.info)) {
    files.erase(file.blocks);
  }
  for (const char* name :
       {kPairNodesFileName, kNodeSidesFileName, kSensorNodesFileName, kChunkKeysFileName}) {
    files.erase(name);
  }
  return files;
}

}  // namespace

fs::path complete_series_layout(const fs::path& directory, const SeriesOptions& options,
                                ImportContext& context) {
  if (fs::exists(directory / kNodeFeatures.file_name) ||
      (options.input_path.empty() && !fs::exists(directory / kSeriesInputName))) {
    return directory;
  }
  if (directory != context.output_directory) {
    link_layout_files(directory, context.output_directory);
  }
  const uint64_t node_count = infer_node_count(directory);
  if (node_count == 0 || node_count > kMaxNodeCount) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} nodes, expected 1 to {}", directory.native(),
                node_count, kMaxNodeCount);
  }
  context.check_node_count(node_count);
  write_degree_features(std::vector<uint32_t>(node_count), context.output_directory);
  context.findings.has_generated_features = true;
  return context.output_directory;
}

void select_series_input(const fs::path& directory, PrepareOptions& options) {
  SeriesOptions& series = options.series;
  if (!series.appended_path.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is not a dataset, so --append-series does not apply; pass --series",
                options.input_path.native());
  }
  if (series.input_path.empty() && fs::exists(directory / kSeriesInputName)) {
    series.input_path = directory;
  }
  if (series.input_path.empty() && series != SeriesOptions()) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "{} has no {}, so --time-split, --missing-reading and the flags of a series' columns need --series",
        options.input_path.native(), kSeriesInputName);
  }
  if (series.input_path.empty()) {
    return;
  }
  if (has_pair_files(directory) || options.import_options.is_link_prediction ||
      options.task.value_or(Task::kRegression) != Task::kRegression) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the targets of a dataset with a series are its readings, so node pairs and a --task other than "
        "regression do not apply");
  }
  validate_time_split(series.time_split);
}

void add_series(const PrepareOptions& options, const SeriesGraph& graph, DatasetManifest& manifest,
                std::vector<std::string>& notes, Workspace& workspace) {
  SeriesPreparation(options, graph, manifest, notes, workspace).replace_series();
}

PrepareResult derive_series_dataset(const PrepareOptions& options, StagingDirectory& staging) {
  // A node's global ID, split and sensor.
  constexpr uint64_t kBytesPerNode = 9;
  const ParentDataset parent(options.input_path);
  const SeriesOptions& series = options.series;
  validate_series_derivation(options, parent.get_info());
  Workspace workspace(staging.get_scratch_path(), get_thread_count(options), options.memory_limit_bytes,
                      kProgramBytes + kBytesPerNode * parent.get_info().node_count, options.report_progress);
  workspace.get_progress().begin_phase("reading the node order", 0.3, parent.get_info().node_count);
  const ParentNodes nodes = parent.read_nodes(workspace);

  const fs::path directory = staging.get_path();
  DatasetManifest manifest = parent.get_manifest();
  std::vector<std::string> notes;
  const std::map<std::string, bool> shared_files = list_shared_files(manifest, series);
  std::erase_if(manifest.auxiliary_files,
                [&](const auto& entry) { return !shared_files.contains(entry.first); });
  for (const auto& [name, has_readings] : shared_files) {
    if (!(has_readings || options.is_temporary) || !parent.try_link_file(name, directory / name)) {
      parent.copy_file(name, directory / name, workspace.get_progress());
    }
  }
  const SeriesGraph graph{directory, parent.get_info().shard_offsets, nodes.global_ids};
  SeriesPreparation preparation(options, graph, manifest, notes, workspace);
  if (!series.input_path.empty()) {
    preparation.replace_series();
  }
  if (!series.appended_path.empty()) {
    preparation.append_readings(parent.get_dataset());
  }
  if (series.input_path.empty() && !series.time_split.empty()) {
    preparation.replace_periods();
  }
  check_categories_fit_job_record(manifest.info);
  workspace.get_progress().begin_phase("syncing to disk", 1, 1);
  write_file_atomically(directory / kManifestFileName, format_dataset_manifest(manifest));
  PrepareResult result{open_dataset(directory)->get_info(), std::move(notes)};
  check_dataset_may_be_replaced(options, result.info);
  staging.publish_files();
  return result;
}

}  // namespace halograph
