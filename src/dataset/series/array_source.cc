// Readings in the NumPy layout.
#include <algorithm>
#include <chrono>
#include <cmath>
#include <map>
#include <numeric>

#include "common/timestamp.h"
#include "dataset/import/columns.h"
#include "dataset/input/text_lines.h"
#include "dataset/npy.h"
#include "dataset/series/reading_source.h"
#include "dataset/series_format.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kTimesPerRead = 1 << 12;
constexpr uint64_t kReadingsPerRead = 1 << 16;

// Converts a value of datetime64 with a unit of fixed length.
std::optional<Timestamp> convert_datetime(int64_t value, std::string_view unit) {
  static const std::map<std::string_view, int64_t> kMicroseconds = {{"W", 7 * kMicrosecondsPerDay},
                                                                    {"D", kMicrosecondsPerDay},
                                                                    {"h", 3600 * kMicrosecondsPerSecond},
                                                                    {"m", 60 * kMicrosecondsPerSecond},
                                                                    {"s", kMicrosecondsPerSecond},
                                                                    {"ms", 1000},
                                                                    {"us", 1}};
  Timestamp time = std::chrono::floor<std::chrono::microseconds>(std::chrono::nanoseconds(value)).count();
  const bool overflows = unit != "ns" && __builtin_mul_overflow(value, kMicroseconds.at(unit), &time);
  // The lowest value is NaT.
  return value == INT64_MIN || overflows || time < kMinTimestamp || time > kMaxTimestamp
             ? std::nullopt
             : std::optional(time);
}

