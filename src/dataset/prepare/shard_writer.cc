#include "dataset/prepare/shard_writer.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <bit>

#include "common/checksum.h"
#include "common/random.h"
#include "dataset/external/record_spool.h"
#include "dataset/input/layout_files.h"
#include "dataset/prepare/halo_sampler.h"

namespace halograph {
namespace {

// An edge record is its source, shifted left by one bit, and then its weight and its features or relation.
// The low bit marks the reverse of an input edge.
constexpr uint32_t kReverseFlag = 1;

template <size_t WordCount>
using EdgeRecord = std::array<uint32_t, WordCount>;
// Records with features are sorted by reference.
using EdgeRecordView = std::span<const uint32_t>;

// The relations of a typed graph's edges.
struct RelationInput {
  RelationInput(const EdgeInput& edges, const GraphSchema& schema)
      : reader(edges.get_path().parent_path() / kEdgeRelationsInputName),
        edge_counts(schema.relations.size()) {
    for (size_t relation = 0; relation < schema.relations.size(); ++relation) {
      reverses.push_back(schema.find_reverse_relation(relation));
    }
  }

  // Makes the term of compute_asymmetry cancel only with one of the reverse relation.
  uint64_t apply_relation(uint64_t asymmetry, RelationId relation) const {
    const std::optional<RelationId> reverse = reverses[relation];
    return reverse ? asymmetry * (mix_bits(std::min(relation, *reverse)) | 1) : 1;
  }

  // Thread-safe.
  void count_edges(std::span<const uint32_t> edge_relations) {
    std::vector<uint64_t> counts(edge_counts.size());
    for (const uint32_t relation : edge_relations) {
      ++counts[relation];
    }
    for (size_t relation = 0; relation < counts.size(); ++relation) {
      edge_counts[relation] += counts[relation];
    }
  }

  NpyReader reader;
  std::vector<std::optional<RelationId>> reverses;
  std::vector<std::atomic<uint64_t>> edge_counts;  // of the written edges
};

struct ReverseMatching {
  const ReverseEdges mode;
  RelationInput* relations = nullptr;  // null in an untyped graph
  // As in WrittenEdges.
  std::atomic<bool> differs_from_count = false;
};

struct RecordOrder {
  template <size_t WordCount>
  bool operator()(const EdgeRecord<WordCount>& left, const EdgeRecord<WordCount>& right) const {
    const auto get_key = [](const EdgeRecord<WordCount>& record) {
      return WordCount == 1 ? record.front() : uint64_t{record.front()} << 32 | record.back();
    };
    return get_key(left) < get_key(right);
  }

