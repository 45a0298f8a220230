#include "dataset/input_description.h"

#include <nlohmann/json.hpp>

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
  return object.dump();
}

DatasetInfo parse_input_description(const std::string& text) {
  const auto object = nlohmann::json::parse(text);
  DatasetInfo training;
  object.at("feature_count").get_to(training.feature_count);
  training.task = parse_task(object.at("task").get<std::string>());
  object.at("output_count").get_to(training.output_count);
  object.at("label_names").get_to(training.label_names);
  training.is_symmetric = object.value("is_symmetric", false);
  read_optional_dataset_keys(object, training);
  return training;
}

}  // namespace halograph
