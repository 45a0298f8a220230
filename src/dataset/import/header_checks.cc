#include "dataset/import/header_checks.h"

#include <regex>

#include "dataset/import/columns.h"
#include "dataset/import/separate_numberings.h"
#include "dataset/input/edge_input.h"

namespace halograph {
namespace {

// Besides the default names: the roles of two nodes of one kind, and the kinds of nodes.
constexpr std::string_view kRoleNames =
    "(source|src|from|origin|dest(ination)?|dst|target|tgt|to|cit(ed|ing)|follow(er|ee|ed|ing)|sender|"
    "receiver|recipient|caller|callee|parent|child|head|tail|subject|object|left|right|(up|down)stream)"
    "(node|user|name|paper)?(id)?[12ab]?";
constexpr std::string_view kKindNames = "(user|item|node|vertex)(node|user|name|paper)?(id)?[12ab]?";
// Words that only an endpoint's name has, but that are too common to mark a later header.
constexpr std::string_view kFurtherRoleNames =
    "(init(ial)?|term(inal)?|row|col(umn)?|first|second|start|end|begin|in|out|pre|post|predecessor|"
    "successor|"
    "ego|alter|winner|loser|exporter|importer|home|away|[uvij])"
    "(node|vertex)?(id|idx|index)?";
// The names of nodes that are of the same kind as those at the other end, whatever that is.
constexpr std::string_view kPeerNames =
    "(friend|neighbou?r|peer|contact|follow(er|ee|ed|s)|co-?author|collaborator|partner|other|related|"
    "similar)"
    "(node|user|name)?(id)?";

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

// Calls visit_edge(edge) in the order of the rows.
template <typename VisitEdge>
void scan_edges(const EdgeInput& edges, const VisitEdge& visit_edge) {
  constexpr uint64_t kEdgesPerRead = uint64_t{1} << 17;
  std::vector<InputEdge> batch;
  for (uint64_t first_row = 0; first_row < edges.get_edge_count(); first_row += batch.size()) {
    batch.resize(std::min(kEdgesPerRead, edges.get_edge_count() - first_row));
    edges.read_endpoints(first_row, batch);
    std::ranges::for_each(batch, visit_edge);
  }
}

// The results of removing one word of direction from `name`, without nouns that suit any node.
std::vector<std::string> list_kind_candidates(const std::string& name) {
  static const std::regex kGenericNouns("node|vertex|name|index|idx|id");
  const std::string text = normalize_name(name).substr(0, 256);
  std::vector<std::string> kinds;
  for (const std::string_view word : {"source", "src", "origin", "orig", "from", "starting", "start",
                                      "destination", "dest", "dst", "target", "tgt", "to", "ending", "end"}) {
    for (size_t offset = text.find(word); offset != std::string::npos; offset = text.find(word, offset + 1)) {
      kinds.push_back(std::regex_replace(std::string(text).erase(offset, word.size()), kGenericNouns, ""));
    }
  }
  return kinds;
}

// Whether two names of directions each have another noun, as source_user and target_item do.
bool have_different_kinds(const std::string& source, const std::string& destination) {
  const std::vector<std::string> source_kinds = list_kind_candidates(source);
  const std::vector<std::string> destination_kinds = list_kind_candidates(destination);
  const auto has_noun = [](const std::vector<std::string>& kinds) {
    return !kinds.empty() && std::ranges::none_of(kinds, &std::string::empty);
  };
  return has_noun(source_kinds) && has_noun(destination_kinds) &&
         std::ranges::find_first_of(source_kinds, destination_kinds) == source_kinds.end();
}

// Whether `name` becomes `other` if its role is replaced with the opposite one, as sender_account becomes
// receiver_account, and parent_id becomes id.
bool have_opposite_roles(const std::string& name, const std::string& other) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 6> kOppositeRoles = {
      {{"sender", "receiver"},
       {"sender", "recipient"},
       {"pickup", "dropoff"},
       {"departure", "arrival"},
       {"parent", "child"},
       {"parent", ""}}};
  return std::ranges::any_of(kOppositeRoles, [&](const auto& roles) {
    std::string text = normalize_name(name);
    const size_t offset = text.find(roles.first);
    return offset != std::string::npos &&
           text.replace(offset, roles.first.size(), roles.second) == normalize_name(other);
  });
}

// Whether the names say that both columns hold one kind of node.
bool are_names_of_one_kind(const std::string& source, const std::string& destination) {
  const auto get_stem = [](const std::string& name) {
    static const std::regex kEnumerator("[0-9]+|[abij]$");
    return std::regex_replace(normalize_name(name).substr(0, 256), kEnumerator, "");
  };
  const auto is_role = [](const std::string& name) {
    return matches_name(name, kRoleNames) || matches_name(name, kFurtherRoleNames);
  };
  // The two ends of one verb, as payer and payee are, or a noun and its qualified form, as in
  // manager_user_id.
  const auto is_derived_name = [&](const std::string& name, const std::string& other) {
    static const std::regex kAgentSuffix("(er|or)((id)?)$");
    const std::string stem = get_stem(name);
    const std::string other_stem = get_stem(other);
    return std::regex_replace(stem, kAgentSuffix, "ee$2") == other_stem || matches_name(name, kPeerNames) ||
           (other_stem.size() > 3 && stem.ends_with(other_stem)) || have_opposite_roles(name, other);
  };
  return (are_direction_names(source, destination) && !have_different_kinds(source, destination)) ||
         get_stem(source) == get_stem(destination) || (is_role(source) && is_role(destination)) ||
         is_derived_name(source, destination) || is_derived_name(destination, source);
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

void check_endpoint_ids_are_shared(const EdgeTable& edges, const NodeDictionary& dictionary,
                                   bool are_nodes_listed, const TableOptions& options,
                                   ImportContext& context) {
  const std::vector<std::string> names = list_column_names(edges.table, edges.endpoint_columns);
  const EndpointColumns& model = context.model_endpoint_columns;
  context.findings.are_endpoint_ids_checked = true;
  if (options.has_shared_ids ||
      (!names.empty() && !model.has_disjoint_ids &&
       std::ranges::is_permutation(names, model.names, {}, normalize_name, normalize_name))) {
    return;
  }
  const EdgeInput edge_index(context.output_directory / "edge_index.npy", dictionary.get_node_count());
  if (names.empty() || are_names_of_one_kind(names[0], names[1])) {
    if (const auto description = dictionary.get_integer_count() == dictionary.get_node_count()
                                     ? describe_separate_numberings(edge_index, are_nodes_listed)
                                     : std::nullopt) {
      edges.table.refuse_table(": {}; {}", *description, kSharedIdsAdvice);
    }
    return;
  }
  // By column and node.
  std::array<std::vector<bool>, 2> has_occurred;
  has_occurred.fill(std::vector<bool>(dictionary.get_node_count()));
  uint64_t asymmetry = 0;
  bool has_non_loop = false;
  scan_edges(edge_index, [&](const InputEdge& edge) {
    has_occurred[0][edge.source] = has_occurred[1][edge.destination] = true;
    asymmetry += compute_asymmetry(edge);
    has_non_loop |= edge.source != edge.destination;
  });
  // Separate numberings do not give every row its reverse.
  if (has_non_loop && asymmetry == 0) {
    return;
  }
  for (InputNodeId node = 0; node < dictionary.get_node_count(); ++node) {
    // Separate numberings collide, whereas equal names denote one entity.
    if (has_occurred[0][node] && has_occurred[1][node] && parse_number(dictionary.format_id(node))) {
      edges.table.refuse_table(
          ": ID {} is in both of the columns {}, which may number two kinds of nodes separately; {}",
          dictionary.format_id(node), describe_columns(edges.table, edges.endpoint_columns),
          kSharedIdsAdvice);
    }
  }
  context.findings.endpoint_columns.has_disjoint_ids = true;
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
    return is_default_endpoint_name(text) || matches_name(text, kRoleNames) ||
           matches_name(text, kKindNames) ||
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
    if (starts_part || may_be_names(ids[0], ids[1]) ||
        (neighbors.size() > 2 && std::ranges::all_of(ids, is_word))) {
      refuse_edge(node);
    }
  }
}

}  // namespace halograph
