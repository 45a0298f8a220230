// Readings in a text table or a column file, whose rows may have any order.
#include <algorithm>
#include <cmath>
#include <set>

#include "common/timestamp.h"
#include "dataset/import/columns.h"
#include "dataset/series/reading_source.h"
#include "dataset/series/reading_spool.h"
#include "dataset/series_format.h"

namespace halograph {
namespace {

ColumnRole make_time_role(const SeriesOptions& options) {
  return {"--time-column", options.time_column, "(date|unix|epoch)?time(stamp)?s?(utc)?|date|ts|ds|t"};
}

ColumnRole make_id_role(const SeriesOptions& options) {
  return {"--series-id-column", options.id_column,
          "id|(node|sensor|station|detector|site|series|unique)(id)?"};
}

TableFormat make_series_format(const SourceContext& context) {
  TableFormat format = make_table_format("series", context.tables);
  // pandas writes an index of times without a name.
  format.is_known_header = [role = make_time_role(context.options)](std::span<const std::string> fields) {
    return role.is_named_in(fields) || (fields.size() > 1 && fields[0].empty() && !fields[1].empty());
  };
  return format;
}

size_t find_time_column(const Table& table, const SeriesOptions& options) {
  if (const std::optional<size_t> column = find_column(table, make_time_role(options))) {
    return *column;
  }
  std::vector<size_t> date_columns;
  for (size_t column = 0; column < table.get_column_count(); ++column) {
    const std::optional<ParsedTime> time = parse_time(table.get_layout().sample_rows[0][column]);
    date_columns.insert(date_columns.end(), time && time->notation != TimeNotation::kUnixSeconds ? 1 : 0,
                        column);
  }
  if (date_columns.empty()) {
    throw_missing_column(table, "times", "--time-column");
  }
  check_one_column(table, date_columns, "--time-column");
  return date_columns[0];
}

ParsedTime parse_row_time(const Row& row, size_t column) {
  const std::optional<ParsedTime> time = parse_time(row.fields[column]);
  if (!time) {
    row.throw_field_error(
        column,
        "is not a time; expected the year first, as in 2024-03-01 08:05:00, or Unix seconds "
        "below 1e10");
  }
  return *time;
}

struct ReadingBatch {
  std::vector<ReadingKey> keys;  // by row; without a node if each sensor has a column
  std::vector<float> readings;
};

class TableSource final : public ReadingSource {
 public:
  TableSource(const std::filesystem::path& path, const SourceContext& context)
      : table_(path, make_series_format(context)), missing_reading_(context.options.missing_reading) {
    if (table_.get_layout().sample_rows.empty()) {
      table_.refuse_table(" has no readings");
    }
    if (!table_.has_header()) {
      table_.refuse_table(
          " has no header that names a column of times; expected one such as time,node_id,speed or, with a "
          "column for each sensor, time and then the node IDs; --time-column selects another name");
    }
    time_column_ = find_time_column(table_, context.options);
    if (context.options.id_column != kNoColumn) {
      id_column_ = find_column(table_, make_id_role(context.options));
    }
    const std::optional<ParsedTime> first_time = parse_time(table_.get_layout().sample_rows[0][time_column_]);
    columns_.time_notation = first_time.value_or(ParsedTime()).notation;
    select_reading_columns(context);
    read_table(context);
  }

  const SeriesColumns& get_columns() const override { return columns_; }

  void visit_times(const std::function<void(Timestamp, uint64_t)>& visit_time) override {
    std::optional<Timestamp> previous_time;
    spool_->visit_readings([&](const ReadingKey& key, std::span<const float> /*channels*/) {
      if (std::exchange(previous_time, key.time) != key.time) {
        visit_time(key.time, key.line_number);
      }
    });
  }

