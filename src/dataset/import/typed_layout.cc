#include "dataset/import/typed_layout.h"

#include <fcntl.h>

#include <algorithm>

#include "common/error.h"
#include "dataset/format.h"
#include "dataset/import/matrix_writer.h"
#include "dataset/input/edge_input.h"
#include "dataset/input/feature_input.h"
#include "dataset/input/layout_files.h"
#include "dataset/input/text_lines.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kEdgesPerBatch = 1 << 16;
constexpr const char* kEdgeIndexName = "edge_index.npy";
constexpr const char* kEdgeWeightName = "edge_weight.npy";

// Calls visit_batch(first_row, endpoints) with the InputNodeIds of the node pairs in `path`.
template <typename VisitBatch>
void scan_endpoints(const fs::path& path, const GraphSchema& schema, RelationId relation,
                    const VisitBatch& visit_batch) {
  const NodeType& source_type = schema.node_types[schema.relations[relation].endpoint_types[0]];
  const NodeType& destination_type = schema.node_types[schema.relations[relation].endpoint_types[1]];
  const EdgeInput input(path, std::max(source_type.node_count, destination_type.node_count));
  std::vector<InputEdge> edges;
  std::vector<InputNodeId> endpoints;
  for (uint64_t first_row = 0; first_row < input.get_edge_count(); first_row += edges.size()) {
    edges.resize(std::min(kEdgesPerBatch, input.get_edge_count() - first_row));
    input.read_endpoints(first_row, edges);
    endpoints.clear();
    const auto append_node = [&](uint32_t row, const NodeType& type) {
      if (row >= type.node_count) {
        throw_error(ErrorCode::kInvalidArgument, "{}: edge {} has the node {}, but the type {} has {} nodes",
                    path.native(), first_row + endpoints.size() / 2, row, type.name, type.node_count);
      }
      endpoints.push_back(type.first_node + row);
    };
    for (const InputEdge& edge : edges) {
      append_node(edge.source, source_type);
      append_node(edge.destination, destination_type);
    }
    visit_batch(first_row, std::span(endpoints));
  }
}

// One number for each edge, which is 1 if the file does not exist.
class EdgeValues {
 public:
  EdgeValues(const fs::path& path, const fs::path& edges_path) {
    if (!fs::exists(path)) {
      return;
    }
    const NpyReader& reader = reader_.emplace(path);
    if (const uint64_t edge_count = EdgeInput(edges_path, /*node_count=*/0).get_edge_count();
        reader.get_row_count() != edge_count || reader.get_column_count() != 1) {
      throw_error(ErrorCode::kInvalidArgument, "{} has shape {}, expected one value for each of the {} edges",
                  path.native(), format_npy_shape(reader.get_header().shape), edge_count);
    }
  }

  std::vector<float> read_values(uint64_t first_row, uint64_t row_count) const {
    std::vector<float> values(row_count, 1);
    if (reader_) {
      reader_->read_rows(first_row, std::span(values));
    }
    return values;
  }

 private:
  std::optional<NpyReader> reader_;
};

class EdgeJoiner {
 public:
  EdgeJoiner(bool has_weights, ImportContext& context)
      : context_(context),
        endpoints_(context.output_directory / kEdgeIndexName),
        relations_(context.output_directory / kEdgeRelationsInputName) {
    if (has_weights) {
      weights_.emplace(context.output_directory / kEdgeWeightName);
    }
  }

  void append_relation(RelationId relation, const fs::path& directory) {
    const GraphSchema& schema = context_.findings.schema;
    for (const char* name : {kEdgeFeatures.file_name, kPairFeatures.file_name}) {
      if (fs::exists(directory / name)) {
        throw_error(ErrorCode::kInvalidArgument, "{}: a typed graph does not support edge features",
                    (directory / name).native());
      }
    }
    const fs::path path = directory / kEdgeIndexName;
    const EdgeValues weights(directory / kEdgeWeightName, path);
    const EdgeValues labels(
        context_.is_link_prediction && relation == schema.target_relation ? find_edge_labels(directory) : "",
        path);
    scan_endpoints(path, schema, relation, [&](uint64_t first_row, std::span<InputNodeId> endpoints) {
      std::vector<float> values = weights.read_values(first_row, endpoints.size() / 2);
      const std::vector<float> link_labels = labels.read_values(first_row, values.size());
      size_t count = 0;
      for (size_t row = 0; row < values.size(); ++row) {
        if (link_labels[row] == 1) {
          endpoints[2 * count] = endpoints[2 * row];
          endpoints[2 * count + 1] = endpoints[2 * row + 1];
          values[count++] = values[row];
        }
      }
      endpoints_.append_values(endpoints.first(2 * count));
      relations_.append_values(std::vector<uint32_t>(count, relation));
      if (weights_) {
        weights_->append_values(std::span(values).first(count));
      }
    });
  }

