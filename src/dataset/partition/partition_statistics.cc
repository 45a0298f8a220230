#include "dataset/partition/partition_statistics.h"

#include <algorithm>
#include <atomic>
#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>
#include <numeric>
#include <utility>

#include "common/random.h"
#include "dataset/npy.h"
#include "dataset/partition/load_model.h"

namespace halograph {
namespace {

constexpr uint64_t kNodesPerRead = 1 << 14;
constexpr uint64_t kMaxReadFeatureBytes = uint64_t{4} << 30;

// Calls visit_batch(batch) for consecutive parts of `shards` of about kNodesPerRead nodes.
template <typename VisitBatch>
void split_into_batches(const DatasetInfo& info, std::span<const ShardId> shards,
                        const VisitBatch& visit_batch) {
  while (!shards.empty()) {
    size_t shard_count = 0;
    for (uint64_t node_count = 0; shard_count < shards.size() && node_count < kNodesPerRead; ++shard_count) {
      node_count += info.shard_offsets[shards[shard_count] + 1] - info.shard_offsets[shards[shard_count]];
    }
    visit_batch(shards.first(shard_count));
    shards = shards.subspan(shard_count);
  }
}

// By GlobalNodeId.
LargeVector<PartitionId> get_node_partitions(const DatasetInfo& info, const PartitionMap& map) {
  LargeVector<PartitionId> partitions;
  partitions.reserve(info.node_count);
  for (ShardId shard = 0; shard < map.shard_partitions.size(); ++shard) {
    partitions.resize(info.shard_offsets[shard + 1], map.shard_partitions[shard]);
  }
  return partitions;
}

// One for each of the `node_count` nodes of `shards`.
std::vector<Split> find_splits(const Dataset& dataset, std::span<const ShardId> shards, size_t node_count,
                               ThreadPool& pool) {
  const DatasetInfo& info = dataset.get_info();
  if (info.pair_count == 0 && sizeof(float) * info.node_count * info.feature_count <= kMaxReadFeatureBytes) {
    return dataset.read_shard_targets(shards, pool).targets.splits;
  }
  const double split_share =
      info.pair_count > 0 ? 1
                          : static_cast<double>(info.train_count + info.validation_count + info.test_count) /
                                static_cast<double>(info.node_count);
  std::vector<Split> splits(node_count);
  for (size_t row = 0; row < node_count; ++row) {
    const double draw = convert_to_unit_interval(hash_keys(shards[0], row));
    splits[row] = draw < get_training_share(info) ? Split::kTrain
                  : draw < split_share            ? Split::kTest
                                                  : Split::kNone;
  }
  return splits;
}

// Counts by owner the distinct sources, and the distinct sets of sources, of some of one partition's nodes.
class CutCounter {
 public:
  struct Owner {
    double get_row_count() const { return source_count + mean_count; }
    double get_condensed_count() const { return std::min<double>(get_row_count(), sum_count); }

    uint32_t source_count = 0;
    uint32_t mean_count = 0;
    uint32_t sum_count = 0;
    uint32_t destination_count = 0;
    uint64_t other_owner_count = 0;  // summed over the destinations
    uint64_t source_hash = 0;        // of the present destination's sources, or 0 without any
  };

  CutCounter(std::span<const PartitionId> node_partitions, uint32_t partition_count)
      : node_partitions_(node_partitions), is_counted_(node_partitions.size()), owners_(partition_count) {}

  // A hub reads one partial mean per owner instead of `remote_sources`.
  void add_destination(std::span<const GlobalNodeId> remote_sources, bool is_hub) {
    ++destination_count_;
    for (const GlobalNodeId source : remote_sources) {
      Owner& owner = owners_[node_partitions_[source]];
      if (owner.source_hash == 0) {
        present_owners_.push_back(&owner);
      }
      owner.source_hash += mix_bits(source) | 1;
      if (!is_hub && !is_counted_[source]) {
        is_counted_[source] = true;
        ++owner.source_count;
      }
    }
    for (Owner* owner : present_owners_) {
      ++owner->destination_count;
      owner->mean_count += is_hub ? 1 : 0;
      owner->sum_count += source_hashes_.insert(std::exchange(owner->source_hash, 0)).second ? 1 : 0;
      owner->other_owner_count += present_owners_.size() - 1;
    }
    present_owners_.clear();
  }

  double get_destination_count() const { return destination_count_; }
  const Owner& get_owner(PartitionId owner) const { return owners_[owner]; }

