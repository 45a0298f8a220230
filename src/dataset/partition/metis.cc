#include "dataset/partition/metis.h"

#include <metis.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <new>
#include <numeric>

#include "common/error.h"
#include "common/random.h"

namespace halograph {
namespace {

constexpr uint64_t kMaxTotalWeight = uint64_t{1} << 28;
constexpr idx_t kImbalancePerMille = 15;

// Divides `weights` so that their sum fits in idx_t, and none becomes zero.
std::vector<idx_t> scale_weights(const std::vector<uint64_t>& weights) {
  const uint64_t divisor = std::reduce(weights.begin(), weights.end()) / kMaxTotalWeight + 1;
  std::vector<idx_t> scaled_weights(weights.size());
  std::ranges::transform(weights, scaled_weights.begin(),
                         [&](uint64_t weight) { return std::max<uint64_t>(weight / divisor, 1); });
  return scaled_weights;
}

// METIS prints a complaint to standard output if a node outweighs several parts.
std::vector<uint64_t> limit_node_weights(std::vector<uint64_t> weights, uint32_t part_count) {
  std::vector<uint64_t> sorted_weights = weights;
  std::ranges::sort(sorted_weights, std::greater());
  uint64_t remaining_weight = std::reduce(weights.begin(), weights.end());
  uint32_t heavy_count = 0;
  while (heavy_count + 1 < part_count &&
         sorted_weights[heavy_count] > remaining_weight / (part_count - heavy_count)) {
    remaining_weight -= sorted_weights[heavy_count++];
  }
  for (uint64_t& weight : weights) {
    weight = std::min(weight, remaining_weight / (part_count - heavy_count));
  }
  return weights;
}

}  // namespace

std::vector<uint32_t> partition_with_metis(const WeightedGraph& graph, uint32_t part_count, uint64_t seed) {
  std::vector<idx_t> offsets(graph.edge_offsets.begin(), graph.edge_offsets.end());
  std::vector<idx_t> node_weights = scale_weights(limit_node_weights(graph.node_weights, part_count));
  std::vector<idx_t> neighbors(graph.edges.size());
  std::ranges::transform(graph.edges, neighbors.begin(), &WeightedEdge::neighbor);
  std::vector<idx_t> edge_weights = [&] {
    std::vector<uint64_t> weights(graph.edges.size());
    std::ranges::transform(graph.edges, weights.begin(), &WeightedEdge::weight);
    return scale_weights(weights);
  }();

  std::array<idx_t, METIS_NOPTIONS> options;
  METIS_SetDefaultOptions(options.data());
  options[METIS_OPTION_SEED] = static_cast<idx_t>(hash_keys(seed) >> 34);
  options[METIS_OPTION_UFACTOR] = kImbalancePerMille;
  auto node_count = static_cast<idx_t>(graph.get_node_count());
  auto metis_part_count = static_cast<idx_t>(part_count);
  idx_t constraint_count = 1;
  idx_t cut_weight = 0;
  std::vector<idx_t> parts(node_count);

  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const int status = (part_count == 2 ? METIS_PartGraphRecursive : METIS_PartGraphKway)(
      &node_count, &constraint_count, offsets.data(), neighbors.data(), node_weights.data(), nullptr,
      edge_weights.data(), &metis_part_count, nullptr, nullptr, options.data(), &cut_weight, parts.data());
  if (status == METIS_ERROR_MEMORY) {
    throw std::bad_alloc();
  }
  if (status != METIS_OK) {
    throw_error(ErrorCode::kAborted, "METIS ended with status={} on {} nodes and {} parts", status,
                node_count, part_count);
  }
  return {parts.begin(), parts.end()};
}

}  // namespace halograph
