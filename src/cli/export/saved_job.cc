#include "cli/export/saved_job.h"

#include "checkpoint/manifest.h"
#include "cli/client/piece_transfer.h"
#include "dataset/format.h"
#include "dataset/job_view.h"
#include "training/model_state.h"
#include "training/trainer.h"

namespace halograph {

DatasetInfo parse_dataset_info(const nlohmann::json& object) {
  DatasetInfo info;
  object.at("checksum").get_to(info.checksum);
  object.at("node_count").get_to(info.node_count);
  object.at("feature_count").get_to(info.feature_count);
  object.at("output_count").get_to(info.output_count);
  object.at("has_edge_weights").get_to(info.has_edge_weights);
  object.at("has_node_ids").get_to(info.has_node_ids);
  info.is_symmetric = object.value("is_symmetric", false);
  object.at("label_names").get_to(info.label_names);
  info.task = parse_task(object.at("task").get<std::string>());
  read_optional_dataset_keys(object, info);
  return info;
}

SavedJob download_saved_job(ApiClient& client, const CheckpointLease& lease) {
  const std::string& job_id = lease.get_manifest().job_id();
  SavedJob job{.job_id = job_id, .manifest = lease.get_manifest()};
  // Fetched after the manifest, so that it covers at least the manifest's steps.
  job.description = client.get_json(get_job_path(job_id));
  job.dataset_location = job.description.at("dataset");
  // A resumption may have changed the job's settings since the checkpoint. Uploaded initial weights have
  // none.
  const std::string& saved_config = job.manifest.config_json();
  const JobConfig config = parse_job_config(saved_config.empty() ? job.description.at("config")
                                                                 : nlohmann::json::parse(saved_config));
  job.dataset = view_dataset_info(config, parse_dataset_info(job.description.at("dataset_info")));
  job.spec = make_model_spec(config, job.dataset);

  job.state = parse_model_state(job.spec,
                                download_payload(client, job_id, *find_piece(job.manifest, kModelPieceName)));
  if (!job.manifest.is_final()) {
    // The manifest of a backup may have settings that no step has used yet.
    continue_from_checkpoint(job.spec, job.state);
  } else if (job.state.result_model() == proto::NO_RESULT) {
    record_result_model(job.spec, job.state);  // Releases before 0.4.0 did not.
  }
  promote_result_to_best_model(job.spec, job.state);
  return job;
}

SavedJob download_saved_job(ApiClient& client, const std::string& job_id) {
  return download_saved_job(client, CheckpointLease(client, job_id));
}

std::vector<float> decode_weights(const ModelSpec& spec, ByteView bytes) {
  std::vector<float> weights(get_weight_count(spec));
  if (bytes.size() != weights.size() * sizeof(float)) {
    throw_error(ErrorCode::kCorruption, "the saved weights have {} bytes, expected {}", bytes.size(),
                weights.size() * sizeof(float));
  }
  bytes.copy(reinterpret_cast<char*>(weights.data()), bytes.size());
  return weights;
}

}  // namespace halograph
