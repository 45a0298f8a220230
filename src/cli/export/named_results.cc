#include <algorithm>
#include <charconv>
#include <fstream>
#include <functional>
#include <nlohmann/json.hpp>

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

bool is_formula(std::string_view text) { return text.find_first_of("=+-@\t\r") == 0 && !is_number(text); }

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

using ReadNextId = std::function<std::string()>;
// Starts a pass over the user's node IDs. Empty if there are none.
using OpenNodeIds = std::function<ReadNextId()>;

// Calls visit_row(node_id, values) for each row of predictions.npy. Without `open_ids`, an ID is the row.
template <typename VisitRow>
void scan_predictions(const OpenNodeIds& open_ids, const std::filesystem::path& directory,
                      const VisitRow& visit_row) {
  const NpyReader predictions(directory / kPredictionsFileName);
  const uint64_t column_count = predictions.get_column_count();
  const uint64_t rows_per_chunk = kValuesPerChunk / column_count + 1;
  const ReadNextId read_next_id = open_ids ? open_ids() : nullptr;
  std::vector<float> values;
  for (uint64_t row = 0; row < predictions.get_row_count(); ++row) {
    if (row % rows_per_chunk == 0) {
      throw_if_interrupted();
      values.resize(std::min(rows_per_chunk, predictions.get_row_count() - row) * column_count);
      predictions.read_rows(row, std::span(values));
    }
    visit_row(read_next_id ? read_next_id() : std::to_string(row),
              std::span(values).subspan(row % rows_per_chunk * column_count, column_count));
  }
}

// Returns the number of node IDs that got an apostrophe, and sets `example` to one of them.
uint64_t write_prediction_table(const DatasetInfo& info, const OpenNodeIds& open_ids,
                                const std::vector<std::string>& label_names,
                                const std::filesystem::path& directory, std::string& example) {
  std::vector<std::string> label_fields(label_names.size());
  std::ranges::transform(label_names, label_fields.begin(), format_csv_field);
  const bool has_class_names = info.task == Task::kMulticlass && !label_fields.empty();
  TextWriter table(directory / kPredictionTableFileName);
  std::optional<TextWriter> id_file;
  if (open_ids) {
    id_file.emplace(directory / kNodeIdsFileName);
  }
  table.write_line(format_header_row(info, label_fields));
  uint64_t formula_count = 0;
  std::string line;
  scan_predictions(open_ids, directory, [&](const std::string& node_id, std::span<const float> values) {
    if (id_file) {
      id_file->write_line(node_id);
    }
    if (id_file && is_formula(node_id) && formula_count++ == 0) {
      example = node_id;
    }
    line.clear();
    line += format_csv_field(node_id);
    for (const float value : values) {
      line += ',';
      line += has_class_names ? label_fields.at(static_cast<size_t>(value)) : fmt::to_string(value);
    }
    table.write_line(line);
  });
  table.finish_file();
  if (id_file) {
    id_file->finish_file();
  }
  return formula_count;
}

void write_exact_predictions(Task task, const OpenNodeIds& open_ids,
                             const std::vector<std::string>& label_names,
                             const std::filesystem::path& directory) {
  TextWriter file(directory / kExactPredictionsFileName);
  scan_predictions(open_ids, directory, [&](const std::string& node_id, std::span<const float> values) {
    nlohmann::json prediction = nlohmann::json::array();
    for (const float value : values) {
      if (task == Task::kRegression) {
        prediction.push_back(value);
      } else if (task == Task::kMulticlass && !label_names.empty()) {
        prediction.push_back(label_names.at(static_cast<size_t>(value)));
      } else {
        prediction.push_back(static_cast<int>(value));
      }
    }
    const nlohmann::json record = {{"node_id", node_id},
                                   {"prediction", values.size() == 1 ? prediction[0] : prediction}};
    file.write_line(record.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  });
  file.finish_file();
}

ReadNextId open_id_file(const std::filesystem::path& path) {
  return [path, stream = std::make_shared<std::ifstream>(path)] {
    std::string node_id;
    if (!std::getline(*stream, node_id)) {
      throw_error(ErrorCode::kIo, "cannot read the ID of every node from {}", path.native());
    }
    return node_id;
  };
}

OpenNodeIds find_node_ids(const SavedJob& job, const std::filesystem::path& node_ids_file) {
  if (!node_ids_file.empty()) {
    return [node_ids_file] { return open_id_file(node_ids_file); };
  }
  try {
    const std::shared_ptr<Dataset> dataset =
        open_dataset(job.dataset_location, {.expected_checksum = job.dataset.checksum});
    return
        [dataset] { return [reader = NodeIdReader(*dataset)]() mutable { return reader.read_next_id(); }; };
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

void copy_node_ids(const Dataset& dataset, const std::filesystem::path& path) {
  std::filesystem::remove(path);
  TextWriter file(path);
  NodeIdReader reader(dataset);
  for (uint64_t row = 0; row < dataset.get_info().node_count; ++row) {
    throw_if_interrupted();
    file.write_line(reader.read_next_id());
  }
  file.finish_file();
}

void write_named_results(const SavedJob& job, const std::vector<std::string>& label_names,
                         const std::filesystem::path& directory, const std::filesystem::path& node_ids_file) {
  if (!label_names.empty()) {
    write_file_atomically(directory / kLabelNamesFileName, fmt::format("{}\n", fmt::join(label_names, "\n")));
  }
  const OpenNodeIds open_ids = job.dataset.has_node_ids ? find_node_ids(job, node_ids_file) : nullptr;
  if (job.dataset.has_node_ids && !open_ids) {
    return;
  }
  const auto label_name = std::ranges::find_if(label_names, is_formula);
  std::string example = label_name == label_names.end() ? "" : *label_name;
  const uint64_t formula_count =
      std::ranges::count_if(label_names, is_formula) +
      write_prediction_table(job.dataset, open_ids, label_names, directory, example);
  if (formula_count > 0) {
    write_exact_predictions(job.dataset.task, open_ids, label_names, directory);
    print_notice(
        "warning: {} has an apostrophe before {} node IDs or label names, such as {:?}, so that a "
        "spreadsheet "
        "does not run them; to join the predictions with the input, read {}",
        kPredictionTableFileName, formula_count, example, kExactPredictionsFileName);
  }
}

}  // namespace halograph
