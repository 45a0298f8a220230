// A Dataset over a MemoryGraph.
#pragma once

#include "common/error.h"
#include "tests/support/memory_graph.h"

namespace halograph {

// `graph` must outlive the dataset.
class MemoryDataset final : public Dataset {
 public:
  explicit MemoryDataset(const MemoryGraph& graph) : graph_(graph), info_(graph.get_info()) {}

  const DatasetInfo& get_info() const override { return info_; }

  ShardData read_shards(std::span<const ShardId> shards, ThreadPool& /*pool*/) const override {
    PartitionMap selection{2, std::vector<PartitionId>(info_.shard_offsets.size() - 1, 0)};
    for (const ShardId shard : shards) {
      selection.shard_partitions.at(shard) = 1;
    }
    return graph_.read_partition(selection, 1);
  }

  std::string read_auxiliary_file(const std::string& name) const override {
    throw_error(ErrorCode::kNotFound, "a MemoryDataset has no file {}", name);
  }

  std::string read_auxiliary_block(const std::string& name, uint64_t /*block_index*/) const override {
    return read_auxiliary_file(name);
  }

 private:
  const MemoryGraph& graph_;
  DatasetInfo info_;
};

}  // namespace halograph
