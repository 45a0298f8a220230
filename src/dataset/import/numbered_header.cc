#include "dataset/import/numbered_header.h"

#include <algorithm>
#include <array>

#include "common/error.h"
#include "common/random.h"
#include "dataset/import/fields.h"

namespace halograph {
namespace {

// A regularity of fewer rows or IDs is too often a coincidence to count as evidence.
constexpr int64_t kMinEvidenceCount = 16;
// Stands for a text ID, and for an integer that is negative or not exact as a double.
constexpr int64_t kOtherId = -1;

using IdPair = std::array<int64_t, 2>;

struct HeaderDecision {
  bool is_header = false;
  std::string_view evidence;
};

int64_t parse_id(std::string_view field) {
  const std::optional<double> number = parse_number(field);
  return number && *number >= 0 && *number < 0x1p53 ? static_cast<int64_t>(*number) : kOtherId;
}

// Calls visit_ids(IdPair) for every row in file order, except a first row of column numbers.
template <typename Visit>
void scan_ids(const Table& table, std::array<size_t, 2> columns, ImportContext& context,
              const Visit& visit_ids) {
  const uint64_t skipped_line_number = table.get_layout().column_numbers_line;
  table.read_rows<std::vector<IdPair>>(
      context,
      [&](const Row& row, std::vector<IdPair>& batch) {
        if (row.line_number != skipped_line_number) {
          batch.push_back({parse_id(row.fields[columns[0]]), parse_id(row.fields[columns[1]])});
        }
      },
      [&](const std::vector<IdPair>& batch) { std::ranges::for_each(batch, visit_ids); });
}

// Facts about the rows that scan_ids visits.
struct IdStatistics {
  int64_t row_count = 0;
  int64_t max_id = 0;
  bool has_id_zero = false;

