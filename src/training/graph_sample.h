// Facts about a graph that decide a trainer's memory, from a few runs of consecutive nodes.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "dataset/dataset.h"

namespace halograph {

// The reservation of a smaller graph assumes the worst case, so its admission reads no shard.
constexpr uint64_t kMinSampledNodeCount = 1'000'000;

struct GraphSample {
  // The distinct nodes that a subgraph has or reads, per node of it.
  struct SourceRatio {
    double mean = 0;
    double deviation = 0;  // between the runs
  };

  // The largest share of training nodes among `node_count` consecutive nodes.
  double bound_training_share(double node_count) const;

  // For the two sizes of subgraphs with private sources, ascending. See choose_subgraph_size.
  std::array<SourceRatio, 2> source_ratios;
  // An upper bound of any run's share.
  double max_training_share = 1;
  // The training nodes that the runs' mean share leaves unexplained, which may all be in one partition.
  double clustered_training_count = 0;
  // A lower bound of the share of nodes that train or that a training node reads.
  double min_reached_share = 0;
  bool has_reverse_edges = false;
};

// Reads at most 256 MiB. Returns nothing if that is too little, or the graph has too few nodes for a run.
std::optional<GraphSample> sample_graph(const Dataset& dataset);

}  // namespace halograph
