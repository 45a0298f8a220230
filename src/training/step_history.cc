#include "training/step_history.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "common/error.h"
#include "common/heap.h"
#include "training/model_state.h"
#include "training/model_state_scan.h"
#include "training/score_swing.h"

namespace halograph {
namespace {

using google::protobuf::internal::WireFormatLite;

// A record with a partition map takes bytes for every shard.
constexpr size_t kMaxUnsealedBytes = 1 << 20;

// Calls visit_field(is_record, bytes) for each field of a serialized ModelState. `bytes` include the tag.
template <typename Visitor>
void visit_fields(ByteView model_state, const Visitor& visit_field) {
  google::protobuf::io::CodedInputStream stream(
      reinterpret_cast<const uint8_t*>(model_state.data()),
      static_cast<int>(std::min<size_t>(model_state.size(), INT_MAX)));
  for (size_t offset = 0; offset < model_state.size(); offset = stream.CurrentPosition()) {
    const uint32_t tag = stream.ReadTag();
    if (!WireFormatLite::SkipField(&stream, tag)) {
      throw_error(ErrorCode::kCorruption, "model state of {} bytes has a malformed field at offset={}",
                  model_state.size(), offset);
    }
    visit_field(WireFormatLite::GetTagFieldNumber(tag) == proto::ModelState::kHistoryFieldNumber,
                model_state.substr(offset, stream.CurrentPosition() - offset));
  }
}

}  // namespace

void visit_step_records(ByteView records, const StepRecordVisitor& visit_record) {
  proto::ModelState state;
  visit_fields(records, [&](bool /*is_record*/, ByteView field) {
    if (!state.ParseFromArray(field.data(), static_cast<int>(field.size())) || state.history_size() != 1) {
      throw_error(ErrorCode::kCorruption, "the step history has a malformed record of {} bytes",
                  field.size());
    }
    visit_record(state.history(0));
  });
}

void add_sealed_record(const proto::StepRecord& record, proto::SealedHistory& history) {
  history.set_step_count(record.step());
  history.set_fresh_step_count(history.fresh_step_count() + (record.is_fresh() ? 1 : 0));
  history.set_damped_step_count(history.damped_step_count() + (record.rate_reduction() > 0 ? 1 : 0));
  history.set_max_staleness(std::max(history.max_staleness(), record.max_staleness()));
  if (!record.metrics().empty()) {
    history.mutable_latest_results()->set_step(record.step());
    *history.mutable_latest_results()->mutable_metrics() = record.metrics();
    add_recent_score(record, history);
  }
}

Bytes StepHistory::extract_records(ByteView model_state) {
  validate_model_state(model_state);
  records_.clear();
  Bytes other_fields = reserve_unretained_bytes(model_state.size());
  ByteView last_record;
  visit_fields(model_state, [&](bool is_record, ByteView field) {
    if (is_record) {
      records_.append(std::exchange(last_record, field));
    } else {
      other_fields.append(field);
    }
  });
  other_fields.append(last_record);
  return other_fields;
}

void StepHistory::take_records(proto::ModelState& state) {
  proto::ModelState earlier_state;
  earlier_state.mutable_history()->Swap(state.mutable_history());
  records_.append(serialize_message(earlier_state));
}

Bytes StepHistory::serialize_state(const proto::ModelState& state) const {
  Bytes bytes = serialize_message(state, reserve_unretained_bytes(state.ByteSizeLong() + records_.size()));
  if (bytes.size() + records_.size() > INT_MAX) {
    throw_error(ErrorCode::kResourceExhausted,
                "the model state has {} bytes and its history {}, expected at most {} in all", bytes.size(),
                records_.size(), INT_MAX);
  }
  std::optional<size_t> record_offset;
  visit_fields(bytes, [&](bool is_record, ByteView field) {
    if (is_record && !record_offset) {
      record_offset = field.data() - bytes.data();
    }
  });
  if (record_offset) {
    bytes.insert(*record_offset, records_);
  }
  return bytes;
}

std::optional<HistorySegment> StepHistory::seal_records(int64_t min_record_count, proto::ModelState& state) {
  const int64_t first_step = state.sealed_history().step_count() + 1;
  if (state.step() + 1 - state.history_size() - first_step < min_record_count &&
      records_.size() <= kMaxUnsealedBytes) {
    return std::nullopt;
  }
  visit_records(
      [&](const proto::StepRecord& record) { add_sealed_record(record, *state.mutable_sealed_history()); });
  return HistorySegment{first_step, std::exchange(records_, {})};
}

}  // namespace halograph
