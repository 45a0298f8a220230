// Synthetic speeds for the sensors of the road-sensor graph, one every five minutes.
//
// A speed is its district's free speed, less the rush hours of working days and two congestions: the
// district's own, and that which the other end of the sensor's corridor had half an hour earlier. So a
// forecast gains from the time features and from the edges that a balanced partition cuts. A few readings are
// missing.
#pragma once

#include <filesystem>

#include "dataset/road_sensor_graph.h"

namespace halograph::road_sensor {

// Writes series.npy, series_node_index.npy and timestamps.npy. Its memory grows with the sensors alone.
void write_readings(const RoadSensorGraph& graph, const RoadSensorOptions& options,
                    const std::filesystem::path& directory, ProgressMeter& progress);

}  // namespace halograph::road_sensor
