#include "dataset/prepare/pair_writer.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <numeric>

#include "common/checksum.h"
#include "common/random.h"
#include "dataset/external/record_spool.h"
#include "dataset/input/label_copy.h"
#include "dataset/node_sides.h"
#include "dataset/prepare/auxiliary_file_writer.h"
#include "dataset/prepare/bipartition.h"
#include "dataset/prepare/label_copy_check.h"
#include "dataset/prepare/parent_dataset.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

PairHeader load_header(const uint32_t* record) {
  PairHeader header;
  std::memcpy(&header, record, sizeof(header));
  return header;
}

// A row file whose blocks arrive in any order.
class RowFileWriter {
 public:
  RowFileWriter(const fs::path& directory, const RowFileNames& names, std::span<const uint64_t> row_counts,
                uint64_t row_word_count)
      : names_(names), file_(directory / names.rows, O_WRONLY | O_CREAT | O_EXCL) {
    for (const uint64_t row_count : row_counts) {
      blocks_.push_back({row_count});
      offsets_.push_back(offsets_.back() + row_count * row_word_count * sizeof(uint32_t));
    }
  }

  // Calls read_part() until it returns no bytes. Thread-safe.
  void write_block(ShardId shard, const std::function<ByteView()>& read_part) {
    ChecksumStream checksum;
    uint64_t offset = offsets_[shard];
    for (ByteView bytes = read_part(); !bytes.empty(); bytes = read_part()) {
      checksum.add_bytes(bytes);
      file_.write_at(std::exchange(offset, offset + bytes.size()), bytes);
    }
    blocks_[shard].hash = checksum.get_hash();
  }

  // Enters the file in `manifest`, or removes it unless `is_kept`.
  void finish_file(bool is_kept, DatasetManifest& manifest) const {
    if (is_kept) {
      AuxiliaryFileWriter(file_.get_path().parent_path(), names_.blocks, manifest)
          .finish_file(view_bytes(blocks_));
    } else {
      fs::remove(file_.get_path());
    }
  }

 private:
  RowFileNames names_;
  File file_;
  std::vector<RowBlock> blocks_;
  std::vector<uint64_t> offsets_ = {0};
};

// How the pairs of some shards relate to the edges.
struct PairStatistics {
  void add_statistics(const PairStatistics& other) {
    first_pair_without_edge = std::min(first_pair_without_edge, other.first_pair_without_edge);
    first_overlap = std::min(first_overlap, other.first_overlap);
    parallel_edge_pair_count += other.parallel_edge_pair_count;
    held_out_edge_count += other.held_out_edge_count;
    negative_count += other.negative_count;
    negative_edge_count += other.negative_edge_count;
    has_training_negatives |= other.has_training_negatives;
  }

  InputPairId first_pair_without_edge = UINT64_MAX;
  uint64_t parallel_edge_pair_count = 0;
  // Two pairs with equal endpoints in different splits.
  std::pair<InputPairId, InputPairId> first_overlap = {UINT64_MAX, UINT64_MAX};
  // The others need binary labels. This one counts the validation and test edges with label 1.
  uint64_t held_out_edge_count = 0;
  uint64_t negative_count = 0;
  uint64_t negative_edge_count = 0;
  bool has_training_negatives = false;
};

// Some pairs that match one edge each.
struct EdgeSample {
  // The edge's features, if the pairs copy them, and then its weight, if it has one.
  std::vector<float> values;
  std::vector<uint32_t> target_words;
};

// `records` are sorted by their endpoints and then by their InputPairIds.
PairStatistics find_overlap(std::span<const uint32_t* const> records) {
  PairStatistics statistics;
  std::optional<PairHeader> previous_header;
  for (const uint32_t* record : records) {
    const PairHeader header = load_header(record);
    if (static_cast<Split>(header.split) == Split::kNone) {
      continue;
    }
    const PairHeader previous = std::exchange(previous_header, header).value_or(header);
    if (previous.source == header.source && previous.destination == header.destination &&
        previous.split != header.split) {
      statistics.add_statistics(
          {.first_overlap = {InputPairId{previous.input_pair_id}, InputPairId{header.input_pair_id}}});
    }
  }
  return statistics;
}

