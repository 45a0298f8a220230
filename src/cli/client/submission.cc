#include "cli/client/submission.h"

#include <algorithm>

#include "cli/client/piece_transfer.h"
#include "cli/notice.h"
#include "common/checksum.h"

namespace halograph {
namespace {

const HttpHeaders kBinaryHeaders = {{"Content-Type", "application/octet-stream"}};

std::string create_upload(ApiClient& client, const std::string& path, Bytes body) {
  const Bytes reply = client.send_request(
      {.method = "POST", .url = path, .headers = kBinaryHeaders, .body = std::move(body)});
  return nlohmann::json::parse(reply).at("upload_id");
}

std::string upload_checkpoint(ApiClient& client, const StoredCheckpoint& checkpoint) {
  std::string upload_id =
      create_upload(client, "/v1/uploads?kind=checkpoint", checkpoint.manifest.SerializeAsString());
  const std::vector<proto::Piece> pieces = get_restorable_pieces(checkpoint.manifest);
  transfer_pieces(pieces, "uploading", [&](const proto::Piece& piece, const ReportBytes& report_bytes) {
    for (uint64_t offset = 0; offset < piece.byte_count(); offset += kTransferChunkBytes) {
      const uint64_t byte_count = std::min(kTransferChunkBytes, piece.byte_count() - offset);
      client.send_request({.method = "PUT",
                           .url = fmt::format("/v1/uploads/{}/pieces/{}?offset={}",
                                              encode_url_component(upload_id), piece.name(), offset),
                           .headers = kBinaryHeaders,
                           .body = get_system_file_system().read_range(
                               checkpoint.directory / get_piece_file_name(piece), offset, byte_count)});
      report_bytes(byte_count);
    }
  });
  return upload_id;
}

}  // namespace

std::string submit_job(ApiClient& client, const Submission& submission) {
  nlohmann::json body = {{"dataset", submission.dataset_location},
                         {"workers", submission.worker_count},
                         {"name", submission.name},
                         {"config", format_job_config(submission.config)}};
  if (submission.checkpoint) {
    body["initial_state_upload"] = upload_checkpoint(client, *submission.checkpoint);
  } else if (!submission.initial_model_state.empty()) {
    body["initial_state_upload"] = create_upload(client, "/v1/uploads", submission.initial_model_state);
  }
  if (submission.replay) {
    body["partition_maps"] = submission.replay->partition_maps;
  }
  const HttpHeaders headers = {{"Idempotency-Key", encode_hex(generate_random_bytes(16))}};
  const nlohmann::json reply = client.send_json("POST", "/v1/jobs", body, headers);
  for (const std::string& note : reply.value("notes", std::vector<std::string>())) {
    print_notice("{}", note);
  }
  return reply.at("job_id");
}

}  // namespace halograph
