#include "exchange/stale_exchange.h"

#include <algorithm>
#include <array>

#include "common/checksum.h"
#include "exchange/frame.h"
#include "exchange/round_tags.h"
#include "kernels/rows.h"

namespace halograph {
namespace {

// The first pass has only zeros as references, so its differences are as large as the rows.
constexpr uint32_t kMinFirstPassBits = 8;

// Converts one mask per neighbor to the order of the slots.
std::vector<uint8_t> arrange_slot_mask(const SlotGroups& groups, std::span<const Bytes> neighbor_masks) {
  std::vector<uint8_t> mask(groups.get_slot_count());
  for (uint32_t neighbor = 0; neighbor < groups.neighbor_count; ++neighbor) {
    ByteReader reader(neighbor_masks[neighbor], "row mask");
    for (uint32_t phase = 0; phase < groups.phase_count; ++phase) {
      const RowRange slots = groups.get_group_slots(phase, neighbor);
      std::ranges::copy(reader.read_bytes(slots.get_row_count()), mask.begin() + slots.begin);
    }
  }
  return mask;
}

// Calls visit_part(slots, tile) for each part of `halo_tile` whose rows have consecutive slots.
template <typename Visitor>
void visit_halo_slots(const HaloLayout& layout, const RowTile& halo_tile, const Visitor& visit_part) {
  const RowRange halo_rows = {halo_tile.rows.begin - layout.owned_count,
                              halo_tile.rows.end - layout.owned_count};
  layout.halo_rows_to_slots.visit_ranges(halo_rows, [&](RowRange rows, RowRange slots) {
    visit_part(slots, RowTile{{layout.owned_count + rows.begin, layout.owned_count + rows.end},
                              halo_tile.values + (rows.begin - halo_rows.begin) * halo_tile.stride,
                              halo_tile.stride});
  });
}

}  // namespace

StaleExchange::StaleExchange(ExchangeSettings settings, const HaloLayout& layout, BlockCollective& collective,
                             ThreadPool& pool)
    : settings_(settings), layout_(layout), collective_(collective), pool_(pool) {
  if (const RowMasks* masks = settings_.last_point_masks) {
    halo_mask_ = arrange_slot_mask(layout.halo_groups, masks->halo_masks);
    boundary_mask_ = arrange_slot_mask(layout.boundary_groups, masks->boundary_masks);
  }
  const auto add_channels = [&](bool has_gradients, const SlotGroups& sent, SlotMask sent_mask,
                                const SlotGroups& received, SlotMask received_mask) {
    for (int point = 0; point < settings_.point_count; ++point) {
      const RowFormat format = {settings_.width, settings_.wire_bits};
      const bool has_mask = point + 1 == settings_.point_count;
      channels_.push_back(
          &channel_storage_.emplace_back(format_channel_name(settings_.first_point + point, has_gradients),
                                         RowSender(sent, format, has_mask ? sent_mask : SlotMask()),
                                         RowCache(received, format, has_mask ? received_mask : SlotMask())));
    }
  };
  add_channels(/*has_gradients=*/false, layout.boundary_groups, boundary_mask_, layout.halo_groups,
               halo_mask_);
  add_channels(/*has_gradients=*/true, layout.halo_groups, halo_mask_, layout.boundary_groups,
               boundary_mask_);
  const int point_count = settings_.point_count;
  effects_.curvatures.resize(settings_.first_point + point_count);
  for (int point = 0; point < point_count; ++point) {
    Channel& embeddings = get_embedding_channel(point);
    probes_.emplace_back(embeddings.sender.get_references(), get_gradient_channel(point).cache.get_rows());
    if (layout.halo_groups.get_slot_count() > 0) {
      predictors_.emplace_back(layout, embeddings.cache, settings_.corrects_drift, pool);
    }
  }
}

StalenessEffects StaleExchange::take_effects() {
  return std::exchange(effects_, {.curvatures = std::vector<double>(effects_.curvatures.size())});
}

void StaleExchange::initialize_rows() {
  for (Channel* channel : channels_) {
    channel->sender.get_references().initialize_rows(pool_);
    channel->cache.get_rows().initialize_rows(pool_);
  }
}

void StaleExchange::start_pass(Step step, const RowTrace* trace) {
  check_invariant(!has_rows_ || step == plan_.step + 1, "passes have consecutive steps");
  const uint32_t phase_count = layout_.halo_groups.phase_count;
  if (!has_rows_) {
    first_stale_step_ = get_first_stale_step(step, phase_count);
  }
  plan_ = {.step = step,
           .is_immediate = step < first_stale_step_,
           .phases = get_sent_phases(step, first_stale_step_, phase_count),
           .wire_bits = has_rows_ ? settings_.wire_bits : std::max(settings_.wire_bits, kMinFirstPassBits)};
  if (!has_rows_) {
    initialize_rows();
  }
  has_rows_ = true;
  trace_ = trace;
  max_staleness_ = 0;
  for (Channel* channel : channels_) {
    channel->sender.start_pass(plan_);
  }
  for (CurvatureProbe& probe : probes_) {
    probe.record_old_embeddings(step);
  }
}

void StaleExchange::write_embeddings(int point, const RowTile& owned_tile) {
  RowSender& sender = get_embedding_channel(point).sender;
  const auto encode_rows_of = [&](const SlotIndex& index) {
    sender.get_references().prefetch_next_tile(index, owned_tile.rows);
    sender.encode_slots(owned_tile, index.find_entries(owned_tile.rows));
  };
  if (is_fresh_pass()) {
    encode_rows_of(layout_.boundary_index);
  } else {
    for (const uint32_t phase : plan_.phases) {
      encode_rows_of(layout_.phase_indices[phase]);
    }
  }
  if (!predictors_.empty()) {
    predictors_[point].sample_owned_rows(owned_tile);
  }
}

// Stale rows are not needed before the next step, so the channels of one direction share a round.
void StaleExchange::send_embeddings(int point) {
  const size_t point_count = settings_.point_count;
  if (plan_.is_immediate) {
    start_round(kFreshRowsTag, std::span(channels_).subspan(point, 1));
  } else if (point + 1 == settings_.point_count && !has_single_round()) {
    start_round(kStaleEmbeddingsTag, std::span(channels_).first(point_count));
  }
}

void StaleExchange::send_gradients(int point) {
  const size_t point_count = settings_.point_count;
  if (plan_.is_immediate) {
    start_round(kFreshRowsTag, std::span(channels_).subspan(point_count + point, 1));
  } else if (point == 0) {
    start_round(kStaleGradientsTag, std::span(channels_).subspan(has_single_round() ? 0 : point_count));
  }
}

void StaleExchange::wait_for_embeddings(int point) {
  prepare_cache(get_embedding_channel(point));
  if (!predictors_.empty()) {
    predictors_[point].fit_maps(plan_);
  }
}

void StaleExchange::wait_for_gradients(int point) { prepare_cache(get_gradient_channel(point)); }

void StaleExchange::read_halo_embeddings(int point, const RowTile& halo_tile) {
  visit_halo_slots(layout_, halo_tile, std::bind_front(&StaleExchange::read_embedding_slots, this, point));
}

void StaleExchange::read_embedding_slots(int point, RowRange slots, const RowTile& halo_tile) {
  const SlotRows& cache_rows = get_embedding_channel(point).cache.get_rows();
  cache_rows.prefetch_next_slots(slots);
  const MatrixView cached_rows = cache_rows.get_view().get_rows(slots);
  const MatrixView tile = view_matrix(halo_tile.values, slots.get_row_count(), halo_tile.stride);
  if (tile.column_count > cached_rows.column_count) {
    fill_with_zeros(tile);
  }
  const MatrixView output = tile.get_columns(0, cached_rows.column_count);
  if (!is_fresh_pass() && settings_.corrects_drift) {
    predictors_[point].predict_rows(slots, output);
    // The predictor is fitted to rows before their ReLU, so it does not apply to partial means.
    for (auto row = std::ranges::lower_bound(layout_.mean_halo_rows, halo_tile.rows.begin);
         row != layout_.mean_halo_rows.end() && *row < halo_tile.rows.end; ++row) {
      const RowRange mean{*row - halo_tile.rows.begin, *row - halo_tile.rows.begin + 1};
      copy_rows(cached_rows.get_rows(mean), output.get_rows(mean));
    }
  } else {
    copy_rows(cached_rows, output);
  }
}

std::vector<RowRange> StaleExchange::get_required_gradient_rows(int point) const {
  std::vector<RowRange> ranges;
  for (const RowRange slots : get_gradient_channel(point).sender.get_sent_slots()) {
    layout_.halo_slots_to_rows.visit_ranges(slots, [&](RowRange /*slots*/, RowRange rows) {
      ranges.push_back({layout_.owned_count + rows.begin, layout_.owned_count + rows.end});
    });
  }
  std::ranges::sort(ranges, {}, &RowRange::begin);
  return ranges;
}

void StaleExchange::write_halo_gradients(int point, const RowTile& halo_tile) {
  visit_halo_slots(layout_, halo_tile, std::bind_front(&StaleExchange::write_gradient_slots, this, point));
}

void StaleExchange::write_gradient_slots(int point, RowRange slots, const RowTile& halo_tile) {
  RowSender& sender = get_gradient_channel(point).sender;
  check_invariant(
      std::ranges::any_of(sender.get_sent_slots(),
                          [&](RowRange sent) { return slots.begin >= sent.begin && slots.end <= sent.end; }),
      "halo_tile holds required gradient rows only");
  sender.get_references().prefetch_next_slots(slots);
  std::array<SlotEntry, kMaxTileRows> entries;
  for (uint32_t index = 0; index < slots.get_row_count(); ++index) {
    entries.at(index) = {halo_tile.rows.begin + index, slots.begin + index};
  }
  sender.encode_slots(halo_tile, std::span(entries).first(slots.get_row_count()));
}

void StaleExchange::add_remote_gradients(int point, const RowTile& owned_tile, const uint8_t* active_mask) {
  const RowCache& cache = get_gradient_channel(point).cache;
  cache.get_rows().prefetch_next_tile(layout_.boundary_index, owned_tile.rows);
  add_slot_rows(cache.get_rows().get_view(), layout_.boundary_index.find_entries(owned_tile.rows), owned_tile,
                active_mask);
}

void StaleExchange::start_round(uint8_t tag, std::span<Channel* const> channels) {
  std::vector<Bytes> frames(layout_.neighbors.size());
  pool_.run_tasks(frames.size(), [&](size_t neighbor, int /*thread_index*/) {
    frames[neighbor] = write_frame(channels, plan_, neighbor);
  });
  for (Channel* channel : channels) {
    channel->sender.discard_wire_rows();
  }
  trace_frames("send", {tag, channels, plan_}, frames);
  const Pairing pairing =
      plan_.is_immediate ? Pairing{} : Pairing{layout_.halo_groups.phase_count, *plan_.phases.begin()};
  collective_.start_sparse_round(tag, std::move(frames), TrafficClass::kBoundary, pairing);
  pending_rounds_.push_back({tag, channels, plan_});
}

void StaleExchange::apply_oldest_round() {
  const Round round = pending_rounds_.front();
  pending_rounds_.pop_front();
  const auto has_frame = [&](size_t neighbor) { return expects_frame(round.channels, round.plan, neighbor); };
  const std::vector<Bytes> frames = collective_.finish_sparse_round(round.tag, has_frame);
  apply_frames(round, frames);
  trace_frames("receive", round, frames);
}

void StaleExchange::trace_frames(std::string_view event, const Round& round,
                                 std::span<const Bytes> frames) const {
  if (trace_ == nullptr) {
    return;
  }
  std::vector<std::string> names;
  std::ranges::transform(round.channels, std::back_inserter(names), &Channel::name);
  for (size_t neighbor = 0; neighbor < frames.size(); ++neighbor) {
    trace_->trace_frame(event, round.plan.phases, names, neighbor, frames[neighbor]);
  }
}

// A stale round has the channels of all points in one direction, or in both.
void StaleExchange::apply_frames(const Round& round, std::span<const Bytes> frames) {
  const size_t predictor_count =
      !round.plan.is_immediate && round.channels.front() == channels_.front() ? predictors_.size() : 0;
  const size_t probe_count =
      !round.plan.is_immediate && round.channels.back() == channels_.back() ? probes_.size() : 0;
  for (size_t point = 0; point < predictor_count; ++point) {
    predictors_[point].record_forecasts(round.plan.step);
  }
  for (size_t point = 0; point < probe_count; ++point) {
    probes_[point].record_old_gradients(round.plan.step);
  }
  pool_.run_tasks(frames.size(), [&](size_t neighbor, int /*thread_index*/) {
    apply_frame(round.channels, round.plan, neighbor, frames[neighbor]);
  });
  for (size_t point = 0; point < predictor_count; ++point) {
    predictors_[point].score_forecasts(round.plan.step, effects_.cache_errors);
  }
  for (size_t point = 0; point < probe_count; ++point) {
    effects_.curvatures[settings_.first_point + point] += probes_[point].measure_curvature(round.plan.step);
  }
}

void StaleExchange::prepare_cache(const Channel& channel) {
  const auto is_due = [&](const Round& round) {
    return (round.plan.is_immediate || round.plan.step < plan_.step) &&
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
    trace_->trace_use(plan_.step, channel.name, layout_.halo_groups.phase_count,
                      std::bind_front(&RowCache::get_version, &channel.cache));
  }
}

void StaleExchange::apply_pending_frames() {
  while (!pending_rounds_.empty()) {
    apply_oldest_round();
  }
}

std::vector<Bytes> StaleExchange::hash_channel_ends(bool hashes_references) {
  std::vector<uint64_t> hashes(layout_.neighbors.size() * channels_.size());
  pool_.run_tasks(hashes.size(), [&](size_t index, int /*thread_index*/) {
    Channel& channel = *channels_[index % channels_.size()];
    const SlotRows& rows = hashes_references ? channel.sender.get_references() : channel.cache.get_rows();
    hashes[index] = rows.hash_neighbor_rows(index / channels_.size());
  });
  std::vector<Bytes> payloads(layout_.neighbors.size());
  for (size_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
    const std::span neighbor_hashes(&hashes[neighbor * channels_.size()], channels_.size());
    ByteWriter(payloads[neighbor]).write_value(compute_hash(view_bytes(neighbor_hashes)));
  }
  return payloads;
}

void StaleExchange::compare_reference_checksums() {
  const std::vector<Bytes> expected_payloads = hash_channel_ends(/*hashes_references=*/false);
  const std::vector<Bytes> payloads = collective_.finish_round(kCacheStateTag);
  for (size_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
    if (payloads[neighbor] != expected_payloads[neighbor]) {
      throw_error(ErrorCode::kInternal,
                  "after step={}, the cached rows of block={} differ from its references", plan_.step,
                  layout_.neighbors[neighbor]);
    }
  }
}

void StaleExchange::save_state(Bytes& output) {
  apply_pending_frames();
  ByteWriter writer(output);
  writer.write_value<uint8_t>(has_rows_);
  if (!has_rows_) {
    return;
  }
  // The neighbors' checksums travel during the copy.
  collective_.start_round(kCacheStateTag, hash_channel_ends(/*hashes_references=*/true),
                          TrafficClass::kCheckpoint);
  writer.write_value(first_stale_step_);
  writer.write_value(effects_.cache_errors);
  writer.write_sized(effects_.curvatures);
  size_t max_byte_count = output.size();
  for (const DriftPredictor& predictor : predictors_) {
    max_byte_count += predictor.get_max_state_bytes();
  }
  for (const Channel* channel : channels_) {
    max_byte_count += channel->cache.get_max_state_bytes();
  }
  reserve_large_bytes(output, max_byte_count, pool_);
  for (const DriftPredictor& predictor : predictors_) {
    predictor.save_state(writer);
  }
  for (const Channel* channel : channels_) {
    channel->cache.save_state(writer);
  }
  compare_reference_checksums();
}

void StaleExchange::restore_state(Step step, ByteReader& reader) {
  has_rows_ = reader.read_value<uint8_t>() != 0;
  plan_.step = step - 1;
  if (!has_rows_) {
    return;
  }
  first_stale_step_ = reader.read_value<Step>();
  if (first_stale_step_ < 1) {
    throw_error(ErrorCode::kCorruption, "cache state has first_stale_step={}, expected at least 1",
                first_stale_step_);
  }
  effects_.cache_errors = reader.read_value<CacheErrorSums>();
  reader.read_sized_into(std::span(effects_.curvatures));
  for (DriftPredictor& predictor : predictors_) {
    predictor.restore_state(reader);
  }
  initialize_rows();
  for (Channel* channel : channels_) {
    channel->cache.restore_state(reader);
  }
}

// One channel at a time, because its frames are as large as its caches. Relayed frames are small, and their
// rounds are slow, so they share one.
void StaleExchange::restore_references() {
  if (!has_rows_) {
    return;
  }
  const size_t channels_per_round = collective_.is_relayed() ? channels_.size() : 1;
  for (size_t first_index = 0; first_index < channels_.size(); first_index += channels_per_round) {
    const std::span channels = std::span(channels_).subspan(first_index, channels_per_round);
    std::vector<Bytes> payloads(layout_.neighbors.size());
    pool_.run_tasks(payloads.size(), [&](size_t neighbor, int /*thread_index*/) {
      for (const Channel* channel : channels) {
        channel->cache.get_rows().write_neighbor_rows(neighbor, payloads[neighbor]);
      }
    });
    collective_.start_round(kCacheStateTag, std::move(payloads), TrafficClass::kSetup);
    payloads = collective_.finish_round(kCacheStateTag);
    pool_.run_tasks(payloads.size(), [&](size_t neighbor, int /*thread_index*/) {
      ByteReader reader(payloads[neighbor], "frame of reference rows");
      for (Channel* channel : channels) {
        channel->sender.get_references().read_neighbor_rows(neighbor, reader);
      }
      reader.expect_end();
    });
  }
}

}  // namespace halograph