 private:
  std::span<const PartitionId> node_partitions_;
  std::vector<bool> is_counted_;
  std::vector<Owner> owners_;
  std::vector<Owner*> present_owners_;
  boost::unordered_flat_set<uint64_t> source_hashes_;
  uint32_t destination_count_ = 0;
};

RowCounts count_rows(const CutCounter::Owner& all, const CutCounter::Owner& split,
                     const CutCounter::Owner& loss) {
  return {.all = all.get_row_count(),
          .loss = loss.get_row_count(),
          .condensed = all.get_condensed_count(),
          .condensed_loss = loss.get_condensed_count(),
          .condensed_split = all.sum_count < all.get_row_count() ? split.sum_count : split.get_row_count(),
          .shared_sums = static_cast<double>(loss.sum_count + loss.other_owner_count),
          .shared_outputs = static_cast<double>(loss.destination_count),
          .partial_means = static_cast<double>(all.mean_count)};
}

}  // namespace

void RowCounts::add_counts(const RowCounts& other, double factor) {
  all += factor * other.all;
  loss += factor * other.loss;
  condensed += factor * other.condensed;
  condensed_loss += factor * other.condensed_loss;
  condensed_split += factor * other.condensed_split;
  shared_sums += factor * other.shared_sums;
  shared_outputs += factor * other.shared_outputs;
  partial_means += factor * other.partial_means;
}

double get_training_share(const DatasetInfo& info) {
  const uint64_t node_count =
      info.pair_count > 0 ? std::min(2 * info.train_count, info.node_count) : info.train_count;
  return static_cast<double>(node_count) / std::max(static_cast<double>(info.node_count), 1.0);
}

PartitionStatistics measure_partitions(const Dataset& dataset, const PartitionMap& map, ThreadPool& pool,
                                       bool splits_hubs) {
  const DatasetInfo& info = dataset.get_info();
  const LargeVector<PartitionId> node_partitions = get_node_partitions(info, map);
  LargeVector<uint8_t> is_boundary_node(info.node_count, 0);
  PartitionStatistics statistics{std::vector<PartitionSize>(map.partition_count),
                                 std::vector<ExchangeCounts>(map.partition_count)};
  const uint64_t min_hub_degree =
      splits_hubs ? get_min_hub_degree(info.node_count, map.partition_count) : UINT64_MAX;
  std::mutex mutex;  // for are_neighbors and statistics.exchange_counts
  std::vector are_neighbors(map.partition_count, std::vector<bool>(map.partition_count));
  pool.run_tasks(map.partition_count, [&](PartitionId partition, int) {
    PartitionSize size;
    CutCounter all_edges(node_partitions, map.partition_count);
    CutCounter split_edges(node_partitions, map.partition_count);
    CutCounter loss_edges(node_partitions, map.partition_count);
    std::vector<GlobalNodeId> remote_sources;
    const auto add_node = [&](std::span<const GlobalNodeId> sources, Split split) {
      remote_sources.clear();
      for (const GlobalNodeId source : sources) {
        if (node_partitions[source] != partition) {
          remote_sources.push_back(source);
          std::atomic_ref(is_boundary_node[source]).store(1, std::memory_order_relaxed);
        }
      }
      size.cut_edge_count += remote_sources.size();
      const bool is_hub = sources.size() >= min_hub_degree;
      all_edges.add_destination(remote_sources, is_hub);
      if (split != Split::kNone) {
        split_edges.add_destination(remote_sources, is_hub);
      }
      if (split == Split::kTrain) {
        loss_edges.add_destination(remote_sources, is_hub);
      }
    };
    ThreadPool own_thread(1);
    split_into_batches(info, get_partition_shards(map, partition), [&](std::span<const ShardId> shards) {
      const ShardData data = dataset.read_shard_edges(shards, own_thread);
      const std::vector<Split> splits =
          find_splits(dataset, shards, data.edge_offsets.size() - 1, own_thread);
      size.node_count += splits.size();
      size.edge_count += data.edge_sources.size();
      for (size_t row = 0; row < splits.size(); ++row) {
        add_node({data.edge_sources.data() + data.edge_offsets[row],
                  data.edge_sources.data() + data.edge_offsets[row + 1]},
                 splits[row]);
      }
    });
    statistics.partitions[partition] = size;
    const std::scoped_lock lock(mutex);
    statistics.exchange_counts[partition].training_share =
        loss_edges.get_destination_count() / std::max(static_cast<double>(size.node_count), 1.0);
    for (PartitionId owner = 0; owner < map.partition_count; ++owner) {
      const RowCounts counts =
          count_rows(all_edges.get_owner(owner), split_edges.get_owner(owner), loss_edges.get_owner(owner));
      if (counts.all > 0) {
        statistics.exchange_counts[partition].received.add_counts(counts);
        statistics.exchange_counts[owner].sent.add_counts(counts);
        are_neighbors[partition][owner] = are_neighbors[owner][partition] = true;
      }
    }
  });
  for (PartitionId partition = 0; partition < map.partition_count; ++partition) {
    PartitionSize& size = statistics.partitions[partition];
    size.halo_row_count = static_cast<uint64_t>(statistics.exchange_counts[partition].received.all);
    size.boundary_slot_count = static_cast<uint64_t>(statistics.exchange_counts[partition].sent.all);
    size.neighbor_count = std::ranges::count(are_neighbors[partition], true);
    size.load = compute_partition_load(size);
  }
  statistics.boundary_node_count = std::ranges::count(is_boundary_node, 1);
  return statistics;
}

void write_assignment_files(const Dataset& dataset, const PartitionMap& map,
                            const std::filesystem::path& output_directory, ThreadPool& pool) {
  const DatasetInfo& info = dataset.get_info();
  std::vector<ShardId> all_shards(map.shard_partitions.size());
  std::iota(all_shards.begin(), all_shards.end(), 0);
  std::vector<int32_t> order;
  split_into_batches(info, all_shards, [&](std::span<const ShardId> shards) {
    const ShardData data = dataset.read_shards(shards, pool);
    order.insert(order.end(), data.input_node_ids.begin(), data.input_node_ids.end());
  });
  const LargeVector<PartitionId> node_partitions = get_node_partitions(info, map);
  std::vector<int32_t> input_partitions(info.node_count);
  for (GlobalNodeId node = 0; node < info.node_count; ++node) {
    input_partitions[order[node]] = node_partitions[node];
  }
  std::filesystem::create_directories(output_directory);
  write_npy_file(output_directory / "partition.npy", input_partitions);
  write_npy_file(output_directory / "order.npy", order);
}

}  // namespace halograph
