#include "program/program.h"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "common/error.h"
#include "common/json_parser.h"
#include "program/operators.h"
#include "program/type_rules.h"

namespace halograph::program {
namespace {

using nlohmann::json;

constexpr uint32_t kMaxRowWidth = 1 << 16;
constexpr uint32_t kMaxElementCount = 1 << 26;
constexpr size_t kMaxTensorRank = 8;
constexpr size_t kMaxInputCount = 256;
// Of all values' inputs and attributes, with the repeated ones.
constexpr size_t kMaxNumberCount = 1 << 21;

template <typename... Arguments>
[[noreturn]] void refuse_program(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw_error(ErrorCode::kInvalidArgument, "the program {}",
              fmt::format(format, std::forward<Arguments>(arguments)...));
}

// The result is at least `minimum` and below `end`.
uint32_t read_integer(const json& number, std::string_view name, size_t minimum, size_t end) {
  if (!number.is_number_unsigned() || number < minimum || number >= end) {
    refuse_program("has {} {:.40}, expected an integer of at least {} and below {}", name, number.dump(),
                   minimum, end);
  }
  return number;
}

const json::array_t& read_array(const json& array) { return array.get_ref<const json::array_t&>(); }

Domain read_domain(const std::string& name) {
  static const std::map<std::string, Domain> domains = {{"global", Domain::kGlobal},
                                                        {"node", Domain::kNode},
                                                        {"edge", Domain::kEdge},
                                                        {"non_loop", Domain::kNonLoop},
                                                        {"loop", Domain::kLoop}};
  if (!domains.contains(name)) {
    refuse_program("has the unknown domain {:?}", name);
  }
  return domains.at(name);
}

// The third term of an arithmetic progression. An integer stays one.
json extrapolate_number(const json& first, const json& second) {
  const double number = 2 * second.get<double>() - first.get<double>();
  return first.is_number_unsigned() && second.is_number_unsigned() && number >= 0 && number <= UINT32_MAX
             ? json(static_cast<uint64_t>(number))
             : json(number);
}

class ProgramReader {
 public:
  Program read_program(const json& object) && {
    if (object.at("version") != 1 && object.at("version") != kFormatVersion) {
      refuse_program("has version {:.40}, but this release reads versions 1 to {}",
                     object.at("version").dump(), kFormatVersion);
    }
    program_.version = object.at("version");
    program_.has_probability_scores = object.value("has_probability_scores", false);
    program_.class_name = object.at("class");
    if (object.contains("schema")) {
      read_schema(object.at("schema"));
    }
    const json::array_t& tensors = read_array(object.at("tensors"));
    for (const json& entry : tensors) {
      read_tensor(entry);
    }
    for (const json& entry : read_array(object.at("values"))) {
      entry.at(0) == "repeat" ? repeat_values(entry) : read_value(entry);
    }
    for (size_t index = 0; index < tensors.size(); ++index) {
      Tensor& tensor = program_.tensors[index];
      tensor.update = read_reference(tensors[index], "update", Domain::kGlobal, tensor.element_count);
      if (tensor.is_trainable && (tensor.update != kNoValue || tensor.storage_index != index)) {
        refuse_program("has an update or alias_of for the trainable tensor {:?}", tensor.key);
      }
    }
    program_.training = read_outputs(object.at("training"), std::nullopt);
    program_.evaluation =
        read_outputs(object.at("evaluation"), program_.graph[program_.training.scores].width);
    if ((program_.training.losses == kNoValue) != (program_.evaluation.losses == kNoValue)) {
      refuse_program("has losses in only one of training and evaluation");
    }
    if (object.contains("prediction_columns")) {
      select_predictions(read_array(object.at("prediction_columns")));
    }
    return std::move(program_);
  }

 private:
  void read_schema(const json& object) {
    if (program_.version == 1) {
      refuse_program("has a schema, which version 1 does not support");
    }
    try {
      program_.schema = parse_graph_schema(object);
    } catch (const Error& error) {
      refuse_program("is malformed: {}", error.what());
    }
  }

