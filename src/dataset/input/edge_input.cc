#include "dataset/input/edge_input.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>

#include "common/arithmetic.h"
#include "common/random.h"
#include "dataset/external/record_spool.h"

namespace halograph {
namespace {

constexpr uint64_t kEdgesPerBatch = 1 << 15;
// The sum of a node's in-degree and out-degree, and its load, fit in 32 bits.
constexpr uint32_t kMaxDegree = 0x7fffff00;

void increment_degree(LargeVector<uint32_t>& degrees, uint32_t node) {
  if (std::atomic_ref(degrees[node]).fetch_add(1, std::memory_order_relaxed) == kMaxDegree) {
    throw_error(ErrorCode::kResourceExhausted, "edge_index.npy: node {} has more than {} edges", node,
                kMaxDegree);
  }
}

}  // namespace

EdgeInput::EdgeInput(const std::filesystem::path& path, uint32_t node_count)
    : endpoints_(path), node_count_(node_count) {
  const NpyHeader& header = endpoints_.get_header();
  edge_count_ = endpoints_.get_row_count() * endpoints_.get_column_count() / 2;
  const bool has_two_rows = endpoints_.get_row_count() == 2;
  const bool is_empty = endpoints_.get_row_count() == 0;
  if (!is_empty && (header.shape.size() != 2 || (!has_two_rows && endpoints_.get_column_count() != 2))) {
    throw_error(ErrorCode::kInvalidArgument, "{} has shape {}, expected (2, edge_count) or (edge_count, 2)",
                endpoints_.get_path().native(), format_npy_shape(header.shape));
  }
  check_dtype_holds_node_ids(endpoints_, node_count);
  is_interleaved_ = has_two_rows == header.is_fortran_order;
}

EdgeInput::EdgeInput(const std::filesystem::path& directory, uint32_t node_count,
                     bool allows_negative_weights)
    : EdgeInput(directory / "edge_index.npy", node_count) {
  allows_negative_weights_ = allows_negative_weights;
  if (std::filesystem::exists(directory / "edge_weight.npy")) {
    weights_.emplace(directory / "edge_weight.npy");
    if (weights_->get_row_count() != edge_count_ || weights_->get_column_count() != 1) {
      throw_error(ErrorCode::kInvalidArgument, "{} has shape {}, expected ({},), one weight per edge",
                  weights_->get_path().native(), format_npy_shape(weights_->get_header().shape), edge_count_);
    }
  }
}

void EdgeInput::read_endpoints(uint64_t first_edge, std::span<InputEdge> edges) const {
  std::vector<int64_t> node_ids(2 * edges.size());
  if (is_interleaved_) {
    endpoints_.read_elements(2 * first_edge, std::span(node_ids));
  } else {
    endpoints_.read_elements(first_edge, std::span(node_ids).first(edges.size()));
    endpoints_.read_elements(edge_count_ + first_edge, std::span(node_ids).last(edges.size()));
  }
  for (size_t index = 0; index < edges.size(); ++index) {
    const int64_t source = node_ids[is_interleaved_ ? 2 * index : index];
    const int64_t destination = node_ids[is_interleaved_ ? 2 * index + 1 : edges.size() + index];
    if (std::min(source, destination) < 0 || std::max(source, destination) >= node_count_) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{}: edge {} is ({}, {}), but node IDs range from 0 to {}, the last row of features.npy",
                  endpoints_.get_path().native(), first_edge + index, source, destination, node_count_ - 1);
    }
    edges[index] = {static_cast<uint32_t>(source), static_cast<uint32_t>(destination)};
  }
}

void EdgeInput::read_weights(uint64_t first_edge, std::span<InputEdge> edges) const {
  std::vector<float> weights(edges.size());
  weights_->read_rows(first_edge, std::span(weights));
  for (size_t index = 0; index < edges.size(); ++index) {
    const float weight = weights[index];
    if (!std::isfinite(weight) || (weight < 0 && !allows_negative_weights_)) {
      throw_error(ErrorCode::kInvalidArgument, "{}: row {}: weight {} is {}", weights_->get_path().native(),
                  first_edge + index, weight,
                  std::isfinite(weight) ? "negative, which GCN's normalization does not allow; for other "
                                          "models, pass --allow-negative-weights"
                                        : "not a finite float32");
    }
    edges[index].weight = weight + 0.0F;  // Turns -0 into 0, so that equal weights have equal bits.
  }
}

void EdgeInput::scan_edges(Workspace& workspace,
                           const std::function<void(std::span<InputEdge>, int)>& visit_edges) const {
  scan_numbered_edges(workspace, [&](std::span<InputEdge> edges, int thread_index, uint64_t /*first_edge*/) {
    visit_edges(edges, thread_index);
  });
}

