#include "dataset/dataset.h"

#include <algorithm>
#include <cmath>

#include "common/blocking_tasks.h"
#include "common/checksum.h"
#include "dataset/byte_source.h"
#include "dataset/format.h"
#include "dataset/manifest_reader.h"
#include "dataset/node_sides.h"
#include "dataset/stored_series.h"

namespace halograph {
namespace {

// Where the blocks of a file with one block per shard are.
struct BlockFile {
  std::string name;
  std::vector<uint64_t> offsets = {0};  // [shard_count + 1]
  std::vector<uint64_t> hashes;

  void add_block(uint64_t word_count, uint64_t hash) {
    offsets.push_back(offsets.back() + word_count * sizeof(uint32_t));
    hashes.push_back(hash);
  }
};

uint64_t get_word_count(const FeatureFile& layout) {
  return layout.skipped_word_count + layout.feature_count;
}

// Where one shard's nodes and edges go in a ShardData.
struct ShardPosition {
  uint64_t first_node = 0;
  uint64_t first_edge = 0;
  uint64_t first_pair = 0;
};

template <typename T>
std::span<T> read_array(ByteReader& reader, T* output, uint64_t count) {
  reader.read_bytes(count * sizeof(T)).copy(reinterpret_cast<char*>(output), count * sizeof(T));
  return {output, count};
}

// Has no early exit and a fixed inner trip count, so that the compiler vectorizes it.
bool are_all_below(std::span<const uint32_t> values, uint32_t limit) {
  constexpr size_t kGroupSize = 64;
  uint32_t invalid_flags = 0;
  for (; values.size() >= kGroupSize; values = values.subspan(kGroupSize)) {
    for (size_t index = 0; index < kGroupSize; ++index) {
      invalid_flags |= values[index] >= limit ? 1 : 0;
    }
  }
  return invalid_flags == 0 && std::ranges::all_of(values, [&](uint32_t value) { return value < limit; });
}

class ShardedDataset final : public Dataset {
 public:
  ShardedDataset(std::string location, const DatasetOptions& options)
      : location_(std::move(location)),
        source_(open_byte_source(location_, options)),
        read_block_count_(options.read_block_count),
        is_cancelled_(options.is_cancelled) {
    manifest_ = parse_dataset_manifest(read_manifest_text(*source_, location_), location_);
    DatasetInfo& info = manifest_.info;
    if (!options.expected_checksum.empty() && options.expected_checksum != info.checksum) {
      throw_error(ErrorCode::kConflict, "dataset {} has changed: checksum={}, expected {}", location_,
                  info.checksum, options.expected_checksum);
    }
    table_ = read_shard_table(*this);
    node_layout_ = describe_node_file(manifest_);
    info.shard_offsets = {0};
    for (const ShardEntry& entry : table_) {
      info.shard_offsets.push_back(info.shard_offsets.back() + entry.node_count);
      edge_file_.add_block(entry.node_count + entry.edge_count * get_edge_word_count(info),
                           entry.edge_block_hash);
      node_file_.add_block(entry.node_count * get_word_count(node_layout_), entry.node_block_hash);
    }
    for (size_t index = 0; index < manifest_.feature_files.size(); ++index) {
      feature_files_.push_back(open_feature_file(index));
    }
    open_row_files();
  }

  const DatasetInfo& get_info() const override { return manifest_.info; }

  double read_modification_time() const override {
    return source_->read_modification_time(kManifestFileName);
  }

  ShardData read_shard_edges(std::span<const ShardId> shards, ThreadPool& pool) const override {
    const std::vector<ShardPosition> positions = compute_positions(shards);
    ShardData data;
    data.shards.assign(shards.begin(), shards.end());
    data.edge_offsets.resize(positions.back().first_node + 1);
    data.edge_offsets[0] = 0;
    data.edge_sources.resize(positions.back().first_edge);
    data.edge_weights.resize(get_info().has_edge_weights ? data.edge_sources.size() : 0);
    data.edge_features.resize(data.edge_sources.size() * get_info().edge_feature_count);
    data.edge_relations.resize(get_info().schema.is_typed() ? data.edge_sources.size() : 0);
    read_blocks(edge_file_, shards, pool, [&](size_t index, ByteReader& block) {
      return decode_edges(block, table_[shards[index]], positions[index], data);
    });
    return data;
  }

