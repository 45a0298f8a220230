#include <fcntl.h>

#include <algorithm>
#include <charconv>
#include <mutex>
#include <nlohmann/json.hpp>

#include "cli/export/node_results.h"
#include "cli/export/text_writer.h"
#include "cli/interruption.h"
#include "cli/notice.h"
#include "common/arithmetic.h"
#include "common/timestamp.h"
#include "dataset/npy.h"
#include "model/forecast_spec.h"

namespace halograph {
namespace {

constexpr uint64_t kValuesPerChunk = 1 << 14;
constexpr int kMaxThreadCount = 16;

bool is_number(std::string_view text) {
  double number = 0;
  const auto result = std::from_chars(text.begin(), text.end(), number);
  return result.ec == std::errc() && result.ptr == text.end();
}

bool is_formula(std::string_view text) {
  return text.substr(0, 1).find_first_of("=+-@\t\r") == 0 && !is_number(text);
}

// The fields that follow a sensor's ID in each of its lines of the table. Another job has one line per row,
// without such fields.
std::vector<std::string> list_line_keys(const ModelSpec& spec) {
  if (!spec.series) {
    return {""};
  }
  std::vector<std::string> keys;
  for (const int64_t time_index : list_forecast_times(spec)) {
    for (int64_t step = 0; step < spec.config.horizon; ++step) {
      keys.push_back(fmt::format("{},{},", format_time_index(time_index + step, *spec.series), step + 1));
    }
  }
  return keys;
}

void write_forecast_times(const ModelSpec& spec, const std::filesystem::path& path) {
  std::vector<Timestamp> times = list_forecast_times(spec);
  std::ranges::for_each(times, [&](int64_t& time) { time = spec.series->get_timestamp(time); });
  write_file_atomically(
      path, format_npy_header({.type = get_npy_type<int64_t>(), .shape = {times.size()}, .time_unit = "us"})
                .append(view_bytes(times)));
}

struct PredictionRow {
  std::span<const std::string> ids;
  std::span<const float> values;
  // The logit of a link, if the results have it.
  std::span<const float> scores;
};

// Writes the rows of predictions.npy as text, with their IDs.
class PredictionFormatter {
 public:
  PredictionFormatter(const SavedJob& job, const std::vector<std::string>& label_names,
                      const std::filesystem::path& directory)
      : dataset_(job.dataset),
        line_keys_(list_line_keys(job.spec)),
        label_names_(label_names),
        directory_(directory),
        has_class_names_(dataset_.task == Task::kMulticlass && !label_names.empty()),
        ids_(dataset_, directory),
        predictions_(directory / kPredictionsFileName, NpyContent::kTensor) {
    if (dataset_.is_link_prediction && std::filesystem::exists(directory / kScoresFileName)) {
      scores_.emplace(directory / kScoresFileName);
    }
    // With model_outputs, the job's outputs need not be the dataset's.
    if (scores_ && scores_->get_column_count() != 1) {
      scores_.reset();
    }
  }

  // Returns the number of node IDs that got an apostrophe, and sets `example` to the smallest of them.
  uint64_t write_table(std::string& example) const {
    std::vector<std::string> label_fields(label_names_.size());
    std::ranges::transform(label_names_, label_fields.begin(), format_csv_field);
    std::mutex mutex;
    uint64_t formula_count = 0;
    TextWriter table(directory_ / kPredictionTableFileName);
    table.write_line(format_header_row(label_fields));
    write_rows(table, [&](const PredictionRow& row, std::string& text) {
      const size_t line_offset = text.size();
      for (const std::string& id : row.ids) {
        if (!dataset_.has_node_ids) {
          text.append(id).push_back(',');
          continue;
        }
        if (is_formula(id)) {
          const std::lock_guard lock(mutex);
          example = formula_count++ == 0 ? id : std::min(example, id);
        }
        text.append(format_csv_field(id)).push_back(',');
      }
      const size_t id_bytes = text.size() - line_offset;
      const size_t value_count = row.values.size() / line_keys_.size();
      for (size_t line = 0; line < line_keys_.size(); ++line) {
        if (line > 0) {
          text.back() = '\n';
          text.append(text, line_offset, id_bytes);
        }
        text.append(line_keys_[line]);
        for (const float value : row.values.subspan(line * value_count, value_count)) {
          text.append(has_class_names_ ? label_fields.at(static_cast<size_t>(value)) : fmt::to_string(value))
              .push_back(',');
        }
      }
      for (const float score : row.scores) {
        text.append(fmt::to_string(score)).push_back(',');
      }
      text.pop_back();
    });
    return formula_count;
  }

  void write_exact_predictions() const {
    const std::vector<std::string> id_names = ids_.list_column_names();
    TextWriter file(directory_ / kExactPredictionsFileName);
    write_rows(file, [&](const PredictionRow& row, std::string& text) {
      nlohmann::json prediction = nlohmann::json::array();
      for (const float value : row.values) {
        if (dataset_.task == Task::kRegression) {
          prediction.push_back(value);
        } else if (has_class_names_) {
          prediction.push_back(label_names_.at(static_cast<size_t>(value)));
        } else {
          prediction.push_back(static_cast<int>(value));
        }
      }
      nlohmann::json record = {{"prediction", row.values.size() == 1 ? prediction[0] : prediction}};
      for (size_t column = 0; column < id_names.size(); ++column) {
        record[id_names[column]] = row.ids[column];
      }
      if (scores_) {
        record["score"] = row.scores[0];
      }
      text += record.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    });
  }