std::vector<uint64_t> count_shard_pairs(const EdgeInput& pairs, const PairGraph& graph,
                                        Workspace& workspace) {
  LargeVector<uint64_t> node_counts(graph.global_ids.size(), 0);
  pairs.scan_edges(workspace, [&](std::span<InputEdge> batch, int) {
    for (InputEdge& pair : batch) {
      pair.destination = graph.global_ids[pair.destination];
      __builtin_prefetch(&node_counts[pair.destination], 1);
    }
    for (const InputEdge& pair : batch) {
      std::atomic_ref(node_counts[pair.destination]).fetch_add(1, std::memory_order_relaxed);
    }
  });
  const std::vector<GlobalNodeId>& offsets = graph.dataset.get_info().shard_offsets;
  std::vector<uint64_t> counts(offsets.size() - 1);
  for (ShardId shard = 0; shard < counts.size(); ++shard) {
    counts[shard] =
        std::reduce(node_counts.begin() + offsets[shard], node_counts.begin() + offsets[shard + 1]);
  }
  return counts;
}

// A spooled record is the row of pairs.bin, then the sample weight and the input's features, if there are
// any.
class PairBlockWriter {
 public:
  // `info` describes the targets. If info.pair_feature_count is not 0, a null `features` selects the edges'.
  PairBlockWriter(const PairInput& pairs, const PairGraph& graph, const FeatureInput* features,
                  const DatasetInfo& info, const fs::path& directory, Workspace& workspace)
      : pairs_(pairs),
        graph_(graph),
        features_(features),
        info_(info),
        workspace_(workspace),
        weight_offset_(kPairHeaderWordCount + get_target_word_count(info)),
        feature_offset_(weight_offset_ + (info.has_sample_weights ? 1 : 0)),
        word_count_(feature_offset_ + (features != nullptr ? info.pair_feature_count : 0)),
        copies_edge_features_(features == nullptr && info.pair_feature_count > 0),
        has_binary_labels_(info.task != Task::kRegression &&
                           info.output_count == (info.task == Task::kMulticlass ? 2 : 1)),
        pair_counts_(count_shard_pairs(pairs.endpoints, graph, workspace)),
        statistics_(pair_counts_.size()),
        samples_(pair_counts_.size()),
        pair_file_(directory, kPairFile, pair_counts_, weight_offset_),
        weight_file_(directory, kSampleWeightFile, pair_counts_, feature_offset_ - weight_offset_),
        feature_file_(directory, kPairFeatureFile, pair_counts_, info.pair_feature_count) {}

  PairStatistics write_blocks() {
    RecordSpool spool(workspace_, {graph_.dataset.get_info().shard_offsets, pair_counts_}, word_count_);
    const size_t rows_per_read = std::max<size_t>(kInputBufferBytes / 4 / sizeof(uint32_t) / word_count_, 1);
    pairs_.endpoints.scan_numbered_edges(
        workspace_, [&](std::span<InputEdge> batch, int thread_index, uint64_t first_row) {
          for (size_t offset = 0; offset < batch.size(); offset += rows_per_read) {
            spool_pairs(batch.subspan(offset, std::min(rows_per_read, batch.size() - offset)),
                        first_row + offset, thread_index, spool);
          }
        });
    spool.write_blocks(
        workspace_.create_scratch_file(),
        [&](const BlockRecords& records, LargeVector<uint32_t>& /*output*/) { write_shard(records); });
    PairStatistics total;
    for (const PairStatistics& statistics : statistics_) {
      total.add_statistics(statistics);
    }
    return total;
  }

  // Follows write_blocks.
  EdgeSample collect_edge_sample() const {
    EdgeSample total;
    for (const EdgeSample& sample : samples_) {
      std::ranges::copy(sample.values, std::back_inserter(total.values));
      std::ranges::copy(sample.target_words, std::back_inserter(total.target_words));
    }
    return total;
  }

  // Keeps the files that manifest.info describes.
  void finish_files(DatasetManifest& manifest) const {
    pair_file_.finish_file(/*is_kept=*/true, manifest);
    weight_file_.finish_file(manifest.info.has_sample_weights, manifest);
    feature_file_.finish_file(manifest.info.pair_feature_count > 0, manifest);
  }