  bool operator()(EdgeRecordView left, EdgeRecordView right) const {
    return std::ranges::lexicographical_compare(left, right);
  }
};

// Removes one of `reverses` for each of `edges`, which are fewer: if possible an equal one, else one of the
// same weight, else the first. Both are sorted and have one source. Returns the others.
template <typename Record>
std::span<Record> remove_matched_reverses(std::span<Record> edges, std::span<Record> reverses,
                                          bool has_weights) {
  std::vector<bool> is_matched(edges.size());
  const size_t value_count = reverses[0].size() - 1;
  for (const size_t compared_count :
       {value_count, std::min<size_t>(has_weights ? 1 : 0, value_count), size_t{0}}) {
    const auto get_values = [&](const Record& record) {
      return EdgeRecordView(record).subspan(1, compared_count);
    };
    size_t kept_count = 0;
    size_t index = 0;
    for (const Record reverse : reverses) {
      while (index < edges.size() &&
             (is_matched[index] || RecordOrder()(get_values(edges[index]), get_values(reverse)))) {
        ++index;
      }
      if (index < edges.size() && std::ranges::equal(get_values(edges[index]), get_values(reverse))) {
        is_matched[index] = true;
      } else {
        reverses[kept_count++] = reverse;
      }
    }
    reverses = reverses.first(kept_count);
  }
  return reverses;
}

// Sorts one node's records and drops each reverse edge that an input edge matches. Returns the kept records.
template <typename Record>
std::span<Record> sort_node_edges(std::span<Record> records, bool has_weights, ReverseMatching& matching) {
  std::ranges::sort(records, RecordOrder());
  std::span<Record> remaining_records = records;
  const auto take_records = [&](uint32_t first_word) {
    const auto end = std::ranges::find_if(remaining_records,
                                          [&](const Record& record) { return record[0] != first_word; });
    const std::span<Record> taken_records(remaining_records.begin(), end);
    remaining_records = remaining_records.subspan(taken_records.size());
    return taken_records;
  };
  size_t kept_count = 0;
  const auto keep_record = [&](const Record& record) { records[kept_count++] = record; };
  while (!remaining_records.empty()) {
    const uint32_t source_word = remaining_records[0][0] & ~kReverseFlag;
    const std::span<Record> edges = take_records(source_word);
    std::span<Record> reverses = take_records(source_word | kReverseFlag);
    if (reverses.size() <= edges.size()) {
      reverses = {};
    } else if (matching.mode == ReverseEdges::kMatchedByCount) {
      reverses = reverses.subspan(edges.size());
    } else if (!edges.empty()) {
      const std::vector<Record> last_reverses(reverses.begin() + std::ssize(edges), reverses.end());
      reverses = remove_matched_reverses(edges, reverses, has_weights);
      if (!std::ranges::equal(reverses, last_reverses, std::ranges::equal)) {
        matching.differs_from_count = true;
      }
    }
    std::ranges::for_each(edges, keep_record);
    std::ranges::for_each(reverses, keep_record);
  }
  return records.first(kept_count);
}

// The same for the edges of each source and relation by themselves.
std::span<EdgeRecordView> sort_typed_edges(std::span<EdgeRecordView> records, bool has_weights,
                                           ReverseMatching& matching) {
  const auto get_key = [](EdgeRecordView record) { return std::pair(record.front() >> 1, record.back()); };
  std::ranges::sort(records, {}, get_key);
  size_t kept_count = 0;
  for (auto begin = records.begin(); begin != records.end();) {
    const auto end = std::find_if(begin, records.end(),
                                  [&](EdgeRecordView record) { return get_key(record) != get_key(*begin); });
    for (const EdgeRecordView record : sort_node_edges<EdgeRecordView>({begin, end}, has_weights, matching)) {
      records[kept_count++] = record;
    }
    begin = end;
  }
  return records.first(kept_count);
}

// Appends the degrees, sources, weights and features of one shard, whose records start at `first_record`.
// Returns the sum of compute_asymmetry.
template <typename Record>
uint64_t encode_records(const BlockRecords& records, Record* first_record, bool has_weights,
                        ReverseMatching& matching, LargeVector<uint32_t>& output) {
  const auto get_node_records = [&](uint32_t index) {
    return first_record + (records.offsets[index] - records.offsets[0]);
  };
  const size_t first_degree = output.size();
  output.resize(first_degree + records.get_node_count());
  uint64_t asymmetry = 0;
  for (uint32_t index = 0; index < records.get_node_count(); ++index) {
    std::span<Record> edges(get_node_records(index), get_node_records(index + 1));
    if constexpr (std::is_same_v<Record, EdgeRecordView>) {
      edges = (matching.relations != nullptr ? sort_typed_edges : sort_node_edges<Record>)(edges, has_weights,
                                                                                           matching);
    } else {
      edges = sort_node_edges(edges, has_weights, matching);
    }
    output[first_degree + index] = edges.size();
    for (const Record& edge : edges) {
      output.push_back(edge[0] >> 1);
      const uint64_t term =
          compute_asymmetry({edge[0] >> 1, records.first_node + index,
                             has_weights && edge.size() > 1 ? std::bit_cast<float>(edge[1]) : 1});
      asymmetry +=
          matching.relations != nullptr ? matching.relations->apply_relation(term, edge.back()) : term;
    }
  }
  const auto append_words = [&](size_t offset, size_t count) {
    for (uint32_t index = 0; index < records.get_node_count(); ++index) {
      for (const Record& edge : std::span(get_node_records(index), output[first_degree + index])) {
        std::ranges::copy(EdgeRecordView(edge).subspan(offset, count), std::back_inserter(output));
      }
    }
  };
  if (has_weights) {
    append_words(1, 1);
  }
  if constexpr (std::is_same_v<Record, EdgeRecordView>) {
    append_words(has_weights ? 2 : 1, std::dynamic_extent);
  }
  return asymmetry;
}

template <size_t WordCount>
uint64_t encode_edges(const BlockRecords& records, ReverseMatching& matching, LargeVector<uint32_t>& output) {
  return encode_records(records, reinterpret_cast<EdgeRecord<WordCount>*>(records.words) + records.offsets[0],
                        /*has_weights=*/WordCount > 1, matching, output);
}

uint64_t encode_edges_with_features(const BlockRecords& records, size_t word_count, bool has_weights,
                                    ReverseMatching& matching, LargeVector<uint32_t>& output) {
  std::vector<EdgeRecordView> views(records.offsets.back() - records.offsets[0]);
  for (size_t index = 0; index < views.size(); ++index) {
    views[index] = {records.words + (records.offsets[0] + index) * word_count, word_count};
  }
  return encode_records(records, views.data(), has_weights, matching, output);
}

void spool_edges(const EdgeInput& input, const FeatureInput* features, const RelationInput* relations,
                 bool adds_reverse_edges, const Sharding& sharding, RecordSpool& spool,
                 Workspace& workspace) {
  constexpr size_t kRowsPerRead = kInputBufferBytes / 2 / sizeof(float) / kMaxEdgeFeatureCount;
  const size_t feature_count = features != nullptr ? features->get_column_count() : 0;
  input.scan_numbered_edges(workspace, [&](std::span<InputEdge> edges, int thread_index,
                                           uint64_t first_edge) {
    for (InputEdge& edge : edges) {
      edge.source = sharding.global_ids[edge.source];
      edge.destination = sharding.global_ids[edge.destination];
    }
    std::vector<float> feature_rows;
    std::vector<int64_t> edge_relations(relations != nullptr ? edges.size() : 0);
    if (relations != nullptr) {
      relations->reader.read_rows(first_edge, std::span(edge_relations));
    }
    const auto add_record = [&](GlobalNodeId destination, uint32_t first_word, size_t index) {
      uint32_t* record = spool.add_record(thread_index, destination);
      *record++ = first_word;
      if (input.has_weights()) {
        *record++ = std::bit_cast<uint32_t>(edges[index].weight);
      }
      if (features != nullptr) {
        std::memcpy(record, &feature_rows[index % kRowsPerRead * feature_count],
                    feature_count * sizeof(float));
      } else if (relations != nullptr) {
        *record = (first_word & kReverseFlag) != 0 ? relations->reverses[edge_relations[index]].value()
                                                   : edge_relations[index];
      }
    };
    for (size_t index = 0; index < edges.size(); ++index) {
      if (features != nullptr && index % kRowsPerRead == 0) {
        feature_rows = features->read_rows(first_edge + index, std::min(kRowsPerRead, edges.size() - index));
      }
      add_record(edges[index].destination, edges[index].source << 1, index);
      if (adds_reverse_edges) {
        add_record(edges[index].source, edges[index].destination << 1 | kReverseFlag, index);
      }
    }
  });
}

}  // namespace

WrittenEdges write_edge_blocks(const std::filesystem::path& directory, const EdgeInput& input,
                               const FeatureInput* features, const GraphSchema& schema,
                               ReverseEdges reverse_edges, const Sharding& sharding,
                               std::span<ShardEntry> shard_table, Workspace& workspace) {
  const std::unique_ptr relations =
      schema.is_typed() ? std::make_unique<RelationInput>(input, schema) : nullptr;
  const size_t word_count = (input.has_weights() ? 2 : 1) +
                            (features != nullptr ? features->get_column_count() : 0) + (relations ? 1 : 0);
  RecordSpool spool(workspace, {sharding.shard_offsets, sharding.max_edge_counts}, word_count);
  spool_edges(input, features, relations.get(), reverse_edges != ReverseEdges::kNone, sharding, spool,
              workspace);

  ReverseMatching matching{reverse_edges, relations.get()};
  HaloSampler halo_sampler(sharding.shard_offsets, sharding.cut_edge_count);
  std::atomic<uint64_t> asymmetry = 0;
  const auto encode_shard = [&](const BlockRecords& records, LargeVector<uint32_t>& output) {
    const size_t block_begin = output.size();
    if (features != nullptr || relations) {
      asymmetry += encode_edges_with_features(records, word_count, input.has_weights(), matching, output);
    } else {
      asymmetry += input.has_weights() ? encode_edges<2>(records, matching, output)
                                       : encode_edges<1>(records, matching, output);
    }
    const auto block = std::span(output).subspan(block_begin);
    ShardEntry& entry = shard_table[records.block_index];
    entry.edge_count = (block.size() - records.get_node_count()) / word_count;
    entry.edge_block_hash = compute_hash(view_bytes(block));
    halo_sampler.add_shard(records.block_index, block.subspan(records.get_node_count(), entry.edge_count));
    if (relations) {
      relations->count_edges(block.last(entry.edge_count));
    }
  };
  spool.write_blocks(File(directory / kEdgesFileName, O_WRONLY | O_CREAT | O_EXCL), encode_shard);
  return {std::move(halo_sampler).build_sample(), asymmetry == 0, matching.differs_from_count,
          relations ? std::vector<uint64_t>(relations->edge_counts.begin(), relations->edge_counts.end())
                    : std::vector<uint64_t>()};
}

}  // namespace halograph
