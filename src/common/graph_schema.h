// The node types and relations of a typed graph.
#pragma once

#include <array>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"

namespace halograph {

// Indices in a GraphSchema. An untyped graph has the one node type 0 and the one relation 0.
using NodeTypeId = uint16_t;
using RelationId = uint16_t;

constexpr size_t kMaxNodeTypeCount = 64;
constexpr size_t kMaxRelationCount = 512;
constexpr size_t kMaxTypeNameBytes = 64;
// Of the relation that --undirected adds between two different node types.
constexpr std::string_view kReverseRelationPrefix = "rev_";

// The nodes of a type have consecutive InputNodeIds, and its features are consecutive columns of the
// dataset's. A node has values only in the columns of its type.
struct NodeType {
  bool has_node(InputNodeId node) const { return node - first_node < node_count; }
  bool operator==(const NodeType&) const = default;

  std::string name;
  InputNodeId first_node = 0;
  uint32_t node_count = 0;
  uint32_t first_feature = 0;
  uint32_t feature_count = 0;
};

struct Relation {
  bool operator==(const Relation&) const = default;

  std::string name;
  std::array<NodeTypeId, 2> endpoint_types = {};  // of the source and the destination
  uint64_t edge_count = 0;
};

// Empty for an untyped graph.
struct GraphSchema {
  bool is_typed() const { return !node_types.empty(); }
  bool operator==(const GraphSchema&) const = default;

  // Sets first_node and first_feature.
  void append_node_type(std::string name, uint32_t node_count, uint32_t feature_count);

  NodeTypeId get_node_type(InputNodeId node) const;
  std::optional<NodeTypeId> find_node_type(std::string_view name) const;

  // "SOURCE__RELATION__DESTINATION"
  std::string format_relation_key(RelationId relation) const;
  std::optional<RelationId> find_relation(std::string_view key) const;

  // The relation that has the reverses of its edges. Within one node type, that is the relation itself.
  std::optional<RelationId> find_reverse_relation(RelationId relation) const;

  // Of the sources and the destinations of the predicted pairs or, twice, of the predicted nodes.
  std::array<NodeTypeId, 2> get_target_types() const;

  // The name of the target type, or the key of the target relation.
  std::string format_target() const;

  // Sorted by name and by key.
  std::vector<NodeType> node_types;
  std::vector<Relation> relations;
  // The type with the labels or the series, unless the targets are pairs of `target_relation`.
  NodeTypeId target_type = 0;
  std::optional<RelationId> target_relation;
};

// Whether `name` may name a node type or a relation. It is then also a file name, a prefix of a column
// selector and a key of a PyTorch module.
bool is_valid_type_name(std::string_view name);

nlohmann::json format_graph_schema(const GraphSchema& schema);

// The inverse, in which the counts of nodes and edges are optional. Throws kCorruption, or
// nlohmann::json::exception for a missing key or a wrong type.
GraphSchema parse_graph_schema(const nlohmann::json& object);

// Throws kInvalidArgument unless a model of `training` applies to `graph`: both have the same node types,
// feature counts, relations and target.
void require_equal_types(const GraphSchema& training, const GraphSchema& graph);

}  // namespace halograph