 private:
  std::string format_header_row(const std::vector<std::string>& label_fields) const {
    std::vector<std::string> names = ids_.list_column_names();
    if (dataset_.series) {
      names.insert(names.end(), {"time", "horizon"});
    }
    if (dataset_.task == Task::kMulticlass || (label_fields.empty() && dataset_.output_count == 1)) {
      names.emplace_back("prediction");
    } else {
      for (uint32_t index = 0; index < dataset_.output_count; ++index) {
        names.push_back(label_fields.empty() ? fmt::format("prediction_{}", index) : label_fields.at(index));
      }
    }
    return fmt::format("{}{}", fmt::join(names, ","), scores_ ? ",score" : "");
  }

  // Returns the lines of the rows, without the last line break.
  template <typename AppendRow>
  std::string format_rows(uint64_t first_row, uint64_t row_count, const AppendRow& append_row) const {
    const std::vector<std::string> ids =
        ids_.read_ids(select_result_nodes(dataset_).first_node + first_row, row_count);
    std::vector<float> values(row_count * predictions_.get_column_count());
    predictions_.read_rows(first_row, std::span(values));
    std::vector<float> scores(scores_ ? row_count : 0);
    if (scores_) {
      scores_->read_rows(first_row, std::span(scores));
    }
    std::string text;
    for (uint64_t row = 0; row < row_count; ++row) {
      const auto get_row = [&](const auto& matrix) {
        const size_t width = matrix.size() / row_count;
        return std::span(matrix).subspan(row * width, width);
      };
      append_row({get_row(ids), get_row(values), get_row(scores)}, text);
      text.push_back('\n');
    }
    text.pop_back();
    return text;
  }

  // Calls append_row(row, text) on several threads, and finishes `file`.
  template <typename AppendRow>
  void write_rows(TextWriter& file, const AppendRow& append_row) const {
    const uint64_t row_count = predictions_.get_row_count();
    const uint64_t rows_per_chunk = std::max<uint64_t>(kValuesPerChunk / predictions_.get_column_count(), 1);
    ThreadPool pool(std::min(kMaxThreadCount, get_core_count()));
    std::vector<std::string> chunks;
    for (uint64_t row = 0; row < row_count; row += chunks.size() * rows_per_chunk) {
      throw_if_interrupted();
      chunks.resize(std::min<uint64_t>(kMaxThreadCount, divide_rounding_up(row_count - row, rows_per_chunk)));
      pool.run_tasks(chunks.size(), [&](size_t index, int /*thread_index*/) {
        const uint64_t first_row = row + index * rows_per_chunk;
        chunks[index] = format_rows(first_row, std::min(rows_per_chunk, row_count - first_row), append_row);
      });
      for (const std::string& lines : chunks) {
        file.write_line(lines);
      }
    }
    file.finish_file();
  }

  const DatasetInfo& dataset_;
  std::vector<std::string> line_keys_;
  const std::vector<std::string>& label_names_;
  const std::filesystem::path& directory_;
  bool has_class_names_;
  RowIdReader ids_;
  NpyReader predictions_;
  std::optional<NpyReader> scores_;
};

}  // namespace

bool try_write_id_files(const SavedJob& job, const std::filesystem::path& directory,
                        const std::filesystem::path& id_directory) {
  const std::vector<std::string> names = list_id_file_names(job.dataset);
  if (names.empty() || !id_directory.empty()) {
    for (const std::string& name : names) {
      std::filesystem::copy_file(id_directory / name, directory / name);
      File(directory / name, O_RDONLY).sync_to_disk();
    }
    return true;
  }
  std::unique_ptr<Dataset> dataset;
  try {
    dataset = open_dataset(job.dataset_location, {.expected_checksum = job.dataset.checksum});
  } catch (const Error& error) {
    print_notice(
        "warning: {} and {} are not written, because the node IDs are in the dataset: {}. Pass "
        "--dataset to export with its location on this host.",
        fmt::join(names, ", "), kPredictionTableFileName, error.what());
    return false;
  }
  write_id_files(*dataset, directory);
  return true;
}

std::string format_csv_field(std::string_view text) {
  std::string field(text);
  if (is_formula(text)) {
    field = fmt::format("'{}", text);
  }
  if (field.find_first_of(",;\t\"\r\n") == std::string::npos) {
    return field;
  }
  std::string quoted_field = "\"";
  for (const char character : field) {
    quoted_field.append(character == '"' ? 2 : 1, character);
  }
  return quoted_field + '"';
}

void write_named_results(const SavedJob& job, const std::vector<std::string>& label_names,
                         const std::filesystem::path& directory, const std::filesystem::path& id_directory) {
  if (!label_names.empty()) {
    write_file_atomically(directory / kLabelNamesFileName, fmt::format("{}\n", fmt::join(label_names, "\n")));
  }
  if (job.spec.series) {
    write_forecast_times(job.spec, directory / kForecastTimesFileName);
  }
  if (!try_write_id_files(job, directory, id_directory)) {
    return;
  }
  const PredictionFormatter formatter(job, label_names, directory);
  const auto label_name = std::ranges::find_if(label_names, is_formula);
  std::string example = label_name == label_names.end() ? "" : *label_name;
  const uint64_t formula_count =
      std::ranges::count_if(label_names, is_formula) + formatter.write_table(example);
  if (formula_count > 0) {
    formatter.write_exact_predictions();
    print_notice(
        "warning: {} has an apostrophe before {} node IDs or label names, such as {:?}, so that a "
        "spreadsheet "
        "does not run them; to join the predictions with the input, read {}",
        kPredictionTableFileName, formula_count, example, kExactPredictionsFileName);
  }
}

}  // namespace halograph
