#include "exchange/corrected_coding.h"

#include <algorithm>
#include <cmath>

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
  // What the caches start from.
  enum class Origin : uint8_t { kPreviousStep, kZeros, kColumnMeans };

  // The rows of one task.
  struct Segment {
    RowRange rows;
    const std::byte* payload = nullptr;
    EncodedRows encoded;
    uint8_t max_age = 0;
  };

  bool is_keyframe() const { return origin != Origin::kPreviousStep; }

  uint32_t neighbor = 0;
  RowCache* cache = nullptr;
  Origin origin = Origin::kPreviousStep;
  std::vector<uint16_t> column_means;  // empty unless they are the origin
  CorrectedRows rows;                  // all of them
  std::vector<uint8_t> symbols;
  std::vector<Segment> segments;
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

std::vector<CorrectedCoding::Frame> CorrectedCoding::list_frames(std::span<const uint32_t> offsets,
                                                                 std::vector<ChannelCaches>& caches) {
  const MatrixView values = get_round_rows(offsets);
  const uint32_t segment_row_count = divide_rounding_up(kSegmentValueCount, values.stride);
  // Channels that keep nothing for the next pass share their memory.
  const size_t cache_index = settings_.keyframe_interval == 1 ? 0 : channel_;
  std::vector<Frame> frames;
  frames.reserve(neighbors_.size());
  for (uint32_t neighbor = 0; neighbor < neighbors_.size(); ++neighbor) {
    const uint32_t row_count = offsets[neighbor + 1] - offsets[neighbor];
    if (row_count == 0) {
      continue;
    }
    caches[neighbor].resize(std::max(caches[neighbor].size(), cache_index + 1));
    RowCache& cache = caches[neighbor][cache_index];
    const bool is_keyframe = step_ % settings_.keyframe_interval == 0 || cache.step != step_ - 1 ||
                             cache.width != round_.width || cache.ages.size() != row_count;
    cache.step = step_;
    cache.width = round_.width;
    cache.rows.resize(size_t{row_count} * values.stride);
    cache.ages.resize(row_count);
    Frame& frame = frames.emplace_back(neighbor, &cache,
                                       is_keyframe ? Frame::Origin::kZeros : Frame::Origin::kPreviousStep);
    frame.symbols.resize(row_count);
    frame.rows = {.width = round_.width,
                  .symbols = frame.symbols,
                  .values = values.get_row(offsets[neighbor]),
                  .cache = cache.rows.data()};
    for (size_t index = 0; index < divide_rounding_up(row_count, segment_row_count); ++index) {
      frame.segments.push_back({get_tile_rows({0, row_count}, segment_row_count, index)});
    }
  }
  return frames;
}

// Calls body(frame, segment, rows) after it has reset the caches of a keyframe.
template <typename Body>
void CorrectedCoding::run_segments(std::span<Frame> frames, const Body& body) {
  std::vector<std::pair<const Frame*, Frame::Segment*>> tasks;
  for (Frame& frame : frames) {
    for (Frame::Segment& segment : frame.segments) {
      tasks.emplace_back(&frame, &segment);
    }
  }
  const size_t stride = pad_column_count(round_.width);
  pool_.run_tasks(tasks.size(), [&](size_t task_index, int /*thread_index*/) {
    const auto [frame, segment] = tasks[task_index];
    CorrectedRows rows = frame->rows;
    rows.first_row = segment->rows.begin;
    rows.symbols = rows.symbols.subspan(rows.first_row, segment->rows.get_row_count());
    rows.values += rows.first_row * stride;
    rows.cache += rows.first_row * stride;
    if (frame->is_keyframe()) {
      const size_t value_count = rows.symbols.size() * stride;
      std::fill(std::ranges::copy(frame->column_means, rows.cache).out, rows.cache + stride, 0);
      for (size_t count = stride; count < value_count; count *= 2) {
        std::copy_n(rows.cache, std::min(count, value_count - count), rows.cache + count);
      }
    }
    body(*frame, *segment, rows);
  });
}

