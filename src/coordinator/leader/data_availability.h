// Whether a job's saved files can be read, and if not, whether they can return.
#pragma once

#include <string>
#include <string_view>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// In ascending order of severity. docs/reference/api.md describes them.
enum class DataState : uint8_t {
  kAvailable,
  kIncomplete,   // Only of a job: its model is available, but another piece is not.
  kUnavailable,  // A worker that is down, or that cannot read the file, may bring it back.
  kLost,         // Every holder was removed or has returned without the file.
};

std::string_view get_data_state_name(DataState state);

struct DataAvailability {
  DataState state = DataState::kAvailable;
  std::string error;  // the cause and the remedy; empty with kAvailable
};

// `piece` has the replica list of its manifest, if that is known.
DataAvailability compute_piece_availability(const ClusterState& state, const Job& job,
                                            const proto::Piece& piece);

// Of the job's saved checkpoint; kAvailable without one.
DataAvailability compute_job_availability(const ClusterState& state, const Job& job);

// Whether live workers hold the model and all node embeddings of `manifest`.
bool has_live_parameters(const ClusterState& state, const Job& job, const proto::Manifest& manifest);

}  // namespace halograph