class ArraySource final : public ReadingSource {
 public:
  ArraySource(const fs::path& directory, const SourceContext& context)
      : readings_(directory / kSeriesInputName, NpyContent::kTensor),
        times_(directory / kTimestampsInputName, NpyContent::kTimestamps),
        missing_reading_(context.options.missing_reading) {
    // As float16, the marker -9999 is stored as -10000.
    if (const NpyType type = readings_.get_header().type;
        missing_reading_ && type.kind == NpyKind::kFloat && type.byte_count == 2) {
      missing_reading_ = static_cast<float>(static_cast<_Float16>(*missing_reading_));
    }
    const std::vector<uint64_t>& shape = readings_.get_header().shape;
    if (shape.size() < 2 || shape.size() > 3 || readings_.get_column_count() == 0 || shape[0] == 0 ||
        shape[0] > kMaxTimeCount || (shape.size() == 3 && shape[2] > kMaxChannelCount)) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{} has shape {}, expected [time, sensor] or [time, sensor, channel] with 1 to {} times and 1 to "
          "{} channels",
          readings_.get_path().native(), format_npy_shape(shape), kMaxTimeCount, kMaxChannelCount);
    }
    require_count(times_.get_path(), times_.get_row_count() * times_.get_column_count(), 0, "time");
    columns_.channel_count = shape.size() == 3 ? shape[2] : 1;
    columns_.time_notation =
        times_.get_header().time_unit.empty() ? TimeNotation::kUnixSeconds : TimeNotation::kLocal;
    read_sensor_nodes(directory, context);
    if (const fs::path path = directory / kChannelNamesInputName; fs::exists(path)) {
      scan_text_lines(
          path, [&](uint64_t /*line*/, std::string_view name) { columns_.channel_names.emplace_back(name); });
      if (columns_.channel_names.size() != columns_.channel_count) {
        throw_error(ErrorCode::kInvalidArgument, "{} has {} lines, expected one for each of the {} channels",
                    path.native(), columns_.channel_names.size(), columns_.channel_count);
      }
    }
    sort_times();
  }

  const SeriesColumns& get_columns() const override { return columns_; }

  void visit_times(const std::function<void(Timestamp, uint64_t)>& visit_time) override {
    for (const auto& [time, row] : sorted_times_) {
      visit_time(time, row);
    }
    if (sorted_times_.empty()) {
      scan_times(visit_time);
    }
  }

  void visit_steps(const std::function<void(Timestamp, std::span<const float>)>& visit_step) override {
    // An array in Fortran order needs one read per column, so its batches are longer.
    constexpr uint64_t kFortranReadingsPerRead = 1 << 24;
    constexpr uint64_t kFortranRowsPerRead = 256;
    const uint64_t width = readings_.get_column_count();
    const uint64_t batch_size =
        !sorted_times_.empty() ? 1
        : readings_.get_header().is_fortran_order
            ? std::clamp<uint64_t>(kFortranReadingsPerRead / width, 1, kFortranRowsPerRead)
            : std::max<uint64_t>(kReadingsPerRead / width, 1);
    LargeVector<float> batch;
    visit_times([&](Timestamp time, uint64_t row) {
      if (row % batch_size == 0) {
        batch.resize(std::min(batch_size, readings_.get_row_count() - row) * width);
        readings_.read_rows(row, std::span(batch));
      }
      const std::span step = std::span(batch).subspan(row % batch_size * width, width);
      mark_missing_readings(row, step);
      visit_step(time, step);
    });
  }

  std::string describe_row(uint64_t row) const override {
    return fmt::format("{}: row {}", times_.get_path().native(), row);
  }

 private:
  void require_count(const fs::path& path, uint64_t count, size_t dimension, std::string_view noun) const {
    const std::vector<uint64_t>& shape = readings_.get_header().shape;
    if (count != shape[dimension]) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{} has {} entries, but {} has shape {}; expected one for each {} in [time, sensor, channel]",
          path.native(), count, kSeriesInputName, format_npy_shape(shape), noun);
    }
  }

  void read_node_index(const fs::path& path, uint64_t node_count) {
    const NpyReader index(path);
    if (index.get_header().type.kind == NpyKind::kBool) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} is a mask, expected the rows of nodes; use numpy.flatnonzero", path.native());
    }
    for (const int64_t node : index.read_all_rows<int64_t>()) {
      if (node < 0 || std::cmp_greater_equal(node, node_count)) {
        throw_error(ErrorCode::kInvalidArgument, "{}: row {} is {}, expected a node from 0 to {}",
                    path.native(), columns_.sensor_nodes.size(), node, node_count - 1);
      }
      columns_.sensor_nodes.push_back(node);
    }
  }

  void read_node_ids(const fs::path& path, const SourceContext& context) {
    const NodeDictionary dictionary = read_node_dictionary(context.node_ids, context.import_context);
    const Table table(path, {.role = "series", .has_header = false, .has_comments = false, .is_list = true});
    using Nodes = std::vector<InputNodeId>;
    table.read_rows<Nodes>(
        context.import_context,
        [&](const Row& row, Nodes& nodes) { nodes.push_back(find_sensor_node(dictionary, row, 0)); },
        [&](const Nodes& nodes) { std::ranges::copy(nodes, std::back_inserter(columns_.sensor_nodes)); });
  }

  void read_sensor_nodes(const fs::path& directory, const SourceContext& context) {
    const uint64_t sensor_count = readings_.get_header().shape[1];
    const bool has_ids = fs::exists(directory / kSeriesNodeIdsInputName);
    const bool has_index = fs::exists(directory / kSeriesNodeIndexInputName);
    const fs::path path = directory / (has_ids ? kSeriesNodeIdsInputName : kSeriesNodeIndexInputName);
    if (has_ids && has_index) {
      throw_error(ErrorCode::kInvalidArgument, "{} has both {} and {}; keep one", directory.native(),
                  kSeriesNodeIdsInputName, kSeriesNodeIndexInputName);
    }
    if (has_ids) {
      read_node_ids(path, context);
    } else if (context.node_ids.scan_ids && !context.are_node_rows_known) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "the graph's nodes have IDs of their own, so {} needs {} beside it, with the node ID of each of "
          "its {} sensors on one line",
          readings_.get_path().native(), kSeriesNodeIdsInputName, sensor_count);
    } else if (!has_index && context.earlier_columns != nullptr &&
               context.earlier_columns->sensor_nodes.size() == sensor_count) {
      columns_.sensor_nodes = context.earlier_columns->sensor_nodes;
    } else if (has_index) {
      read_node_index(path, context.node_ids.node_count);
    } else if (sensor_count == context.node_ids.node_count) {
      columns_.sensor_nodes.resize(sensor_count);
      std::iota(columns_.sensor_nodes.begin(), columns_.sensor_nodes.end(), 0);
    } else {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{} has shape {}, but the graph has {} nodes; expected [time, node], or {} with the node of each "
          "sensor",
          readings_.get_path().native(), format_npy_shape(readings_.get_header().shape),
          context.node_ids.node_count, kSeriesNodeIndexInputName);
    }
    require_count(path, columns_.sensor_nodes.size(), 1, "sensor");
    std::vector<bool> has_sensor(context.node_ids.node_count);
    for (size_t sensor = 0; sensor < sensor_count; ++sensor) {
      const InputNodeId node = columns_.sensor_nodes[sensor];
      if (has_sensor[node]) {
        throw_error(
            ErrorCode::kInvalidArgument,
            "{}: the entries {} and {}, counted from 0, are the same node; a node has one sensor, which "
            "may have several channels",
            path.native(), std::ranges::find(columns_.sensor_nodes, node) - columns_.sensor_nodes.begin(),
            sensor);
      }
      has_sensor[node] = true;
    }
  }

  // Visits the times in the order of the file.
  void scan_times(const std::function<void(Timestamp, uint64_t)>& visit_time) const {
    const std::string& unit = times_.get_header().time_unit;
    const uint64_t time_count = readings_.get_row_count();
    std::vector<int64_t> integers;
    std::vector<double> numbers;
    for (uint64_t first_row = 0; first_row < time_count; first_row += kTimesPerRead) {
      numbers.resize(std::min(kTimesPerRead, time_count - first_row));
      integers.resize(unit.empty() ? 0 : numbers.size());
      times_.read_elements(first_row, std::span(numbers));
      times_.read_elements(first_row, std::span(integers));
      for (size_t index = 0; index < numbers.size(); ++index) {
        const std::optional<Timestamp> time =
            unit.empty() ? convert_unix_seconds(numbers[index]) : convert_datetime(integers[index], unit);
        if (!time) {
          throw_error(ErrorCode::kInvalidArgument,
                      "{} is {}, expected a datetime64 other than NaT, or Unix seconds below 1e10",
                      describe_row(first_row + index), numbers[index]);
        }
        visit_time(*time, first_row + index);
      }
    }
  }

  void sort_times() {
    bool is_ascending = true;
    Timestamp previous_time = kMinTimestamp - 1;
    scan_times(
        [&](Timestamp time, uint64_t /*row*/) { is_ascending &= time > std::exchange(previous_time, time); });
    if (is_ascending) {
      return;
    }
    scan_times([&](Timestamp time, uint64_t row) { sorted_times_.emplace_back(time, row); });
    std::ranges::sort(sorted_times_);
    const auto first =
        std::ranges::adjacent_find(sorted_times_, {}, [](const auto& entry) { return entry.first; });
    if (first != sorted_times_.end()) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} repeats the time {} of row {}; remove one of them or, if a clock was set back, use UTC",
                  describe_row(std::next(first)->second),
                  format_timestamp(first->first, columns_.time_notation), first->second);
    }
  }

  void mark_missing_readings(uint64_t row, std::span<float> step) const {
    const float missing_reading = missing_reading_.value_or(NAN);
    uint32_t infinite_count = 0;
    for (float& reading : step) {
      reading = reading == missing_reading || std::isnan(reading) ? NAN : reading;
      infinite_count += std::abs(reading) == INFINITY ? 1 : 0;
    }
    if (infinite_count > 0) {
      const size_t index =
          std::ranges::find_if(step, [](float value) { return std::isinf(value); }) - step.begin();
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}: row {}, sensor {} has a reading that is infinite as float32; use NaN for a missing one",
          readings_.get_path().native(), row, index / columns_.channel_count);
    }
  }

  NpyReader readings_;
  NpyReader times_;
  std::optional<float> missing_reading_;
  SeriesColumns columns_;
  // With their rows. Empty if the file is in this order.
  std::vector<std::pair<Timestamp, uint64_t>> sorted_times_;
};

}  // namespace

std::unique_ptr<ReadingSource> open_series_arrays(const fs::path& directory, const SourceContext& context) {
  const SeriesOptions& options = context.options;
  if (!options.time_column.empty() || !options.id_column.empty() || !options.reading_columns.empty()) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the readings are in {}, so --time-column, --series-id-column and --reading-columns do not apply",
        (directory / kSeriesInputName).native());
  }
  if (!fs::exists(directory / kTimestampsInputName)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} needs {} beside it, with a datetime64 or the Unix seconds of each row",
                (directory / kSeriesInputName).native(), kTimestampsInputName);
  }
  return std::make_unique<ArraySource>(directory, context);
}

}  // namespace halograph
