// Estimates the current value of cached halo embeddings.
//
// A partition knows how a sample of its own rows has moved since each recent step. A ridge regression
// per age turns that into an affine map, which is applied to the cached rows of that age. Each scheduled
// phase scores the forecast made for it, and least squares on the scores sets the gain of the maps.
#pragma once

#include <optional>
#include <vector>

#include "common/bytes.h"
#include "common/parallel.h"
#include "exchange/channel.h"
#include "exchange/drift_regression.h"
#include "exchange/halo_layout.h"
#include "exchange/staleness_effects.h"

namespace halograph {

// The owned rows from which a predictor of rows of `width` learns, if the partition has that many.
uint32_t get_predictor_sample_count(uint32_t width);

// In each pass: sample_owned_rows for every boundary row, fit_maps, then predict_rows. Around the frames of
// a stale pass: record_forecasts, then score_forecasts, both before
// the next fit_maps.
class DriftPredictor {
 public:
  // `layout` has halo rows. Unless `is_enabled`, the predictor only measures errors. The references must
  // outlive it.
  DriftPredictor(const HaloLayout& layout, const RowCache& cache, bool is_enabled, ThreadPool& pool);

  // If so, sample_owned_rows needs every owned row.
  bool samples_interior_rows() const { return samples_interior_rows_; }

  // Thread-safe for disjoint tiles.
  void sample_owned_rows(const RowTile& owned_tile);

  void fit_maps(const PassPlan& plan);

  // Writes the cached rows of `slots` plus their predicted drift. Thread-safe. The predictor must be enabled.
  void predict_rows(RowRange slots, const MatrixView& output) const;

  void record_forecasts(Step step);
  void score_forecasts(Step step, CacheErrorSums& error_sums);

  size_t get_max_state_bytes() const;
  // Valid while no frame is pending.
  void save_state(ByteWriter& writer) const;
  void restore_state(ByteReader& reader);

 private:
  struct DriftMap {
    PackedWeights transition;
    std::vector<float> bias;
  };

  // Decayed sums for the least-squares gain.
  struct Scores {
    double forecast_times_drift = 0;
    double forecast_squared = 0;
  };

  // Consecutive slots that have the same map.
  struct MapRun {
    SlotId end_slot = 0;
    size_t map_index = 0;
  };

  size_t get_map_index(Step version) const { return version % groups_.phase_count; }
  void index_map_runs();

  const SlotGroups& groups_;
  const RowCache& cache_;
  ThreadPool& pool_;

  bool samples_interior_rows_ = false;
  SlotIndex sample_index_;
  Matrix sampled_rows_;
  std::optional<DriftRegression> regression_;  // absent unless the predictor is enabled
  size_t latest_sample_ = 0;
  std::vector<size_t> version_samples_;  // by map index

  Scores scores_;
  float gain_ = 1;  // contained in maps_
  std::vector<DriftMap> maps_;
  std::vector<MapRun> map_runs_;
  std::vector<Matrix> transitions_;  // scratch space, by thread

  Matrix held_rows_;
  Matrix forecast_drifts_;
  Matrix arrived_rows_;
};

}  // namespace halograph
