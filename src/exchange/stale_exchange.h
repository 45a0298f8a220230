// Moves rows between the model's tiles, the caches and the neighbors.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "collective/block_collective.h"
#include "common/parallel.h"
#include "exchange/channel.h"
#include "exchange/curvature_probe.h"
#include "exchange/drift_predictor.h"
#include "exchange/row_trace.h"
#include "model/boundary.h"

namespace halograph {

struct ExchangeSettings {
  int first_point = 0;
  int point_count = 1;
  uint32_t width = 0;
  uint32_t wire_bits = 32;
  int64_t staleness_bound = 1;  // at least the phase count; see schedule.h
  bool corrects_drift = false;
  // Unless it is null, the last point has only these rows.
  const RowMasks* last_point_masks = nullptr;
};

// Every method that sends or waits is a collective call. Destroy an exchange only after
// apply_pending_frames, or together with its BlockCollective.
class StaleExchange final : public StaleBoundary {
 public:
  // `layout`, `collective` and `pool` must outlive the exchange.
  StaleExchange(ExchangeSettings settings, const HaloLayout& layout, BlockCollective& collective,
                ThreadPool& pool);

  // Precedes each pass of the model. Passes have consecutive steps. `trace` may be null.
  void start_pass(Step step, const RowTrace* trace);

  // Whether the pass uses no row of an earlier step.
  bool is_fresh_pass() const { return plan_.is_immediate && plan_.phases.contains_phase(0); }

  // The largest age among the rows that this pass has used, from their version stamps.
  int64_t get_max_staleness() const { return max_staleness_; }

  // Returns and clears what was measured on the rows that arrived since the last call.
  StalenessEffects take_effects();

  // Waits for the frames of the last pass and applies them. The next pass would do so before it reads a row,
  // so calling this changes no result.
  void apply_pending_frames();

  // Applies pending frames and appends the caches and predictors. Throws kInternal if the checksum of a cache
  // differs from that of its sender's references.
  void save_state(Bytes& output);

  // Reads what save_state wrote after the pass of `step` - 1, and throws kCorruption for anything else.
  // restore_references must follow on every partition.
  void restore_state(Step step, ByteReader& reader);

  // Copies every cache to its sender.
  void restore_references();

  bool needs_all_owned_rows() const override {
    return !predictors_.empty() && predictors_.front().samples_interior_rows();
  }
  void write_embeddings(int point, const RowTile& owned_tile) override;
  void send_embeddings(int point) override;
  void wait_for_embeddings(int point) override;
  void read_halo_embeddings(int point, const RowTile& halo_tile) override;
  std::vector<RowRange> get_required_gradient_rows(int point) const override;
  void write_halo_gradients(int point, const RowTile& halo_tile) override;
  void send_gradients(int point) override;
  void wait_for_gradients(int point) override;
  void add_remote_gradients(int point, const RowTile& owned_tile, const uint8_t* active_mask) override;

 private:
  // A round that has started and is not applied yet.
  struct Round {
    uint8_t tag = 0;
    std::span<Channel* const> channels;
    PassPlan plan;
  };

  Channel& get_embedding_channel(int point) const { return *channels_[point]; }
  Channel& get_gradient_channel(int point) const { return *channels_[settings_.point_count + point]; }

  // `halo_tile` holds the rows of `slots`.
  void read_embedding_slots(int point, RowRange slots, const RowTile& halo_tile);
  void write_gradient_slots(int point, RowRange slots, const RowTile& halo_tile);

  // Whether the stale rows of both directions share a round. After a later first point, enough of the pass
  // remains for all of them to travel.
  bool has_single_round() const { return settings_.first_point > 0 || collective_.is_relayed(); }

  // The threads share the first touch of the pages.
  void initialize_rows();
  void start_round(uint8_t tag, std::span<Channel* const> channels);
  void trace_frames(std::string_view event, const Round& round, std::span<const Bytes> frames) const;
  void apply_oldest_round();
  void apply_frames(const Round& round, std::span<const Bytes> frames);
  // Applies every round that is due for `channel` and checks the ages of its rows against the bound.
  void prepare_cache(const Channel& channel);
  // One checksum per neighbor, of its references or of its caches in all channels.
  std::vector<Bytes> hash_channel_ends(bool hashes_references);
  // Finishes the round that carries the checksums of the neighbors' references.
  void compare_reference_checksums();

  ExchangeSettings settings_;
  const HaloLayout& layout_;
  BlockCollective& collective_;
  ThreadPool& pool_;

  // By slot of the last point, or empty; see SlotMask.
  std::vector<uint8_t> halo_mask_;
  std::vector<uint8_t> boundary_mask_;
  std::deque<Channel> channel_storage_;
  std::vector<Channel*> channels_;         // the embeddings of every point, then the gradients of every point
  std::deque<DriftPredictor> predictors_;  // by point, or empty
  std::deque<CurvatureProbe> probes_;      // likewise

  bool has_rows_ = false;
  Step first_stale_step_ = 0;
  PassPlan plan_;
  const RowTrace* trace_ = nullptr;
  std::deque<Round> pending_rounds_;
  int64_t max_staleness_ = 0;
  StalenessEffects effects_;
};

}  // namespace halograph
