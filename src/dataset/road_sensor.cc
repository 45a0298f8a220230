#include "dataset/road_sensor.h"

#include <numeric>

#include "common/arithmetic.h"
#include "common/parallel.h"
#include "dataset/format.h"
#include "dataset/npy.h"
#include "dataset/road_sensor_graph.h"
#include "dataset/road_sensor_readings.h"
#include "dataset/staging_directory.h"

namespace halograph {
namespace {

using road_sensor::EdgeList;
using road_sensor::kEdgesPerDistrict;
using road_sensor::RoadSensorGraph;

constexpr uint32_t kDistrictsPerTask = 512;
constexpr uint32_t kValuesPerTask = 1 << 20;

// Calls body(begin, end) in parallel for consecutive ranges of at most `range_size` that cover [0, count).
template <typename Body>
void run_ranges(uint64_t count, uint64_t range_size, ProgressMeter& progress, const Body& body) {
  ThreadPool(get_core_count()).run_tasks(divide_rounding_up(count, range_size), [&](size_t task_index, int) {
    const uint64_t begin = task_index * range_size;
    const uint64_t end = std::min(begin + range_size, count);
    body(begin, end);
    progress.add_work(end - begin);
  });
}

uint64_t write_edges(const RoadSensorGraph& graph, const std::filesystem::path& directory,
                     ProgressMeter& progress) {
  const uint64_t edge_count = uint64_t{graph.get_district_count()} * kEdgesPerDistrict;
  const NpyWriter<int32_t> writer(directory / "edge_index.npy");
  progress.begin_phase("writing edges", 0.4, graph.get_district_count());
  run_ranges(graph.get_district_count(), kDistrictsPerTask, progress, [&](uint64_t begin, uint64_t end) {
    EdgeList edges{[&](uint32_t position) { return graph.get_input_node_id(position); }};
    for (uint64_t district = begin; district < end; ++district) {
      graph.add_district_edges(district, edges);
      graph.add_hub_edges(district, edges);
    }
    writer.write_values_at(begin * kEdgesPerDistrict, edges.sources);
    writer.write_values_at(edge_count + begin * kEdgesPerDistrict, edges.destinations);
  });
  writer.finish_file({2, edge_count});
  return edge_count;
}

void write_nodes(const RoadSensorGraph& graph, const RoadSensorOptions& options,
                 const std::filesystem::path& directory, ProgressMeter& progress) {
  const uint64_t feature_count = options.feature_count;
  const NpyWriter<float> feature_writer(directory / "features.npy");
  const NpyWriter<int64_t> label_writer(directory / "labels.npy");
  progress.begin_phase("writing features", 0.8, options.node_count);
  run_ranges(options.node_count, kValuesPerTask / feature_count, progress, [&](uint64_t begin, uint64_t end) {
    std::vector<float> features((end - begin) * feature_count);
    std::vector<int64_t> labels(end - begin);
    for (uint64_t row = 0; row < labels.size(); ++row) {
      labels[row] = graph.generate_node(begin + row, {&features[row * feature_count], feature_count});
    }
    feature_writer.write_values_at(begin * feature_count, features);
    label_writer.write_values_at(begin, labels);
  });
  feature_writer.finish_file({options.node_count, feature_count});
  label_writer.finish_file({options.node_count});
}

void write_splits(uint32_t node_count, const std::filesystem::path& directory, ProgressMeter& progress) {
  const uint64_t split_size = road_sensor::get_split_size(node_count);
  progress.begin_phase("writing splits", 0.82, 3 * split_size);
  uint64_t first_node = 0;
  for (const char* file_name : {"train_index.npy", "valid_index.npy", "test_index.npy"}) {
    const uint64_t count = std::min(split_size, node_count - first_node);
    const NpyWriter<int64_t> writer(directory / file_name);
    run_ranges(count, kValuesPerTask, progress, [&](uint64_t begin, uint64_t end) {
      std::vector<int64_t> node_ids(end - begin);
      std::iota(node_ids.begin(), node_ids.end(), first_node + begin);
      writer.write_values_at(begin, node_ids);
    });
    writer.finish_file({count});
    first_node += count;
  }
}

}  // namespace

uint64_t generate_road_sensor_graph(const RoadSensorOptions& options) {
  if (options.node_count < 1 || options.node_count > kMaxNodeCount || options.feature_count < 2 ||
      options.feature_count > kMaxFeatureCount) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "generate road-sensor: got nodes={} and features={}, expected 1 to {} nodes and 2 to {} features",
        options.node_count, options.feature_count, kMaxNodeCount, kMaxFeatureCount);
  }
  StagingDirectory staging(
      options.output_directory,
      {"generator.json", "edge_index.npy", "features.npy", "labels.npy", "train_index.npy", "valid_index.npy",
       "test_index.npy", "series.npy", "series_node_index.npy", "timestamps.npy"});
  const RoadSensorGraph graph(options);
  ProgressMeter progress(options.report_progress);
  const uint64_t edge_count = write_edges(graph, staging.get_path(), progress);
  write_nodes(graph, options, staging.get_path(), progress);
  std::string series_keys;
  if (options.time_step_count == 0) {
    write_splits(options.node_count, staging.get_path(), progress);
  } else {
    std::filesystem::remove(staging.get_path() / "labels.npy");
    write_readings(graph, options, staging.get_path(), progress);
    series_keys = fmt::format(R"(, "time_steps": {}, "reading_share": {})", options.time_step_count,
                              options.reading_share);
  }
  write_file_atomically(staging.get_path() / "generator.json",
                        fmt::format(R"({{"graph": "road-sensor", "nodes": {}, "features": {}, "seed": {}{}}})"
                                    "\n",
                                    options.node_count, options.feature_count, options.seed, series_keys));
  progress.begin_phase("syncing to disk", 1, 1);
  staging.publish_files();
  return edge_count;
}

}  // namespace halograph
