// Validates a serialized proto::ModelState, which any user can upload, before it is parsed.
#pragma once

#include <google/protobuf/io/zero_copy_stream.h>

#include "common/ids.h"
#include "training/step_history.h"

namespace halograph {

// Reads a model or history piece's payload in constant memory. Passes each step record to `visit_record`, and
// returns the other fields without the arrays, `bytes` fields and final_evaluation_undo. Throws
// kInvalidArgument if the payload is malformed, if a field exceeds its limit, or unless the records' steps
// rise from at least 1 to at most `max_step`.
proto::ModelState scan_model_state(google::protobuf::io::ZeroCopyInputStream& stream, Step max_step,
                                   const StepRecordVisitor& visit_record);

// Throws like scan_model_state, with the state's own step as `max_step`. A valid state takes little more
// memory when it is parsed, apart from its records.
void validate_model_state(ByteView model_state);

}  // namespace halograph
