// Converts edges or other node pairs to their files of the NumPy layout.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "dataset/import/edge_table.h"
#include "dataset/import/endpoint_resolver.h"
#include "dataset/npy.h"

namespace halograph {

// Writes edge_index.npy, and the weights, features and targets of tables that have them.
class EdgeWriter {
 public:
  // `dictionary` and `context` must outlive the writer. `node_source` says in messages what defines the
  // nodes. If it `writes_pairs`, the files are edge_label_index.npy and edge_label_features.npy.
  EdgeWriter(const NodeDictionary& dictionary, const std::string& node_source, ImportContext& context,
             bool writes_pairs = false)
      : EdgeWriter({{{dictionary, node_source}, {dictionary, node_source}}}, context, writes_pairs) {}

  // For sources and destinations that are numbered separately.
  EdgeWriter(std::array<EndpointNodes, 2> nodes, ImportContext& context, bool writes_pairs);

  // Throws kInvalidArgument for a negative weight and, unless options.skips_unknown_edges applies, for an
  // unknown ID. A table with targets must be the only one.
  void append_table(const EdgeTable& edges, const TableOptions& options = {});

  // Appends an integer array of shape [E, 2].
  void append_array(const std::filesystem::path& path);

  uint64_t get_edge_count() const { return endpoints_.get_appended_count() / 2; }

  void finish_files() const;

 private:
  std::array<EndpointNodes, 2> nodes_;
  ImportContext& context_;
  bool writes_pairs_;
  NpyWriter<InputNodeId> endpoints_;
  std::optional<NpyWriter<float>> weights_;
  std::optional<NpyWriter<float>> features_;
  size_t feature_count_ = 0;
};

}  // namespace halograph