 private:
  void spool_pairs(std::span<const InputEdge> batch, uint64_t first_row, int thread_index,
                   RecordSpool& spool) const {
    const TargetInput& targets = pairs_.targets;
    const std::vector<uint32_t> labels = targets.labels.read_target_words(first_row, batch.size());
    const std::vector<float> weights = targets.sample_weights
                                           ? targets.sample_weights->read_rows(first_row, batch.size())
                                           : std::vector<float>();
    const std::vector<float> features =
        features_ != nullptr ? features_->read_rows(first_row, batch.size()) : std::vector<float>();
    std::vector<PairHeader> headers(batch.size());
    for (size_t index = 0; index < batch.size(); ++index) {
      headers[index] = {graph_.global_ids[batch[index].source], graph_.global_ids[batch[index].destination],
                        first_row + index, static_cast<uint64_t>(targets.splits[first_row + index])};
    }
    std::vector<std::pair<const char*, size_t>> fields;
    for (const ByteView bytes :
         {view_bytes(headers), view_bytes(labels), view_bytes(weights), view_bytes(features)}) {
      if (!bytes.empty()) {
        fields.emplace_back(bytes.data(), bytes.size() / batch.size());
      }
    }
    for (size_t index = 0; index < batch.size(); ++index) {
      auto* record = reinterpret_cast<char*>(spool.add_record(thread_index, headers[index].destination));
      for (const auto& [bytes, byte_count] : fields) {
        record = std::copy_n(bytes + index * byte_count, byte_count, record);
      }
    }
  }

  void write_shard(const BlockRecords& block) {
    const ShardId shard = block.block_index;
    std::vector<const uint32_t*> records(pair_counts_[shard]);
    for (size_t index = 0; index < records.size(); ++index) {
      records[index] = block.words + (block.offsets[0] + index) * word_count_;
    }
    for (uint32_t node = 0; node < block.get_node_count(); ++node) {
      std::ranges::sort(std::span(records).subspan(block.offsets[node] - block.offsets[0],
                                                   block.offsets[node + 1] - block.offsets[node]),
                        {}, [](const uint32_t* record) {
                          const PairHeader header = load_header(record);
                          return std::pair(header.source, InputPairId{header.input_pair_id});
                        });
    }
    const auto write_words = [&](RowFileWriter& file, size_t begin, size_t end) {
      LargeVector<uint32_t> words(records.size() * (end - begin));
      for (size_t index = 0; begin < end && index < records.size(); ++index) {
        std::copy(records[index] + begin, records[index] + end, &words[index * (end - begin)]);
      }
      file.write_block(shard, [bytes = view_bytes(words)]() mutable { return std::exchange(bytes, {}); });
    };
    write_words(pair_file_, 0, weight_offset_);
    write_words(weight_file_, weight_offset_, feature_offset_);
    write_words(feature_file_, feature_offset_, word_count_);
    statistics_[shard] = find_overlap(records);
    if (!records.empty() && (copies_edge_features_ || has_binary_labels_ || info_.has_edge_weights)) {
      join_edges(shard, block.first_node, records);
    }
  }

  void join_edges(ShardId shard, GlobalNodeId first_node, std::span<const uint32_t* const> records) {
    ThreadPool pool(1);
    const ShardData edges = graph_.dataset.read_shard_edges({&shard, 1}, pool);
    const size_t width = copies_edge_features_ ? info_.pair_feature_count : 0;
    // The spool's memory does not cover the copied features.
    const size_t batch_size = kInputBufferBytes / 4 / sizeof(float) / std::max<size_t>(width, 1);
    std::vector<float> features;
    const auto join_next_batch = [&] {
      const std::span batch = records.first(std::min(batch_size, records.size()));
      records = records.subspan(batch.size());
      features.assign(batch.size() * width, 0);
      for (size_t index = 0; index < batch.size(); ++index) {
        join_pair(shard, first_node, edges, batch[index], std::span(features).subspan(index * width, width));
      }
      return view_bytes(features);
    };
    if (copies_edge_features_) {
      feature_file_.write_block(shard, join_next_batch);
    }
    while (!records.empty()) {
      join_next_batch();
    }
  }

  // Adds the mean features of the pair's edges to `features`, which may be empty.
  void join_pair(ShardId shard, GlobalNodeId first_node, const ShardData& edges, const uint32_t* record,
                 std::span<float> features) {
    constexpr uint64_t kSampleWordCount = 1 << 17;
    const size_t width = features.size();
    const PairHeader header = load_header(record);
    const GlobalNodeId* sources = edges.edge_sources.data();
    const EdgeIndex* offsets = &edges.edge_offsets[header.destination - first_node];
    const auto [begin, end] = std::equal_range(sources + offsets[0], sources + offsets[1], header.source);
    for (const GlobalNodeId* edge = begin; edge < end; ++edge) {
      for (size_t column = 0; column < width; ++column) {
        features[column] +=
            edges.edge_features[(edge - sources) * width + column] / static_cast<float>(end - begin);
      }
    }
    statistics_[shard].add_statistics(describe_pair(header, record[kPairHeaderWordCount], end - begin));
    const uint64_t sample_stride = info_.pair_count * (width + weight_offset_) / kSampleWordCount + 1;
    if (end - begin == 1 && mix_bits(header.input_pair_id) % sample_stride == 0) {
      EdgeSample& sample = samples_[shard];
      std::ranges::copy(features, std::back_inserter(sample.values));
      if (info_.has_edge_weights) {
        sample.values.push_back(edges.edge_weights[begin - sources]);
      }
      sample.target_words.insert(sample.target_words.end(), record + kPairHeaderWordCount,
                                 record + weight_offset_);
    }
  }