std::vector<Bytes> CorrectedCoding::encode_frames() {
  const bool has_gradients = round_.content == RowContent::kGradients;
  const double tolerance = settings_.tolerance * (has_gradients ? kGradientToleranceFactor : 1);
  const RowStatistics statistics =
      measure_rows(get_round_rows(round_.sent_offsets), round_.width, get_frame_key(own_index_, own_index_));
  const float error_bound = choose_error_bound(tolerance, statistics.scale);
  const double min_row_count = count_rows_that_repay_means(statistics);
  std::vector<Frame> frames = list_frames(round_.sent_offsets, sent_caches_);
  for (Frame& frame : frames) {
    frame.rows.error_bound = error_bound;
    frame.rows.key = get_frame_key(own_index_, neighbors_[frame.neighbor]);
    if (frame.is_keyframe() && static_cast<double>(frame.symbols.size()) > min_row_count) {
      frame.origin = Frame::Origin::kColumnMeans;
      std::ranges::transform(statistics.column_means, std::back_inserter(frame.column_means),
                             truncate_to_bf16);
    }
  }
  run_segments(frames, [](const Frame& /*frame*/, Frame::Segment& segment, const CorrectedRows& rows) {
    auto* payload = reinterpret_cast<std::byte*>(rows.values);
    segment.payload = payload;
    segment.encoded = encode_corrections(rows, payload);
  });
  std::vector<Bytes> outputs(neighbors_.size());
  pool_.run_tasks(frames.size(), [&](size_t index, int /*thread_index*/) {
    outputs[frames[index].neighbor] = write_frame(frames[index]);
  });
  CorrectionSums& sums = has_gradients ? gradient_sums_ : embedding_sums_;
  const double relative_bound = error_bound > 0 ? error_bound / statistics.scale : 0;
  for (const Frame& frame : frames) {
    sums.value_count += static_cast<double>(frame.symbols.size() * round_.width);
    sums.bit_count += static_cast<double>(8 * outputs[frame.neighbor].size());
    for (const Frame::Segment& segment : frame.segments) {
      sums.squared_errors += segment.encoded.squared_errors * relative_bound * relative_bound;
    }
    trace_frame("send_corrections", frame, outputs[frame.neighbor]);
  }
  return outputs;
}

Bytes CorrectedCoding::write_frame(const Frame& frame) const {
  size_t max_size = 2 * sizeof(Step) + view_bytes(frame.column_means).size() + frame.symbols.size();
  for (const Frame::Segment& segment : frame.segments) {
    max_size += segment.encoded.payload_size;
  }
  Bytes bytes;
  bytes.reserve(max_size + kPayloadSlackBytes);
  ByteWriter writer(bytes);
  writer.write_varint(step_);
  writer.write_value(frame.origin);
  writer.write_value(truncate_to_bf16(frame.rows.error_bound));
  writer.write_bytes(view_bytes(frame.column_means));
  writer.write_bytes(view_bytes(frame.symbols));
  for (const Frame::Segment& segment : frame.segments) {
    writer.write_bytes(view_bytes(std::span(segment.payload, segment.encoded.payload_size)));
  }
  return bytes;
}

// Appends kPayloadSlackBytes to `bytes`, into which the segments then point.
void CorrectedCoding::parse_frame(Bytes& bytes, Frame& frame) const {
  bytes.resize(bytes.size() + kPayloadSlackBytes);
  ByteReader reader(ByteView(bytes).substr(0, bytes.size() - kPayloadSlackBytes), "frame of corrected rows");
  const auto version = static_cast<Step>(reader.read_varint());
  const auto origin = reader.read_value<Frame::Origin>();
  const float bound = convert_from_bf16(reader.read_value<uint16_t>());
  if (version != step_ || origin > Frame::Origin::kColumnMeans ||
      (origin != Frame::Origin::kPreviousStep) != frame.is_keyframe() ||
      !(bound == 0 || (bound >= kMinErrorBound && bound <= kMaxErrorBound))) {
    throw_error(ErrorCode::kCorruption,
                "sender {} sent corrected rows with version={}, origin={} and error_bound={}, expected "
                "version={}, is_keyframe={} and a bound that is 0 or from {} to {}",
                neighbors_[frame.neighbor], version, static_cast<int>(origin), bound, step_,
                frame.is_keyframe(), kMinErrorBound, kMaxErrorBound);
  }
  frame.rows.error_bound = bound;
  frame.rows.key = get_frame_key(neighbors_[frame.neighbor], own_index_);
  if (origin == Frame::Origin::kColumnMeans) {
    frame.column_means.resize(round_.width);
    std::ranges::generate(frame.column_means, [&] { return reader.read_value<uint16_t>(); });
  }
  reader.read_bytes(frame.symbols.size())
      .copy(reinterpret_cast<char*>(frame.symbols.data()), frame.symbols.size());
  for (Frame::Segment& segment : frame.segments) {
    const size_t payload_size = validate_symbols(
        frame.rows.symbols.subspan(segment.rows.begin, segment.rows.get_row_count()), round_.width);
    segment.payload = reinterpret_cast<const std::byte*>(reader.read_bytes(payload_size).data());
  }
  reader.expect_end();
}

