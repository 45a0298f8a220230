// The model's only view of other partitions. It hides the network, coding and staleness.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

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

// The largest RowTile that a model passes to a Boundary.
constexpr LocalRowId kMaxTileRows = 256;

enum class RowForm : uint8_t {
  // A hidden layer's output before its ReLU, where drift is closest to linear. The reader applies the ReLU,
  // the dropout mask and the next layer's linear map. Gradients are those of the ReLU's output: the reader's
  // part includes the mask, and the owner applies only the ReLU's derivative to it.
  kHidden,
  // The next layer's transformed rows where those are narrower, and otherwise the same as kHidden. Valid for
  // fresh exchange only.
  kTransformed,
};

// Exchange point k, for k in [0, layer_count - 1), carries the output of layer k. In a pass the model calls,
// for each point in ascending order:
//
//   write_embeddings (owned rows below interior_begin), send_embeddings, <interior rows>,
//   wait_for_embeddings, read_halo_embeddings (all halo rows)
//
// and then, in a training pass, for each point in descending order:
//
//   write_halo_gradients (the rows of get_required_gradient_rows), send_gradients, <interior rows>,
//   wait_for_gradients, add_remote_gradients (owned rows below interior_begin)
//
// Methods that take a tile see each row once per pass, in any order. They run concurrently on disjoint rows,
// and a tile may include interior rows. The other methods are called by
// one thread while no tile method runs. Halo tiles use LocalGraph's row numbers, from owned_count on.
class Boundary {
 public:
  virtual ~Boundary() = default;

  virtual RowForm get_row_form() const = 0;

  // 0, or Model::get_first_exchange_point. The model computes the halo rows of earlier points itself, and the
  // argument `point` of the methods below counts from this one.
  virtual int get_first_point() const { return 0; }

  // If true, the pass has no interior rows, so write_embeddings sees every owned row.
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

// Collective operations for values that never change, such as input features and degrees. Every partition
// makes the same calls in the same order.
class StaticExchange {
 public:
  virtual ~StaticExchange() = default;

  // Copies each halo row's `row_bytes` bytes from its owner. `owned_rows` has owned_count + mean_count rows
  // and `halo_rows` has halo_count rows, both without padding.
  virtual void fetch_halo_rows(std::span<const std::byte> owned_rows, std::span<std::byte> halo_rows,
                               size_t row_bytes) = 0;

  // Replaces `values` with their sums over all partitions.
  virtual void sum_over_partitions(std::span<double> values) = 0;
};

}  // namespace halograph
