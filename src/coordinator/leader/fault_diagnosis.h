// Finds what keeps a running generation from continuing.
#pragma once

#include <optional>
#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

struct Fault {
  enum class Kind : uint8_t {
    kOther,
    kCrash,           // The process of a member ended or is silent.
    kFailedRun,       // A member reports an error that another attempt may avoid.
    kPermanentError,  // A member reports one that no attempt can.
  };

  std::string cause;
  Kind kind = Kind::kOther;
  PartitionId partition = 0;  // of that member
};

// Excludes the members that have missed the deadline for reaching their peers or for storing a checkpoint,
// and the isolated workers of a machine that has a broken link.
void exclude_overdue_members(ClusterState& state, const Job& job);

// A fault may also end by itself, as when a paused worker wakes up or an exclusion ends.
std::optional<Fault> diagnose_fault(const ClusterState& state, const Job& job);

// Why the job cannot save a checkpoint although its generation can continue, or empty.
std::string diagnose_storage(const ClusterState& state, const Job& job);

// Whether a member received SIGTERM and has steps or results that are not saved yet.
bool is_shutdown_checkpoint_pending(const ClusterState& state, const Job& job);

}  // namespace halograph
