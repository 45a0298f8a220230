// Exact facts about a partition map, which take one pass over the dataset.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "dataset/partition/partition_map.h"

namespace halograph {

// The rows that travel in one direction at one exchange point of a forward pass, for each kind of exchange.
struct RowCounts {
  double all = 0;
  double loss = 0;  // those that training nodes read
  // The same two if each pair of partitions exchanges the fewer of its sources and their distinct sums.
  double condensed = 0;
  double condensed_loss = 0;
  double condensed_split = 0;  // those of `condensed` that the nodes in a split read
  // If the output layer has one round: the sums, and the outputs that travel in the other direction.
  double shared_sums = 0;
  double shared_outputs = 0;
  double partial_means = 0;  // of hubs; included in `all`

  void add_counts(const RowCounts& other, double factor = 1);
};

struct ExchangeCounts {
  RowCounts received;
  RowCounts sent;
  double training_share = 0;  // of the partition's nodes
};

struct PartitionStatistics {
  std::vector<PartitionSize> partitions;
  std::vector<ExchangeCounts> exchange_counts;  // by partition
  // Nodes that at least one other partition reads.
  uint64_t boundary_node_count = 0;
};

// The share of the nodes that are training nodes, or an upper bound of the endpoints of training pairs.
double get_training_share(const DatasetInfo& info);

// Streams the edges. Needs 5 bytes per node, and for each thread three bits per node and a hash per partial
// sum. The split is stored with the features, so above 4 GiB of them it draws the splits at random instead of
// reading it.
PartitionStatistics measure_partitions(const Dataset& dataset, const PartitionMap& map, ThreadPool& pool,
                                       bool splits_hubs = false);

// Writes partition.npy, each input node's partition, and order.npy, the input nodes in the dataset's order.
void write_assignment_files(const Dataset& dataset, const PartitionMap& map,
                            const std::filesystem::path& output_directory, ThreadPool& pool);

}  // namespace halograph
