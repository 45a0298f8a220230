// The model's only view of other partitions. It hides the network, coding and staleness.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"
#include "kernels/matrix.h"

namespace halograph {

// Consecutive rows in fp32. Row `rows.begin + i` starts at `values + i * stride`. The stride is a multiple
// of 16 and at least the row width; the columns between the two hold zeros.
struct RowTile {
  RowRange rows;
  float* values = nullptr;
  size_t stride = 0;
};

// The largest RowTile that a model passes to a StaleBoundary.
constexpr LocalRowId kMaxTileRows = 256;

// Exchange point k, for k in [0, layer_count - 1), carries the output of layer k. This one carries the
// embeddings of the pairs' endpoints.
constexpr int kPairPoint = -1;

constexpr uint32_t kNoSlot = UINT32_MAX;

// What a round's rows are, which determines how large an error the corrected exchange may give them.
enum class RowContent : uint8_t {
  kEmbeddings,
  kGradients,    // The pass is linear in them.
  kExactValues,  // such as maxima, which the reader compares for equality
};

// The rows of one point in one direction. Neighbor i has the slots from offsets[i] to offsets[i + 1].
struct FreshRound {
  int point = 0;
  bool has_gradients = false;
  uint32_t width = 0;
  std::span<const uint32_t> sent_offsets;
  std::span<const uint32_t> received_offsets;
  RowContent content = has_gradients ? RowContent::kGradients : RowContent::kEmbeddings;
  // Equally many on all partitions. send_rows reads them, and wait_for_rows replaces them with their sums.
  std::span<float> summed_values;
};

// Rows that arrive within the pass that computes them. A round calls the methods in this order. Those that
// take slots have one fp32 row per slot, skip kNoSlot, and run concurrently for different slots.
// Every sent slot is written, and all training passes have the same rounds, with the same slots unless
// the job has batches.
class FreshBoundary {
 public:
  virtual ~FreshBoundary() = default;

  // If false, read_rows gives unbiased estimates of the written rows, which a repeated round would change.
  virtual bool has_exact_rows() const { return true; }

  virtual void start_round(const FreshRound& round) = 0;
  virtual void write_rows(std::span<const uint32_t> slots, const MatrixView& rows) = 0;
  virtual void send_rows() = 0;
  virtual void wait_for_rows() = 0;
  // Leaves the padding columns as they are.
  virtual void read_rows(std::span<const uint32_t> slots, const MatrixView& rows) = 0;
  virtual void finish_round() = 0;

  // Replaces `values` with their sums over all partitions. No round is in progress.
  virtual void sum_over_partitions(std::span<double> values) = 0;
};

// Cached rows. They are a hidden layer's output before its ReLU, where drift is closest to linear. The reader
// applies the ReLU, the dropout mask and the next layer's linear map. Gradients are those of the ReLU's
// output: the reader's part includes the mask, and the owner applies only the ReLU's derivative to it.
//
// The argument `point` counts from Model::get_first_cached_point. In a pass the model calls, for each point
// in ascending order:
//
//   write_embeddings (owned rows below interior_begin), send_embeddings,
//   wait_for_embeddings, read_halo_embeddings (all halo rows)
//
// and then, for each point in descending order:
//
//   write_halo_gradients (the rows of get_required_gradient_rows), send_gradients,
//   wait_for_gradients, add_remote_gradients (owned rows below interior_begin)
//
// Methods that take a tile see each row once per pass, in any order. They run concurrently on disjoint rows,
// and a tile may include interior rows. The other methods are called by
// one thread while no tile method runs. Halo tiles use LocalGraph's row numbers, from owned_count on.
class StaleBoundary {
 public:
  virtual ~StaleBoundary() = default;

  // If true, write_embeddings sees every owned row.
  virtual bool needs_all_owned_rows() const { return false; }

  virtual void write_embeddings(int point, const RowTile& owned_tile) = 0;
  virtual void send_embeddings(int point) = 0;
  virtual void wait_for_embeddings(int point) = 0;
  // Fills every column of the stride.
  virtual void read_halo_embeddings(int point, const RowTile& halo_tile) = 0;

  // The halo rows whose gradients are sent in this pass, as ascending ranges. The model need not compute the
  // others.
  virtual std::vector<RowRange> get_required_gradient_rows(int point) const = 0;
  virtual void write_halo_gradients(int point, const RowTile& halo_tile) = 0;
  virtual void send_gradients(int point) = 0;
  virtual void wait_for_gradients(int point) = 0;
  // Adds only to the elements in `active_mask`, a bit mask of the tile, unless that is null. That is the
  // ReLU's derivative, applied to the few rows that have remote readers.
  virtual void add_remote_gradients(int point, const RowTile& owned_tile, const uint8_t* active_mask) = 0;
};

class StaticExchange;

// Of a training pass. Without `stale`, every row is fresh.
struct Boundary {
  FreshBoundary& fresh;
  StaleBoundary* stale = nullptr;
  // Whether the rows for `stale` are computed once more, from inputs without dropout. Otherwise they carry
  // the noise of this step's masks into later steps. Where a layer is linear in its input, such a row is the
  // expectation of the owner's own, so the gradient through the owner's masks stays unbiased.
  bool denoises_rows = false;
  // A pass of a batch plans its rows through it, before its first round.
  StaticExchange* batch_exchange = nullptr;
};

// By neighbor, one byte for each of its NeighborRows, which is 1 if the row travels and otherwise 0.
struct RowMasks {
  std::vector<Bytes> halo_masks;
  std::vector<Bytes> boundary_masks;
};

// The operands of a transfer of static rows. Rows are `stride_bytes` apart, and the first `row_bytes` bytes
// of each travel.
struct StaticRows {
  // Row `row` of owned_rows followed by mean_rows. It is empty after their end.
  std::span<const std::byte> get_source_row(LocalRowId row) const {
    const size_t offset = row * stride_bytes;
    if (offset < owned_rows.size()) {
      return owned_rows.subspan(offset, row_bytes);
    }
    const size_t mean_offset = offset - owned_rows.size();
    return mean_offset < mean_rows.size() ? mean_rows.subspan(mean_offset, row_bytes)
                                          : std::span<const std::byte>();
  }

  // Together, these have owned_count + mean_count rows, or owned_count if the partial means are zeros.
  std::span<const std::byte> owned_rows;
  std::span<const std::byte> mean_rows;
  std::span<std::byte> halo_rows;  // halo_count rows
  size_t row_bytes = 0;
  size_t stride_bytes = 0;
};

// Collective operations for values that never change, such as input features and degrees. Every partition
// makes the same calls in the same order.
class StaticExchange {
 public:
  virtual ~StaticExchange() = default;

  virtual PartitionId get_partition() const = 0;
  virtual uint32_t get_partition_count() const = 0;

  // Copies each halo row from its owner.
  virtual void transfer_rows(const StaticRows& rows) = 0;

  // The same for rows without padding. `owned_rows` includes any partial means.
  void fetch_halo_rows(std::span<const std::byte> owned_rows, std::span<std::byte> halo_rows,
                       size_t row_bytes) {
    transfer_rows({.owned_rows = owned_rows,
                   .halo_rows = halo_rows,
                   .row_bytes = row_bytes,
                   .stride_bytes = row_bytes});
  }

  // Sends one payload to each of LocalGraph::neighbors, and returns theirs.
  virtual std::vector<Bytes> exchange_payloads(std::vector<Bytes> payloads) = 0;

  // Replaces `values` with their sums over all partitions.
  virtual void sum_over_partitions(std::span<double> values) = 0;
};

}  // namespace halograph
