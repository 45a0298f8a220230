// The pattern of a training step: arithmetic, all-to-all rounds and an all-reduce, whose results are checked.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "bench/micro/machine_counters.h"
#include "collective/all_reduce.h"
#include "collective/all_to_all.h"
#include "common/random.h"

namespace halograph {

// Arithmetic on data that fills much of a level-2 cache.
class TileWork {
 public:
  void run_tile() {
    for (int pass = 0; pass < 4; ++pass) {
      for (float& value : values_) {
        value = value * 0.5F + 1;
      }
      asm volatile("" : : "r"(values_.data()) : "memory");
    }
  }

  double measure_tile_seconds() {
    constexpr int kTileCount = 1000;
    const double start_seconds = read_clock_seconds(CLOCK_THREAD_CPUTIME_ID);
    for (int tile = 0; tile < kTileCount; ++tile) {
      run_tile();
    }
    return (read_clock_seconds(CLOCK_THREAD_CPUTIME_ID) - start_seconds) / kTileCount;
  }

 private:
  std::vector<float> values_ = std::vector<float>(size_t{128} << 10);
};

struct StepShape {
  size_t round_count = 2;
  size_t frame_bytes = 0;  // the mean; frames have from half to one and a half times as many
  size_t weight_count = 5'300;
  size_t tile_count = 0;
  // The part of the tiles between two rounds that runs while the first is in flight.
  double overlap_share = 0.25;
};

struct StepRoutes {
  AllToAll* all_to_all = nullptr;  // null for a step without rounds
  Transport* reduction_transport = nullptr;
  ReductionShape reduction_shape;
  std::function<void()> poll_between_tiles;  // may be empty
};

class EmulatedStep {
 public:
  explicit EmulatedStep(TileWork& work) : work_(work) {}

  // Returns the CPU seconds of the tiles.
  double run_step(const StepShape& shape, const StepRoutes& routes) {
    tile_seconds_ = 0;
    const size_t segment_tile_count = shape.tile_count / (shape.round_count + 1);
    const auto overlapped_tile_count = static_cast<size_t>(shape.overlap_share * segment_tile_count);
    run_tiles(segment_tile_count, {});
    for (size_t round = 0; round < shape.round_count; ++round, ++round_index_) {
      if (routes.all_to_all != nullptr) {
        start_round(*routes.all_to_all, shape.frame_bytes);
      }
      run_tiles(overlapped_tile_count, routes.poll_between_tiles);
      if (routes.all_to_all != nullptr) {
        finish_round(*routes.all_to_all, shape.frame_bytes);
      }
      run_tiles(segment_tile_count - overlapped_tile_count, {});
    }
    reduce_gradient(*routes.reduction_transport, shape.weight_count, routes.reduction_shape);
    return tile_seconds_;
  }

 private:
  void run_tiles(size_t tile_count, const std::function<void()>& poll) {
    const double start_seconds = read_clock_seconds(CLOCK_THREAD_CPUTIME_ID);
    for (size_t tile = 0; tile < tile_count; ++tile) {
      work_.run_tile();
      if (poll) {
        poll();
      }
    }
    tile_seconds_ += read_clock_seconds(CLOCK_THREAD_CPUTIME_ID) - start_seconds;
  }

  // The size of a frame, and the value of all its bytes.
  std::pair<size_t, char> describe_frame(PartitionId source, PartitionId destination,
                                         size_t mean_bytes) const {
    const uint64_t hash = hash_keys(round_index_, source, destination);
    return {mean_bytes / 2 + 1 + hash % (mean_bytes + 1), static_cast<char>(hash >> 56)};
  }

  void start_round(AllToAll& all_to_all, size_t frame_bytes) const {
    std::vector<Bytes> frames;
    for (const PartitionId neighbor : all_to_all.get_neighbors()) {
      const auto [size, value] =
          describe_frame(all_to_all.get_transport().get_partition(), neighbor, frame_bytes);
      frames.emplace_back(size, value);
    }
    all_to_all.start_round(0, std::move(frames), TrafficClass::kBoundary);
  }

  void finish_round(AllToAll& all_to_all, size_t frame_bytes) const {
    const std::vector<Bytes> frames = all_to_all.finish_round(0);
    for (size_t index = 0; index < frames.size(); ++index) {
      const auto [size, value] = describe_frame(all_to_all.get_neighbors()[index],
                                                all_to_all.get_transport().get_partition(), frame_bytes);
      check_invariant(
          frames[index].size() == size && frames[index].front() == value && frames[index].back() == value,
          "each frame is the one that its neighbor sent");
    }
  }

  // Partial sums have 8 bytes, and results 4.
  static void reduce_gradient(Transport& transport, size_t weight_count, ReductionShape shape) {
    const auto add_terms = [](ByteView terms, std::span<char> partials) {
      const std::span sums(reinterpret_cast<int64_t*>(partials.data()), partials.size() / sizeof(int64_t));
      std::transform(sums.begin(), sums.end(), reinterpret_cast<const int64_t*>(terms.data()), sums.begin(),
                     std::plus<>());
    };
    const auto narrow_sums = [](ByteView partials, std::span<char> results) {
      std::copy_n(reinterpret_cast<const int64_t*>(partials.data()), partials.size() / sizeof(int64_t),
                  reinterpret_cast<int32_t*>(results.data()));
    };
    std::vector<int64_t> partials(weight_count, 1);
    std::vector<int32_t> results(weight_count);
    all_reduce(transport, {sizeof(int64_t), sizeof(int32_t), add_terms, narrow_sums},
               {reinterpret_cast<char*>(partials.data()), view_bytes(partials).size()},
               {reinterpret_cast<char*>(results.data()), view_bytes(results).size()},
               TrafficClass::kAllReduce, shape);
    check_invariant(std::ranges::count(results, transport.get_partition_count()) == std::ssize(results),
                    "each sum has one term per partition");
  }

  TileWork& work_;
  uint64_t round_index_ = 0;
  double tile_seconds_ = 0;
};

}  // namespace halograph
