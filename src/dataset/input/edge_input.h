// The edges of the NumPy layout.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>

#include "common/large_vector.h"
#include "dataset/external/workspace.h"
#include "dataset/npy.h"

namespace halograph {

struct InputEdge {
  uint32_t source = 0;
  uint32_t destination = 0;
  float weight = 1;
};

// Reads edge_index.npy, as [2, E] or [E, 2], and edge_weight.npy if it exists.
class EdgeInput {
 public:
  EdgeInput(const std::filesystem::path& directory, uint32_t node_count, bool allows_negative_weights);

  // Reads an array of node pairs in the same shapes, without weights.
  EdgeInput(const std::filesystem::path& path, uint32_t node_count);

  const std::filesystem::path& get_path() const { return endpoints_.get_path(); }
  uint32_t get_node_count() const { return node_count_; }
  uint64_t get_edge_count() const { return edge_count_; }
  bool has_weights() const { return weights_.has_value(); }

  // Calls visit_edges(edges, thread_index) in parallel for batches that cover all edges, and reports one
  // unit of progress per edge. Throws kInvalidArgument for the first invalid node ID or weight.
  void scan_edges(Workspace& workspace,
                  const std::function<void(std::span<InputEdge>, int)>& visit_edges) const;

  // The same, with the index of the batch's first edge as a third argument.
  void scan_numbered_edges(Workspace& workspace,
                           const std::function<void(std::span<InputEdge>, int, uint64_t)>& visit_edges) const;

  // Thread-safe. Throws kInvalidArgument for an invalid node ID.
  void read_endpoints(uint64_t first_edge, std::span<InputEdge> edges) const;

 private:
  void read_weights(uint64_t first_edge, std::span<InputEdge> edges) const;

  NpyReader endpoints_;
  std::optional<NpyReader> weights_;
  uint32_t node_count_;
  bool allows_negative_weights_ = false;
  uint64_t edge_count_ = 0;
  // Whether the file alternates sources and destinations, instead of having all sources first.
  bool is_interleaved_ = false;
};

struct EdgeSummary {
  LargeVector<uint32_t> in_degrees;
  LargeVector<uint32_t> out_degrees;
  // Whether each edge has as many copies as its reverse with the same weight.
  bool is_symmetric = false;
  bool has_negative_weights = false;
};

// One scan of the edges.
EdgeSummary summarize_edges(const EdgeInput& input, Workspace& workspace);

// Each node's in-degree plus out-degree once the missing reverse edges are added. Reports four units of
// progress per edge.
LargeVector<uint32_t> count_undirected_degrees(const EdgeInput& input, Workspace& workspace);

// Throws kInvalidArgument if the dtype of `ids` may have rounded an integer below `node_count`.
void check_dtype_holds_node_ids(const NpyReader& ids, uint64_t node_count);

// A term of a sum, modulo 2^64, that is zero for a symmetric graph and almost never for any other.
uint64_t compute_asymmetry(const InputEdge& edge);

}  // namespace halograph
