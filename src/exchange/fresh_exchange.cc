#include "exchange/fresh_exchange.h"

#include <algorithm>
#include <cstring>

#include "collective/payload_reuse.h"
#include "common/large_vector.h"
#include "common/pages.h"
#include "exchange/round_tags.h"

namespace halograph {

void FreshExchange::start_pass(Step step, TrafficClass traffic, const RowTrace* trace,
                               const std::optional<CorrectionSettings>& correction) {
  is_corrected_pass_ = correction.has_value();
  if (correction) {
    coding_.start_pass(step, *correction, trace);
  } else {
    coding_.release_round_rows();  // The exact frames take that memory.
  }
  step_ = step;
  traffic_ = traffic;
  trace_ = trace;
  header_.clear();
  ByteWriter(header_).write_varint(step);
}

size_t FreshExchange::get_frame_size(std::span<const uint32_t> offsets, size_t neighbor) const {
  const size_t slot_count = offsets[neighbor + 1] - offsets[neighbor];
  return slot_count == 0 ? 0 : header_.size() + slot_count * round_.width * sizeof(float);
}

template <typename Visitor>
void FreshExchange::visit_slots(std::span<const uint32_t> offsets, std::span<const uint32_t> slots,
                                const Visitor& visit_row) {
  size_t row_bytes = round_.width * sizeof(float);
  RowRange frame_slots;
  char* frame_rows = nullptr;
  if (is_corrected_round()) {
    row_bytes = corrected_rows_.get_stride_bytes();
    frame_slots = {0, corrected_rows_.row_count};
    frame_rows = static_cast<char*>(corrected_rows_.data);
  }
  for (size_t index = 0; index < slots.size(); ++index) {
    const uint32_t slot = slots[index];
    if (slot == kNoSlot) {
      continue;
    }
    if (slot - frame_slots.begin >= frame_slots.get_row_count()) {
      const size_t neighbor = std::ranges::upper_bound(offsets, slot) - offsets.begin() - 1;
      frame_rows = frames_.at(neighbor).data() + header_.size();
      frame_slots = {offsets[neighbor], offsets[neighbor + 1]};
    }
    visit_row(frame_rows + (slot - frame_slots.begin) * row_bytes, index);
  }
}

void FreshExchange::start_round(const FreshRound& round) {
  round_ = round;
  if (is_corrected_round()) {
    corrected_rows_ = coding_.start_round(round);
    return;
  }
  frames_.resize(collective_.get_neighbors().size());
  pool_.run_tasks(frames_.size(), [&](size_t neighbor, int /*thread_index*/) {
    frames_[neighbor].clear();
    if (const size_t byte_count = get_frame_size(round.sent_offsets, neighbor); byte_count > 0) {
      reserve_large_bytes(frames_[neighbor], byte_count);
      frames_[neighbor].append(header_).resize(byte_count);
    }
  });
}

void FreshExchange::write_rows(std::span<const uint32_t> slots, const MatrixView& rows) {
  visit_slots(round_.sent_offsets, slots, [&](char* bytes, size_t index) {
    std::memcpy(bytes, rows.get_row(index), round_.width * sizeof(float));
  });
}

void FreshExchange::read_rows(std::span<const uint32_t> slots, const MatrixView& rows) {
  visit_slots(round_.received_offsets, slots, [&](const char* bytes, size_t index) {
    std::memcpy(rows.get_row(index), bytes, round_.width * sizeof(float));
  });
}

void FreshExchange::finish_round() { std::ranges::for_each(frames_, recycle_payload); }

void FreshExchange::sum_over_partitions(std::span<double> values) {
  collective_.sum_over_blocks(values, traffic_);
}

void FreshExchange::trace_frames(std::string_view event) const {
  for (size_t neighbor = 0; neighbor < frames_.size() && trace_ != nullptr; ++neighbor) {
    trace_->trace_frame(event, {0, 1}, {format_channel_name(round_.point, round_.has_gradients)}, neighbor,
                        frames_[neighbor]);
  }
}

void FreshExchange::send_rows() {
  if (is_corrected_round()) {
    frames_ = coding_.encode_frames();
  } else {
    trace_frames("send");
  }
  if (round_.summed_values.empty()) {
    collective_.start_sparse_round(kFreshRowsTag, std::exchange(frames_, {}), traffic_);
  } else {
    collective_.start_summing_round(kFreshRowsTag, std::exchange(frames_, {}), round_.summed_values,
                                    traffic_);
  }
}

void FreshExchange::wait_for_rows() {
  frames_ = collective_.finish_sparse_round(
      kFreshRowsTag, [&](size_t neighbor) { return get_frame_size(round_.received_offsets, neighbor) > 0; });
  if (is_corrected_round()) {
    corrected_rows_ = coding_.decode_frames(std::exchange(frames_, {}));
    return;
  }
  validate_exact_frames();
  trace_frames("receive");
  if (trace_ != nullptr) {
    trace_->trace_use(step_, format_channel_name(round_.point, round_.has_gradients), /*phase_count=*/1,
                      [&](uint32_t /*phase*/, uint32_t neighbor) -> std::optional<Step> {
                        if (frames_[neighbor].empty()) {
                          return std::nullopt;
                        }
                        return ByteReader(frames_[neighbor], "row frame").read_varint();
                      });
  }
}

void FreshExchange::validate_exact_frames() const {
  for (size_t neighbor = 0; neighbor < frames_.size(); ++neighbor) {
    const Bytes& frame = frames_[neighbor];
    const size_t expected_size = get_frame_size(round_.received_offsets, neighbor);
    if (frame.size() != expected_size || (expected_size > 0 && !frame.starts_with(header_))) {
      throw_error(ErrorCode::kCorruption,
                  "block {} sent a row frame of {} bytes, expected {} bytes with version={}",
                  collective_.get_neighbors()[neighbor], frame.size(), expected_size, step_);
    }
  }
}

void FreshExchange::save_caches(Bytes& output) const {
  Bytes caches;
  for (size_t neighbor = 0; neighbor < collective_.get_neighbors().size(); ++neighbor) {
    caches.clear();
    coding_.save_received_caches(neighbor, caches);
    ByteWriter(output).write_sized(caches);
  }
}

void FreshExchange::restore_caches(ByteReader& reader) {
  std::vector<Bytes> payloads(collective_.get_neighbors().size());
  for (size_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
    payloads[neighbor] = reader.read_sized();
    coding_.restore_received_caches(neighbor, payloads[neighbor]);
  }
  reader.expect_end();
  collective_.start_round(kCacheStateTag, std::move(payloads), TrafficClass::kSetup);
  payloads = collective_.finish_round(kCacheStateTag);
  for (size_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
    coding_.restore_sent_caches(neighbor, std::exchange(payloads[neighbor], {}));
  }
}

}  // namespace halograph