  PairStatistics describe_pair(const PairHeader& header, uint32_t target_word, uint64_t edge_count) const {
    PairStatistics statistics{edge_count == 0 ? InputPairId{header.input_pair_id} : UINT64_MAX,
                              edge_count > 1 ? 1U : 0U};
    if (const auto split = static_cast<Split>(header.split); has_binary_labels_ && split != Split::kNone) {
      // The class 0, or a float32 zero of either sign.
      const bool is_negative = target_word << 1 == 0;
      statistics.held_out_edge_count = !is_negative && edge_count > 0 && split != Split::kTrain ? 1 : 0;
      statistics.negative_count = is_negative ? 1 : 0;
      statistics.negative_edge_count = is_negative && edge_count > 0 ? 1 : 0;
      statistics.has_training_negatives = is_negative && split == Split::kTrain;
    }
    return statistics;
  }

  const PairInput& pairs_;
  const PairGraph& graph_;
  const FeatureInput* features_;
  const DatasetInfo& info_;
  Workspace& workspace_;
  // In the words of a spooled record.
  const size_t weight_offset_;
  const size_t feature_offset_;
  const size_t word_count_;
  const bool copies_edge_features_;
  const bool has_binary_labels_;
  // All three by shard.
  const std::vector<uint64_t> pair_counts_;
  std::vector<PairStatistics> statistics_;
  std::vector<EdgeSample> samples_;
  RowFileWriter pair_file_;
  RowFileWriter weight_file_;
  RowFileWriter feature_file_;
};

void write_pair_nodes(const EdgeInput& pairs, const fs::path& directory, DatasetManifest& manifest,
                      ProgressMeter& progress) {
  constexpr uint64_t kPairsPerRead = 1 << 15;
  AuxiliaryFileWriter writer(directory, kPairNodesFileName, manifest);
  std::vector<InputEdge> batch;
  std::vector<std::array<InputNodeId, 2>> nodes;
  for (uint64_t first_row = 0; first_row < pairs.get_edge_count(); first_row += batch.size()) {
    batch.resize(std::min(kPairsPerRead, pairs.get_edge_count() - first_row));
    pairs.read_endpoints(first_row, batch);
    nodes.resize(batch.size());
    std::ranges::transform(batch, nodes.begin(),
                           [](const InputEdge& pair) { return std::array{pair.source, pair.destination}; });
    writer.append_bytes(view_bytes(nodes));
    progress.add_work(batch.size());
  }
  writer.finish_file();
}

std::optional<FeatureInput> open_pair_features(const fs::path& directory, const DatasetInfo& info,
                                               const PrepareOptions& options,
                                               const ImportFindings& findings) {
  const fs::path path = directory / kPairFeatures.file_name;
  if (!fs::exists(path)) {
    return std::nullopt;
  }
  // Those of a model take precedence over the graph's.
  const ReplacementRecord& replacements = options.edge_feature_replacements.columns.empty()
                                              ? info.preparation.edge_feature_replacements
                                              : options.edge_feature_replacements;
  FeatureInput features(directory, findings.pair_feature_names, findings.missing_edge_feature_policy,
                        kPairFeatures, {.replacements = replacements, .scaling = options.scaling});
  if (info.pair_feature_count == 0) {
    throw_error(ErrorCode::kInvalidArgument, "{}: the pairs have features, but {}", path.native(),
                info.edge_feature_count == 0 ? "the edges have none; both need the same columns"
                                             : "link prediction uses none");
  }
  if (features.get_row_count() != info.pair_count || features.get_column_count() != info.pair_feature_count) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has shape ({}, {}), expected ({}, {}): one row per pair, with the edge features' columns",
                path.native(), features.get_row_count(), features.get_column_count(), info.pair_count,
                info.pair_feature_count);
  }
  if (hash_feature_names(features.get_names()).differs_from(info.edge_feature_name_hashes)) {
    throw_error(ErrorCode::kInvalidArgument,
                "--pair-feature-columns selects other names or another order than --edge-feature-columns of "
                "the graph");
  }
  return features;
}

