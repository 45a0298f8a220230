#include "common/graph_schema.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

#include "common/error.h"

namespace halograph {
namespace {

std::string format_key(std::string_view source, std::string_view relation, std::string_view destination) {
  return fmt::format("{}__{}__{}", source, relation, destination);
}

[[noreturn]] void refuse_schema(std::string_view cause) {
  throw_error(ErrorCode::kCorruption, "the graph's schema has {}", cause);
}

std::string read_name(const nlohmann::json& name) {
  if (!is_valid_type_name(name.get<std::string>())) {
    refuse_schema("an invalid name");
  }
  return name;
}

uint32_t read_count(const nlohmann::json& count, uint32_t minimum, uint32_t preceding_count) {
  if (count.get<uint64_t>() < minimum || count.get<uint64_t>() > INT32_MAX - preceding_count) {
    refuse_schema("a count that is out of range");
  }
  return count;
}

NodeTypeId read_node_type(const GraphSchema& schema, const nlohmann::json& name) {
  const std::optional<NodeTypeId> type = schema.find_node_type(name.get<std::string>());
  if (!type) {
    refuse_schema("an unknown node type");
  }
  return *type;
}

std::vector<std::string> describe_node_types(const GraphSchema& schema) {
  std::vector<std::string> descriptions;
  descriptions.reserve(schema.node_types.size());
  for (const NodeType& type : schema.node_types) {
    descriptions.push_back(fmt::format("{} with {} features", type.name, type.feature_count));
  }
  return descriptions;
}

std::vector<std::string> list_relation_keys(const GraphSchema& schema) {
  std::vector<std::string> keys(schema.relations.size());
  for (size_t relation = 0; relation < keys.size(); ++relation) {
    keys[relation] = schema.format_relation_key(relation);
  }
  return keys;
}

}  // namespace

void GraphSchema::append_node_type(std::string name, uint32_t node_count, uint32_t feature_count) {
  const NodeType last = node_types.empty() ? NodeType() : node_types.back();
  node_types.push_back({std::move(name), last.first_node + last.node_count, node_count,
                        last.first_feature + last.feature_count, feature_count});
}

NodeTypeId GraphSchema::get_node_type(InputNodeId node) const {
  return is_typed()
             ? std::ranges::upper_bound(node_types, node, {}, &NodeType::first_node) - node_types.begin() - 1
             : 0;
}

std::optional<NodeTypeId> GraphSchema::find_node_type(std::string_view name) const {
  const auto type = std::ranges::find(node_types, name, &NodeType::name);
  return type == node_types.end() ? std::nullopt : std::optional<NodeTypeId>(type - node_types.begin());
}

std::string GraphSchema::format_relation_key(RelationId relation) const {
  const auto [source, destination] = relations[relation].endpoint_types;
  return format_key(node_types[source].name, relations[relation].name, node_types[destination].name);
}

std::optional<RelationId> GraphSchema::find_relation(std::string_view key) const {
  for (size_t relation = 0; relation < relations.size(); ++relation) {
    if (format_relation_key(relation) == key) {
      return relation;
    }
  }
  return std::nullopt;
}

std::optional<RelationId> GraphSchema::find_reverse_relation(RelationId relation) const {
  const std::string& name = relations[relation].name;
  const auto [source, destination] = relations[relation].endpoint_types;
  if (source == destination) {
    return relation;
  }
  return find_relation(format_key(node_types[destination].name,
                                  name.starts_with(kReverseRelationPrefix)
                                      ? name.substr(kReverseRelationPrefix.size())
                                      : fmt::format("{}{}", kReverseRelationPrefix, name),
                                  node_types[source].name));
}

std::array<NodeTypeId, 2> GraphSchema::get_target_types() const {
  return target_relation ? relations[*target_relation].endpoint_types : std::array{target_type, target_type};
}

std::string GraphSchema::format_target() const {
  return target_relation ? format_relation_key(*target_relation) : node_types[target_type].name;
}

bool is_valid_type_name(std::string_view name) {
  static const std::regex kPattern("[A-Za-z0-9]+(_[A-Za-z0-9]+)*");
  return name.size() <= kMaxTypeNameBytes && std::regex_match(name.begin(), name.end(), kPattern);
}

nlohmann::json format_graph_schema(const GraphSchema& schema) {
  nlohmann::json object = {{"target", schema.format_target()}};
  for (const NodeType& type : schema.node_types) {
    object["node_types"].push_back(
        {{"name", type.name}, {"node_count", type.node_count}, {"feature_count", type.feature_count}});
  }
  for (const Relation& relation : schema.relations) {
    object["relations"].push_back({{"source", schema.node_types[relation.endpoint_types[0]].name},
                                   {"name", relation.name},
                                   {"destination", schema.node_types[relation.endpoint_types[1]].name},
                                   {"edge_count", relation.edge_count}});
  }
  return object;
}

GraphSchema parse_graph_schema(const nlohmann::json& object) {
  const nlohmann::json& node_types = object.at("node_types");
  const nlohmann::json& relations = object.at("relations");
  if (node_types.size() > kMaxNodeTypeCount || relations.empty() || relations.size() > kMaxRelationCount) {
    refuse_schema("too many node types or relations, or no relation");
  }
  GraphSchema schema;
  for (const nlohmann::json& entry : node_types) {
    const NodeType last = schema.is_typed() ? schema.node_types.back() : NodeType();
    schema.append_node_type(
        read_name(entry.at("name")),
        read_count(entry.value("node_count", nlohmann::json(1)), 1, last.first_node + last.node_count),
        read_count(entry.at("feature_count"), 0, last.first_feature + last.feature_count));
    if (schema.node_types.back().name <= last.name) {
      refuse_schema("node types that are repeated or out of order");
    }
  }
  for (const nlohmann::json& entry : relations) {
    schema.relations.push_back(
        {read_name(entry.at("name")),
         {read_node_type(schema, entry.at("source")), read_node_type(schema, entry.at("destination"))},
         entry.value("edge_count", uint64_t{0})});
  }
  if (const std::vector<std::string> keys = list_relation_keys(schema);
      std::ranges::adjacent_find(keys, std::greater_equal()) != keys.end()) {
    refuse_schema("relations that are repeated or out of order");
  }
  schema.target_relation = schema.find_relation(object.at("target").get<std::string>());
  schema.target_type = schema.target_relation ? 0 : read_node_type(schema, object.at("target"));
  return schema;
}

void require_equal_types(const GraphSchema& training, const GraphSchema& graph) {
  if (training.is_typed() != graph.is_typed()) {
    throw_error(ErrorCode::kInvalidArgument, "the {} has node types, but the {} has none",
                graph.is_typed() ? "graph" : "model", graph.is_typed() ? "model" : "graph");
  }
  for (const auto& [subject, list_items] :
       {std::pair("node types", &describe_node_types), std::pair("relations", &list_relation_keys)}) {
    if (list_items(training) != list_items(graph)) {
      throw_error(ErrorCode::kInvalidArgument, "the model has the {} {}, but the graph has {}", subject,
                  fmt::join(list_items(training), ", "), fmt::join(list_items(graph), ", "));
    }
  }
  if (training.is_typed() && training.format_target() != graph.format_target()) {
    throw_error(ErrorCode::kInvalidArgument,
                "the model has the target {0}, but the graph has {1}; prepare it with --target {0}",
                training.format_target(), graph.format_target());
  }
}

}  // namespace halograph
