// The synthetic road-and-sensor graph.
//
// Districts of 64 nodes lie on a torus and are joined to their four neighbors by roads. 20 nodes of each
// district are sensors, which corridors join to the sensors of four random districts, and one node reports to
// one of a few hubs. Features are a noisy signal of the district's class. A sensor's label is the class at
// the other end of its corridor, so it can be predicted only over edges that a balanced partition cuts.
#pragma once

#include <cstdint>
#include <filesystem>

#include "dataset/progress.h"

namespace halograph {

struct RoadSensorOptions {
  uint32_t node_count = 0;
  uint32_t feature_count = 32;
  uint64_t seed = 0;
  // If not 0, readings of this many steps replace the labels and the splits; see road_sensor_readings.h.
  uint64_t time_step_count = 0;
  double reading_share = 1;  // of the districts, whose sensors have readings
  // Must be absent, empty, or an earlier result of the generator.
  std::filesystem::path output_directory;
  ProgressCallback report_progress;
};

// Writes the NumPy layout on all cores in constant memory, and returns the number of directed edges.
// The files are a function of the other options.
uint64_t generate_road_sensor_graph(const RoadSensorOptions& options);

}  // namespace halograph
