// The user's readings in the order of time, whatever their format. Neither source holds them in memory.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/series.h"
#include "dataset/import/node_id_list.h"
#include "dataset/input/layout_files.h"
#include "dataset/series/series_options.h"

namespace halograph {

struct SeriesColumns {
  // The input row of each sensor's node. They are distinct.
  std::vector<InputNodeId> sensor_nodes;
  uint32_t channel_count = 0;
  std::vector<std::string> channel_names;  // or empty
  TimeNotation time_notation = TimeNotation::kLocal;
};

// Every method throws kInvalidArgument, naming the row, for bad input.
class ReadingSource {
 public:
  virtual ~ReadingSource() = default;

  virtual const SeriesColumns& get_columns() const = 0;

  // Visits each time once, in ascending order, with a row that has it.
  virtual void visit_times(const std::function<void(Timestamp time, uint64_t row)>& visit_time) = 0;

  // Visits the same times with their readings as [sensor, channel]. Those are finite, or NaN if missing.
  virtual void visit_steps(const std::function<void(Timestamp time, std::span<const float>)>& visit_step) = 0;

  // The file and the row in it.
  virtual std::string describe_row(uint64_t row) const = 0;
};

// The references must outlive the source.
struct SourceContext {
  const SeriesOptions& options;
  const TableOptions& tables;
  NodeIdList node_ids;
  // Whether the user's own arrays define the order of the nodes.
  bool are_node_rows_known = false;
  // Those of the series that the readings continue, or null.
  const SeriesColumns* earlier_columns = nullptr;
  ImportContext& import_context;  // Its output directory takes temporary files.
};

// `directory` has kSeriesInputName.
std::unique_ptr<ReadingSource> open_series_arrays(const std::filesystem::path& directory,
                                                  const SourceContext& context);

// The table has a row for each time and sensor, or a row for each time and a column for each sensor.
std::unique_ptr<ReadingSource> open_series_table(const std::filesystem::path& path,
                                                 const SourceContext& context);

// Returns the node with the ID in `column`, or throws kInvalidArgument.
InputNodeId find_sensor_node(const NodeDictionary& dictionary, const Row& row, size_t column);

}  // namespace halograph