  // In a typed program, the index of the node type or relation follows the domain's name, as in "edge:2".
  RowSet read_row_set(const std::string& text) const {
    const GraphSchema& schema = program_.schema;
    const size_t separator = schema.is_typed() ? text.find(':') : std::string::npos;
    const Domain domain = read_domain(text.substr(0, separator));
    if (!schema.is_typed() || text == "global") {
      return domain;
    }
    size_t index = SIZE_MAX;
    const char* end = text.data() + text.size();
    if (separator == std::string::npos || std::from_chars(&text[separator + 1], end, index).ptr != end ||
        domain == Domain::kGlobal ||
        index >= (is_edge_domain(domain) ? schema.relations.size() : schema.node_types.size())) {
      refuse_program("has the domain {:?}, expected one with the index of a node type or relation", text);
    }
    if (!is_edge_domain(domain)) {
      return {domain, RowType::select_nodes(index)};
    }
    const std::array<NodeTypeId, 2>& types = schema.relations[index].endpoint_types;
    if (domain != Domain::kEdge && types[kSource] != types[kDestination]) {
      refuse_program("has the domain {:?} of a relation between two node types, which has no self-loops",
                     text);
    }
    return {domain, {types, static_cast<RelationId>(index)}};
  }

  // Only the target type has labels and readings.
  bool is_typed_input_available(const Value& value) const {
    const GraphSchema& schema = program_.schema;
    switch (value.opcode) {
      case Opcode::kFeatures:
        return value.width == schema.node_types[value.type.get_node_type()].feature_count;
      case Opcode::kLabels:
      case Opcode::kSampleWeights:
      case Opcode::kTrainingShares:
      case Opcode::kSeries:
      case Opcode::kSeriesMask:
        return !schema.target_relation && value.type.get_node_type() == schema.target_type;
      default:
        return value.opcode != Opcode::kEdgeFeatures;
    }
  }

  void read_tensor(const json& entry) {
    std::vector<Tensor>& tensors = program_.tensors;
    Tensor tensor{.key = entry.at("key"),
                  .is_trainable = entry.value("trainable", false),
                  .storage_index = static_cast<uint32_t>(tensors.size())};
    if (tensor.key == "__metadata__" || (!tensors.empty() && tensor.key <= tensors.back().key)) {
      refuse_program("has the tensor key {:?}, which is reserved, repeated or out of order", tensor.key);
    }
    for (const json& size : read_array(entry.at("shape"))) {
      tensor.shape.push_back(
          read_integer(size, "the dimension", 1, kMaxElementCount / tensor.element_count + 1));
      tensor.element_count *= tensor.shape.back();
    }
    if (tensor.shape.size() > kMaxTensorRank) {
      refuse_program("has {} dimensions in {:?}, expected at most {}", tensor.shape.size(), tensor.key,
                     kMaxTensorRank);
    }
    if (entry.contains("alias_of")) {
      tensor.storage_index = read_integer(entry.at("alias_of"), "alias_of", 0, tensors.size());
      if (tensors[tensor.storage_index].shape != tensor.shape) {
        refuse_program("has the alias {:?} of a tensor of another shape", tensor.key);
      }
    }
    tensors.push_back(std::move(tensor));
  }

  // Each further value continues the widths, inputs and attributes of those one and two periods earlier.
  void repeat_values(const json& repetition) {
    const size_t period = read_integer(repetition.at(1), "the period", 1, entries_.size() / 2 + 1);
    for (size_t count = read_integer(repetition.at(2), "the repeated count", 1, ValueGraph::kMaxValueCount);
         count > 0; --count) {
      const json& first = entries_[entries_.size() - 2 * period];
      json entry = entries_[entries_.size() - period];
      entry.at(2) = extrapolate_number(first.at(2), entry.at(2));
      for (size_t list = 3; list < entry.size(); ++list) {
        for (size_t index = 0; index < entry[list].size(); ++index) {
          entry[list].at(index) = extrapolate_number(first.at(list).at(index), entry[list].at(index));
        }
      }
      read_value(entry);
    }
  }

