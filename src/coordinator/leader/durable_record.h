// The stored part of a job or of the cluster's state. It is read-only, so no change can miss its commit.
#pragma once

#include <utility>

namespace halograph {

// A base class. change_record in cluster_state.h is the way to change `record`.
template <typename Record>
class DurableRecord {
 public:
  DurableRecord() = default;
  DurableRecord(const DurableRecord& other) : value_(other.value_) {}
  DurableRecord& operator=(const DurableRecord& other) {
    if (this != &other) {
      value_ = other.value_;
    }
    return *this;
  }
  ~DurableRecord() = default;

  // Causes no commit, so a failover may lose the change. It is for loading, and for statistics that change
  // with every heartbeat.
  friend Record& change_record_in_memory(DurableRecord& owner) { return owner.value_; }

 private:
  Record value_;

 public:
  const Record& record = value_;
};

}  // namespace halograph