  std::unique_ptr<SeriesReader> open_series(std::span<const ShardId> shards) const override {
    if (!get_info().series) {
      return nullptr;
    }
    const auto read_series_range = [this](const RangeRequest& request) {
      read_range(request);
      count_read_block();
    };
    ThreadPool pool(1);
    return open_stored_series({location_, manifest_, *source_, read_series_range, sensor_counts_,
                               read_auxiliary_file(kChunkKeysFileName)},
                              shards, read_sensors(shards, pool));
  }

  uint64_t count_shard_pairs(ShardId shard) const override { return pair_counts_[shard]; }

  ShardData read_shard_targets(std::span<const ShardId> shards, ThreadPool& pool) const override {
    ShardData data;
    data.shards.assign(shards.begin(), shards.end());
    read_targets(compute_positions(shards), pool, data);
    return data;
  }

  ShardData read_shards(std::span<const ShardId> shards, ThreadPool& pool) const override {
    const uint64_t feature_count = get_info().feature_count;
    ShardData data = read_shard_edges(shards, pool);
    const std::vector<ShardPosition> positions = compute_positions(shards);
    data.features.resize(get_info().schema.is_typed() ? 0 : positions.back().first_node * feature_count);
    read_targets(positions, pool, data);
    read_type_features(pool, data);
    if (const uint64_t width = get_info().pair_feature_count; width > 0) {
      data.pairs.features.resize(positions.back().first_pair * width);
      read_blocks(pair_feature_file_, shards, pool, [&](size_t index, ByteReader& block) {
        read_array(block, data.pairs.features.data() + positions[index].first_pair * width,
                   pair_counts_[shards[index]] * width);
        return true;
      });
    }
    uint32_t first_column = node_layout_.feature_count;
    for (size_t file_index = 0; file_index < feature_files_.size(); ++file_index) {
      const FeatureFile& layout = manifest_.feature_files[file_index];
      read_blocks(feature_files_[file_index], shards, pool, [&](size_t index, ByteReader& block) {
        for (uint64_t node = positions[index].first_node; node < positions[index + 1].first_node; ++node) {
          block.read_bytes(layout.skipped_word_count * sizeof(uint32_t));
          read_array(block, &data.features[node * feature_count + first_column], layout.feature_count);
        }
        return true;
      });
      first_column += layout.feature_count;
    }
    return data;
  }

  void verify_file_sizes() const override {
    // A server's 404 may be an outage, and workers may have the blocks in their caches.
    if (is_http_url(location_)) {
      return;
    }
    const auto read_last_byte = [&](const std::string& name, uint64_t byte_count) {
      char byte = 0;
      read_range({name, byte_count - 1, {&byte, 1}, /*content_checksum=*/"", [] {}});
    };
    for (const BlockFile* file : list_nonempty_files()) {
      read_last_byte(file->name, file->offsets.back());
    }
    for (size_t index = 0; const int64_t step_count : manifest_.series_storage.file_step_counts) {
      read_last_byte(format_series_file_name(index++),
                     compute_series_bytes(manifest_, sensor_counts_, step_count));
    }
  }

  void prefetch_shards(std::span<const ShardId> shards, ThreadPool& pool) const override {
    for (const BlockFile* file : list_nonempty_files()) {
      read_blocks(*file, shards, pool, [](size_t /*index*/, ByteReader& /*block*/) { return true; });
    }
  }

  bool has_auxiliary_file(const std::string& name) const override {
    return manifest_.auxiliary_files.contains(name);
  }

  std::string read_auxiliary_file(const std::string& name) const override {
    Bytes bytes;
    bytes.reserve(std::min(get_auxiliary_file(name).byte_count, kMaxManifestBytes));
    for (size_t block_index = 0; block_index < get_auxiliary_file(name).block_hashes.size(); ++block_index) {
      bytes += read_auxiliary_block(name, block_index);
    }
    return bytes;
  }