  void visit_steps(const std::function<void(Timestamp, std::span<const float>)>& visit_step) override {
    const size_t channel_count = columns_.channel_count;
    LargeVector<float> step(columns_.sensor_nodes.size() * channel_count, NAN);
    LargeVector<uint64_t> line_numbers(step.size());  // of the readings that are not NaN
    std::optional<Timestamp> time;
    spool_->visit_readings([&](const ReadingKey& key, std::span<const float> channels) {
      if (time && *time != key.time) {
        visit_step(*time, step);
        std::ranges::fill(step, NAN);
      }
      time = key.time;
      for (size_t channel = 0; channel < channel_count; ++channel) {
        const size_t index = node_sensors_[key.node] * channel_count + channel;
        if (std::isnan(step[index])) {
          step[index] = channels[channel];
          line_numbers[index] = key.line_number;
        } else if (!std::isnan(channels[channel]) && channels[channel] != step[index]) {
          throw_error(
              ErrorCode::kInvalidArgument,
              "{} has the reading {} for the time {}, but {} has {} for the same sensor and time; remove "
              "one of them or, if a clock was set back, add UTC offsets",
              describe_row(key.line_number), channels[channel],
              format_timestamp(key.time, columns_.time_notation), describe_row(line_numbers[index]),
              step[index]);
        }
      }
    });
    visit_step(time.value(), step);
  }

  std::string describe_row(uint64_t row) const override { return table_.describe_line(row); }

 private:
  void select_reading_columns(const SourceContext& context) {
    std::vector<std::string> selectors = context.options.reading_columns;
    if (selectors.empty() && id_column_ && context.earlier_columns != nullptr) {
      std::ranges::transform(context.earlier_columns->channel_names, std::back_inserter(selectors),
                             make_name_selector);
    }
    const std::vector<size_t> key_columns = {time_column_, id_column_.value_or(time_column_)};
    reading_columns_ = selectors.empty() ? list_other_columns(table_, key_columns)
                                         : select_columns(table_, "--reading-columns", selectors);
    std::erase_if(reading_columns_,
                  [&](size_t column) { return std::ranges::count(key_columns, column) > 0; });
    if (selectors.empty() && id_column_) {
      omit_text_columns(context.import_context.findings.notes);
    }
    if (reading_columns_.empty()) {
      throw_missing_column(table_, "readings", "--reading-columns");
    }
    if (id_column_ && reading_columns_.size() > kMaxChannelCount) {
      table_.refuse_table(
          " has {} columns of readings, expected at most {}; select them with --reading-columns",
          reading_columns_.size(), kMaxChannelCount);
    }
    columns_.channel_count = id_column_ ? reading_columns_.size() : 1;
    if (id_column_) {
      columns_.channel_names = list_column_names(table_, reading_columns_);
    }
  }

  void omit_text_columns(std::vector<std::string>& notes) {
    std::vector<size_t> text_columns;
    std::ranges::copy_if(reading_columns_, std::back_inserter(text_columns), [&](size_t column) {
      return describe_values(table_, column).width == 0 && !table_.is_empty_column(column) &&
             !has_unreadable_numbers(table_, column);
    });
    std::erase_if(reading_columns_,
                  [&](size_t column) { return std::ranges::count(text_columns, column) > 0; });
    if (!text_columns.empty()) {
      notes.push_back(fmt::format("{}: the text columns {} are not used.", table_.get_path().native(),
                                  describe_columns(table_, text_columns)));
    }
  }

  // The node that each of reading_columns_ names.
  std::vector<InputNodeId> find_column_nodes(const NodeDictionary& dictionary) const {
    const TableLayout& layout = table_.get_layout();
    const std::vector<std::string_view> names(layout.column_names.begin(), layout.column_names.end());
    const Row header{table_, layout.first_data_line - 1, RowFields(names)};
    std::vector<InputNodeId> nodes;
    std::set<InputNodeId> distinct_nodes;
    for (const size_t column : reading_columns_) {
      const std::optional<InputNodeId> node = dictionary.find_node(dictionary.parse_key(header, column));
      if (!node) {
        table_.refuse_table(
            ": column {} is no node ID of the graph; select the sensors' columns with --reading-columns or, "
            "if a "
            "column has the node ID of each row, select it with --series-id-column",
            table_.describe_column(column));
      }
      if (!distinct_nodes.insert(*node).second) {
        table_.refuse_table(": column {} names the same node as an earlier column",
                            table_.describe_column(column));
      }
      nodes.push_back(*node);
    }
    return nodes;
  }

