#include "dataset/import/header_checks.h"

#include <unordered_set>

#include "dataset/import/columns.h"
#include "dataset/input/edge_input.h"

namespace halograph {
namespace {

// Besides the default names.
constexpr std::string_view kEndpointNames =
    "(source|src|from|origin|dest(ination)?|dst|target|tgt|to|cit(ed|ing)|follow(er|ee|ed|ing)|sender|"
    "receiver|"
    "recipient|caller|callee|parent|child|head|tail|subject|object|left|right|user|item|node|vertex)"
    "(node|user|name|paper)?(id)?[12ab]?";

bool has_digit(std::string_view text) { return text.find_first_of("0123456789") != std::string_view::npos; }

// Whether the names differ only in a final 1 and 2, as protein1 and protein2 do.
bool are_numbered_names(std::string_view first, std::string_view second) {
  const std::string_view stem = first.substr(0, first.size() - 1);
  return !stem.empty() && !has_digit(stem) && second.size() == first.size() && second.starts_with(stem) &&
         std::min(first.back(), second.back()) == '1' && std::max(first.back(), second.back()) == '2';
}

// Whether `text` could name a column, unlike a code, an address or a path.
bool is_word(std::string_view text) {
  return text.find_first_of("0123456789@/") == std::string_view::npos && !is_missing_value(text);
}

// Calls visit_edge(edge) in the order of the rows, until it returns false.
template <typename VisitEdge>
void scan_edges(const EdgeInput& edges, const VisitEdge& visit_edge) {
  constexpr uint64_t kEdgesPerRead = uint64_t{1} << 17;
  std::vector<InputEdge> batch;
  for (uint64_t first_row = 0; first_row < edges.get_edge_count(); first_row += batch.size()) {
    batch.resize(std::min(kEdgesPerRead, edges.get_edge_count() - first_row));
    edges.read_endpoints(first_row, batch);
    if (!std::ranges::all_of(batch, visit_edge)) {
      return;
    }
  }
}

// In a graph of two kinds of nodes, each node stays in one column. If they all change it directly below an
// isolated edge, returns a node of that edge.
std::optional<InputNodeId> find_edge_above_swapped_columns(const EdgeInput& edges,
                                                           const std::vector<bool>& is_isolated) {
  // By node, the row and the column of its first occurrence, as 2 * row + column.
  constexpr uint64_t kUnseen = UINT64_MAX;
  std::vector<uint64_t> first_fields(is_isolated.size(), kUnseen);
  // The first isolated edge below the last row in which a node from above it kept its column.
  std::optional<InputNodeId> isolated_node;
  uint64_t isolated_field = 0;
  std::unordered_set<InputNodeId> swapped_nodes;
  uint64_t next_field = 0;
  const auto visit_node = [&](InputNodeId node) {
    const uint64_t field = next_field++;
    const uint64_t first_field = first_fields[node] = std::min(first_fields[node], field);
    if (is_isolated[node] && !isolated_node) {
      isolated_node = node;
      isolated_field = field;
    }
    if (is_isolated[node] || first_field == field || (isolated_node && first_field > isolated_field)) {
      return true;
    }
    if (first_field % 2 != field % 2) {
      swapped_nodes.insert(node);
      return isolated_node && swapped_nodes.size() < kMinEvidenceRowCount;
    }
    isolated_node.reset();
    return swapped_nodes.empty();
  };
  scan_edges(edges,
             [&](const InputEdge& edge) { return visit_node(edge.source) && visit_node(edge.destination); });
  return swapped_nodes.size() >= kMinEvidenceRowCount ? isolated_node : std::nullopt;
}

}  // namespace

void check_header_is_no_row(const Table& table, std::span<const size_t> id_columns, size_t min_id_count,
                            const NodeDictionary& dictionary) {
  const auto is_id = [&](size_t column) {
    const std::string& name = table.get_layout().column_names[column];
    return !name.empty() && dictionary.find_node({.text = name}).has_value();
  };
  if (table.is_header_inferred() && !table.accepts_ambiguous_input() &&
      std::cmp_greater_equal(std::ranges::count_if(id_columns, is_id), min_id_count)) {
    table.refuse_table(
        ": the first row, {0}, may be a header or data, because it has node IDs; pass --header {1} or "
        "--no-header {1}",
        quote_text(table.get_layout().header_line), table.get_role());
  }
}

LaterHeaderCheck::LaterHeaderCheck(const EdgeTable& edges) : edges_(edges) {
  const std::vector<std::vector<std::string>>& rows = edges.table.get_layout().sample_rows;
  const size_t numbered_count = std::ranges::count_if(rows, [&](const std::vector<std::string>& row) {
    return has_digit(row[edges.endpoint_columns[0]]) && has_digit(row[edges.endpoint_columns[1]]);
  });
  has_numbered_ids_ = numbered_count >= kMinEvidenceRowCount && 10 * numbered_count >= 8 * rows.size();
}

bool LaterHeaderCheck::may_be_names(std::string_view source, std::string_view destination) const {
  if (is_missing_value(source) || is_missing_value(destination) || parse_number(source) ||
      parse_number(destination)) {
    return false;
  }
  const auto is_name = [&](std::string_view text) {
    return is_default_endpoint_name(text) || matches_name(text, kEndpointNames) ||
           std::ranges::count(edges_.table.get_layout().column_names, normalize_name(text), normalize_name) >
               0;
  };
  const auto is_like_sampled_id = [&](const std::vector<std::string>& row) {
    const std::string& id = row[edges_.endpoint_columns[0]];
    return id != source && id.starts_with(source.substr(0, source.size() - 1));
  };
  return (has_numbered_ids_ && !has_digit(source) && !has_digit(destination)) ||
         (are_numbered_names(source, destination)
              ? std::ranges::none_of(edges_.table.get_layout().sample_rows, is_like_sampled_id)
              : is_name(source) && is_name(destination));
}

void LaterHeaderCheck::check_skipped_row(const Row& row) const {
  const Table& table = edges_.table;
  if (table.may_have_later_header() && !table.is_header_stated() &&
      may_be_names(row.fields[edges_.endpoint_columns[0]], row.fields[edges_.endpoint_columns[1]])) {
    row.throw_field_error(edges_.endpoint_columns[0],
                          fmt::format("is no node ID, so the row may be another header; give all rows one "
                                      "header and column order, or pass --{}header edges if it is data",
                                      table.get_layout().header_line.empty() ? "no-" : ""));
  }
}

void LaterHeaderCheck::check_isolated_edges(const std::filesystem::path& edge_index_path,
                                            const NodeDictionary& dictionary) const {
  constexpr InputNodeId kSeveralNodes = kUnknownNode - 1;
  // More pairs of words than this, or than one per kMinEdgesPerHeader edges, are part of the graph.
  constexpr uint64_t kMaxHeaderCount = 8;
  constexpr uint64_t kMinEdgesPerHeader = 100;
  const Table& table = edges_.table;
  if (!table.may_have_later_header() || dictionary.get_integer_count() == dictionary.get_node_count()) {
    return;
  }
  // By node, its only neighbor.
  std::vector<InputNodeId> neighbors(dictionary.get_node_count(), kUnknownNode);
  const EdgeInput edge_index(edge_index_path, dictionary.get_node_count());
  scan_edges(edge_index, [&](const InputEdge& edge) {
    for (const auto& [node, other] :
         {std::pair(edge.source, edge.destination), std::pair(edge.destination, edge.source)}) {
      neighbors[node] = neighbors[node] == kUnknownNode || neighbors[node] == other ? other : kSeveralNodes;
    }
    return true;
  });
  const auto refuse_edge = [&](InputNodeId node) {
    table.refuse_table(
        ": the row with {} and {}, which have no other edges, may be another header; give all rows one "
        "header and column order, or {} if it is data",
        quote_text(dictionary.format_id(node)), quote_text(dictionary.format_id(neighbors[node])),
        table.is_header_stated() || table.is_header_inferred() ? "list the nodes with --nodes"
        : table.get_layout().header_line.empty()               ? "pass --no-header edges"
                                                               : "pass --header edges");
  };
  // Only for pairs of words.
  std::vector<bool> is_isolated(neighbors.size());
  InputNodeId word_node = 0;
  uint64_t word_pair_count = 0;
  for (InputNodeId node = 0; node < neighbors.size(); ++node) {
    const InputNodeId other = neighbors[node];
    if (other <= node || other >= kSeveralNodes || neighbors[other] != node) {
      continue;
    }
    const std::array ids = {dictionary.format_id(node), dictionary.format_id(other)};
    const bool starts_part = std::ranges::any_of(table.list_headerless_first_rows(), [&](const auto& row) {
      return std::ranges::is_permutation(
          ids, std::array{row[edges_.endpoint_columns[0]], row[edges_.endpoint_columns[1]]});
    });
    if (starts_part || may_be_names(ids[0], ids[1])) {
      refuse_edge(node);
    }
    if (std::ranges::all_of(ids, is_word)) {
      is_isolated[node] = is_isolated[other] = true;
      word_node = node;
      ++word_pair_count;
    }
  }
  if (word_pair_count == 0 || neighbors.size() == 2) {
    return;
  }
  if (word_pair_count <=
      std::clamp<uint64_t>(edge_index.get_edge_count() / kMinEdgesPerHeader, 1, kMaxHeaderCount)) {
    refuse_edge(word_node);
  }
  if (const std::optional<InputNodeId> node = find_edge_above_swapped_columns(edge_index, is_isolated)) {
    refuse_edge(*node);
  }
}

}  // namespace halograph
