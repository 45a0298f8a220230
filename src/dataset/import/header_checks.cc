#include "dataset/import/header_checks.h"

#include "dataset/import/columns.h"
#include "dataset/npy.h"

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

}  // namespace

void check_header_is_no_row(const Table& table, std::span<const size_t> id_columns, size_t min_id_count,
                            const NodeDictionary& dictionary) {
  const auto is_id = [&](size_t column) {
    const std::string& name = table.get_layout().column_names[column];
    return !name.empty() && dictionary.find_node({.text = name}).has_value();
  };
  if (table.is_header_inferred() &&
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
  constexpr uint64_t kElementsPerRead = uint64_t{1} << 18;
  constexpr InputNodeId kSeveralNodes = kUnknownNode - 1;
  const Table& table = edges_.table;
  if (!table.may_have_later_header() || dictionary.get_integer_count() == dictionary.get_node_count()) {
    return;
  }
  // By node, its only neighbor.
  std::vector<InputNodeId> neighbors(dictionary.get_node_count(), kUnknownNode);
  const NpyReader edge_index(edge_index_path);
  const uint64_t element_count = edge_index.get_row_count() * edge_index.get_column_count();
  std::vector<int64_t> endpoints;
  for (uint64_t first = 0; first < element_count; first += endpoints.size()) {
    endpoints.resize(std::min(kElementsPerRead, element_count - first));
    edge_index.read_elements(first, std::span(endpoints));
    for (size_t index = 0; index < endpoints.size(); ++index) {
      const auto other = static_cast<InputNodeId>(endpoints[index ^ 1]);
      InputNodeId& neighbor = neighbors[endpoints[index]];
      neighbor = neighbor == kUnknownNode || neighbor == other ? other : kSeveralNodes;
    }
  }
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
      table.refuse_table(
          ": the row with {} and {}, which have no other edges, may be another header; give all rows one "
          "header "
          "and column order, or list the nodes with --nodes if it is data",
          quote_text(ids[0]), quote_text(ids[1]));
    }
  }
}

}  // namespace halograph
