#include "training/automatic_blocks.h"

#include <array>
#include <optional>

#include "common/exchange_scheme.h"
#include "dataset/partition/load_model.h"
#include "dataset/partition/partition_map.h"
#include "model/architecture.h"
#include "model/batch_spec.h"

namespace halograph {
namespace {

// journal/blocks.md has the measurements behind these.
constexpr uint64_t kMinNodeCount = 1'000'000;
constexpr uint64_t kMinBlockNodesPerThread = 16'384;
constexpr uint32_t kMaxBlockCount = 1000;
// What a block adds to a step by itself, and for each of its neighbors, in the unit of load_model.h.
constexpr double kBlockLoad = 15'000;
constexpr double kNeighborLoad = 170;

struct BlockOption {
  uint32_t blocks_per_worker;
  double max_added_load_share;
};
// Four blocks gain nearly all that moves can, so eight must be nearly free.
constexpr std::array<BlockOption, 3> kBlockOptions = {{{8, 0.03}, {4, 0.08}, {2, 0.08}}};

// As if every block were a neighbor of every other.
double compute_fixed_load(double block_count) {
  return block_count * (kBlockLoad + kNeighborLoad * (block_count - 1));
}

}  // namespace

int64_t choose_automatic_blocks(const DatasetInfo& dataset, const JobConfig& config, uint32_t worker_count,
                                const HaloRowCounter& count_halo_rows) {
  // No block of these jobs would move.
  if (worker_count == 1 || config.steps == 0 ||
      select_exchange_scheme(config) == ExchangeScheme::kBackground || dataset.node_count < kMinNodeCount) {
    return 0;
  }
  const auto owned_load = static_cast<double>(compute_owned_load(dataset.node_count, dataset.edge_count));
  // The other loads are those of an epoch, which has the blocks' fixed load in each of its steps.
  const auto batch_count = static_cast<double>(
      count_batches({.config = config, .train_count = dataset.train_count, .series = dataset.series}));
  std::optional<double> worker_halo_load;
  for (const auto [blocks_per_worker, max_added_load_share] : kBlockOptions) {
    const uint32_t block_count = blocks_per_worker * worker_count;
    const double added_load =
        batch_count * (compute_fixed_load(block_count) - compute_fixed_load(worker_count));
    // Every block of a pair task reads all negative candidates.
    if (block_count > kMaxBlockCount || (dataset.pair_count > 0 && blocks_per_worker > 2) ||
        dataset.node_count / block_count < kMinBlockNodesPerThread * config.threads ||
        added_load > max_added_load_share * owned_load) {
      continue;
    }
    if (!worker_halo_load) {
      worker_halo_load = kHaloRowLoad * count_halo_rows(worker_count);
    }
    if (added_load + kHaloRowLoad * count_halo_rows(block_count) - *worker_halo_load <=
        max_added_load_share * (owned_load + *worker_halo_load)) {
      return block_count;
    }
  }
  return 0;
}

double estimate_halo_row_count(const Dataset& dataset, const JobConfig& config, uint32_t block_count) {
  const bool splits_hubs = is_linear_in_neighbors(config);
  const PartitionMap map = compute_partition_map(dataset, block_count, splits_hubs);
  double row_count = 0;
  for (const PartitionSize& size : estimate_partition_sizes(dataset, map, splits_hubs)) {
    row_count += static_cast<double>(size.halo_row_count);
  }
  return row_count;
}

}  // namespace halograph
