#include <algorithm>
#include <charconv>

#include "cli/export/node_results.h"
#include "cli/export/text_writer.h"
#include "cli/interruption.h"
#include "cli/notice.h"
#include "dataset/node_ids.h"
#include "dataset/npy.h"

namespace halograph {
namespace {

constexpr uint64_t kValuesPerChunk = 1 << 18;

bool is_number(std::string_view text) {
  double number = 0;
  const auto result = std::from_chars(text.begin(), text.end(), number);
  return result.ec == std::errc() && result.ptr == text.end();
}

std::string format_header_row(const DatasetInfo& dataset, const std::vector<std::string>& label_fields) {
  if (dataset.task == Task::kMulticlass || (label_fields.empty() && dataset.output_count == 1)) {
    return "node_id,prediction";
  }
  std::string row = "node_id";
  for (uint32_t index = 0; index < dataset.output_count; ++index) {
    row += label_fields.empty() ? fmt::format(",prediction_{}", index) : "," + label_fields.at(index);
  }
  return row;
}

// `get_node_id` is called once per row, in order.
void write_prediction_table(const DatasetInfo& dataset, const std::vector<std::string>& label_names,
                            const std::function<std::string(uint64_t row)>& get_node_id,
                            const std::filesystem::path& directory) {
  std::vector<std::string> label_fields(label_names.size());
  std::ranges::transform(label_names, label_fields.begin(), format_csv_field);
  const bool has_class_names = dataset.task == Task::kMulticlass && !label_fields.empty();
  const NpyReader predictions(directory / kPredictionsFileName);
  const uint64_t column_count = predictions.get_column_count();
  const uint64_t rows_per_chunk = kValuesPerChunk / column_count + 1;

  TextWriter table(directory / kPredictionTableFileName);
  table.write_line(format_header_row(dataset, label_fields));
  std::vector<float> values;
  for (uint64_t row = 0; row < dataset.node_count; ++row) {
    if (row % rows_per_chunk == 0) {
      throw_if_interrupted();
      values.resize(std::min(rows_per_chunk, dataset.node_count - row) * column_count);
      predictions.read_rows(row, std::span(values));
    }
    const auto row_values = std::span(values).subspan(row % rows_per_chunk * column_count, column_count);
    const std::string prediction = has_class_names ? label_fields.at(static_cast<size_t>(row_values.front()))
                                                   : fmt::format("{}", fmt::join(row_values, ","));
    table.write_line(fmt::format("{},{}", format_csv_field(get_node_id(row)), prediction));
  }
  table.finish_file();
}

std::unique_ptr<Dataset> try_open_dataset(const SavedJob& job) {
  try {
    return open_dataset(job.dataset_location, {.expected_checksum = job.dataset.checksum});
  } catch (const Error& error) {
    print_notice(
        "warning: {} and {} are not written, because the node IDs are in the dataset: {}. Pass "
        "--dataset to export with its location on this host.",
        kNodeIdsFileName, kPredictionTableFileName, error.what());
    return nullptr;
  }
}

}  // namespace

std::string format_csv_field(std::string_view text) {
  std::string field(text);
  if (text.find_first_of("=+-@\t\r") == 0 && !is_number(text)) {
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
                         const std::filesystem::path& directory) {
  if (!label_names.empty()) {
    write_file_atomically(directory / kLabelNamesFileName, fmt::format("{}\n", fmt::join(label_names, "\n")));
  }
  if (!job.dataset.has_node_ids) {
    write_prediction_table(
        job.dataset, label_names, [](uint64_t row) { return std::to_string(row); }, directory);
    return;
  }
  const std::unique_ptr<Dataset> dataset = try_open_dataset(job);
  if (!dataset) {
    return;
  }
  NodeIdReader reader(*dataset);
  TextWriter id_file(directory / kNodeIdsFileName);
  const auto copy_node_id = [&](uint64_t /*row*/) {
    std::string node_id = reader.read_next_id();
    id_file.write_line(node_id);
    return node_id;
  };
  write_prediction_table(job.dataset, label_names, copy_node_id, directory);
  id_file.finish_file();
}

}  // namespace halograph
