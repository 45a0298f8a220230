#include "dataset/prepare/shard_writer.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <bit>

#include "common/arithmetic.h"
#include "common/checksum.h"
#include "common/random.h"
#include "dataset/external/record_spool.h"

namespace halograph {
namespace {

// An edge record is its source, shifted left by one bit, and then its weight if the graph has weights.
// The low bit marks the reverse of an input edge.
constexpr uint32_t kReverseFlag = 1;

template <size_t WordCount>
using EdgeRecord = std::array<uint32_t, WordCount>;

// Sorts one node's records and drops each reverse edge that an input edge matches. Returns the kept records.
template <size_t WordCount>
std::span<EdgeRecord<WordCount>> sort_node_edges(std::span<EdgeRecord<WordCount>> records) {
  std::ranges::sort(records, {}, [](const EdgeRecord<WordCount>& record) {
    return WordCount == 1 ? record.front() : uint64_t{record.front()} << 32 | record.back();
  });
  size_t kept_count = 0;
  uint32_t source = UINT32_MAX;
  size_t unmatched_count = 0;
  for (const EdgeRecord<WordCount> record : records) {
    unmatched_count = std::exchange(source, record[0] >> 1) == record[0] >> 1 ? unmatched_count : 0;
    if ((record[0] & kReverseFlag) == 0) {
      ++unmatched_count;
    } else if (unmatched_count > 0) {
      --unmatched_count;
      continue;
    }
    records[kept_count++] = record;
  }
  return records.first(kept_count);
}

// Appends the degrees, sources and weights of one shard. Returns the sum of compute_asymmetry.
template <size_t WordCount>
uint64_t encode_edges(const BlockRecords& records, LargeVector<uint32_t>& output) {
  auto* const all_records = reinterpret_cast<EdgeRecord<WordCount>*>(records.words);
  const size_t first_degree = output.size();
  output.resize(first_degree + records.get_node_count());
  uint64_t asymmetry = 0;
  for (uint32_t index = 0; index < records.get_node_count(); ++index) {
    const auto edges = sort_node_edges<WordCount>(
        {all_records + records.offsets[index], all_records + records.offsets[index + 1]});
    output[first_degree + index] = edges.size();
    for (const EdgeRecord<WordCount>& edge : edges) {
      output.push_back(edge[0] >> 1);
      asymmetry += compute_asymmetry(
          {edge[0] >> 1, records.first_node + index, WordCount == 1 ? 1 : std::bit_cast<float>(edge.back())});
    }
  }
  for (uint32_t index = 0; WordCount > 1 && index < records.get_node_count(); ++index) {
    for (uint32_t edge = 0; edge < output[first_degree + index]; ++edge) {
      output.push_back(all_records[records.offsets[index] + edge].back());
    }
  }
  return asymmetry;
}

class HaloSampler {
 public:
  explicit HaloSampler(const Sharding& sharding)
      : shard_offsets_(sharding.shard_offsets),
        sample_rate_(std::min(1.0, kHaloSampleEdgeCount / (sharding.cut_edge_count + 1.0))),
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

void spool_edges(const EdgeInput& input, bool adds_reverse_edges, const Sharding& sharding,
                 RecordSpool& spool, Workspace& workspace) {
  input.scan_edges(workspace, [&](std::span<InputEdge> edges, int thread_index) {
    const auto add_record = [&](GlobalNodeId destination, uint32_t first_word, float weight) {
      uint32_t* record = spool.add_record(thread_index, destination);
      record[0] = first_word;
      if (input.has_weights()) {
        record[1] = std::bit_cast<uint32_t>(weight);
      }
    };
    for (InputEdge& edge : edges) {
      edge.source = sharding.global_ids[edge.source];
      edge.destination = sharding.global_ids[edge.destination];
    }
    for (const InputEdge& edge : edges) {
      add_record(edge.destination, edge.source << 1, edge.weight);
      if (adds_reverse_edges) {
        add_record(edge.source, edge.destination << 1 | kReverseFlag, edge.weight);
      }
    }
  });
}

void spool_nodes(const NodeInput& input, const DatasetInfo& info, const Sharding& sharding,
                 RecordSpool& spool, Workspace& workspace) {
  const uint64_t target_word_count = get_target_word_count(info);
  const uint64_t batch_size =
      std::max<uint64_t>(kInputBufferBytes / 4 / sizeof(uint32_t) / get_node_word_count(info), 1);
  const size_t batch_count = divide_rounding_up(info.node_count, batch_size);
  workspace.run_tasks(batch_count, workspace.get_thread_count(), [&](size_t batch, int thread_index) {
    const uint64_t first_row = batch * batch_size;
    const uint64_t row_count = std::min(batch_size, info.node_count - first_row);
    const std::vector<float> features = input.features.read_rows(first_row, row_count);
    const std::vector<uint32_t> targets = input.labels.read_target_words(first_row, row_count);
    for (uint64_t row = 0; row < row_count; ++row) {
      uint32_t* record = spool.add_record(thread_index, sharding.global_ids[first_row + row]);
      *record++ = first_row + row;
      *record++ = static_cast<uint32_t>(input.splits[first_row + row]);
      record = std::copy_n(&targets[row * target_word_count], target_word_count, record);
      std::memcpy(record, &features[row * info.feature_count], info.feature_count * sizeof(float));
    }
    workspace.get_progress().add_work(row_count);
  });
}

}  // namespace

WrittenEdges write_edge_blocks(const std::filesystem::path& directory, const EdgeInput& input,
                               bool adds_reverse_edges, const Sharding& sharding,
                               std::span<ShardEntry> shard_table, Workspace& workspace) {
  const size_t word_count = input.has_weights() ? 2 : 1;
  RecordSpool spool(workspace, {sharding.shard_offsets, sharding.max_edge_counts}, word_count);
  spool_edges(input, adds_reverse_edges, sharding, spool, workspace);

  HaloSampler halo_sampler(sharding);
  std::atomic<uint64_t> asymmetry = 0;
  const auto encode_shard = [&](const BlockRecords& records, LargeVector<uint32_t>& output) {
    const size_t block_begin = output.size();
    asymmetry += input.has_weights() ? encode_edges<2>(records, output) : encode_edges<1>(records, output);
    const auto block = std::span(output).subspan(block_begin);
    ShardEntry& entry = shard_table[records.block_index];
    entry.edge_count = (block.size() - records.get_node_count()) / word_count;
    entry.edge_block_hash = compute_hash(view_bytes(block));
    halo_sampler.add_shard(records.block_index, block.subspan(records.get_node_count(), entry.edge_count));
  };
  spool.write_blocks(File(directory / kEdgesFileName, O_WRONLY | O_CREAT | O_EXCL), encode_shard);
  return {std::move(halo_sampler).build_sample(), asymmetry == 0};
}

void write_node_blocks(const std::filesystem::path& directory, const NodeInput& input,
                       const DatasetInfo& info, const Sharding& sharding, std::span<ShardEntry> shard_table,
                       Workspace& workspace) {
  BlockLayout layout{sharding.shard_offsets};
  for (ShardId shard = 0; shard < shard_table.size(); ++shard) {
    shard_table[shard].node_count = sharding.shard_offsets[shard + 1] - sharding.shard_offsets[shard];
    layout.max_record_counts.push_back(shard_table[shard].node_count);
  }
  const uint64_t word_count = get_node_word_count(info);
  RecordSpool spool(workspace, std::move(layout), word_count);
  spool_nodes(input, info, sharding, spool, workspace);

  const auto encode_shard = [&](const BlockRecords& records, LargeVector<uint32_t>& output) {
    const std::span block(records.words + records.offsets.front() * word_count,
                          records.get_node_count() * word_count);
    shard_table[records.block_index].node_block_hash = compute_hash(view_bytes(block));
    output.insert(output.end(), block.begin(), block.end());
  };
  spool.write_blocks(File(directory / kNodesFileName, O_WRONLY | O_CREAT | O_EXCL), encode_shard);
}

}  // namespace halograph
