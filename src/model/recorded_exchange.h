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
  // Forwards every call to `source` until start_replay. Without `is_recording`, no call may follow that.
  RecordedExchange(StaticExchange& source, bool is_recording)
      : source_(&source), is_recording_(is_recording) {}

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

  std::vector<Bytes> exchange_payloads(std::vector<Bytes> payloads) override {
    if (source_ != nullptr) {
      payloads = source_->exchange_payloads(std::move(payloads));
    }
    for (Bytes& payload : payloads) {
      payload.resize(source_ != nullptr ? payload.size() : results_.at(next_index_).size());
      record_or_replay(std::as_writable_bytes(std::span(payload)));
    }
    return payloads;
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
      if (is_recording_) {
        results_.emplace_back(result.begin(), result.end());
      }
      return;
    }
    check_invariant(next_index_ < results_.size() && results_[next_index_].size() == result.size(),
                    "a replay makes the recorded calls");
    std::ranges::copy(results_[next_index_++], result.begin());
  }

  StaticExchange* source_;
  bool is_recording_;
  std::vector<std::vector<std::byte>> results_;
  size_t next_index_ = 0;
};

}  // namespace halograph