  std::string read_auxiliary_block(const std::string& name, uint64_t block_index) const override {
    const AuxiliaryFile& file = get_auxiliary_file(name);
    if (block_index >= file.block_hashes.size()) {
      return {};
    }
    const uint64_t offset = block_index * kAuxiliaryBlockBytes;
    Bytes bytes(std::min(kAuxiliaryBlockBytes, file.byte_count - offset), '\0');
    read_range({name, offset, bytes,
                compute_checksum(view_bytes(std::span(file.block_hashes).subspan(block_index, 1))),
                [&] { verify_block(name, offset, bytes, file.block_hashes[block_index]); }});
    return bytes;
  }

 private:
  const AuxiliaryFile& get_auxiliary_file(const std::string& name) const {
    const auto file = manifest_.auxiliary_files.find(name);
    if (file == manifest_.auxiliary_files.end()) {
      throw_error(ErrorCode::kNotFound, "dataset {} has no file {}", location_, name);
    }
    return file->second;
  }

  BlockFile open_feature_file(size_t index) const {
    BlockFile file{format_feature_file_name(index)};
    const std::string hashes_name = format_feature_hashes_name(index);
    const Bytes bytes = read_auxiliary_file(hashes_name);
    ByteReader hashes(bytes, hashes_name);
    for (const ShardEntry& entry : table_) {
      file.add_block(entry.node_count * get_word_count(manifest_.feature_files[index]),
                     hashes.read_value<uint64_t>());
    }
    hashes.expect_end();
    return file;
  }

  std::vector<const BlockFile*> list_nonempty_files() const {
    std::vector files = {&edge_file_,         &node_file_,          &pair_file_,
                         &pair_feature_file_, &sample_weight_file_, &sensor_file_};
    for (const std::vector<BlockFile>* group : {&feature_files_, &type_feature_files_}) {
      for (const BlockFile& file : *group) {
        files.push_back(&file);
      }
    }
    std::erase_if(files, [](const BlockFile* file) { return file->offsets.back() == 0; });
    return files;
  }

  // The rows of a shard that have a target: its pairs or, in a dataset without any, its nodes.
  uint64_t count_target_rows(ShardId shard) const {
    return get_info().series           ? sensor_counts_[shard]
           : get_info().pair_count > 0 ? pair_counts_[shard]
                                       : table_[shard].node_count;
  }

  std::vector<RowBlock> read_row_blocks(const RowFileNames& names) const {
    const Bytes bytes = read_auxiliary_file(names.blocks);
    ByteReader reader(bytes, names.blocks);
    std::vector<RowBlock> blocks(table_.size());
    read_array(reader, blocks.data(), blocks.size());
    reader.expect_end();
    return blocks;
  }

  BlockFile open_row_file(const RowFileNames& names, uint64_t row_word_count) const {
    BlockFile file{names.rows};
    const DatasetInfo& info = get_info();
    const uint64_t row_count = info.series || info.pair_count > 0 ? count_predictions(info) : info.node_count;
    uint64_t remaining_count = row_count;
    bool is_valid = true;
    for (const RowBlock& block : read_row_blocks(names)) {
      is_valid &=
          block.row_count == count_target_rows(file.hashes.size()) && block.row_count <= remaining_count;
      remaining_count -= block.row_count;
      file.add_block(block.row_count * row_word_count, block.hash);
    }
    if (!is_valid || remaining_count > 0) {
      throw_error(ErrorCode::kCorruption, "{}/{} does not match the dataset's {} rows", location_,
                  names.blocks, row_count);
    }
    return file;
  }

  BlockFile open_type_features(NodeTypeId type) const {
    BlockFile file{format_type_features_name(type)};
    const std::string blocks_name = format_type_feature_blocks_name(type);
    const uint32_t feature_count = get_info().schema.node_types[type].feature_count;
    for (const RowBlock& block : feature_count > 0 ? read_row_blocks({file.name.c_str(), blocks_name.c_str()})
                                                   : std::vector<RowBlock>(table_.size())) {
      if (block.row_count > table_[file.hashes.size()].node_count) {
        throw_error(ErrorCode::kCorruption, "{}/{} has more rows than shard {} has nodes", location_,
                    blocks_name, file.hashes.size());
      }
      file.add_block(block.row_count * feature_count, block.hash);
    }
    return file;
  }

