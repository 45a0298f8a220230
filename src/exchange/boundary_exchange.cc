#include "exchange/boundary_exchange.h"

#include <algorithm>
#include <array>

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
      predictors_.emplace_back(layout, embeddings.cache, settings_.corrects_drift, pool);
    }
  }
}

StalenessEffects BoundaryExchange::take_effects() {
  return std::exchange(effects_, {.curvatures = std::vector<double>(settings_.widths.size())});
}

void BoundaryExchange::start_pass(Step step, const RowTrace* trace) {
  check_invariant(!has_rows_ || step == plan_.step + 1, "passes have consecutive steps");
  const uint32_t S = layout_.halo_groups.phase_count;
  if (!has_rows_) first_stale_ = X(nramp, 0) == 0 || (X(nramp, 0) == 1 && step == 0) ? step + 1 : (step + S - 1) / S * S + S;
  const bool is_fresh = step < first_stale_ || settings_.staleness_bound == 0;
  plan_ = {.step = step,
           .is_fresh = is_fresh,
           .phases = get_sent_phases(step, is_fresh, layout_.halo_groups.phase_count),
           .wire_bits = has_rows_ ? settings_.wire_bits : std::max(settings_.wire_bits, kMinFirstPassBits)};
  if (is_fresh && has_rows_ && settings_.staleness_bound > 0) plan_.phases.begin = std::max<Step>(0, step - (first_stale_ - S));
  if (!has_rows_) first_step_ = step;
  has_rows_ = true;
  trace_ = trace;
  max_staleness_ = 0;
  for (Channel* channel : channels_) {
    channel->sender.start_pass(plan_);
  }
  if (is_emulated()) for (size_t point = 0; point < settings_.widths.size(); ++point) get_gradient_channel(point).sender.start_pass(get_full_plan());
  for (CurvatureProbe& probe : probes_) {
    probe.record_old_embeddings(plan_);
  }
}

void BoundaryExchange::start_evaluation_pass(Step step, BoundaryExchange& training) {
  has_rows_ = false;
  start_pass(step, nullptr);
  if (!has_state()) {
    return;
  }
  // Only the first point qualifies: later caches hold the noise of dropout, or wider rows.
  const bool builds_on_caches = training.settings_.staleness_bound > 0 && training.has_rows_ &&
                                training.settings_.wire_bits < plan_.wire_bits &&
                                training.settings_.widths[0] == settings_.widths[0];
  for (Channel* channel : std::span(channels_).subspan(builds_on_caches ? 1 : 0)) {
    std::ranges::fill(channel->sender.get_references().get_bytes(), std::byte{0});
    std::ranges::fill(channel->cache.get_rows().get_bytes(), std::byte{0});
  }
  if (builds_on_caches) {
    training.apply_pending_frames();
    Channel& channel = get_embedding_channel(0);
    Channel& training_channel = training.get_embedding_channel(0);
    channel.sender.get_references().assign_rectified_rows(training_channel.sender.get_references());
    channel.cache.get_rows().assign_rectified_rows(training_channel.cache.get_rows());
    channel.sender.start_pass({.phases = plan_.phases, .wire_bits = training.settings_.wire_bits});
  }
}

void BoundaryExchange::write_embeddings(int point, const RowTile& owned_tile, int /*thread_index*/) {
  RowSender& sender = get_embedding_channel(point).sender;
  const bool all = plan_.phases.end - plan_.phases.begin == layout_.phase_indices.size();
  for (const SlotIndex& index : all ? std::span(&layout_.boundary_index, 1) : std::span(layout_.phase_indices).subspan(plan_.phases.begin, plan_.phases.end - plan_.phases.begin)) {
  sender.get_references().prefetch_next_tile(index, owned_tile.rows);
  sender.encode_slots(owned_tile, index.find_entries(owned_tile.rows));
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
  } else if (point + 1 == std::ssize(settings_.widths) && (is_emulated() || !all_to_all_.is_relayed())) {
    start_round(kStaleEmbeddingsTag, std::span(channels_).first(point_count));
  }
}

