#include "dataset/import/edge_writer.h"

#include <algorithm>

#include "common/error.h"
#include "dataset/format.h"
#include "dataset/import/columns.h"
#include "dataset/import/endpoint_resolver.h"
#include "dataset/import/feature_import.h"
#include "dataset/import/fields.h"
#include "dataset/import/header_checks.h"
#include "dataset/input/edge_input.h"
#include "dataset/input/feature_input.h"
#include "dataset/input/layout_files.h"

namespace halograph {
namespace {

constexpr uint64_t kElementsPerRead = uint64_t{1} << 18;

struct EdgeBatch {
  EndpointBatch endpoints;
  std::vector<float> weights;
  std::vector<float> features;
  PairTargetWriter::Batch targets;
  uint64_t skipped_count = 0;
};

// A first row such as "600 4000" may state the numbers of nodes and edges.
void check_first_row_is_an_edge(const Table& table, uint64_t node_count, uint64_t row_count) {
  if (row_count < kMinEvidenceRowCount || !table.is_header_undecided()) {
    return;
  }
  const std::vector<std::string>& fields = table.get_layout().sample_rows[0];
  const double edge_count = parse_number(fields.back()).value_or(0);
  const double rows_per_edge = static_cast<double>(row_count - 1) / edge_count;
  if ((rows_per_edge == 1 || rows_per_edge == 2) &&
      parse_number(fields[0]) >= static_cast<double>(node_count) - 2) {
    table.throw_line_error(table.get_layout().first_data_line,
                           "the row may be an edge, or the numbers of nodes and edges; pass --header edges "
                           "or --no-header edges");
  }
}

}  // namespace

EdgeWriter::EdgeWriter(std::array<EndpointNodes, 2> nodes, ImportContext& context, bool writes_pairs)
    : nodes_(std::move(nodes)),
      context_(context),
      writes_pairs_(writes_pairs),
      endpoints_(context.output_directory / (writes_pairs ? kPairIndexInputName : "edge_index.npy")) {}

void EdgeWriter::append_table(const EdgeTable& edges, const TableOptions& options) {
  // The results have a row for every row of a table of pairs.
  const bool skips_unknown_edges = options.skips_unknown_edges && !writes_pairs_;
  // Where the edges define the nodes, one of the first row's may occur nowhere else.
  const bool has_one_type = &nodes_[0].dictionary == &nodes_[1].dictionary;
  check_header_is_no_row(edges.table, std::span(edges.endpoint_columns).first(has_one_type ? 2 : 1),
                         options.has_text_ids || !has_one_type ? 1 : 2, nodes_[0].dictionary);
  const LaterHeaderCheck later_headers(edges);
  PairTargetWriter targets(edges.table, edges.targets, options, context_);
  if (edges.weight_column && !weights_) {
    weights_.emplace(context_.output_directory / "edge_weight.npy");
  }
  FeatureColumns feature_columns(edges.table, edges.feature_columns, context_, edges.vocabularies);
  feature_count_ = feature_columns.get_width();
  if (feature_count_ > kMaxEdgeFeatureCount) {
    edges.table.refuse_table(
        " has {} edge features with its vectors and categories, expected at most {} columns", feature_count_,
        kMaxEdgeFeatureCount);
  }
  if (feature_count_ > 0 && !features_) {
    features_.emplace(context_.output_directory / (writes_pairs_ ? kPairFeatures : kEdgeFeatures).file_name);
    (writes_pairs_ ? context_.findings.pair_feature_names : context_.findings.edge_feature_names) =
        feature_columns.get_names();
    context_.findings.missing_edge_feature_policy = "mean";
  }
  const EndpointResolver resolver(edges.table, edges.endpoint_columns, nodes_);
  const auto parse_row = [&](const Row& row, EdgeBatch& batch) {
    // The other values of a skipped edge may be invalid, so its lookups are not deferred.
    if (!skips_unknown_edges) {
      resolver.add_row(row, batch.endpoints);
    } else if (!resolver.add_row_if_known(row, batch.endpoints)) {
      if (std::ranges::none_of(std::array{0, 1}, [&](size_t endpoint) {
            const NodeKey key = nodes_[endpoint].dictionary.parse_key(row, edges.endpoint_columns[endpoint]);
            return key.text.empty() || nodes_[endpoint].dictionary.find_node(key);
          })) {
        later_headers.check_skipped_row(row);
      }
      ++batch.skipped_count;
      return;
    }
    feature_columns.parse_row(row, batch.features);
    targets.parse_row(row, batch.targets);
    if (edges.weight_column) {
      batch.weights.push_back(row.parse_finite_value(*edges.weight_column));
      if (batch.weights.back() < 0 && !context_.allows_negative_weights) {
        row.throw_field_error(*edges.weight_column,
                              "is a negative edge weight; correct it, or pass --allow-negative-weights");
      }
    }
  };
  uint64_t skipped_count = 0;
  const auto finish_batch = [&](EdgeBatch& batch) { resolver.resolve_pending_rows(batch.endpoints); };
  edges.table.read_batches<EdgeBatch>(context_, parse_row, finish_batch, [&](const EdgeBatch& batch) {
    endpoints_.append_values(batch.endpoints.nodes);
    if (weights_) {
      weights_->append_values(batch.weights);
    }
    std::vector<float> features;
    for (std::span<const float> packed_values = batch.features; !packed_values.empty();) {
      std::ranges::copy(feature_columns.unpack_row(packed_values), std::back_inserter(features));
      if (features.size() >= kElementsPerRead || packed_values.empty()) {
        features_->append_values(features);
        features.clear();
      }
    }
    targets.append_batch(batch.targets);
    skipped_count += batch.skipped_count;
  });
  targets.finish_files(get_edge_count());
  check_first_row_is_an_edge(edges.table, nodes_[0].dictionary.get_node_count(), get_edge_count());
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
  check_dtype_holds_node_ids(array, nodes_[0].dictionary.get_node_count());
  const uint64_t element_count = array.get_row_count() * 2;
  std::vector<int64_t> ids;
  std::vector<InputNodeId> endpoints;
  for (uint64_t first = 0; first < element_count; first += kElementsPerRead) {
    ids.resize(std::min(kElementsPerRead, element_count - first));
    array.read_rows(first / 2, std::span(ids));
    endpoints.clear();
    for (const int64_t id : ids) {
      const auto& [dictionary, node_source] = nodes_[endpoints.size() % 2];
      const std::optional<InputNodeId> node = dictionary.find_node({id});
      if (!node) {
        throw_error(ErrorCode::kInvalidArgument, "{}, row {}: {} is an unknown node ID: it is not in {}",
                    path.native(), (first + endpoints.size()) / 2, id, node_source);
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
  if (features_) {
    features_->finish_file({get_edge_count(), feature_count_});
  }
}

}  // namespace halograph
