// Creates jobs, and uploads the state from which they start.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "checkpoint/checkpoint_directory.h"
#include "cli/client/api_client.h"
#include "cli/client/replay.h"
#include "common/files.h"
#include "common/job_config.h"
#include "common/scheduling_settings.h"

namespace halograph {

// Piece files of step 0, which together have each node's embedding.
struct InitialEmbeddings {
  explicit InitialEmbeddings(const std::filesystem::path& scratch_parent) : directory(scratch_parent) {}

  TemporaryDirectory directory;
  std::vector<proto::Piece> pieces;
};

struct Submission {
  // An absolute path or a URL.
  std::string dataset_location;
  // If empty, that of the client's own copy is expected, if it has one.
  std::string dataset_checksum;
  // Whether the job evaluates an earlier job on its dataset. A newer version elsewhere is then no error.
  bool accepts_outdated_dataset = false;
  int worker_count = 0;
  std::string name;
  JobConfig config;
  SchedulingSettings scheduling;
  // At most one of these is present: a serialized proto::ModelState, or a checkpoint to continue.
  Bytes initial_model_state;
  std::optional<StoredCheckpoint> checkpoint;
  // Its record is part of initial_model_state.
  std::optional<Replay> replay;
  // Only with initial_model_state. Without them, the seed determines any node embeddings.
  std::shared_ptr<const InitialEmbeddings> initial_embeddings;
};

// Returns the job ID. Retries create no second job.
std::string submit_job(ApiClient& client, const Submission& submission);

// The same for jobs on one dataset, of which none is created if one is invalid. Returns the sweep ID.
std::string submit_sweep(ApiClient& client, const std::vector<Submission>& submissions);

// Throws kConflict unless the job reads a dataset with `expected_checksum`. A job keeps the checksum that its
// location had at the submission.
void check_job_dataset(ApiClient& client, const std::string& job_id, const std::string& expected_checksum);

// Prints a warning if `read_dataset` blocks, as it does without a timeout on a hard NFS mount.
void run_with_delay_warning(const std::string& dataset_location, const std::function<void()>& read_dataset);

}  // namespace halograph
