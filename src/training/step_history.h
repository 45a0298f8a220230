// The records of a job's earlier steps, kept serialized.
#pragma once

#include <functional>

#include "common/bytes.h"
#include "training.pb.h"

namespace halograph {

using StepRecordVisitor = std::function<void(const proto::StepRecord&)>;

// A serialized record takes about 65 bytes and a parsed one five times that, for up to a million steps. So a
// running job's ModelState holds only its last record, and this class holds the others.
class StepHistory {
 public:
  // Keeps all records of `model_state` but the last, and returns the rest of it. Throws kCorruption.
  Bytes extract_records(ByteView model_state);

  // Takes over the record of `state`, if it has one, and returns an empty one in its place.
  proto::StepRecord& start_record(proto::ModelState& state);

  // What serialize_message would give if `state` also had the earlier records.
  Bytes serialize_state(const proto::ModelState& state) const;

  void visit_records(const StepRecordVisitor& visit_record) const;

 private:
  // A serialized ModelState that has no other field.
  Bytes records_;
};

}  // namespace halograph