MatrixView CorrectedCoding::decode_frames(std::vector<Bytes> inputs) {
  std::vector<Frame> frames = list_frames(round_.received_offsets, received_caches_);
  pool_.run_tasks(frames.size(), [&](size_t index, int /*thread_index*/) {
    parse_frame(inputs[frames[index].neighbor], frames[index]);
  });
  run_segments(frames, [](const Frame& frame, Frame::Segment& segment, const CorrectedRows& rows) {
    decode_corrections(rows, segment.payload);
    segment.max_age = update_ages(rows.symbols, frame.is_keyframe(), &frame.cache->ages[rows.first_row]);
  });
  std::vector<std::optional<Step>> oldest_versions(neighbors_.size());
  for (const Frame& frame : frames) {
    const Step age = std::ranges::max(frame.segments, {}, &Frame::Segment::max_age).max_age;
    max_age_ = std::max(max_age_, age);
    oldest_versions[frame.neighbor] = step_ - age;
    const ByteView input = inputs[frame.neighbor];
    trace_frame("receive_corrections", frame, input.substr(0, input.size() - kPayloadSlackBytes));
  }
  if (trace_ != nullptr) {
    trace_->trace_corrected_use(step_, format_channel_name(round_.point, round_.has_gradients),
                                oldest_versions);
  }
  ++channel_;
  return get_round_rows(round_.received_offsets);
}

void CorrectedCoding::trace_frame(std::string_view event, const Frame& frame, ByteView bytes) const {
  if (trace_ != nullptr) {
    trace_->trace_corrections(event, format_channel_name(round_.point, round_.has_gradients), frame.neighbor,
                              frame.is_keyframe(), frame.symbols, bytes);
  }
}

void CorrectedCoding::release_caches() {
  sent_caches_.assign(neighbors_.size(), {});
  received_caches_.assign(neighbors_.size(), {});
  release_round_rows();
}

void CorrectedCoding::save_received_caches(size_t neighbor, Bytes& output) const {
  ByteWriter writer(output);
  for (const RowCache& cache : received_caches_[neighbor]) {
    writer.write_value(cache.step);
    writer.write_value(cache.width);
    writer.write_sized(cache.ages);
    writer.write_bytes(view_bytes(cache.rows));
  }
}

CorrectedCoding::ChannelCaches CorrectedCoding::parse_caches(ByteView state) {
  ChannelCaches caches;
  for (ByteReader reader(state, "cache of corrected rows"); reader.get_remaining_size() > 0;) {
    RowCache& cache = caches.emplace_back();
    cache.step = reader.read_value<Step>();
    cache.width = reader.read_value<uint32_t>();
    cache.ages = reader.read_sized_vector<uint8_t>();
    const ByteView rows =
        reader.read_bytes(cache.ages.size() * pad_column_count(cache.width) * sizeof(uint16_t));
    cache.rows.resize(rows.size() / sizeof(uint16_t));
    rows.copy(reinterpret_cast<char*>(cache.rows.data()), rows.size());
  }
  return caches;
}

void CorrectedCoding::restore_received_caches(size_t neighbor, ByteView state) {
  received_caches_[neighbor] = parse_caches(state);
}

void CorrectedCoding::restore_sent_caches(size_t neighbor, ByteView neighbor_state) {
  sent_caches_[neighbor] = parse_caches(neighbor_state);
}

}  // namespace halograph
