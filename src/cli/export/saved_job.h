// What a cluster has saved of one job.
#pragma once

#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "checkpoint.pb.h"
#include "cli/client/checkpoint_lease.h"
#include "dataset/dataset.h"
#include "model/model_spec.h"
#include "training.pb.h"

namespace halograph {

struct SavedJob {
  std::string job_id;
  nlohmann::json description;  // the reply of GET /v1/jobs/{id}
  proto::Manifest manifest;    // the latest saved one
  proto::ModelState state;     // of that manifest
  std::string dataset_location;
  DatasetInfo dataset;  // as the job sees it, without counts of edges and splits, and without shards
  ModelSpec spec;
};

SavedJob download_saved_job(ApiClient& client, const CheckpointLease& lease);

// Holds a lease only during the call. Throws kConflict if the job has no saved checkpoint.
SavedJob download_saved_job(ApiClient& client, const std::string& job_id);

// Reads the "dataset_info" of a job's description or of a summary.json.
DatasetInfo parse_dataset_info(const nlohmann::json& object);

// Throws kCorruption unless `bytes` are as many fp32 values as `spec` has weights.
std::vector<float> decode_weights(const ModelSpec& spec, ByteView bytes);

}  // namespace halograph