// A model of another graph must not get these replacements unnoticed.
void record_pair_replacements(const FeatureInput& features, const ImportFindings& findings,
                              Preparation& preparation) {
  if (!features.has_missing_values()) {
    return;
  }
  if (preparation.missing_features.empty() && findings.missing_edge_feature_policy == "mean") {
    preparation.missing_features = "mean";
  }
  ReplacementRecord record;
  features.record_replacements(/*first_column=*/0, record);
  std::vector<ReplacementRecord::Column>& columns = preparation.edge_feature_replacements.columns;
  columns.resize(record.columns.size());
  for (size_t column = 0; column < columns.size(); ++column) {
    if (record.columns[column].is_used && !columns[column].is_used) {
      columns[column] = record.columns[column];
    }
  }
}

// For pairs that have no features of their own. Returns whether they keep those of the edges.
bool accept_edge_features(const PairInput& pairs, const PairStatistics& statistics,
                          const PrepareOptions& options, std::vector<std::string>& notes) {
  if (statistics.first_pair_without_edge < pairs.endpoints.get_edge_count()) {
    const std::string cause = fmt::format("{}: pair {} (from 0) is not an edge", pairs.source_name,
                                          statistics.first_pair_without_edge);
    const std::string remedy =
        fmt::format("supply the pairs' features with --pair-feature-columns or {}", kPairFeatures.file_name);
    if (options.model_pair_feature_count) {
      throw_error(ErrorCode::kInvalidArgument, "{}, but the decoder needs edge features; {}", cause, remedy);
    }
    notes.push_back(
        fmt::format("warning: {}, so the decoder gets no edge features; to change that, {}", cause, remedy));
    return false;
  }
  if (statistics.parallel_edge_pair_count > 0) {
    notes.push_back(
        fmt::format("warning: {} pairs match several parallel edges, and get the mean of their features",
                    statistics.parallel_edge_pair_count));
  }
  return true;
}

void write_node_sides(const fs::path& input_directory, std::span<const GlobalNodeId> global_ids,
                      const fs::path& directory, DatasetManifest& manifest) {
  if (const fs::path path = input_directory / kNodeSidesInputName;
      manifest.info.is_link_prediction && fs::exists(path)) {
    std::vector<bool> sides(global_ids.size());
    scan_integers(NpyReader(path), [&](uint64_t node, uint64_t side) {
      sides[global_ids[node]] = static_cast<Side>(side) == Side::kSecond;
    });
    AuxiliaryFileWriter(directory, kNodeSidesFileName, manifest).finish_file(format_node_sides(sides));
  }
}

// A job replaces an endpoint of a link with one of these nodes of its type. There is one from each of equally
// long ranges of the type's nodes, so every partition owns its share.
void write_typed_candidates(std::span<const GlobalNodeId> global_ids, uint64_t seed,
                            const fs::path& directory, DatasetManifest& manifest) {
  constexpr size_t kMaxCandidateCount = 16384;
  const GraphSchema& schema = manifest.info.schema;
  const std::array<NodeTypeId, 2> types = schema.get_target_types();
  const size_t type_count = types[0] == types[1] ? 1 : 2;
  Bytes bytes;
  for (size_t endpoint = 0; endpoint < types.size(); ++endpoint) {
    const NodeType& type = schema.node_types[types[endpoint]];
    const std::span type_nodes =
        global_ids.subspan(type.first_node, endpoint < type_count ? type.node_count : 0);
    LargeVector<GlobalNodeId> nodes(type_nodes.begin(), type_nodes.end());
    std::ranges::sort(nodes);
    std::vector<GlobalNodeId> candidates(std::min(nodes.size(), kMaxCandidateCount / type_count));
    for (size_t index = 0; index < candidates.size(); ++index) {
      const size_t begin = index * nodes.size() / candidates.size();
      const size_t end = (index + 1) * nodes.size() / candidates.size();
      candidates[index] = nodes[begin + convert_to_index(hash_keys(seed, endpoint, index), end - begin)];
    }
    ByteWriter(bytes).write_sized(candidates);
  }
  AuxiliaryFileWriter(directory, kTypedCandidatesFileName, manifest).finish_file(bytes);
}

