#include "dataset/input_description.h"

#include <nlohmann/json.hpp>

#include "common/error.h"
#include "common/json_parser.h"
#include "dataset/format.h"

namespace halograph {

std::string format_input_description(const DatasetInfo& training) {
  nlohmann::json object = nlohmann::json::object();
  write_optional_dataset_keys(training, object);
  object.update({{"is_symmetric", training.is_symmetric},
                 {"feature_count", training.feature_count},
                 {"task", get_task_name(training.task)},
                 {"output_count", training.output_count},
                 {"label_names", training.label_names}});
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

DatasetInfo parse_input_description(const std::string& text) {
  const auto object = parse_json(text, "the description of the input");
  DatasetInfo training;
  object.at("feature_count").get_to(training.feature_count);
  training.task = parse_task(object.at("task").get<std::string>());
  object.at("output_count").get_to(training.output_count);
  object.at("label_names").get_to(training.label_names);
  training.is_symmetric = object.value("is_symmetric", false);
  read_optional_dataset_keys(object, training);
  return training;
}

void check_categories_fit_job_record(const DatasetInfo& info) {
  // For the checksum and the counts, which a job's record adds.
  constexpr size_t kReservedBytes = 512;
  const Vocabularies& vocabularies = info.preparation.vocabularies;
  if (vocabularies.is_empty()) {
    return;
  }
  if (const size_t byte_count = format_input_description(info).size() + kReservedBytes;
      byte_count > kMaxDatasetInfoBytes) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "with the names of its labels, its {} categorical columns and their categories, the dataset's "
        "description takes {} bytes, and a job records at most {}; shorten the names, or encode some "
        "columns as numbers",
        vocabularies.nodes.size() + vocabularies.edges.size(), byte_count, kMaxDatasetInfoBytes);
  }
}

}  // namespace halograph
