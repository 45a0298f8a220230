#include "exchange/corrected_coding.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "collective/payload_reuse.h"
#include "common/exchange_scheme.h"
#include "common/random.h"
#include "exchange/correction_symbols.h"
#include "exchange/row_statistics.h"

namespace halograph {
namespace {

// Separates the codec's hashes from the other random numbers of a seed.
constexpr uint64_t kHashStream = 0xc0dec;
// A task codes about this many values.
constexpr uint32_t kSegmentValueCount = 1 << 15;

// What the caches start from.
enum class CacheOrigin : uint8_t { kPreviousStep, kZeros, kColumnMeans };

uint16_t truncate_to_bf16(float value) { return std::bit_cast<uint32_t>(value) >> 16; }
float convert_from_bf16(uint16_t value) { return std::bit_cast<float>(uint32_t{value} << 16); }

// It is a bf16 value.
float choose_error_bound(double tolerance, float scale) {
  const auto bound = static_cast<float>(std::min<double>(tolerance * scale, kMaxErrorBound));
  return bound < kMinErrorBound ? 0 : convert_from_bf16(truncate_to_bf16(bound));
}

// The column means cost 16 bits each, and shorten each row's codes by about log2(1 + offset / peak) bits.
double count_rows_that_repay_means(const RowStatistics& statistics) {
  constexpr double kPeakPerScale = 3;
  constexpr double kMaxSavedBits = 8;
  const auto [min_mean, max_mean] = std::ranges::minmax(statistics.column_means);
  const double offset = std::max(-min_mean, max_mean);
  return offset == 0 ? INFINITY : 16 / std::min(offset / (kPeakPerScale * statistics.scale), kMaxSavedBits);
}

uint8_t update_ages(std::span<const uint8_t> symbols, bool is_keyframe, uint8_t* ages) {
  uint8_t max_age = 0;
  const uint8_t aging_mask = is_keyframe ? 0 : UINT8_MAX;
#pragma omp simd reduction(max : max_age)
  for (size_t row = 0; row < symbols.size(); ++row) {
    ages[row] = (ages[row] + 1) & (symbols[row] == kCachedSymbol ? aging_mask : 0);
    max_age = std::max(max_age, ages[row]);
  }
  return max_age;
}

// The start of a frame. `column_means` is empty unless they are the origin.
Bytes make_frame_header(Step step, CacheOrigin origin, float error_bound, ByteView column_means) {
  Bytes header;
  ByteWriter writer(header);
  writer.write_varint(step);
  writer.write_value(origin);
  writer.write_value(truncate_to_bf16(error_bound));
  writer.write_bytes(column_means);
  return header;
}

// Sets each of the `row_count` rows of `cache` to `column_means`, or to zeros if that is empty.
void reset_cache(ByteView column_means, size_t row_count, size_t stride, uint16_t* cache) {
  const size_t value_count = row_count * stride;
  std::fill_n(cache, column_means.empty() ? value_count : stride, 0);
  column_means.copy(reinterpret_cast<char*>(cache), column_means.size());
  for (size_t count = stride; count < value_count && !column_means.empty(); count *= 2) {
    std::copy_n(cache, std::min(count, value_count - count), cache + count);
  }
}

}  // namespace

std::optional<CorrectionSettings> select_correction_settings(const JobConfig& config, Step step) {
  if (select_exchange_scheme(config) != ExchangeScheme::kCorrected || step < config.synchronous_steps) {
    return std::nullopt;
  }
  // The rows of one window or batch predict nothing of the next one's.
  const bool has_new_inputs = config.window > 0 || config.batch_size > 0;
  return CorrectionSettings{static_cast<uint64_t>(config.seed), config.row_tolerance,
                            has_new_inputs ? 1 : config.staleness};
}

bool reads_corrected_caches(const JobConfig& config, Step step) {
  const std::optional<CorrectionSettings> settings = select_correction_settings(config, step);
  return settings && step % settings->keyframe_interval != 0;
}

// On the wire: the step as a varint, the origin, the error bound in bf16, any column means in bf16, one
// symbol per row, and the rows' payloads.
struct CorrectedCoding::Frame {
  uint32_t neighbor = 0;
  uint32_t first_slot = 0;
  RowRange segment_indices;
  float error_bound = 0;
  uint64_t key = 0;
  ByteView column_means;  // empty unless they are the origin
  std::span<uint8_t> symbols;
};

// A part of a frame that one thread codes.
struct CorrectedCoding::Segment {
  uint32_t frame_index = 0;
  RowRange rows;  // within the frame
  uint8_t max_age = 0;
  const std::byte* payload = nullptr;
  EncodedRows encoded;
};

// One direction of a round.
struct CorrectedCoding::FrameList {
  std::span<const Segment> get_segments(const Frame& frame) const {
    return std::span(segments).subspan(frame.segment_indices.begin, frame.segment_indices.get_row_count());
  }

