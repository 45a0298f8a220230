// Draws the HaloSample of a dataset from the edges of its shards.
#pragma once

#include <algorithm>

#include "common/random.h"
#include "dataset/prepare/shard_writer.h"

namespace halograph {

class HaloSampler {
 public:
  // `cut_edge_count` is an upper bound on the edges between shards. `shard_offsets` must outlive the sampler.
  HaloSampler(const std::vector<GlobalNodeId>& shard_offsets, uint64_t cut_edge_count)
      : shard_offsets_(shard_offsets),
        sample_rate_(std::min(1.0, kHaloSampleEdgeCount / (cut_edge_count + 1.0))),
        shard_reads_(shard_offsets_.size() - 1) {}

  // Thread-safe for different shards.
  void add_shard(ShardId shard, std::span<const GlobalNodeId> edge_sources) {
    std::vector<GlobalNodeId> sources;
    std::ranges::copy_if(edge_sources, std::back_inserter(sources), [&](GlobalNodeId source) {
      return (source < shard_offsets_[shard] || source >= shard_offsets_[shard + 1]) &&
             static_cast<double>(mix_bits(source) >> 11) * 0x1p-53 < sample_rate_;
    });
    std::ranges::sort(sources);
    std::vector<Read>& reads = shard_reads_[shard];
    for (const GlobalNodeId source : sources) {
      if (reads.empty() || reads.back().source != source) {
        reads.push_back({source, {shard, 0}});
      }
      ++reads.back().reader.weight;
    }
    reads.shrink_to_fit();
  }

  HaloSample build_sample() && {
    std::vector<Read> reads;
    for (std::vector<Read>& shard_reads : shard_reads_) {
      reads.insert(reads.end(), shard_reads.begin(), shard_reads.end());
      shard_reads = std::vector<Read>();
    }
    std::ranges::sort(reads, {},
                      [](const Read& read) { return std::pair(read.source, read.reader.neighbor); });
    HaloSample sample{sample_rate_};
    sample.readers.reserve(reads.size());
    for (size_t index = 0; index < reads.size(); ++index) {
      sample.readers.push_back(reads[index].reader);
      if (index + 1 == reads.size() || reads[index + 1].source != reads[index].source) {
        sample.owner_shards.push_back(std::ranges::upper_bound(shard_offsets_, reads[index].source) -
                                      shard_offsets_.begin() - 1);
        sample.reader_offsets.push_back(sample.readers.size());
      }
    }
    return sample;
  }

 private:
  struct Read {
    GlobalNodeId source = 0;
    WeightedEdge reader;
  };

  const std::vector<GlobalNodeId>& shard_offsets_;
  double sample_rate_;
  std::vector<std::vector<Read>> shard_reads_;
};

}  // namespace halograph
