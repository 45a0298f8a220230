// Exact exchange of values that never change, counted as set-up traffic.
#pragma once

#include "exchange/halo_layout.h"
#include "model/boundary.h"
#include "net/transport.h"

namespace halograph {

class TransportStaticExchange final : public StaticExchange {
 public:
  // `layout` and `transport` must outlive the object.
  TransportStaticExchange(const HaloLayout& layout, Transport& transport)
      : layout_(layout), transport_(transport) {}

  void fetch_halo_rows(std::span<const std::byte> owned_rows, std::span<std::byte> halo_rows,
                       size_t row_bytes) override;

  void sum_over_partitions(std::span<double> values) override;

 private:
  const HaloLayout& layout_;
  Transport& transport_;
};

}  // namespace halograph