  RowCache& cache;
  MatrixView values;
  bool is_keyframe = false;
  std::vector<Frame> frames;  // of the neighbors that have rows
  std::vector<Segment> segments;
  std::vector<uint32_t> task_offsets = {0};  // into segments
};

void CorrectedCoding::start_pass(Step step, const CorrectionSettings& settings, const RowTrace* trace) {
  step_ = step;
  settings_ = settings;
  trace_ = trace;
  max_age_ = 0;
  embedding_sums_ = gradient_sums_ = {};
  channel_ = 0;
}

MatrixView CorrectedCoding::get_round_rows(std::span<const uint32_t> offsets) const {
  return view_matrix(round_rows_.data(), offsets.back(), pad_column_count(round_.width));
}

MatrixView CorrectedCoding::start_round(const FreshRound& round) {
  round_ = round;
  const size_t value_count = size_t{std::max(round.sent_offsets.back(), round.received_offsets.back())} *
                             pad_column_count(round.width);
  if (round_rows_.size() < value_count) {
    release_round_rows();
    round_rows_.resize(value_count);
  }
  return get_round_rows(round.sent_offsets);
}

uint64_t CorrectedCoding::get_frame_key(uint32_t sender, uint32_t reader) const {
  return hash_keys(settings_.seed, kHashStream, step_, channel_, sender, reader);
}

CorrectedCoding::FrameList CorrectedCoding::list_frames(std::span<const uint32_t> offsets,
                                                        ChannelCaches& caches) const {
  // Channels that keep nothing for the next pass share their memory.
  const size_t cache_index = settings_.keyframe_interval == 1 ? 0 : channel_;
  caches.resize(std::max(caches.size(), cache_index + 1));
  RowCache& cache = caches[cache_index];
  FrameList list = {cache, get_round_rows(offsets),
                    step_ % settings_.keyframe_interval == 0 || cache.step != step_ - 1 ||
                        cache.width != round_.width || !std::ranges::equal(cache.offsets, offsets)};
  cache.step = step_;
  if (list.is_keyframe) {
    cache.width = round_.width;
    cache.offsets.assign(offsets.begin(), offsets.end());
    cache.rows.clear();
    cache.rows.resize(size_t{offsets.back()} * list.values.stride);
    cache.ages.resize(offsets.back());
  }
  const uint32_t segment_row_count = divide_rounding_up(kSegmentValueCount, list.values.stride);
  list.frames.reserve(neighbors_.size());
  list.segments.reserve(neighbors_.size() + offsets.back() / segment_row_count);
  uint32_t task_row_count = 0;
  for (uint32_t neighbor = 0; neighbor < neighbors_.size(); ++neighbor) {
    const uint32_t row_count = offsets[neighbor + 1] - offsets[neighbor];
    const auto first_segment = static_cast<uint32_t>(list.segments.size());
    for (uint32_t row = 0; row < row_count; row += segment_row_count) {
      if (task_row_count >= segment_row_count) {
        list.task_offsets.push_back(list.segments.size());
        task_row_count = 0;
      }
      const RowRange rows = {row, std::min(row + segment_row_count, row_count)};
      list.segments.push_back({static_cast<uint32_t>(list.frames.size()), rows});
      task_row_count += rows.get_row_count();
    }
    if (row_count > 0) {
      list.frames.push_back(
          {neighbor, offsets[neighbor], {first_segment, static_cast<uint32_t>(list.segments.size())}});
    }
  }
  list.task_offsets.push_back(list.segments.size());
  return list;
}

// Calls body(frame) in the task of the frame's first segment.
template <typename Body>
void CorrectedCoding::run_frames(FrameList& list, const Body& body) {
  pool_.run_tasks(list.task_offsets.size() - 1, [&](size_t task_index, int /*thread_index*/) {
    for (uint32_t index = list.task_offsets[task_index]; index < list.task_offsets[task_index + 1]; ++index) {
      if (list.segments[index].rows.begin == 0) {
        body(list.frames[list.segments[index].frame_index]);
      }
    }
  });
}

// Calls body(segment, rows, first_slot) after it has reset the caches of a keyframe.
template <typename Body>
void CorrectedCoding::run_segments(FrameList& list, const Body& body) {
  const size_t stride = list.values.stride;
  pool_.run_tasks(list.task_offsets.size() - 1, [&](size_t task_index, int /*thread_index*/) {
    for (uint32_t index = list.task_offsets[task_index]; index < list.task_offsets[task_index + 1]; ++index) {
      Segment& segment = list.segments[index];
      const Frame& frame = list.frames[segment.frame_index];
      const uint32_t first_slot = frame.first_slot + segment.rows.begin;
      const CorrectedRows rows = {
          .width = round_.width,
          .error_bound = frame.error_bound,
          .key = frame.key,
          .first_row = segment.rows.begin,
          .symbols = frame.symbols.subspan(segment.rows.begin, segment.rows.get_row_count()),
          .values = list.values.get_row(first_slot),
          .cache = &list.cache.rows[first_slot * stride]};
      if (list.is_keyframe) {
        reset_cache(frame.column_means, rows.symbols.size(), stride, rows.cache);
      }
      body(segment, rows, first_slot);
    }
  });
}

std::vector<Bytes> CorrectedCoding::encode_frames() {
  const bool has_gradients = round_.content == RowContent::kGradients;
  const double tolerance = settings_.tolerance * (has_gradients ? kGradientToleranceFactor : 1);
  const std::span<const uint32_t> offsets = round_.sent_offsets;
  const RowStatistics statistics =
      measure_rows(get_round_rows(offsets), round_.width, get_frame_key(own_index_, own_index_));
  const float error_bound = choose_error_bound(tolerance, statistics.scale);
  const double min_row_count = count_rows_that_repay_means(statistics);
  std::vector<uint16_t> column_means(round_.width);
  std::ranges::transform(statistics.column_means, column_means.begin(), truncate_to_bf16);

  FrameList list = list_frames(offsets, sent_caches_);
  std::vector<uint8_t> symbols(offsets.back());
  for (Frame& frame : list.frames) {
    frame.error_bound = error_bound;
    frame.key = get_frame_key(own_index_, neighbors_[frame.neighbor]);
    frame.symbols =
        std::span(symbols).subspan(frame.first_slot, offsets[frame.neighbor + 1] - frame.first_slot);
    if (list.is_keyframe && static_cast<double>(frame.symbols.size()) > min_row_count) {
      frame.column_means = view_bytes(column_means);
    }
  }
  run_segments(list, [](Segment& segment, const CorrectedRows& rows, uint32_t /*first_slot*/) {
    auto* payload = reinterpret_cast<std::byte*>(rows.values);
    segment.payload = payload;
    segment.encoded = encode_corrections(rows, payload);
  });

  const Bytes header = make_frame_header(
      step_, list.is_keyframe ? CacheOrigin::kZeros : CacheOrigin::kPreviousStep, error_bound, {});
  const Bytes means_header =
      make_frame_header(step_, CacheOrigin::kColumnMeans, error_bound, view_bytes(column_means));
  std::vector<Bytes> outputs = std::exchange(spare_frames_, {});
  outputs.resize(neighbors_.size());
  run_frames(list, [&](const Frame& frame) {
    write_frame(list, frame, frame.column_means.empty() ? header : means_header, outputs[frame.neighbor]);
  });

  CorrectionSums& sums = has_gradients ? gradient_sums_ : embedding_sums_;
  const double relative_bound = error_bound > 0 ? error_bound / statistics.scale : 0;
  sums.value_count += static_cast<double>(symbols.size() * round_.width);
  for (const Segment& segment : list.segments) {
    sums.squared_errors += segment.encoded.squared_errors * relative_bound * relative_bound;
  }
  for (const Frame& frame : list.frames) {
    sums.bit_count += static_cast<double>(8 * outputs[frame.neighbor].size());
    trace_frame("send_corrections", list, frame, outputs[frame.neighbor]);
  }
  return outputs;
}

void CorrectedCoding::write_frame(const FrameList& list, const Frame& frame, ByteView header, Bytes& output) {
  size_t size = header.size() + frame.symbols.size();
  for (const Segment& segment : list.get_segments(frame)) {
    size += segment.encoded.payload_size;
  }
  if (output.capacity() < size + kPayloadSlackBytes) {
    output.reserve(size + kPayloadSlackBytes);
  }
  output.append(header).append(view_bytes(frame.symbols));
  for (const Segment& segment : list.get_segments(frame)) {
    output.append(view_bytes(std::span(segment.payload, segment.encoded.payload_size)));
  }
}

// Appends kPayloadSlackBytes to `bytes`, into which the frame and its segments then point.
void CorrectedCoding::parse_frame(Bytes& bytes, FrameList& list, Frame& frame) const {
  const size_t size = bytes.size();
  bytes.append(kPayloadSlackBytes, 0);
  ByteReader reader(ByteView(bytes.data(), size), "frame of corrected rows");
  const auto version = static_cast<Step>(reader.read_varint());
  const auto origin = reader.read_value<CacheOrigin>();
  const float bound = convert_from_bf16(reader.read_value<uint16_t>());
  if (version != step_ || origin > CacheOrigin::kColumnMeans ||
      (origin != CacheOrigin::kPreviousStep) != list.is_keyframe ||
      !(bound == 0 || (bound >= kMinErrorBound && bound <= kMaxErrorBound))) {
    throw_error(ErrorCode::kCorruption,
                "sender {} sent corrected rows with version={}, origin={} and error_bound={}, expected "
                "version={}, is_keyframe={} and a bound that is 0 or from {} to {}",
                neighbors_[frame.neighbor], version, static_cast<int>(origin), bound, step_, list.is_keyframe,
                kMinErrorBound, kMaxErrorBound);
  }
  frame.error_bound = bound;
  if (origin == CacheOrigin::kColumnMeans) {
    frame.column_means = reader.read_bytes(round_.width * sizeof(uint16_t));
  }
  const ByteView symbols = reader.read_bytes(round_.received_offsets[frame.neighbor + 1] - frame.first_slot);
  frame.symbols = {reinterpret_cast<uint8_t*>(&bytes[symbols.data() - bytes.data()]), symbols.size()};
  for (uint32_t index = frame.segment_indices.begin; index < frame.segment_indices.end; ++index) {
    Segment& segment = list.segments[index];
    const size_t payload_size = validate_symbols(
        frame.symbols.subspan(segment.rows.begin, segment.rows.get_row_count()), round_.width);
    segment.payload = reinterpret_cast<const std::byte*>(reader.read_bytes(payload_size).data());
  }
  reader.expect_end();
}

MatrixView CorrectedCoding::decode_frames(std::vector<Bytes> inputs) {
  FrameList list = list_frames(round_.received_offsets, received_caches_);
  run_frames(list, [&](Frame& frame) {
    frame.key = get_frame_key(neighbors_[frame.neighbor], own_index_);
    parse_frame(inputs[frame.neighbor], list, frame);
  });
  run_segments(list, [&](Segment& segment, const CorrectedRows& rows, uint32_t first_slot) {
    decode_corrections(rows, segment.payload);
    segment.max_age = update_ages(rows.symbols, list.is_keyframe, &list.cache.ages[first_slot]);
  });
  std::vector<std::optional<Step>> oldest_versions(trace_ != nullptr ? neighbors_.size() : 0);
  for (const Frame& frame : list.frames) {
    const Step age = std::ranges::max_element(list.get_segments(frame), {}, &Segment::max_age)->max_age;
    max_age_ = std::max(max_age_, age);
    if (trace_ != nullptr) {
      oldest_versions[frame.neighbor] = step_ - age;
      const ByteView input = inputs[frame.neighbor];
      trace_frame("receive_corrections", list, frame, input.substr(0, input.size() - kPayloadSlackBytes));
    }
  }
  if (trace_ != nullptr) {
    trace_->trace_corrected_use(step_, format_channel_name(round_.point, round_.has_gradients),
                                oldest_versions);
  }
  std::ranges::for_each(inputs, recycle_payload);
  spare_frames_ = std::move(inputs);
  ++channel_;
  return list.values;
}

void CorrectedCoding::trace_frame(std::string_view event, const FrameList& list, const Frame& frame,
                                  ByteView bytes) const {
  if (trace_ != nullptr) {
    trace_->trace_corrections(event, format_channel_name(round_.point, round_.has_gradients), frame.neighbor,
                              list.is_keyframe, frame.symbols, bytes);
  }
}

void CorrectedCoding::release_caches() {
  sent_caches_.clear();
  received_caches_.clear();
  spare_frames_.clear();
  release_round_rows();
}

void CorrectedCoding::save_received_caches(size_t neighbor, Bytes& output) const {
  ByteWriter writer(output);
  for (const RowCache& cache : received_caches_) {
    const size_t first_slot = cache.offsets[neighbor];
    const size_t row_count = cache.offsets[neighbor + 1] - first_slot;
    const size_t stride = pad_column_count(cache.width);
    writer.write_value(cache.step);
    writer.write_value(cache.width);
    writer.write_sized(std::span(cache.ages).subspan(first_slot, row_count));
    writer.write_bytes(view_bytes(std::span(cache.rows).subspan(first_slot * stride, row_count * stride)));
  }
}

void CorrectedCoding::append_caches(size_t neighbor, ByteView state, ChannelCaches& caches) {
  if (neighbor == 0) {
    caches.clear();
  }
  size_t channel = 0;
  for (ByteReader reader(state, "cache of corrected rows"); reader.get_remaining_size() > 0; ++channel) {
    const auto step = reader.read_value<Step>();
    const auto width = reader.read_value<uint32_t>();
    if (neighbor == 0) {
      caches.push_back({step, width});
    }
    if (channel >= caches.size() || caches[channel].step != step || caches[channel].width != width) {
      throw_error(
          ErrorCode::kCorruption,
          "a cache of corrected rows has channel={}, step={} and width={}, unlike the first neighbor's",
          channel, step, width);
    }
    RowCache& cache = caches[channel];
    const ByteView ages = reader.read_sized();
    const ByteView rows = reader.read_bytes(ages.size() * pad_column_count(width) * sizeof(uint16_t));
    cache.ages.insert(cache.ages.end(), ages.begin(), ages.end());
    cache.offsets.push_back(cache.ages.size());
    const size_t value_count = cache.rows.size();
    cache.rows.resize(value_count + rows.size() / sizeof(uint16_t));
    rows.copy(reinterpret_cast<char*>(cache.rows.data() + value_count), rows.size());
  }
  if (channel != caches.size()) {
    throw_error(ErrorCode::kCorruption, "a cache of corrected rows has {} channels, expected {}", channel,
                caches.size());
  }
}

void CorrectedCoding::restore_received_caches(size_t neighbor, ByteView state) {
  append_caches(neighbor, state, received_caches_);
}

void CorrectedCoding::restore_sent_caches(size_t neighbor, ByteView neighbor_state) {
  append_caches(neighbor, neighbor_state, sent_caches_);
}

}  // namespace halograph