  // Follows read_targets.
  void read_type_features(ThreadPool& pool, ShardData& data) const {
    const GraphSchema& schema = get_info().schema;
    std::vector<uint64_t> node_counts(schema.node_types.size());
    for (size_t node = 0; schema.is_typed() && node < data.input_node_ids.size(); ++node) {
      ++node_counts[schema.get_node_type(data.input_node_ids[node])];
    }
    for (size_t type = 0; type < node_counts.size(); ++type) {
      const BlockFile& file = type_feature_files_[type];
      std::vector<uint64_t> offsets = {0};
      for (const ShardId shard : data.shards) {
        offsets.push_back(offsets.back() + (file.offsets[shard + 1] - file.offsets[shard]) / sizeof(float));
      }
      if (offsets.back() != node_counts[type] * schema.node_types[type].feature_count) {
        throw_error(ErrorCode::kCorruption, "{}/{} does not have one row for each node of its type",
                    location_, file.name);
      }
      LargeVector<float>& features = data.type_features.emplace_back(offsets.back());
      read_blocks(file, data.shards, pool, [&](size_t index, ByteReader& block) {
        read_array(block, features.data() + offsets[index], offsets[index + 1] - offsets[index]);
        return true;
      });
    }
  }

  std::array<std::vector<GlobalNodeId>, 2> read_typed_candidates() const {
    const Bytes bytes = read_auxiliary_file(kTypedCandidatesFileName);
    ByteReader reader(bytes, kTypedCandidatesFileName);
    std::array<std::vector<GlobalNodeId>, 2> candidates;
    for (std::vector<GlobalNodeId>& nodes : candidates) {
      nodes = reader.read_sized_vector<GlobalNodeId>();
      if (candidates[0].empty() || !are_all_below(nodes, get_info().node_count)) {
        throw_error(ErrorCode::kCorruption, "{}/{} is empty, or has a node out of range", location_,
                    kTypedCandidatesFileName);
      }
    }
    return candidates;
  }

  void open_row_files() {
    const DatasetInfo& info = get_info();
    for (size_t type = 0; type < info.schema.node_types.size(); ++type) {
      type_feature_files_.push_back(open_type_features(type));
    }
    pair_counts_.resize(table_.size());
    if (info.pair_count > 0) {
      std::ranges::transform(read_row_blocks(kPairFile), pair_counts_.begin(), &RowBlock::row_count);
      pair_file_ = open_row_file(kPairFile, kPairHeaderWordCount + get_target_word_count(info));
    }
    if (info.pair_feature_count > 0) {
      pair_feature_file_ = open_row_file(kPairFeatureFile, info.pair_feature_count);
    }
    if (info.has_sample_weights) {
      sample_weight_file_ = open_row_file(kSampleWeightFile, 1);
    }
    if (info.series) {
      std::ranges::transform(read_row_blocks(kSensorFile), std::back_inserter(sensor_counts_),
                             &RowBlock::row_count);
      sensor_file_ = open_row_file(kSensorFile, sizeof(Sensor) / sizeof(uint32_t));
    }
  }

  std::vector<Sensor> read_sensors(std::span<const ShardId> shards, ThreadPool& pool) const {
    std::vector<uint64_t> offsets = {0};
    for (const ShardId shard : shards) {
      offsets.push_back(offsets.back() + sensor_counts_[shard]);
    }
    std::vector<Sensor> sensors(offsets.back());
    read_blocks(sensor_file_, shards, pool, [&](size_t index, ByteReader& block) {
      return std::ranges::all_of(
          read_array(block, sensors.data() + offsets[index], sensor_counts_[shards[index]]),
          [&](const Sensor& sensor) { return sensor.input_column < get_info().series->sensor_count; });
    });
    return sensors;
  }