void check_edge_sample(const EdgeSample& sample, const DatasetInfo& info, const PrepareOptions& options,
                       const fs::path& scratch_directory, ImportFindings& findings) {
  if (sample.values.empty()) {
    return;
  }
  const uint64_t row_count = sample.target_words.size() / get_target_word_count(info);
  const uint64_t column_count = sample.values.size() / row_count;
  fs::create_directory(scratch_directory);
  write_npy_file(scratch_directory / kNodeFeatures.file_name, sample.values, {row_count, column_count});
  write_file_atomically(scratch_directory / LabelKind().file_name,
                        format_labels_header(info, row_count).append(view_bytes(sample.target_words)));
  std::vector<uint32_t> columns =
      find_label_copies(FeatureInput(scratch_directory, {}, "refuse"),
                        LabelInput(scratch_directory, row_count, info.task, info.output_count));
  if (info.has_edge_weights && std::erase(columns, column_count - 1) > 0) {
    report_label_copy("the edge weights", "remove them, as --weight-column none does", options, findings);
  }
  report_copied_columns(columns, findings.edge_feature_names, /*are_edge_features=*/true, options, findings);
}

// split_links passes these checks, but the pairs of another task may not.
void check_held_out_pairs(const PairInput& pairs, const PairStatistics& statistics, const DatasetInfo& info,
                          std::vector<std::string>& notes) {
  constexpr const char* kRemedy = "prepare the original input with --task link-prediction";
  // If the label is a property of edges, the pairs with label 0 are edges too.
  if (statistics.held_out_edge_count > 0 && statistics.negative_edge_count * 10 < statistics.negative_count) {
    notes.push_back(
        fmt::format("warning: {}: {} validation or test pairs with label 1 are edges, so the graph reveals "
                    "their labels; {}",
                    pairs.source_name, statistics.held_out_edge_count, kRemedy));
  }
  if (const auto [first_row, second_row] = statistics.first_overlap; first_row < info.pair_count) {
    notes.push_back(
        fmt::format("warning: {}: the splits may overlap: pairs {} and {} (from 0) have the same source and "
                    "destination, but different splits",
                    pairs.source_name, first_row, second_row));
  }
}

}  // namespace

void write_pairs(const PairInput& pairs, const PairGraph& graph, const PrepareOptions& options,
                 const fs::path& directory, DatasetManifest& manifest, ImportFindings& findings,
                 Workspace& workspace) {
  DatasetInfo& info = manifest.info;
  std::vector<std::string>& notes = findings.notes;
  describe_targets(pairs.targets, options.scaling, info, notes);
  info.pair_count = pairs.endpoints.get_edge_count();
  info.is_link_prediction = options.import_options.is_link_prediction;
  // Only links would have features, which would reveal the label.
  info.pair_feature_count =
      info.is_link_prediction || options.model_pair_feature_count == 0 ? 0 : info.edge_feature_count;
  const std::optional<FeatureInput> own_features =
      options.model_pair_feature_count == 0
          ? std::nullopt
          : open_pair_features(pairs.endpoints.get_path().parent_path(), info, options, findings);
  const FeatureInput* features = own_features                  ? &*own_features
                                 : info.pair_feature_count > 0 ? graph.aligned_edge_features
                                                               : nullptr;
  if (features != nullptr && pairs.targets.labels.has_labels()) {
    report_copied_columns(find_label_copies(*features, pairs.targets.labels), features->get_names(),
                          /*are_edge_features=*/true, options, findings);
  }

  PairBlockWriter writer(pairs, graph, features, info, directory, workspace);
  const PairStatistics statistics = writer.write_blocks();
  if (pairs.targets.labels.has_labels() && !info.is_link_prediction) {
    check_edge_sample(writer.collect_edge_sample(), info, options,
                      workspace.get_scratch_directory() / "edge_sample", findings);
  }
  if (features == nullptr && info.pair_feature_count > 0 &&
      !accept_edge_features(pairs, statistics, options, notes)) {
    info.pair_feature_count = 0;
  }
  writer.finish_files(manifest);
  write_pair_nodes(pairs.endpoints, directory, manifest, workspace.get_progress());
  write_node_sides(pairs.endpoints.get_path().parent_path(), graph.global_ids, directory, manifest);
  if (info.schema.is_typed()) {
    write_typed_candidates(graph.global_ids, options.seed, directory, manifest);
  }
  info.has_training_negatives = info.is_link_prediction && statistics.has_training_negatives;
  if (own_features) {
    own_features->report_missing_values(notes);
    record_pair_replacements(*own_features, findings, info.preparation);
  }
  check_held_out_pairs(pairs, statistics, info, notes);
}

}  // namespace halograph
