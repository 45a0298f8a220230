// Exact exchange of values that never change, counted as set-up traffic.
#pragma once

#include "exchange/halo_layout.h"
#include "model/boundary.h"
#include "net/transport.h"

namespace halograph {

constexpr size_t kMaxStaticRoundBytes = 30'000'000;

class TransportStaticExchange final : public StaticExchange {
 public:
  // `layout` and `transport` must outlive the object. In one round, the partitions send at most about
  // `max_round_bytes` on average, so that the buffers of a large halo are reused instead of touched anew.
  TransportStaticExchange(const HaloLayout& layout, Transport& transport,
                          size_t max_round_bytes = kMaxStaticRoundBytes)
      : layout_(layout), transport_(transport), max_round_bytes_(max_round_bytes) {}

  void fetch_halo_rows(std::span<const std::byte> owned_rows, std::span<std::byte> halo_rows,
                       size_t row_bytes) override;

  std::vector<Bytes> exchange_payloads(std::vector<Bytes> payloads) override;

  void sum_over_partitions(std::span<double> values) override;

 private:
  const HaloLayout& layout_;
  Transport& transport_;
  size_t max_round_bytes_;
};

}  // namespace halograph
