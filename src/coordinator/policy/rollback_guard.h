// Decides when a new leader may trust what it read from the metadata store.
//
// A saved manifest is on two machines, so once all machines but one have sent their inventories, the leader
// has seen the latest saved step of every job, even if the store lost it.
#pragma once

#include <cstddef>

#include "common/runtime.h"

namespace halograph {

enum class StoreTrust : uint8_t {
  // This process watched the previous leader, and the store has been running since.
  kContinuous,
  // This process just started, so the store may have started from an old directory.
  kUnknown,
  // A worker or this coordinator knows a later term, generation, manifest or list of machines than the store.
  kRolledBack,
};

struct GuardStatus {
  StoreTrust trust = StoreTrust::kUnknown;
  // Known machines of which some worker has not sent its inventory and the manifests that the leader lacks.
  size_t missing_machine_count = 0;
  // Whether the guard has lasted one failure timeout, in which every reachable worker has connected.
  bool has_timeout_elapsed = false;
  // Whether every write quorum of the store's witnesses has a member that has replied.
  bool have_witnesses_replied = false;
};

inline bool is_rollback_excluded(const GuardStatus& status) {
  const bool is_one_missing_at_most = status.missing_machine_count <= 1;
  switch (status.trust) {
    case StoreTrust::kContinuous:
      return is_one_missing_at_most || status.has_timeout_elapsed;
    case StoreTrust::kUnknown:
      return status.missing_machine_count == 0 ||
             (status.has_timeout_elapsed && (is_one_missing_at_most || status.have_witnesses_replied));
    case StoreTrust::kRolledBack:
      // A worker that has yet to connect may know further machines.
      return status.has_timeout_elapsed && is_one_missing_at_most;
  }
  return false;
}

}  // namespace halograph