  // For one column of distinct IDs: whether they are 1 to row_count, and enough to count as evidence.
  bool has_every_positive_id() const { return max_id == row_count && row_count >= kMinEvidenceCount; }
};

struct EdgeStatistics : IdStatistics {
  bool has_edge_zero_one = false;
  // The sum of compute_asymmetry. It is 0 if every edge has its reverse.
  uint64_t asymmetry = 0;
  // Sorted and free of duplicates.
  bool is_strictly_ascending = true;
  // Every ID is at most one above all earlier ones, given that 0 and 1 came first. False if the first edge
  // has no higher ID, because then the IDs may be in that order without the row.
  bool is_in_order_of_appearance = true;
  // The edges (1, 2), (2, 3) and so on occur in this order up to this node.
  int64_t path_end = 1;
};

uint64_t compute_asymmetry(const IdPair& edge) {
  return hash_keys(0, edge[0], edge[1]) - hash_keys(0, edge[1], edge[0]);
}

IdStatistics compute_id_statistics(const Table& table, size_t column, ImportContext& context) {
  IdStatistics statistics;
  scan_ids(table, {column, column}, context, [&](const IdPair& ids) {
    ++statistics.row_count;
    statistics.max_id = std::max(statistics.max_id, ids[0]);
    statistics.has_id_zero |= ids[0] == 0;
  });
  return statistics;
}

EdgeStatistics compute_edge_statistics(const EdgeTable& edges, ImportContext& context) {
  EdgeStatistics statistics{{.max_id = 1}};
  IdPair previous_edge = {kOtherId, kOtherId};
  scan_ids(edges.table, edges.endpoint_columns, context, [&](const IdPair& edge) {
    statistics.is_in_order_of_appearance &= statistics.row_count > 0 || std::max(edge[0], edge[1]) > 1;
    ++statistics.row_count;
    for (const int64_t id : edge) {
      statistics.is_in_order_of_appearance &= id != kOtherId && id <= statistics.max_id + 1;
      statistics.max_id = std::max(statistics.max_id, id);
      statistics.has_id_zero |= id == 0;
    }
    statistics.has_edge_zero_one |= edge == IdPair{0, 1};
    statistics.asymmetry += compute_asymmetry(edge);
    statistics.is_strictly_ascending &= previous_edge < edge;
    statistics.path_end += edge == IdPair{statistics.path_end, statistics.path_end + 1} ? 1 : 0;
    previous_edge = edge;
  });
  return statistics;
}

// Evidence is a regularity of the whole file that only one of the two readings has.
std::optional<HeaderDecision> classify_edge_row(const EdgeStatistics& statistics, bool has_node_list) {
  if (statistics.row_count < kMinEvidenceCount) {
    return std::nullopt;
  }
  if (statistics.asymmetry + compute_asymmetry({0, 1}) == 0) {
    return HeaderDecision{false, "with it, every edge has its reverse"};
  }
  if (statistics.asymmetry == 0) {
    return HeaderDecision{true, "without it, every edge has its reverse"};
  }
  if (statistics.has_edge_zero_one) {
    return statistics.is_strictly_ascending
               ? std::optional(HeaderDecision{true, "it would be the only duplicate edge"})
               : std::nullopt;
  }
  // Without a node 0, both patterns also fit a header above IDs that start at 1.
  if (statistics.max_id >= kMinEvidenceCount && (statistics.has_id_zero || has_node_list)) {
    if (statistics.is_in_order_of_appearance) {
      return HeaderDecision{false, "with it, the IDs are numbered in order of appearance"};
    }
    if (statistics.path_end == statistics.max_id) {
      return HeaderDecision{false, "every other node has an edge to the next ID"};
    }
  }
  return std::nullopt;
}

std::optional<HeaderDecision> classify_node_row(const NodeTable& nodes, const EdgeTable& edges,
                                                ImportContext& context) {
  if (nodes.feature_index_column || nodes.id_column > 0) {
    return std::nullopt;
  }
  const IdStatistics rows = compute_id_statistics(nodes.table, 0, context);
  if (nodes.id_column && rows.has_id_zero) {
    return HeaderDecision{true, "node 0 has another row"};
  }
  const EdgeStatistics graph = compute_edge_statistics(edges, context);
  if (nodes.id_column && graph.has_id_zero && rows.has_every_positive_id()) {
    return HeaderDecision{false, "node 0 has edges, and every other ID up to the largest has a row"};
  }
  if (!nodes.id_column && graph.max_id == rows.row_count) {
    return HeaderDecision{false, "without it, the last node of the edges would have no row"};
  }
  return std::nullopt;
}

std::optional<HeaderDecision> classify_id_list_row(const NodeTable& list, bool has_list_without_header,
                                                   int64_t numbered_list_count, ImportContext& context) {
  const IdStatistics rows = compute_id_statistics(list.table, 0, context);
  if (rows.has_id_zero) {
    return HeaderDecision{true, "node 0 has another row"};
  }
  if (has_list_without_header) {
    return HeaderDecision{false, "the list of another split has no header"};
  }
  if (numbered_list_count > 1) {
    return HeaderDecision{true, "the list of another split also starts with it"};
  }
  if (rows.has_every_positive_id()) {
    return HeaderDecision{false, "every other ID up to the largest is listed"};
  }
  return std::nullopt;
}

void apply_decision(Table& table, const std::optional<HeaderDecision>& decision, ImportContext& context) {
  const TableLayout& layout = table.get_layout();
  const std::string subject = fmt::format("{}: line {}, {},", table.get_path().native(),
                                          layout.column_numbers_line, quote_text(layout.column_numbers_text));
  if (!decision) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "{0} may be a header or data, because pandas numbers unnamed columns from 0; pass --header {1} "
        "or --no-header {1}",
        subject, table.get_role());
  }
  context.findings.notes.push_back(fmt::format("{} is read as {}, because {}; --{}header {} overrides this.",
                                               subject, decision->is_header ? "a header" : "data",
                                               decision->evidence, decision->is_header ? "no-" : "",
                                               table.get_role()));
  if (decision->is_header) {
    table.skip_column_numbers();
  }
}

bool has_column_numbers(const Table& table) { return table.get_layout().column_numbers_line != 0; }

}  // namespace

void resolve_numbered_header(EdgeTable& edges, bool has_node_list, ImportContext& context) {
  if (has_column_numbers(edges.table)) {
    apply_decision(edges.table, classify_edge_row(compute_edge_statistics(edges, context), has_node_list),
                   context);
  }
}

void resolve_numbered_header(NodeTable& nodes, const EdgeTable& edges, ImportContext& context) {
  if (has_column_numbers(nodes.table)) {
    apply_decision(nodes.table, classify_node_row(nodes, edges, context), context);
  }
}

void resolve_numbered_headers(std::span<NodeTable> id_lists, ImportContext& context) {
  const bool has_list_without_header = std::ranges::any_of(id_lists, [](const NodeTable& list) {
    return list.table.get_column_count() > 0 && !list.table.has_header() && !has_column_numbers(list.table);
  });
  const int64_t numbered_list_count = std::ranges::count_if(id_lists, has_column_numbers, &NodeTable::table);
  for (NodeTable& list : id_lists) {
    if (has_column_numbers(list.table)) {
      apply_decision(list.table,
                     classify_id_list_row(list, has_list_without_header, numbered_list_count, context),
                     context);
    }
  }
}

}  // namespace halograph
