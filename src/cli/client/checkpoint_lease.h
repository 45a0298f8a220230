// Keeps a job's latest saved checkpoint on the workers, however long its download takes.
#pragma once

#include <string>

#include "checkpoint.pb.h"
#include "cli/client/api_client.h"
#include "common/background_loop.h"

namespace halograph {

// A thread renews the lease until the destructor ends it. `client` must outlive it.
class CheckpointLease {
 public:
  // Throws kConflict if the job has no saved checkpoint.
  CheckpointLease(ApiClient& client, const std::string& job_id);
  CheckpointLease(const CheckpointLease&) = delete;
  CheckpointLease& operator=(const CheckpointLease&) = delete;
  ~CheckpointLease();

  const proto::Manifest& get_manifest() const { return manifest_; }

 private:
  Instant renew_lease();

  ApiClient& client_;
  const std::string path_;
  const proto::Manifest manifest_;
  std::atomic<bool> is_ending_ = false;
  BackgroundLoop loop_;
};

}  // namespace halograph
