// The frames and caches of the corrected exchange (docs/design/exchange.md#corrected-rows).
//
// A *channel* is the n-th corrected round of every pass. All state belongs to one channel and one pair of a
// sender and a reader. A pair may have only a few rows, so its state is a range of its channel's arrays, and
// its frame needs no allocation.
#pragma once

#include <optional>
#include <vector>

#include "common/job_config.h"
#include "common/large_vector.h"
#include "common/parallel.h"
#include "exchange/correction_codec.h"
#include "exchange/row_trace.h"
#include "exchange/staleness_effects.h"
#include "model/boundary.h"

namespace halograph {

// The error bound of gradients is this multiple of that of embeddings. The backward pass is linear in them,
// so their noise averages out (journal/corrected-exchange.md).
constexpr double kGradientToleranceFactor = 10;

struct CorrectionSettings {
  uint64_t seed = 0;
  double tolerance = 0;  // of embeddings
  // The passes of its multiples are keyframes, which read no earlier state. With 1, all are.
  Step keyframe_interval = 1;
};

// Nothing if the training pass of `step` has exact rows.
std::optional<CorrectionSettings> select_correction_settings(const JobConfig& config, Step step);

// Whether that pass reads the caches of the previous one, if that was corrected.
bool reads_corrected_caches(const JobConfig& config, Step step);

// A round is start_round, encode_frames and decode_frames. Frames are indexed like `neighbors`.
class CorrectedCoding {
 public:
  // `pool` must outlive the coding.
  CorrectedCoding(uint32_t own_index, std::span<const uint32_t> neighbors, ThreadPool& pool)
      : own_index_(own_index), neighbors_(neighbors.begin(), neighbors.end()), pool_(pool) {}

  // A channel whose caches are not those of step - 1 has a keyframe too. `trace` may be null.
  void start_pass(Step step, const CorrectionSettings& settings, const RowTrace* trace);

  // Returns one row per sent slot, for the caller to fill.
  MatrixView start_round(const FreshRound& round);
  std::vector<Bytes> encode_frames();
  // Returns one row per received slot. Throws kCorruption for a malformed frame, and the caches are then
  // unusable.
  MatrixView decode_frames(std::vector<Bytes> frames);

  // These describe the rounds since start_pass. The age is that of the oldest row in use.
  uint32_t get_round_count() const { return channel_; }
  Step get_max_age() const { return max_age_; }
  const CorrectionSums& get_embedding_sums() const { return embedding_sums_; }
  const CorrectionSums& get_gradient_sums() const { return gradient_sums_; }

  // Frees the memory that only a round needs.
  void release_round_rows() { round_rows_ = LargeVector<float>(); }
  // Frees all memory. The next pass is a keyframe, so all neighbors must do the same.
  void release_caches();

  // Appends the caches of the rows that `neighbor` sends. They are restored at both ends.
  void save_received_caches(size_t neighbor, Bytes& output) const;
  // Each takes the neighbors in ascending order, and throws kCorruption for a malformed state.
  void restore_received_caches(size_t neighbor, ByteView state);
  void restore_sent_caches(size_t neighbor, ByteView neighbor_state);

 private:
  // One end of one channel, by slot.
  struct RowCache {
    Step step = -1;  // of its last round
    uint32_t width = 0;
    std::vector<uint32_t> offsets = {0};  // of each neighbor's slots
    LargeVector<uint16_t> rows;           // bf16, with padding
    std::vector<uint8_t> ages;            // only the reader counts them
  };
  using ChannelCaches = std::vector<RowCache>;  // by channel

  struct Frame;
  struct Segment;
  struct FrameList;

  FrameList list_frames(std::span<const uint32_t> offsets, ChannelCaches& caches) const;
  template <typename Body>
  void run_frames(FrameList& list, const Body& body);
  template <typename Body>
  void run_segments(FrameList& list, const Body& body);
  uint64_t get_frame_key(uint32_t sender, uint32_t reader) const;
  MatrixView get_round_rows(std::span<const uint32_t> offsets) const;
  static void write_frame(const FrameList& list, const Frame& frame, ByteView header, Bytes& output);
  void parse_frame(Bytes& bytes, FrameList& list, Frame& frame) const;
  void trace_frame(std::string_view event, const FrameList& list, const Frame& frame, ByteView bytes) const;
  static void append_caches(size_t neighbor, ByteView state, ChannelCaches& caches);

  uint32_t own_index_;
  std::vector<uint32_t> neighbors_;
  ThreadPool& pool_;
  ChannelCaches sent_caches_;
  ChannelCaches received_caches_;
  std::vector<Bytes> spare_frames_;  // the empty buffers of the last round

  Step step_ = 0;
  CorrectionSettings settings_;
  const RowTrace* trace_ = nullptr;
  Step max_age_ = 0;
  CorrectionSums embedding_sums_;
  CorrectionSums gradient_sums_;

  uint32_t channel_ = 0;
  FreshRound round_;
  LargeVector<float> round_rows_;  // the sent ones, then their payloads, and then the received ones
};

}  // namespace halograph
