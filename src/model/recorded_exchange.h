// Lets a partition repeat a sequence of collective calls without the other partitions.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "common/error.h"
#include "model/boundary.h"

namespace halograph {

class RecordedExchange final : public StaticExchange {
 public:
  // Forwards every call to `source` and records the results, until start_replay.
  explicit RecordedExchange(StaticExchange& source) : source_(&source) {}

  // The following calls return the recorded results, from the first one on.
  void start_replay() {
    source_ = nullptr;
    next_index_ = 0;
  }

  void fetch_halo_rows(std::span<const std::byte> owned_rows, std::span<std::byte> halo_rows,
                       size_t row_bytes) override {
    if (source_ != nullptr) {
      source_->fetch_halo_rows(owned_rows, halo_rows, row_bytes);
    }
    record_or_replay(halo_rows);
  }

  // Only training passes need it, and their layers are made first.
  std::vector<Bytes> exchange_payloads(std::vector<Bytes> payloads) override {
    check_invariant(source_ != nullptr, "a replay exchanges no payloads");
    return source_->exchange_payloads(std::move(payloads));
  }

  void sum_over_partitions(std::span<double> values) override {
    if (source_ != nullptr) {
      source_->sum_over_partitions(values);
    }
    record_or_replay(std::as_writable_bytes(values));
  }

 private:
  void record_or_replay(std::span<std::byte> result) {
    if (source_ != nullptr) {
      results_.emplace_back(result.begin(), result.end());
      return;
    }
    check_invariant(next_index_ < results_.size() && results_[next_index_].size() == result.size(),
                    "a replay makes the recorded calls");
    std::ranges::copy(results_[next_index_++], result.begin());
  }

  StaticExchange* source_;
  std::vector<std::vector<std::byte>> results_;
  size_t next_index_ = 0;
};

}  // namespace halograph
