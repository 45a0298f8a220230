#include "exchange/drift_predictor.h"

#include <algorithm>
#include <cmath>

#include "kernels/rows.h"

namespace halograph {
namespace {

constexpr uint32_t kMinSampleRows = 256;
constexpr uint32_t kSampleRowsPerColumn = 2;
constexpr uint32_t kMaxScoredRows = 128;
constexpr double kScoreDecay = 0.9;
// Above zero, so that the maps still yield a forecast to score.
constexpr float kMinGain = 0x1p-10F;

// Takes evenly spaced boundary rows, which resemble halo rows more than interior ones do, and adds interior
// rows if they are too few.
std::vector<LocalRowId> choose_sample_rows(const HaloLayout& layout, size_t sample_count) {
  std::vector<bool> is_boundary(layout.source_row_count);
  for (const LocalRowId row : layout.boundary_rows) {
    is_boundary[row] = true;
  }
  std::vector<LocalRowId> sample_rows;
  for (const bool takes_boundary : {true, false}) {
    std::vector<LocalRowId> candidates;
    for (LocalRowId row = 0; row < layout.owned_count; ++row) {
      if (is_boundary[row] == takes_boundary) {
        candidates.push_back(row);
      }
    }
    const size_t count = std::min(candidates.size(), sample_count - sample_rows.size());
    for (size_t index = 0; index < count; ++index) {
      sample_rows.push_back(candidates[index * candidates.size() / count]);
    }
  }
  return sample_rows;
}

std::span<std::byte> get_matrix_bytes(const MatrixView& matrix) {
  return {static_cast<std::byte*>(matrix.data), matrix.row_count * matrix.get_stride_bytes()};
}

}  // namespace

uint32_t get_predictor_sample_count(uint32_t width) {
  return std::max(kMinSampleRows, kSampleRowsPerColumn * width);
}

DriftPredictor::DriftPredictor(const HaloLayout& layout, const RowCache& cache, bool is_enabled,
                               ThreadPool& pool)
    : groups_(layout.halo_groups), cache_(cache), pool_(pool) {
  const MatrixView cached_rows = cache.get_rows().get_view();
  const uint32_t width = cached_rows.column_count;
  for (Matrix* matrix : {&held_rows_, &forecast_drifts_, &arrived_rows_}) {
    *matrix = Matrix(ElementType::kFloat32, kMaxScoredRows, width);
  }
  const std::vector<LocalRowId> sample_rows =
      choose_sample_rows(layout, is_enabled ? get_predictor_sample_count(width) : 0);
  samples_interior_rows_ =
      !sample_rows.empty() && std::ranges::count(layout.boundary_rows, sample_rows.back()) == 0;
  sample_index_ = SlotIndex(sample_rows, 0, layout.source_row_count);
  if (!is_enabled) {
    return;
  }
  sampled_rows_ = Matrix(ElementType::kBfloat16, sample_rows.size(), width);
  regression_.emplace(groups_.phase_count + 1, sample_rows.size(), width, pool);
  version_samples_.resize(groups_.phase_count);
  for (uint32_t phase = 0; phase < groups_.phase_count; ++phase) {
    maps_.push_back({PackedWeights(cached_rows.type, width, width), std::vector<float>(width)});
  }
  for (int thread_index = 0; thread_index < pool.get_thread_count(); ++thread_index) {
    transitions_.emplace_back(ElementType::kFloat32, width, width);
  }
}

void DriftPredictor::sample_owned_rows(const RowTile& owned_tile) {
  for (const SlotEntry entry : sample_index_.find_entries(owned_tile.rows)) {
    const float* values = owned_tile.values + (entry.row - owned_tile.rows.begin) * owned_tile.stride;
    copy_rows(view_matrix(values, 1, sampled_rows_.get_view().column_count),
              sampled_rows_.get_rows({entry.slot, entry.slot + 1}));
  }
}

void DriftPredictor::fit_maps(const PassPlan& plan) {
  if (!regression_) {
    return;
  }
  // There is one sample more than there are phases, so one is unused.
  for (latest_sample_ = 0; std::ranges::count(version_samples_, latest_sample_) > 0;) {
    ++latest_sample_;
  }
  regression_->set_sample(latest_sample_, sampled_rows_.get_view());
  if (plan.is_immediate) {
    for (const uint32_t phase : plan.phases) {
      version_samples_[phase] = latest_sample_;
    }
    if (plan.phases.contains_phase(0)) {
      return;
    }
  }
  index_map_runs();
  // The maps have their full gain until a forecast has been scored.
  const double least_squares_gain =
      scores_.forecast_squared == 0 ? 1 : scores_.forecast_times_drift / scores_.forecast_squared;
  gain_ = least_squares_gain > kMinGain ? static_cast<float>(std::min(least_squares_gain, 1.0)) : kMinGain;
  regression_->set_gain(gain_);
  pool_.run_tasks(maps_.size(), [&](size_t index, int thread_index) {
    const MatrixView transition = transitions_[thread_index].get_view();
    regression_->fit_drift(version_samples_[index], transition, maps_[index].bias.data());
    maps_[index].transition.assign_values(transition.get_row(0), transition.stride, 1);
  });
}

void DriftPredictor::index_map_runs() {
  map_runs_.clear();
  for (uint32_t phase = 0; phase < groups_.phase_count; ++phase) {
    for (uint32_t neighbor = 0; neighbor < groups_.neighbor_count; ++neighbor) {
      if (const std::optional<Step> version = cache_.get_version(phase, neighbor)) {
        if (map_runs_.empty() || map_runs_.back().map_index != get_map_index(*version)) {
          map_runs_.push_back({.map_index = get_map_index(*version)});
        }
        map_runs_.back().end_slot = groups_.get_group_slots(phase, neighbor).end;
      }
    }
  }
}

void DriftPredictor::predict_rows(RowRange slots, const MatrixView& output) const {
  auto run = std::ranges::upper_bound(map_runs_, slots.begin, {}, &MapRun::end_slot);
  for (RowRange part = {slots.begin, slots.begin}; part.end < slots.end; ++run) {
    part = {part.end, std::min(slots.end, run->end_slot)};
    const DriftMap& map = maps_[run->map_index];
    multiply_rows(cache_.get_rows().get_view().get_rows(part), map.transition,
                  output.get_rows({part.begin - slots.begin, part.end - slots.begin}),
                  {.bias = map.bias.data(), .adds_input = true});
  }
}

void DriftPredictor::record_forecasts(Step step) {
  const SlotSample sample = sample_scheduled_slots(groups_, step, kMaxScoredRows);
  const MatrixView rows = cache_.get_rows().view_sample(sample);
  copy_rows(rows, held_rows_.get_rows({0, rows.row_count}));
  const MatrixView drifts = forecast_drifts_.get_rows({0, rows.row_count});
  if (regression_ && rows.row_count > 0) {
    const DriftMap& map = maps_[sample.phase];
    multiply_rows(rows, map.transition, drifts, {.bias = map.bias.data()});
  } else {
    fill_with_zeros(drifts);
  }
}

void DriftPredictor::score_forecasts(Step step, CacheErrorSums& error_sums) {
  const SlotSample sample = sample_scheduled_slots(groups_, step, kMaxScoredRows);
  const MatrixView rows = cache_.get_rows().view_sample(sample);
  copy_rows(rows, arrived_rows_.get_rows({0, rows.row_count}));
  const float* held = held_rows_.get_view().get_row(0);
  const float* forecast = forecast_drifts_.get_view().get_row(0);
  const float* arrived = arrived_rows_.get_view().get_row(0);
  double rows_squared = 0;
  double drift_squared = 0;
  Scores scores;
  for (size_t row = 0; row < rows.row_count; ++row) {
    if (!cache_.is_slot_refreshed(sample.get_slot(row))) {
      continue;
    }
    for (size_t index = row * rows.column_count; index < (row + 1) * rows.column_count; ++index) {
      const double drift = arrived[index] - held[index];
      rows_squared += double{arrived[index]} * arrived[index];
      drift_squared += drift * drift;
      scores.forecast_times_drift += forecast[index] * drift;
      scores.forecast_squared += double{forecast[index]} * forecast[index];
    }
  }
  error_sums.rows += rows_squared;
  error_sums.errors_before_correction += drift_squared;
  error_sums.errors_after_correction +=
      drift_squared - 2 * scores.forecast_times_drift + scores.forecast_squared;
  scores_ = {kScoreDecay * scores_.forecast_times_drift + scores.forecast_times_drift / gain_,
             kScoreDecay * scores_.forecast_squared + scores.forecast_squared / gain_ / gain_};
  if (regression_) {
    version_samples_[sample.phase] = latest_sample_;
  }
}

size_t DriftPredictor::get_max_state_bytes() const {
  size_t byte_count = sizeof(scores_);
  for (const size_t sample : version_samples_) {
    byte_count += sizeof(uint64_t) + get_matrix_bytes(regression_->get_sample_rows(sample)).size();
  }
  return byte_count;
}

void DriftPredictor::save_state(ByteWriter& writer) const {
  writer.write_value(scores_);
  for (const size_t sample : version_samples_) {
    writer.write_sized(get_matrix_bytes(regression_->get_sample_rows(sample)));
  }
}

void DriftPredictor::restore_state(ByteReader& reader) {
  scores_ = reader.read_value<Scores>();
  for (size_t phase = 0; phase < version_samples_.size(); ++phase) {
    reader.read_sized_into(get_matrix_bytes(sampled_rows_.get_view()));
    regression_->set_sample(phase, sampled_rows_.get_view());
    version_samples_[phase] = phase;
  }
}

}  // namespace halograph