  // Sensors have the order of their nodes.
  void mark_sensor_nodes(ThreadPool& pool, ShardData& data) const {
    auto node = data.input_node_ids.begin();
    for (const Sensor& sensor : read_sensors(data.shards, pool)) {
      node = std::find(node, data.input_node_ids.end(), sensor.node);
      if (node == data.input_node_ids.end()) {
        throw_error(ErrorCode::kCorruption, "{}/{} has node {} out of order", location_, sensor_file_.name,
                    sensor.node);
      }
      data.targets.splits[node++ - data.input_node_ids.begin()] = Split::kTrain;
    }
  }

  // Reads the nodes and pairs of data.shards, with the features of nodes.bin unless data.features is empty.
  void read_targets(std::span<const ShardPosition> positions, ThreadPool& pool, ShardData& data) const {
    const DatasetInfo& info = get_info();
    const uint64_t node_count = positions.back().first_node;
    data.input_node_ids.resize(node_count);
    data.targets.splits.resize(node_count);
    const bool has_pairs = info.pair_count > 0;
    const auto first_row = has_pairs ? &ShardPosition::first_pair : &ShardPosition::first_node;
    const uint64_t row_count = positions.back().*first_row;
    NodeTargets& targets = has_pairs ? data.pairs.targets : data.targets;
    targets.splits.resize(row_count);
    targets.classes.resize(info.task == Task::kMulticlass ? row_count : 0);
    targets.values.resize(info.task == Task::kMulticlass || info.series ? 0 : row_count * info.output_count);
    read_blocks(node_file_, data.shards, pool, [&](size_t index, ByteReader& block) {
      return decode_nodes(block, table_[data.shards[index]].node_count, positions[index].first_node, data);
    });
    if (info.series) {
      mark_sensor_nodes(pool, data);
    }
    if (has_pairs) {
      if (has_auxiliary_file(kNodeSidesFileName)) {
        data.pairs.node_sides = parse_node_sides(read_auxiliary_file(kNodeSidesFileName), info.node_count);
      }
      if (info.schema.is_typed()) {
        data.pairs.typed_candidates = read_typed_candidates();
      }
      data.pairs.input_pair_ids.resize(row_count);
      data.pairs.sources.resize(row_count);
      data.pairs.destinations.resize(row_count);
      read_blocks(pair_file_, data.shards, pool, [&](size_t index, ByteReader& block) {
        return decode_pairs(block, data.shards[index], positions[index].first_pair, data.pairs);
      });
    }
    if (info.has_sample_weights) {
      targets.sample_weights.resize(row_count);
      read_blocks(sample_weight_file_, data.shards, pool, [&](size_t index, ByteReader& block) {
        return std::ranges::all_of(
            read_array(block, targets.sample_weights.data() + positions[index].*first_row,
                       count_target_rows(data.shards[index])),
            [](float weight) { return std::isfinite(weight) && weight >= 0; });
      });
    }
  }

  void read_range(const RangeRequest& request) const {
    if (is_cancelled_ != nullptr && *is_cancelled_) {
      throw_error(ErrorCode::kAborted, "the read of dataset {} was cancelled", location_);
    }
    try {
      source_->read_range(request);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kCorruption || !is_http_url(location_)) {
        throw;
      }
      // The reply may have been a maintenance page. It is damage only if the server still has the manifest.
      read_manifest_text(*source_, location_);
      source_->read_range(request);
    }
  }

  void count_read_block() const {
    if (read_block_count_ != nullptr) {
      ++*read_block_count_;
    }
  }

  void verify_block(const std::string& file_name, uint64_t offset, ByteView bytes, uint64_t hash) const {
    count_read_block();
    if (compute_hash(bytes) != hash) {
      throw_error(
          ErrorCode::kCorruption,
          "{}/{} fails its checksum in the {} bytes at offset {}: the dataset is damaged or has changed "
          "since it was opened",
          location_, file_name, bytes.size(), offset);
    }
  }

  // One entry per shard, then the totals.
  std::vector<ShardPosition> compute_positions(std::span<const ShardId> shards) const {
    std::vector<ShardPosition> positions(1);
    for (size_t index = 0; index < shards.size(); ++index) {
      check_invariant(shards[index] < table_.size() && (index == 0 || shards[index - 1] < shards[index]),
                      "shards exist and are in ascending order");
      const ShardEntry& entry = table_[shards[index]];
      positions.push_back({positions.back().first_node + entry.node_count,
                           positions.back().first_edge + entry.edge_count,
                           positions.back().first_pair + pair_counts_[shards[index]]});
    }
    return positions;
  }

