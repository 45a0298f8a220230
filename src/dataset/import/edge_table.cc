#include "dataset/import/edge_table.h"

#include <algorithm>
#include <cmath>

#include "common/error.h"
#include "dataset/import/columns.h"
#include "dataset/import/fields.h"

namespace halograph {
namespace {

constexpr auto kSourceNames = std::to_array<std::string_view>(
    {"source", "src", "from", "sourceid", "srcid", "fromid", "fromnodeid", "sourcenode", "fromnode", "id1",
     "node1", "nodeid1", "numericid1", "start", "startid", "origin", "u"});
constexpr auto kDestinationNames = std::to_array<std::string_view>(
    {"destination", "target", "dst",     "dest",       "tgt",      "to",         "destinationid",
     "targetid",    "dstid",  "destid",  "toid",       "tonodeid", "targetnode", "tonode",
     "id2",         "node2",  "nodeid2", "numericid2", "end",      "endid",      "v"});
// "distance" and "cost" are absent, because a larger weight gives a neighbor more influence.
constexpr auto kWeightNames =
    std::to_array<std::string_view>({"weight", "weights", "edgeweight", "w", "value"});

constexpr uint64_t kElementsPerRead = uint64_t{1} << 18;

struct EdgeBatch {
  std::vector<InputNodeId> endpoints;
  std::vector<float> weights;
  uint64_t skipped_count = 0;
};

// Without names, the endpoints are the first two columns.
std::array<size_t, 2> select_endpoint_columns(const Table& table, const ColumnRole& source_role,
                                              const ColumnRole& destination_role,
                                              std::optional<size_t> weight_column) {
  const std::optional<size_t> source = find_column(table, source_role);
  const std::optional<size_t> destination = find_column(table, destination_role);
  if (source && destination && source != destination) {
    return {*source, *destination};
  }
  std::vector<size_t> columns = list_other_columns(table, {});
  std::erase(columns, weight_column);
  if (!source && !destination && (table.has_header() ? columns.size() == 2 : columns.size() >= 2)) {
    return {columns[0], columns[1]};
  }
  throw_missing_column(table, source ? "is the edge's destination" : "is the edge's source",
                       source ? destination_role.flag : source_role.flag);
}

}  // namespace

EdgeTable open_edge_table(const TableOptions& options, ImportContext& context) {
  const ColumnRole source{"--source-column", options.source_column, kSourceNames};
  const ColumnRole destination{"--destination-column", options.destination_column, kDestinationNames};
  const ColumnRole weight{"--weight-column", options.weight_column, kWeightNames};
  TableFormat format = make_table_format("edges", options);
  format.is_known_header = [=](std::span<const std::string> fields) {
    return source.is_named_in(fields) && destination.is_named_in(fields);
  };
  EdgeTable edges{Table(options.edges_file, std::move(format))};
  const Table& table = edges.table;
  edges.weight_column = find_column(table, weight);
  edges.endpoint_columns = select_endpoint_columns(table, source, destination, edges.weight_column);

  std::vector<size_t> other_columns = list_other_columns(table, edges.endpoint_columns);
  if (!table.has_header() && weight.selector.empty() && !other_columns.empty()) {
    if (other_columns.size() > 1) {
      throw_missing_column(table, "is known to be the edge's weight", "--weight-column (or pass none)");
    }
    if (!is_text_column(table, other_columns[0])) {
      edges.weight_column = other_columns[0];
    }
  }
  std::erase(other_columns, edges.weight_column);
  context.findings.notes.push_back(fmt::format(
      "{}: edges lead from column {} to column {}{}{}.", table.get_path().native(),
      table.describe_column(edges.endpoint_columns[0]), table.describe_column(edges.endpoint_columns[1]),
      edges.weight_column ? ", with weights in column " + table.describe_column(*edges.weight_column) : "",
      other_columns.empty() ? "" : "; unused columns: " + describe_columns(table, other_columns)));
  return edges;
}

EdgeTable open_edge_pairs(const std::filesystem::path& path, std::optional<char> delimiter) {
  EdgeTable edges{Table(path, {.delimiter = delimiter, .has_header = false})};
  const size_t column_count = edges.table.get_column_count();
  if (column_count != 0 && column_count != 2) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} columns, expected a source and a destination",
                path.native(), column_count);
  }
  return edges;
}

EdgeWriter::EdgeWriter(const NodeDictionary& dictionary, std::string node_source, ImportContext& context)
    : dictionary_(dictionary),
      node_source_(std::move(node_source)),
      context_(context),
      endpoints_(context.output_directory / "edge_index.npy") {}