void BoundaryExchange::send_gradients(int point) {
  const size_t point_count = settings_.widths.size();
  if (plan_.is_fresh || is_emulated()) {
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

void BoundaryExchange::wait_for_gradients(int point) { prepare_cache(get_gradient_channel(point)); if (is_emulated()) emulate_gradients(point); }

bool BoundaryExchange::is_emulated() const { return settings_.staleness_bound > 0 && X(emu, 0) > 0; }

// emu: 1 staggered with lag 1, 2 all fresh, 3 lag 0 with alpha, 4 fixed probe, 5 random probe
void BoundaryExchange::emulate_gradients(int point) {
  const MatrixView rows = get_gradient_channel(point).cache.get_rows().get_view();
  const size_t width = rows.column_count;
  held_.resize(settings_.widths.size()); effective_.resize(held_.size());
  auto& held = held_[point]; auto& effective = effective_[point];
  held.resize(rows.row_count * width); effective.resize(held.size());
  if (rows.row_count == 0) return;
  copy_rows(rows, view_matrix(effective.data(), rows.row_count, width));
  const int mode = X(emu, 0);
  const uint32_t S = layout_.boundary_groups.phase_count;
  if (plan_.is_fresh) { held = effective; return; }
  if (mode == 2) return;
  const float alpha = X(alpha, 1); const uint32_t m = X(m, 8);
  for (uint32_t phase = 0; phase < S; ++phase) {
    const RowRange slots = layout_.boundary_groups.get_phase_slots({phase, phase + 1});
    const bool is_turn = phase == plan_.phases.begin;
    const Step first_turn = first_step_ + (phase + S - first_step_ % S) % S;
    const bool is_ramping = X(ramp, 0) > 0 && plan_.step <= first_turn;
    for (uint32_t slot = slots.begin; slot < slots.end; ++slot) {
      float* e = &effective[slot * width]; float* h = &held[slot * width];
      uint64_t z = (slot + 1) * 0x9E3779B97F4A7C15ULL + (point + 7 * (mode == 5 ? plan_.step : 0)) * 0xD1B54A32D192ED03ULL; z ^= z >> 31; z *= 0xBF58476D1CE4E5B9ULL; z ^= z >> 29;
      const float probe = mode >= 4 && (z >> 8) % m == 0 ? alpha * m : 0;
      for (size_t c = 0; c < width; ++c) {
        const float now = e[c], old = h[c];
        if (is_turn || is_ramping) h[c] = now;
        if (is_ramping) continue;
        e[c] = mode == 3 ? (is_turn ? (1 + (S - 1) * alpha) * now : (1 - alpha) * old) : old + probe * (now - old);
      }
    }
  }
}

void BoundaryExchange::read_halo_embeddings(int point, const RowTile& halo_tile, int /*thread_index*/) {
  const RowRange slots = get_halo_slots(halo_tile);
  const SlotRows& cache_rows = get_embedding_channel(point).cache.get_rows();
  cache_rows.prefetch_next_slots(slots);
  const MatrixView cached_rows = cache_rows.get_view().get_rows(slots);
  const MatrixView tile = view_matrix(halo_tile.values, slots.get_row_count(), halo_tile.stride);
  if (tile.column_count > cached_rows.column_count) {
    fill_with_zeros(tile);
  }
  const MatrixView output = tile.get_columns(0, cached_rows.column_count);
  copy_rows(cached_rows, output);
  if ((!plan_.is_fresh || plan_.phases.begin > 0) && !predictors_.empty()) {
    predictors_[point].add_drift(slots, output);
  }
}

RowRange BoundaryExchange::get_required_gradient_rows(int point) const {
  const RowRange slots = get_gradient_channel(point).sender.get_sent_slots();
  return {layout_.owned_count + slots.begin, layout_.owned_count + slots.end};
}

void BoundaryExchange::write_halo_gradients(int point, const RowTile& halo_tile, int /*thread_index*/) {
  RowSender& sender = get_gradient_channel(point).sender;
  const RowRange slots = get_halo_slots(halo_tile);
  check_invariant(slots.begin >= sender.get_sent_slots().begin && slots.end <= sender.get_sent_slots().end,
                  "halo_tile holds required gradient rows only");
  sender.get_references().prefetch_next_slots(slots);
  std::array<SlotEntry, kMaxTileRows> entries;
  for (uint32_t index = 0; index < slots.get_row_count(); ++index) {
    entries.at(index) = {halo_tile.rows.begin + index, slots.begin + index};
  }
  sender.encode_slots(halo_tile, std::span(entries).first(slots.get_row_count()));
}

void BoundaryExchange::add_remote_gradients(int point, const RowTile& owned_tile, int /*thread_index*/) {
  const RowCache& cache = get_gradient_channel(point).cache;
  if (is_emulated()) { add_slot_rows(view_matrix(effective_[point].data(), cache.get_rows().get_view().row_count, cache.get_rows().get_view().column_count), layout_.boundary_index.find_entries(owned_tile.rows), owned_tile); return; }
  cache.get_rows().prefetch_next_tile(layout_.boundary_index, owned_tile.rows);
  add_slot_rows(cache.get_rows().get_view(), layout_.boundary_index.find_entries(owned_tile.rows),
                owned_tile);
}

void BoundaryExchange::start_round(uint8_t tag, std::span<Channel* const> channels) {
  const PassPlan plan_ = tag == kFreshRowsTag && is_emulated() ? get_full_plan() : this->plan_;
  std::vector<Bytes> frames(layout_.neighbors.size());
  pool_.run_tasks(frames.size(), [&](size_t neighbor, int /*thread_index*/) {
    frames[neighbor] = write_frame(channels, plan_, neighbor);
  });
  if (trace_ != nullptr) {
    trace_->trace_frames("send", plan_, channels, frames);
  }
  all_to_all_.start_sparse_round(
      tag, std::move(frames), settings_.has_gradients ? TrafficClass::kBoundary : TrafficClass::kEvaluation);
  pending_rounds_.push_back({tag, channels, plan_});
  pending_rounds_.back().plan.wire_bits = channels.front()->sender.get_wire_bits();
}

void BoundaryExchange::apply_oldest_round() {
  const Round round = pending_rounds_.front();
  pending_rounds_.pop_front();
  const std::vector<Bytes> frames = all_to_all_.finish_sparse_round(
      round.tag, [&](size_t neighbor) { return expects_frame(round.channels, round.plan, neighbor); });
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