  // Splits `shards` into runs of adjacent shards that are read together. Returns the runs' bounds.
  std::vector<size_t> find_runs(const BlockFile& file, std::span<const ShardId> shards) const {
    std::vector<size_t> bounds;
    for (size_t index = 0; index < shards.size(); ++index) {
      if (index == 0 || shards[index] != shards[index - 1] + 1 ||
          file.offsets[shards[index] + 1] - file.offsets[shards[bounds.back()]] >
              source_->get_preferred_range_bytes()) {
        bounds.push_back(index);
      }
    }
    bounds.push_back(shards.size());
    return bounds;
  }

  // Calls decode_block(index in shards, reader), which returns whether the block's values are valid.
  template <typename DecodeBlock>
  void read_blocks(const BlockFile& file, std::span<const ShardId> shards, ThreadPool& pool,
                   const DecodeBlock& decode_block) const {
    const std::vector<size_t> bounds = find_runs(file, shards);
    std::vector<LargeVector<char>> buffers(std::max(pool.get_thread_count(), source_->get_min_concurrency()));
    const auto read_run = [&](size_t run, int thread_index) {
      const ShardId first_shard = shards[bounds[run]];
      const ShardId end_shard = shards[bounds[run + 1] - 1] + 1;
      const uint64_t offset = file.offsets[first_shard];
      if (file.offsets[end_shard] == offset) {
        return;
      }
      LargeVector<char>& buffer = buffers[thread_index];
      buffer.resize(file.offsets[end_shard] - offset);
      const auto get_block = [&](ShardId shard) {
        return ByteView(buffer.data() + (file.offsets[shard] - offset),
                        file.offsets[shard + 1] - file.offsets[shard]);
      };
      const auto hashes = std::span(file.hashes).subspan(first_shard, end_shard - first_shard);
      read_range({file.name, offset, buffer, compute_checksum(view_bytes(hashes)), [&] {
                    for (ShardId shard = first_shard; shard < end_shard; ++shard) {
                      verify_block(file.name, file.offsets[shard], get_block(shard), file.hashes[shard]);
                    }
                  }});
      for (size_t index = bounds[run]; index < bounds[run + 1]; ++index) {
        ByteReader block(get_block(shards[index]), file.name);
        if (!decode_block(index, block)) {
          throw_error(ErrorCode::kCorruption, "{}/{}: shard {} has a value out of range", location_,
                      file.name, shards[index]);
        }
      }
    };
    if (std::ssize(buffers) > pool.get_thread_count()) {
      run_blocking_tasks(bounds.size() - 1, source_->get_min_concurrency(), read_run);
    } else {
      pool.run_tasks(bounds.size() - 1, read_run);
    }
  }

  bool decode_edges(ByteReader& block, const ShardEntry& entry, ShardPosition position,
                    ShardData& data) const {
    EdgeIndex edge_offset = position.first_edge;
    for (uint64_t node = 0; node < entry.node_count; ++node) {
      edge_offset += block.read_value<uint32_t>();
      data.edge_offsets[position.first_node + node + 1] = edge_offset;
    }
    const auto sources = read_array(block, data.edge_sources.data() + position.first_edge, entry.edge_count);
    if (get_info().has_edge_weights) {
      read_array(block, data.edge_weights.data() + position.first_edge, entry.edge_count);
    }
    const uint64_t feature_count = get_info().edge_feature_count;
    read_array(block, data.edge_features.data() + position.first_edge * feature_count,
               entry.edge_count * feature_count);
    for (uint64_t edge = 0; !data.edge_relations.empty() && edge < entry.edge_count; ++edge) {
      const auto relation = block.read_value<uint32_t>();
      if (relation >= get_info().schema.relations.size()) {
        return false;
      }
      data.edge_relations[position.first_edge + edge] = relation;
    }
    return edge_offset == position.first_edge + entry.edge_count &&
           are_all_below(sources, get_info().node_count);
  }

