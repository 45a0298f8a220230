// A partition's view of neighbors that send zeros and discard what they receive.
#pragma once

#include <algorithm>

#include "model/boundary.h"

namespace halograph {

class IdleBoundary : public StaleBoundary, public FreshBoundary, public StaticExchange {
 public:
  void write_embeddings(int /*point*/, const RowTile& /*tile*/) override {}
  void send_embeddings(int /*point*/) override {}
  void wait_for_embeddings(int /*point*/) override {}
  void read_halo_embeddings(int /*point*/, const RowTile& tile) override {
    std::fill_n(tile.values, tile.rows.get_row_count() * tile.stride, 0.0F);
  }
  std::vector<RowRange> get_required_gradient_rows(int /*point*/) const override { return {required_rows}; }
  void write_halo_gradients(int /*point*/, const RowTile& /*tile*/) override {}
  void send_gradients(int /*point*/) override {}
  void wait_for_gradients(int /*point*/) override {}
  void add_remote_gradients(int /*point*/, const RowTile& /*tile*/, const uint8_t* /*active_mask*/) override {
  }

  void start_round(const FreshRound& /*round*/) override {}
  void write_rows(std::span<const uint32_t> /*slots*/, const MatrixView& /*rows*/) override {}
  void send_rows() override {}
  void wait_for_rows() override {}
  void read_rows(std::span<const uint32_t> /*slots*/, const MatrixView& rows) override {
    std::ranges::fill(rows.get_bytes(), std::byte{0});
  }
  void finish_round() override {}

  PartitionId get_partition() const override { return 0; }
  uint32_t get_partition_count() const override { return 1; }

  // Static halo rows repeat the owned ones.
  void transfer_rows(const StaticRows& rows) override {
    const std::span owned_rows = rows.owned_rows;
    const std::span halo_rows = rows.halo_rows;
    for (size_t offset = 0; offset < halo_rows.size(); offset += owned_rows.size()) {
      std::copy_n(owned_rows.begin(), std::min(owned_rows.size(), halo_rows.size() - offset),
                  &halo_rows[offset]);
    }
  }
  std::vector<Bytes> exchange_payloads(std::vector<Bytes> payloads) override { return payloads; }
  void sum_over_partitions(std::span<double> /*values*/) override {}

  RowRange required_rows;
};

}  // namespace halograph