  void finish_files() const {
    const uint64_t edge_count = relations_.get_appended_count();
    endpoints_.finish_file({2, edge_count}, /*is_fortran_order=*/true);
    relations_.finish_file({edge_count});
    if (weights_) {
      weights_->finish_file({edge_count});
    }
  }

 private:
  // In a labeled edge list of link prediction, only the rows with label 1 are edges.
  fs::path find_edge_labels(const fs::path& directory) const {
    const fs::path& label_directory = context_.findings.edge_label_directory;
    return !label_directory.empty()                      ? label_directory / kPairLabelsInputName
           : fs::exists(directory / kPairIndexInputName) ? fs::path()
                                                         : directory / kPairLabelsInputName;
  }

  ImportContext& context_;
  NpyWriter<InputNodeId> endpoints_;
  NpyWriter<uint32_t> relations_;
  std::optional<NpyWriter<float>> weights_;
};

// Without given pairs, they are the edges of the relation.
void join_pairs(RelationId relation, const fs::path& directory, const ImportContext& context) {
  NpyWriter<InputNodeId> writer(context.output_directory / kPairIndexInputName);
  scan_endpoints(
      directory / (fs::exists(directory / kPairIndexInputName) ? kPairIndexInputName : kEdgeIndexName),
      context.findings.schema, relation,
      [&](uint64_t /*first_row*/, std::span<InputNodeId> nodes) { writer.append_values(nodes); });
  writer.finish_file({2, writer.get_appended_count() / 2}, /*is_fortran_order=*/true);
  for (const fs::path& path : fs::directory_iterator(directory)) {
    if (is_target_file_name(path.filename()) && path.filename() != kPairIndexInputName) {
      fs::create_symlink(fs::absolute(path), context.output_directory / path.filename());
    }
  }
}

void join_node_ids(const ImportContext& context) {
  constexpr size_t kBytesPerWrite = 1 << 20;
  const File file(context.output_directory / kNodeIdsFileName, O_WRONLY | O_CREAT | O_EXCL);
  // A reader removes one byte order mark, which must not be a character of the first ID.
  std::string text = "\xef\xbb\xbf";
  uint64_t offset = 0;
  const auto append_id = [&](std::string_view id) {
    text.append(id).push_back('\n');
    if (text.size() >= kBytesPerWrite) {
      file.write_at(std::exchange(offset, offset + text.size()), text);
      text.clear();
    }
  };
  for (size_t index = 0; const NodeType& type : context.findings.schema.node_types) {
    const fs::path path = context.findings.type_directories[index++] / kNodeIdsFileName;
    uint64_t id_count = 0;
    if (fs::exists(path)) {
      scan_text_lines(path, [&](uint64_t line_number, std::string_view id) {
        append_id(id);
        id_count = line_number;
      });
      check_row_count(path, id_count, type.node_count, kNodeFeatures.file_name);
    }
    while (id_count < type.node_count) {
      append_id(std::to_string(id_count++));
    }
  }
  file.write_at(offset, text);
}

}  // namespace

void join_typed_layouts(std::span<const fs::path> relation_directories, ImportContext& context) {
  EdgeJoiner edges(std::ranges::any_of(relation_directories,
                                       [](const fs::path& directory) {
                                         return !directory.empty() && fs::exists(directory / kEdgeWeightName);
                                       }),
                   context);
  for (size_t relation = 0; relation < relation_directories.size(); ++relation) {
    if (!relation_directories[relation].empty()) {
      edges.append_relation(relation, relation_directories[relation]);
    }
  }
  edges.finish_files();
  if (const std::optional<RelationId> relation = context.findings.schema.target_relation) {
    join_pairs(*relation, relation_directories[*relation], context);
  }
  join_node_ids(context);
}

}  // namespace halograph