  bool decode_target(ByteReader& block, uint64_t row, uint32_t split, NodeTargets& targets) const {
    const DatasetInfo& info = get_info();
    targets.splits[row] = static_cast<Split>(split);
    bool is_valid = split <= static_cast<uint32_t>(Split::kTest);
    if (info.task == Task::kMulticlass) {
      const int32_t row_class = targets.classes[row] = block.read_value<int32_t>();
      is_valid &= row_class < static_cast<int32_t>(info.output_count) && (row_class >= 0 || split == 0);
    } else {
      read_array(block, &targets.values[row * info.output_count], info.output_count);
    }
    return is_valid;
  }

  bool decode_pairs(ByteReader& block, ShardId shard, uint64_t first_pair, PairData& pairs) const {
    const DatasetInfo& info = get_info();
    bool is_valid = true;
    for (uint64_t pair = first_pair; pair < first_pair + pair_counts_[shard]; ++pair) {
      const auto header = block.read_value<PairHeader>();
      pairs.input_pair_ids[pair] = header.input_pair_id;
      pairs.sources[pair] = header.source;
      pairs.destinations[pair] = header.destination;
      is_valid &= header.input_pair_id < info.pair_count && header.source < info.node_count &&
                  header.destination >= info.shard_offsets[shard] &&
                  header.destination < info.shard_offsets[shard + 1];
      is_valid &= decode_target(block, pair, header.split, pairs.targets);
    }
    return is_valid;
  }

  bool decode_nodes(ByteReader& block, uint64_t node_count, uint64_t first_node, ShardData& data) const {
    const DatasetInfo& info = get_info();
    bool is_valid = true;
    for (uint64_t node = first_node; node < first_node + node_count; ++node) {
      data.input_node_ids[node] = block.read_value<InputNodeId>();
      is_valid &= data.input_node_ids[node] < info.node_count;
      if (info.series) {
        block.read_bytes(manifest_.series_storage.unused_node_word_count * sizeof(uint32_t));
      } else {
        const auto split = block.read_value<uint32_t>();
        is_valid &= info.pair_count > 0 ? block.read_value<int32_t>() < 0
                                        : decode_target(block, node, split, data.targets);
      }
      if (data.features.empty()) {
        block.read_bytes(node_layout_.feature_count * sizeof(float));
      } else {
        read_array(block, &data.features[node * info.feature_count], node_layout_.feature_count);
      }
    }
    return is_valid;
  }

  std::string location_;
  std::unique_ptr<ByteSource> source_;
  std::atomic<uint64_t>* read_block_count_;
  const std::atomic<bool>* is_cancelled_;
  DatasetManifest manifest_;
  std::vector<ShardEntry> table_;
  BlockFile edge_file_{kEdgesFileName};
  BlockFile node_file_{kNodesFileName};
  FeatureFile node_layout_;
  std::vector<BlockFile> feature_files_;
  std::vector<BlockFile> type_feature_files_;  // by node type
  std::vector<uint64_t> pair_counts_;          // by shard
  std::vector<uint64_t> sensor_counts_;        // by shard; empty without a series
  // These have no blocks if the dataset lacks the file.
  BlockFile pair_file_;
  BlockFile pair_feature_file_;
  BlockFile sample_weight_file_;
  BlockFile sensor_file_;
};

}  // namespace

std::unique_ptr<Dataset> open_dataset(const std::string& location, const DatasetOptions& options) {
  return std::make_unique<ShardedDataset>(location, options);
}

ShardId find_shard(const DatasetInfo& dataset, GlobalNodeId node) {
  return std::ranges::upper_bound(dataset.shard_offsets, node) - dataset.shard_offsets.begin() - 1;
}

std::vector<ShardId> get_partition_shards(const PartitionMap& map, PartitionId partition) {
  std::vector<ShardId> shards;
  for (ShardId shard = 0; shard < map.shard_partitions.size(); ++shard) {
    if (map.shard_partitions[shard] == partition) {
      shards.push_back(shard);
    }
  }
  return shards;
}

}  // namespace halograph
