#include "exchange/boundary_exchange.h"

#include <algorithm>

#include "exchange/frame.h"
#include "exchange/lab.h"
#include "exchange/round_tags.h"
#include "kernels/rows.h"

namespace halograph {
namespace {

// The first pass has only zeros as references, so its differences are as large as the rows.
constexpr uint32_t kMinFirstPassBits = 8;

}  // namespace

BoundaryExchange::BoundaryExchange(ExchangeSettings settings, const HaloLayout& layout, AllToAll& all_to_all,
                                   ThreadPool& pool)
    : settings_(std::move(settings)), layout_(layout), all_to_all_(all_to_all), pool_(pool) {
  const auto add_channels = [&](std::string_view kind, const SlotGroups& sent, const SlotGroups& received) {
    for (size_t point = 0; point < settings_.widths.size(); ++point) {
      const RowFormat format = {settings_.widths[point], settings_.wire_bits};
      channels_.push_back(&channel_storage_.emplace_back(fmt::format("{}-{}", kind, point),
                                                         RowSender(sent, format, has_state()),
                                                         RowCache(received, format)));
    }
  };
  add_channels("embeddings", layout.boundary_groups, layout.halo_groups);
  if (settings_.has_gradients) {
    add_channels("gradients", layout.halo_groups, layout.boundary_groups);
  }
  const int point_count = std::ssize(settings_.widths);
  effects_.curvatures.resize(point_count);
  for (int point = 0; point < point_count && settings_.staleness_bound > 0; ++point) {
    Channel& embeddings = get_embedding_channel(point);
    probes_.emplace_back(embeddings.sender.get_references(), get_gradient_channel(point).cache.get_rows());
    if (layout.halo_groups.get_slot_count() > 0) {
      predictors_
          .emplace_back(layout, embeddings.cache, settings_.corrects_drift && !(X(hold, 0) && point > 0),
                        pool)
          .lab_iv = X(iv, 0) && point > 0;
    }
  }
}

StalenessEffects BoundaryExchange::take_effects() {
  return std::exchange(effects_, {.curvatures = std::vector<double>(settings_.widths.size())});
}

void BoundaryExchange::start_pass(Step step, const RowTrace* trace) {
  check_invariant(!has_rows_ || step == plan_.step + 1, "passes have consecutive steps");
  const bool is_fresh = !has_rows_ || settings_.staleness_bound == 0;
  plan_ = {.step = step,
           .is_fresh = is_fresh,
           .phases = get_sent_phases(step, is_fresh, layout_.halo_groups.phase_count),
           .wire_bits = has_rows_ ? settings_.wire_bits : std::max(settings_.wire_bits, kMinFirstPassBits)};
  has_rows_ = true;
  trace_ = trace;
  max_staleness_ = 0;
  for (Channel* channel : channels_) {
    channel->sender.start_pass(plan_);
  }
  for (CurvatureProbe& probe : probes_) {
    probe.record_old_embeddings(plan_);
  }
}

void BoundaryExchange::write_embeddings(int point, const RowTile& owned_tile, int /*thread_index*/) {
  RowSender& sender = get_embedding_channel(point).sender;
  const SlotIndex& index =
      plan_.is_fresh ? layout_.boundary_index : layout_.phase_indices[plan_.phases.begin];
  const std::span<const SlotEntry> entries = index.find_entries(owned_tile.rows);
  sender.get_references().prefetch_next_rows(index, entries);
  for (const SlotEntry entry : entries) {
    sender.encode_slot(entry.slot,
                       owned_tile.values + (entry.row - owned_tile.rows.begin) * owned_tile.stride);
  }
  if (!predictors_.empty()) {
    predictors_[point].sample_owned_rows(owned_tile);
  }
}

// Stale rows are not needed before the next step, so the channels of one direction share a round, and both
// directions do where rounds are relayed.
void BoundaryExchange::send_embeddings(int point) {
  const size_t point_count = settings_.widths.size();
  if (plan_.is_fresh) {
    start_round(kFreshRowsTag, std::span(channels_).subspan(point, 1));
  } else if (point + 1 == std::ssize(settings_.widths) && !all_to_all_.is_relayed()) {
    start_round(kStaleEmbeddingsTag, std::span(channels_).first(point_count));
  }
}

void BoundaryExchange::send_gradients(int point) {
  const size_t point_count = settings_.widths.size();
  if (plan_.is_fresh) {
    start_round(kFreshRowsTag, std::span(channels_).subspan(point_count + point, 1));
  } else if (point == 0) {
    start_round(kStaleGradientsTag, std::span(channels_).subspan(all_to_all_.is_relayed() ? 0 : point_count));
  }
}

void BoundaryExchange::wait_for_embeddings(int point) {
  prepare_cache(get_embedding_channel(point));
  if (!predictors_.empty()) {
    predictors_[point].fit_maps(plan_);
  }
}

void BoundaryExchange::wait_for_gradients(int point) { prepare_cache(get_gradient_channel(point)); }

void BoundaryExchange::read_halo_embeddings(int point, const RowTile& halo_tile, int /*thread_index*/) {
  const RowRange slots = {halo_tile.rows.begin - layout_.owned_count,
                          halo_tile.rows.end - layout_.owned_count};
  const MatrixView cached_rows = get_embedding_channel(point).cache.get_rows().get_view().get_rows(slots);
  const MatrixView tile = view_matrix(halo_tile.values, slots.get_row_count(), halo_tile.stride);
  if (tile.column_count > cached_rows.column_count) {
    fill_with_zeros(tile);
  }
  const MatrixView output = tile.get_columns(0, cached_rows.column_count);
  copy_rows(cached_rows, output);
  if (X(nocut, 0) && (settings_.has_gradients || X(nocut, 0) == 2)) {
    fill_with_zeros(output);
    return;
  }
  if (!plan_.is_fresh && !predictors_.empty()) {
    predictors_[point].add_drift(slots, output);
  }
}

RowRange BoundaryExchange::get_required_gradient_rows(int point) const {
  const RowRange slots = get_gradient_channel(point).sender.get_sent_slots();
  return {layout_.owned_count + slots.begin, layout_.owned_count + slots.end};
}

void BoundaryExchange::write_halo_gradients(int point, const RowTile& halo_tile, int /*thread_index*/) {
  RowSender& sender = get_gradient_channel(point).sender;
  const RowRange required_rows = get_required_gradient_rows(point);
  const LocalRowId end_row = std::min(halo_tile.rows.end, required_rows.end);
  for (LocalRowId row = std::max(halo_tile.rows.begin, required_rows.begin); row < end_row; ++row) {
    sender.encode_slot(row - layout_.owned_count,
                       halo_tile.values + (row - halo_tile.rows.begin) * halo_tile.stride);
  }
}

void BoundaryExchange::add_remote_gradients(int point, const RowTile& owned_tile, int /*thread_index*/) {
  const RowCache& cache = get_gradient_channel(point).cache;
  const std::span<const SlotEntry> entries = layout_.boundary_index.find_entries(owned_tile.rows);
  cache.get_rows().prefetch_next_rows(layout_.boundary_index, entries);
  if (!X(nocut, 0)) add_slot_rows(cache.get_rows().get_view(), entries, owned_tile);
}

void BoundaryExchange::start_round(uint8_t tag, std::span<Channel* const> channels) {
  std::vector<Bytes> frames(layout_.neighbors.size());
  pool_.run_tasks(frames.size(), [&](size_t neighbor, int /*thread_index*/) {
    frames[neighbor] = write_frame(channels, plan_, neighbor);
  });
  if (trace_ != nullptr) {
    trace_->trace_frames("send", plan_, channels, frames);
  }
  all_to_all_.start_round(tag, std::move(frames),
                          settings_.has_gradients ? TrafficClass::kBoundary : TrafficClass::kEvaluation);
  pending_rounds_.push_back({tag, channels, plan_});
}

void BoundaryExchange::apply_oldest_round() {
  const Round round = pending_rounds_.front();
  pending_rounds_.pop_front();
  const std::vector<Bytes> frames = all_to_all_.finish_round(round.tag);
  apply_frames(round, frames);
  if (trace_ != nullptr) {
    trace_->trace_frames("receive", round.plan, round.channels, frames);
  }
}

// A stale round has the channels of all points in one direction, or in both.
void BoundaryExchange::apply_frames(const Round& round, std::span<const Bytes> frames) {
  const bool is_stale = !round.plan.is_fresh;
  const size_t predictor_count =
      is_stale && round.channels.front() == channels_.front() ? predictors_.size() : 0;
  const size_t probe_count = is_stale && round.channels.back() == channels_.back() ? probes_.size() : 0;
  for (size_t point = 0; point < predictor_count; ++point) {
    predictors_[point].record_forecasts(round.plan);
  }
  for (size_t point = 0; point < probe_count; ++point) {
    probes_[point].record_old_gradients(round.plan);
  }
  pool_.run_tasks(frames.size(), [&](size_t neighbor, int /*thread_index*/) {
    apply_frame(round.channels, round.plan, neighbor, frames[neighbor]);
  });
  for (size_t point = 0; point < predictor_count; ++point) {
    predictors_[point].score_forecasts(round.plan, effects_.cache_errors);
  }
  for (size_t point = 0; point < probe_count; ++point) {
    effects_.curvatures[point] += probes_[point].measure_curvature(round.plan);
  }
}

void BoundaryExchange::prepare_cache(const Channel& channel) {
  const auto is_due = [&](const Round& round) {
    return (round.plan.is_fresh || round.plan.step < plan_.step) &&
           std::ranges::find(round.channels, &channel) != round.channels.end();
  };
  while (std::ranges::any_of(pending_rounds_, is_due)) {
    apply_oldest_round();
  }
  const int64_t age = channel.cache.get_max_age(plan_.step);
  if (age > settings_.staleness_bound) {
    throw_error(ErrorCode::kInternal,
                "channel {} has a row of age={} in step={}, expected at most staleness={}", channel.name, age,
                plan_.step, settings_.staleness_bound);
  }
  max_staleness_ = std::max(max_staleness_, age);
  if (trace_ != nullptr) {
    trace_->trace_use(plan_.step, channel);
  }
}

void BoundaryExchange::apply_pending_frames() {
  while (!pending_rounds_.empty()) {
    apply_oldest_round();
  }
}

bool BoundaryExchange::has_state() const {
  return !settings_.widths.empty() &&
         (settings_.staleness_bound > 0 || RowFormat{.wire_bits = settings_.wire_bits}.is_delta_coded());
}

void BoundaryExchange::compare_reference_checksums() {
  std::vector<Bytes> payloads(layout_.neighbors.size());
  std::vector<Bytes> expected_payloads(payloads.size());
  pool_.run_tasks(payloads.size(), [&](size_t neighbor, int /*thread_index*/) {
    uint64_t reference_hash = 0;
    uint64_t cache_hash = 0;
    for (Channel* channel : channels_) {
      reference_hash = channel->sender.get_references().hash_neighbor_rows(neighbor, reference_hash);
      cache_hash = channel->cache.get_rows().hash_neighbor_rows(neighbor, cache_hash);
    }
    ByteWriter(payloads[neighbor]).write_value(reference_hash);
    ByteWriter(expected_payloads[neighbor]).write_value(cache_hash);
  });
  all_to_all_.start_round(kCacheStateTag, std::move(payloads), TrafficClass::kCheckpoint);
  payloads = all_to_all_.finish_round(kCacheStateTag);
  for (size_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
    if (payloads[neighbor] != expected_payloads[neighbor]) {
      throw_error(ErrorCode::kInternal,
                  "after step={}, the cached rows of partition={} differ from its references", plan_.step,
                  layout_.neighbors[neighbor]);
    }
  }
}

void BoundaryExchange::save_state(Bytes& output) {
  apply_pending_frames();
  ByteWriter writer(output);
  writer.write_value<uint8_t>(has_rows_ && has_state());
  if (!has_rows_ || !has_state()) {
    return;
  }
  compare_reference_checksums();
  writer.write_value(effects_.cache_errors);
  writer.write_sized(effects_.curvatures);
  for (const DriftPredictor& predictor : predictors_) {
    predictor.save_state(writer);
  }
  size_t max_byte_count = output.size();
  for (const Channel* channel : channels_) {
    max_byte_count += channel->cache.get_max_state_bytes();
  }
  output.reserve(max_byte_count);
  for (const Channel* channel : channels_) {
    channel->cache.save_state(writer);
  }
}

void BoundaryExchange::restore_state(Step step, ByteReader& reader) {
  has_rows_ = reader.read_value<uint8_t>() != 0;
  plan_.step = step - 1;
  if (!has_rows_) {
    return;
  }
  effects_.cache_errors = reader.read_value<CacheErrorSums>();
  reader.read_sized_into(std::span(effects_.curvatures));
  for (DriftPredictor& predictor : predictors_) {
    predictor.restore_state(reader);
  }
  for (Channel* channel : channels_) {
    channel->cache.restore_state(reader);
  }
}

void BoundaryExchange::restore_references() {
  if (!has_rows_) {
    return;
  }
  for (Channel* channel : channels_) {
    std::vector<Bytes> payloads(layout_.neighbors.size());
    for (uint32_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
      channel->cache.get_rows().write_neighbor_rows(neighbor, payloads[neighbor]);
    }
    all_to_all_.start_round(kCacheStateTag, std::move(payloads), TrafficClass::kSetup);
  }
  for (Channel* channel : channels_) {
    const std::vector<Bytes> payloads = all_to_all_.finish_round(kCacheStateTag);
    for (uint32_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
      ByteReader reader(payloads[neighbor], "frame of reference rows");
      channel->sender.get_references().read_neighbor_rows(neighbor, reader);
      reader.expect_end();
    }
  }
}

}  // namespace halograph