void EdgeInput::scan_numbered_edges(
    Workspace& workspace, const std::function<void(std::span<InputEdge>, int, uint64_t)>& visit_edges) const {
  const size_t batch_count = divide_rounding_up(edge_count_, kEdgesPerBatch);
  workspace.run_tasks(batch_count, workspace.get_thread_count(), [&](size_t batch, int thread_index) {
    const uint64_t first_edge = batch * kEdgesPerBatch;
    std::vector<InputEdge> edges(std::min(kEdgesPerBatch, edge_count_ - first_edge));
    read_endpoints(first_edge, edges);
    if (weights_) {
      read_weights(first_edge, edges);
    }
    visit_edges(edges, thread_index, first_edge);
    workspace.get_progress().add_work(edges.size());
  });
}

uint64_t compute_asymmetry(const InputEdge& edge) {
  const uint64_t endpoints = uint64_t{edge.source} << 32 | edge.destination;
  const uint64_t weight_hash = hash_keys(std::bit_cast<uint32_t>(edge.weight));
  return mix_bits(endpoints ^ weight_hash) - mix_bits(std::rotl(endpoints, 32) ^ weight_hash);
}

EdgeSummary summarize_edges(const EdgeInput& input, Workspace& workspace) {
  constexpr size_t kPrefetchDistance = 16;
  EdgeSummary summary{LargeVector<uint32_t>(input.get_node_count(), 0),
                      LargeVector<uint32_t>(input.get_node_count(), 0)};
  std::atomic<uint64_t> asymmetry = 0;
  std::atomic<bool> has_negative_weights = false;
  input.scan_edges(workspace, [&](std::span<InputEdge> edges, int) {
    uint64_t batch_asymmetry = 0;
    for (size_t index = 0; index < edges.size(); ++index) {
      const InputEdge& later_edge = edges[std::min(index + kPrefetchDistance, edges.size() - 1)];
      __builtin_prefetch(&summary.in_degrees[later_edge.destination], 1);
      __builtin_prefetch(&summary.out_degrees[later_edge.source], 1);
      increment_degree(summary.in_degrees, edges[index].destination);
      increment_degree(summary.out_degrees, edges[index].source);
      batch_asymmetry += compute_asymmetry(edges[index]);
      if (edges[index].weight < 0) {
        has_negative_weights.store(true, std::memory_order_relaxed);
      }
    }
    asymmetry += batch_asymmetry;
  });
  summary.is_symmetric = asymmetry == 0 && summary.in_degrees == summary.out_degrees;
  summary.has_negative_weights = has_negative_weights;
  return summary;
}

LargeVector<uint32_t> count_undirected_degrees(const EdgeInput& input, Workspace& workspace) {
  EdgeSummary summary = summarize_edges(input, workspace);
  LargeVector<uint32_t> degrees = std::move(summary.in_degrees);
  std::ranges::transform(degrees, summary.out_degrees, degrees.begin(), std::plus());
  if (summary.is_symmetric) {
    return degrees;
  }
  // A record is a neighbor, shifted left by one bit. The low bit marks an outgoing edge.
  RecordSpool spool(workspace,
                    make_block_layout(degrees.size(), [&](uint32_t node) { return degrees[node]; }), 1);
  input.scan_edges(workspace, [&](std::span<InputEdge> edges, int thread_index) {
    for (const InputEdge& edge : edges) {
      *spool.add_record(thread_index, edge.destination) = edge.source << 1;
      *spool.add_record(thread_index, edge.source) = edge.destination << 1 | 1;
    }
  });
  spool.write_blocks(workspace.create_scratch_file(),
                     [&](const BlockRecords& records, LargeVector<uint32_t>& /*output*/) {
                       for (uint32_t index = 0; index < records.get_node_count(); ++index) {
                         const std::span words(records.words + records.offsets[index],
                                               records.words + records.offsets[index + 1]);
                         std::ranges::sort(words);
                         // Both directions between two nodes get as many edges as the more frequent one has.
                         uint64_t degree = 0;
                         for (auto begin = words.begin(); begin != words.end();) {
                           const auto [middle, end] = std::equal_range(begin, words.end(), *begin | 1);
                           degree += 2 * std::max(middle - begin, end - middle);
                           begin = end;
                         }
                         degrees[records.first_node + index] = std::min<uint64_t>(degree, UINT32_MAX);
                       }
                     });
  return degrees;
}

void check_dtype_holds_node_ids(const NpyReader& ids, uint64_t node_count) {
  // A float16 or float32 array may have rounded the IDs above 2^11 or 2^24.
  const auto& type = ids.get_header().type;
  const int exact_bits = type.byte_count == 2 ? 11 : 24;
  if (type.kind == NpyKind::kBool ||
      (type.kind == NpyKind::kFloat && type.byte_count < 8 && node_count > 1U << exact_bits)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has a dtype that cannot hold {} node IDs; use an integer dtype", ids.get_path().native(),
                node_count);
  }
}

}  // namespace halograph