  void parse_row(const Row& row, const NodeDictionary& dictionary, ReadingBatch& batch) const {
    const ParsedTime time = parse_row_time(row, time_column_);
    if (time.notation != columns_.time_notation) {
      row.throw_field_error(
          time_column_,
          "has another notation than the time of the first row; expected dates that all have a "
          "UTC offset, dates that all have none, or Unix seconds");
    }
    batch.keys.push_back(
        {time.timestamp, row.line_number, id_column_ ? find_sensor_node(dictionary, row, *id_column_) : 0});
    for (const size_t column : reading_columns_) {
      const float reading = row.parse_optional_value(column);
      batch.readings.push_back(reading == missing_reading_ || std::isnan(reading) ? NAN : reading);
    }
  }

  // The sensors are in the order of their nodes, so that the order of the rows changes nothing.
  void read_table(const SourceContext& context) {
    constexpr uint32_t kNoSensor = UINT32_MAX;
    const NodeDictionary dictionary = read_node_dictionary(context.node_ids, context.import_context);
    const std::vector<InputNodeId> column_nodes =
        id_column_ ? std::vector<InputNodeId>() : find_column_nodes(dictionary);
    node_sensors_.assign(context.node_ids.node_count, kNoSensor);
    ReadingSpool& spool =
        spool_.emplace(context.import_context.output_directory / "readings", columns_.channel_count);
    // The limit determines how many blocks of text are in memory.
    constexpr uint64_t kBytesPerBlock = uint64_t{64} << 20;
    ImportContext read_context = context.import_context;
    read_context.memory_limit_bytes = std::min(
        read_context.memory_limit_bytes, kBytesPerBlock * std::min(read_context.pool.get_thread_count(), 2));
    table_.read_rows<ReadingBatch>(
        read_context, [&](const Row& row, ReadingBatch& batch) { parse_row(row, dictionary, batch); },
        [&](const ReadingBatch& batch) {
          std::span<const float> readings = batch.readings;
          for (const ReadingKey& key : batch.keys) {
            for (const InputNodeId node : id_column_ ? std::span(&key.node, 1) : std::span(column_nodes)) {
              node_sensors_[node] = 0;
              spool.add_reading({key.time, key.line_number, node}, readings.first(columns_.channel_count));
              readings = readings.subspan(columns_.channel_count);
            }
          }
        });
    for (InputNodeId node = 0; node < node_sensors_.size(); ++node) {
      if (node_sensors_[node] != kNoSensor) {
        node_sensors_[node] = columns_.sensor_nodes.size();
        columns_.sensor_nodes.push_back(node);
      }
    }
  }

  Table table_;
  std::optional<float> missing_reading_;
  size_t time_column_ = 0;
  std::optional<size_t> id_column_;  // absent if each sensor has a column
  std::vector<size_t> reading_columns_;
  SeriesColumns columns_;
  LargeVector<uint32_t> node_sensors_;
  std::optional<ReadingSpool> spool_;
};

}  // namespace

InputNodeId find_sensor_node(const NodeDictionary& dictionary, const Row& row, size_t column) {
  const std::optional<InputNodeId> node = dictionary.find_node(dictionary.parse_key(row, column));
  if (!node) {
    row.throw_field_error(
        column, "is no node ID of the graph; a sensor without edges needs a row in the table of nodes");
  }
  return *node;
}

std::unique_ptr<ReadingSource> open_series_table(const std::filesystem::path& path,
                                                 const SourceContext& context) {
  return std::make_unique<TableSource>(path, context);
}

}  // namespace halograph
