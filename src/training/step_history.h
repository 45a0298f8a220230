// The records of a job's earlier steps, kept serialized.
#pragma once

#include <functional>
#include <optional>

#include "common/bytes.h"
#include "training.pb.h"

namespace halograph {

using StepRecordVisitor = std::function<void(const proto::StepRecord&)>;

// The records of consecutive steps, as a serialized ModelState that has no other field.
struct HistorySegment {
  int64_t first_step = 0;
  Bytes records;
};

// Throws kCorruption unless `records` are those of a HistorySegment.
void visit_step_records(ByteView records, const StepRecordVisitor& visit_record);

// Adds `record`, which follows the steps that `history` describes.
void add_sealed_record(const proto::StepRecord& record, proto::SealedHistory& history);

// A serialized record takes about 65 bytes and a parsed one five times that. So a running job's ModelState
// holds only its last records, and this class holds the others until they are sealed.
class StepHistory {
 public:
  // Keeps all records of `model_state` but the last, and returns the rest of it. Throws like
  // validate_model_state.
  Bytes extract_records(ByteView model_state);

  // Takes over the records of `state`.
  void take_records(proto::ModelState& state);

  // What serialize_message would give if `state` also had the earlier records.
  Bytes serialize_state(const proto::ModelState& state) const;

  // If it holds at least `min_record_count` records or over 1 MiB, gives them up and describes them in
  // state.sealed_history.
  std::optional<HistorySegment> seal_records(int64_t min_record_count, proto::ModelState& state);

  void visit_records(const StepRecordVisitor& visit_record) const {
    visit_step_records(records_, visit_record);
  }

 private:
  // A serialized ModelState that has no other field.
  Bytes records_;
};

}  // namespace halograph