void EdgeWriter::append_table(const EdgeTable& edges, bool skips_unknown_edges) {
  if (edges.weight_column && !weights_) {
    weights_.emplace(context_.output_directory / "edge_weight.npy");
  }
  const auto parse_row = [&](const Row& row, EdgeBatch& batch) {
    const auto [source_column, destination_column] = edges.endpoint_columns;
    const NodeKey source_key = dictionary_.parse_key(row, source_column);
    const NodeKey destination_key = dictionary_.parse_key(row, destination_column);
    const std::optional<InputNodeId> source = dictionary_.find_node(source_key);
    const std::optional<InputNodeId> destination = dictionary_.find_node(destination_key);
    if (!source || !destination) {
      if (!skips_unknown_edges) {
        row.throw_field_error(source ? destination_column : source_column,
                              "is an unknown node ID: it is not in " + node_source_);
      }
      ++batch.skipped_count;
      return;
    }
    batch.endpoints.push_back(*source);
    batch.endpoints.push_back(*destination);
    if (edges.weight_column) {
      batch.weights.push_back(row.parse_finite_value(*edges.weight_column));
      if (batch.weights.back() < 0 && !context_.allows_negative_weights) {
        row.throw_field_error(*edges.weight_column,
                              "is a negative edge weight; correct it, or pass --allow-negative-weights");
      }
    }
  };
  uint64_t skipped_count = 0;
  edges.table.read_rows<EdgeBatch>(context_, parse_row, [&](const EdgeBatch& batch) {
    endpoints_.append_values(batch.endpoints);
    if (weights_) {
      weights_->append_values(batch.weights);
    }
    skipped_count += batch.skipped_count;
  });
  if (skipped_count > 0) {
    context_.findings.notes.push_back(fmt::format("{}: skipped {} edges with an unknown node ID.",
                                                  edges.table.get_path().native(), skipped_count));
  }
}

void EdgeWriter::append_array(const std::filesystem::path& path) {
  const NpyReader array(path);
  if (array.get_column_count() != 2) {
    throw_error(ErrorCode::kInvalidArgument, "{} has shape {}, expected (edge_count, 2)", path.native(),
                format_npy_shape(array.get_header().shape));
  }
  const uint64_t element_count = array.get_row_count() * 2;
  std::vector<int64_t> ids;
  std::vector<InputNodeId> endpoints;
  for (uint64_t first = 0; first < element_count; first += kElementsPerRead) {
    ids.resize(std::min(kElementsPerRead, element_count - first));
    array.read_rows(first / 2, std::span(ids));
    endpoints.clear();
    for (const int64_t id : ids) {
      const std::optional<InputNodeId> node = dictionary_.find_node({id});
      if (!node) {
        throw_error(ErrorCode::kInvalidArgument, "{}, row {}: {} is an unknown node ID: it is not in {}",
                    path.native(), (first + endpoints.size()) / 2, id, node_source_);
      }
      endpoints.push_back(*node);
    }
    endpoints_.append_values(endpoints);
    context_.report_file_progress(path, static_cast<double>(first) / static_cast<double>(element_count));
  }
}

void EdgeWriter::finish_files() const {
  endpoints_.finish_file({2, get_edge_count()}, /*is_fortran_order=*/true);
  if (weights_) {
    weights_->finish_file({get_edge_count()});
  }
}

void write_degree_features(uint64_t node_count, ImportContext& context) {
  const NpyReader edges(context.output_directory / "edge_index.npy");
  const uint64_t element_count = edges.get_row_count() * edges.get_column_count();
  std::vector<uint32_t> degrees(node_count);
  std::vector<int64_t> endpoints;
  for (uint64_t first = 0; first < element_count; first += kElementsPerRead) {
    endpoints.resize(std::min(kElementsPerRead, element_count - first));
    edges.read_elements(first, std::span(endpoints));
    for (const int64_t node : endpoints) {
      degrees[node] += degrees[node] < UINT32_MAX ? 1 : 0;
    }
  }
  NpyWriter<float> writer(context.output_directory / "features.npy");
  std::vector<float> features;
  for (uint64_t node = 0; node < node_count; ++node) {
    features.insert(features.end(), {1, static_cast<float>(std::log1p(degrees[node]))});
    if (features.size() >= kElementsPerRead || node + 1 == node_count) {
      writer.append_values(features);
      features.clear();
    }
  }
  writer.finish_file({node_count, 2});
  context.findings.feature_names = list_generated_feature_names();
  context.findings.notes.emplace_back(
      "The input has no node features, so each node gets two: 1 and log(1 + degree).");
}

}  // namespace halograph