  void read_value(const json& entry) {
    if (entry.size() > 5) {
      refuse_program("has {} elements in value {}, expected at most 5", entry.size(), ids_.size());
    }
    const std::string name = entry.at(0);
    const std::optional<Opcode> opcode = find_opcode(name);
    if (!opcode) {
      refuse_program("has the operator {:?}, which this release does not support", name);
    }
    const RowSet rows = read_row_set(entry.at(1));
    Value value{.opcode = *opcode, .domain = rows.domain, .type = rows.type};
    value.width = read_integer(entry.at(2), "the width", 1,
                               (value.domain == Domain::kGlobal ? kMaxElementCount : kMaxRowWidth) + 1);
    for (const json& input : read_array(entry.at(3))) {
      value.inputs.push_back(ids_[read_integer(input, "the input", 0, ids_.size())]);
    }
    if (entry.size() > 4) {
      entry.at(4).get_to(value.attributes);
    }
    if (value.inputs.size() > kMaxInputCount || !get_operator(*opcode).is_well_typed(program_.graph, value) ||
        !has_matching_row_types(program_.graph, value) ||
        (program_.schema.is_typed() && !is_typed_input_available(value)) ||
        (opcode == Opcode::kTensor &&
         (value.get_integer(0) >= program_.tensors.size() ||
          program_.tensors[value.get_integer(0)].element_count != value.width))) {
      refuse_program("has an invalid domain, width, input or attribute in value {}: {:.200}", ids_.size(),
                     entry.dump());
    }
    if (value.inputs.empty() && opcode != Opcode::kTensor && opcode != Opcode::kConstant &&
        (opcode != Opcode::kFeatures || !program_.schema.is_typed())) {
      // A job compares one width of each input with its dataset.
      if (const uint32_t width = input_widths_.try_emplace(*opcode, value.width).first->second;
          width != value.width) {
        refuse_program("reads {} with width {} in value {}, expected the earlier width {}", name, value.width,
                       ids_.size(), width);
      }
    }
    number_count_ += value.inputs.size() + value.attributes.size();
    if (number_count_ > kMaxNumberCount || ids_.size() == ValueGraph::kMaxValueCount) {
      refuse_program("has more than {} values, or more than {} inputs and attributes",
                     ValueGraph::kMaxValueCount, kMaxNumberCount);
    }
    ids_.push_back(program_.graph.add_value(value));
    entries_.push_back(entry);
  }

  void select_predictions(const json::array_t& columns) {
    if (program_.training.losses == kNoValue || columns.empty()) {
      refuse_program("has prediction_columns that are empty, or has them without losses");
    }
    const Term scores = {&program_.graph, program_.evaluation.scores};
    Value selection{Opcode::kConcatenate, Domain::kNode, static_cast<uint32_t>(columns.size())};
    for (const json& column : columns) {
      program_.prediction_columns.push_back(read_integer(column, "the prediction column", 0, scores->width));
      selection.inputs.push_back(make_view(scores, {1.0 * program_.prediction_columns.back(), 1, 1}).id);
    }
    program_.evaluation.all_scores = scores.id;
    program_.evaluation.scores = program_.graph.add_value(selection);
  }

  // Returns kNoValue if `object` lacks `key`.
  ValueId read_reference(const json& object, const char* key, RowSet rows,
                         std::optional<uint32_t> width) const {
    if (!object.contains(key)) {
      return kNoValue;
    }
    const ValueId id = ids_[read_integer(object.at(key), key, 0, ids_.size())];
    if (const Value& value = program_.graph[id]; value.domain != rows.domain || value.type != rows.type ||
                                                 value.width != width.value_or(value.width)) {
      refuse_program("has {} {}, a value of the wrong domain or width", key, object.at(key).dump());
    }
    return id;
  }

  Outputs read_outputs(const json& object, std::optional<uint32_t> score_width) const {
    if (!object.contains("scores")) {
      refuse_program("lacks the scores of training or evaluation");
    }
    const auto [source_type, type] = program_.schema.get_target_types();
    const RowSet nodes = {Domain::kNode, RowType::select_nodes(type)};
    Outputs outputs = {read_reference(object, "scores", nodes, score_width),
                       read_reference(object, "losses", nodes, 1),
                       read_reference(object, "embeddings", nodes, std::nullopt)};
    outputs.source_scores =
        read_reference(object, "source_scores", {Domain::kNode, RowType::select_nodes(source_type)},
                       program_.graph[outputs.scores].width);
    if ((outputs.source_scores != kNoValue) != (source_type != type)) {
      refuse_program("must have source_scores exactly if its target is a relation between two node types");
    }
    return outputs;
  }

  Program program_;
  std::vector<ValueId> ids_;   // by index in the text, where equal values may repeat
  std::vector<json> entries_;  // by the same index
  size_t number_count_ = 0;
  std::map<Opcode, uint32_t> input_widths_;
};

}  // namespace

Program parse_program(std::string_view text) {
  if (text.size() > kMaxProgramBytes) {
    refuse_program("has {} bytes, expected at most {}; use fewer layers", text.size(), kMaxProgramBytes);
  }
  try {
    return ProgramReader().read_program(parse_json(text, "the program"));
  } catch (const json::exception& error) {
    refuse_program("is malformed: {:?}", std::string_view(error.what()));
  }
}

std::string remove_value_checks(std::string_view text) {
  json object = parse_json(text, "the program");
  for (json& entry : object.at("values")) {
    if (const std::optional<Opcode> opcode = find_opcode(entry.at(0).get<std::string>());
        opcode == Opcode::kCheckIndex || opcode == Opcode::kCheckInteger) {
      entry = {get_operator(Opcode::kTruncate).name, entry.at(1), entry.at(2), entry.at(3)};
    }
  }
  return object.dump();
}

}  // namespace halograph::program
