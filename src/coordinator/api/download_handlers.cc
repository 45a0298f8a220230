// Leases on the checkpoints that clients download.
#include <nlohmann/json.hpp>

#include "checkpoint/piece_file.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_views.h"
#include "coordinator/leader/download_leases.h"
#include "coordinator/leader/job_replay.h"

namespace halograph {
namespace {

proto::Download identify_download(const ApiCall& call) {
  if (!is_valid_identifier(call.get_path_parameter(1))) {
    throw_error(ErrorCode::kInvalidArgument,
                "download_id must be 1 to 100 letters, digits, hyphens or underscores");
  }
  proto::Download download;
  download.set_job_id(call.get_path_parameter(0));
  download.set_download_id(call.get_path_parameter(1));
  download.set_owner(call.get_caller().name());
  return download;
}

}  // namespace

ApiResponse handle_begin_download(ApiCall& call) {
  proto::Manifest manifest;
  call.access_state([&](ClusterState& state) {
    const Job& job = call.get_job(state);
    require_confirmed_progress(job);
    if (get_saved_manifest(job) == nullptr) {
      throw_error(
          ErrorCode::kConflict,
          "job {0} is {1} and has no saved checkpoint; `halograph checkpoint {0}` saves one of a running job",
          job.record.job_id(), get_job_state_name(job));
    }
    manifest = *get_saved_manifest(job);
    manifest.set_replay_maps_json(format_replay_maps(job));
    proto::Download download = identify_download(call);
    download.mutable_checkpoint()->set_step(manifest.step());
    download.mutable_checkpoint()->set_generation(manifest.generation());
    download.mutable_checkpoint()->set_piece_count(
        std::ranges::count(manifest.pieces(), false, is_history_piece));
    add_download_lease(state, download);
  });
  return {.content_type = "application/octet-stream", .body = manifest.SerializeAsString()};
}

ApiResponse handle_renew_download(ApiCall& call) {
  Duration duration{};
  call.access_state([&](ClusterState& state) {
    if (!renew_download_lease(state, identify_download(call))) {
      throw_error(ErrorCode::kNotFound, "download {} does not exist or has expired",
                  call.get_path_parameter(1));
    }
    duration = get_timeouts(state).lease;
  });
  return make_json_response({{"lease_seconds", convert_to_seconds(duration)}});
}

ApiResponse handle_end_download(ApiCall& call) {
  call.access_state([&](ClusterState& state) { remove_download_lease(state, identify_download(call)); });
  return make_json_response({{"is_deleted", true}});
}

}  // namespace halograph
