#include "cli/client/submission.h"

#include <algorithm>
#include <future>

#include "checkpoint/manifest.h"
#include "checkpoint/piece_reader.h"
#include "cli/client/piece_transfer.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "cli/notice.h"
#include "common/api_condition.h"
#include "common/checksum.h"
#include "dataset/byte_source.h"
#include "dataset/partition/partition_map_json.h"
#include "training/model_state.h"

namespace halograph {
namespace {

const HttpHeaders kBinaryHeaders = {{"Content-Type", "application/octet-stream"}};

std::string create_upload(ApiClient& client, const std::string& path, Bytes body) {
  // The connection is idle while the leader stores the body. A follower waits as long for the leader.
  constexpr std::chrono::minutes kUploadIdleTimeout{5};
  const Bytes reply = client.send_request({.method = "POST",
                                           .url = path,
                                           .headers = kBinaryHeaders,
                                           .body = std::move(body),
                                           .timeout = kMonitoredRequestTimeout,
                                           .idle_timeout = kUploadIdleTimeout});
  return nlohmann::json::parse(reply).at("upload_id");
}

// Sends one piece file to the two workers that store it, by the first of three ways that succeeds: they read
// the file themselves, they receive it from this process, or a coordinator relays it.
void upload_piece(ApiClient& client, const std::string& upload_id, const std::filesystem::path& directory,
                  const proto::Piece& piece, const ReportBytes& report_bytes) {
  const std::string path =
      fmt::format("/v1/uploads/{}/pieces/{}", encode_url_component(upload_id), piece.name());
  const nlohmann::json targets = client.get_json(fmt::format(
      "{}/urls?directory={}", path, encode_url_component(std::filesystem::absolute(directory).native())));
  const std::vector<std::string> urls = targets.at("urls");
  const auto read_range = [&](HttpByteRange range) {
    return get_system_file_system().read_range(directory / get_piece_file_name(piece), range.offset,
                                               range.byte_count);
  };
  const auto send_to_workers = [&](HttpByteRange range, const Bytes& body) {
    return urls.size() == 2 && std::ranges::all_of(urls, [&](const std::string& url) {
             return client.get_worker_client().send_request("PUT", url, range, body).has_value();
           });
  };
  uint64_t reported_byte_count = 0;
  const auto send_ranges = [&](ChunkSizer& sizer, const std::function<bool(HttpByteRange)>& send_range) {
    for (uint64_t offset = 0; offset < piece.byte_count();) {
      const uint64_t byte_count = std::min(sizer.get_chunk_size(), piece.byte_count() - offset);
      const Instant start_time = get_system_runtime().get_time();
      if (!send_range({offset, byte_count})) {
        return false;
      }
      sizer.record_transfer(byte_count, get_system_runtime().get_time() - start_time);
      offset += byte_count;
      if (offset > reported_byte_count) {
        report_bytes(offset - std::exchange(reported_byte_count, offset));
      }
    }
    return true;
  };
  ChunkSizer directory_sizer;
  if ((targets.at("may_read_directory") &&
       send_ranges(directory_sizer, [&](HttpByteRange range) { return send_to_workers(range, {}); })) ||
      send_ranges(client.get_upload_sizer(),
                  [&](HttpByteRange range) { return send_to_workers(range, read_range(range)); })) {
    return;
  }
  send_ranges(client.get_upload_sizer(), [&](HttpByteRange range) {
    client.send_request({.method = "PUT",
                         .url = fmt::format("{}?offset={}", path, range.offset),
                         .headers = kBinaryHeaders,
                         .body = read_range(range)});
    return true;
  });
}

void upload_pieces(ApiClient& client, const std::string& upload_id, const std::filesystem::path& directory,
                   std::span<const proto::Piece> pieces) {
  transfer_pieces(pieces, "uploading", [&](const proto::Piece& piece, const ReportBytes& report_bytes) {
    upload_piece(client, upload_id, directory, piece, report_bytes);
  });
}

std::string upload_checkpoint(ApiClient& client, const StoredCheckpoint& checkpoint) {
  proto::Manifest manifest = checkpoint.manifest;
  manifest.clear_replay_maps_json();
  std::string upload_id = create_upload(client, "/v1/uploads?kind=checkpoint", manifest.SerializeAsString());
  upload_pieces(client, upload_id, checkpoint.directory, get_restorable_pieces(checkpoint.manifest));
  return upload_id;
}

std::string upload_initial_state(ApiClient& client, const Submission& submission) {
  const InitialEmbeddings* embeddings = submission.initial_embeddings.get();
  if (embeddings == nullptr) {
    return create_upload(client, "/v1/uploads", submission.initial_model_state);
  }
  std::vector<std::string> items;
  std::ranges::transform(embeddings->pieces, std::back_inserter(items), [](const proto::Piece& piece) {
    return fmt::format("{}-{}", piece.checksum(), piece.byte_count());
  });
  std::string upload_id =
      create_upload(client, fmt::format("/v1/uploads?node_embeddings={}", fmt::join(items, ",")),
                    submission.initial_model_state);
  upload_pieces(client, upload_id, embeddings->directory.get_path(), embeddings->pieces);
  return upload_id;
}

// The workers would refuse the same settings, but only after the upload and the job's wait in the queue.
void require_valid_continuation(const StoredCheckpoint& checkpoint, const JobConfig& config) {
  const proto::Piece* model = find_piece(checkpoint.manifest, kModelPieceName);
  proto::ModelState state;
  // The leader resolves these two automatic values from the dataset.
  if (config.steps == kAutomatic || config.early_stopping_evaluations == kAutomatic || model == nullptr ||
      !state.ParseFromString(read_piece_payload(get_system_file_system(), checkpoint.directory, *model))) {
    return;
  }
  const JobConfig saved = parse_job_config(nlohmann::json::parse(checkpoint.manifest.config_json()));
  if (!state.has_applied_settings()) {
    *state.mutable_applied_settings() = make_applied_settings(saved);
  }
  // This host may be unable to read the dataset. Before the first validation, no metric stops the job.
  ModelSpec spec = {.config = replace_automatic_numbers(config, saved),
                    .task = find_validated_task({state.best_metrics().begin(), state.best_metrics().end()})};
  spec.config.metric = state.best_metrics().empty() ? "auto" : saved.metric;
  if (spec.config.metric == "auto" && state.best_metrics().contains("validation_mrr")) {
    spec.config.metric = "roc_auc";
  }
  require_accepted(continue_from_checkpoint(spec, state));
}

// An archive or an export may omit history pieces, also from its manifest.
void warn_of_missing_history(const StoredCheckpoint& checkpoint) {
  int64_t missing_step_count = 0;
  for (const proto::Piece& piece : checkpoint.manifest.pieces()) {
    proto::ModelState state;
    if ((piece.name() == kModelPieceName || is_history_piece(piece)) &&
        state.ParseFromString(read_piece_payload(get_system_file_system(), checkpoint.directory, piece))) {
      missing_step_count +=
          is_history_piece(piece) ? -state.history_size() : state.sealed_history().step_count();
    }
  }
  if (missing_step_count > 0) {
    print_notice("warning: {} lacks the history of {} steps, so the job's history will too",
                 checkpoint.directory.native(), missing_step_count);
  }
}

// Empty for a URL, and for a dataset that only the cluster can read.
std::string read_local_checksum(const std::string& location) {
  try {
    return is_http_url(location) ? "" : open_dataset(location)->get_info().checksum;
  } catch (const Error&) {
    return "";
  }
}

// Also uploads the initial state.
nlohmann::json make_submission_body(ApiClient& client, const Submission& submission) {
  nlohmann::json body = {{"dataset", submission.dataset_location},
                         {"workers", submission.worker_count},
                         {"name", submission.name},
                         {"config", format_job_config(submission.config)}};
  body.update(format_scheduling_settings(submission.scheduling));
  std::string checksum = submission.dataset_checksum;
  if (checksum.empty()) {
    run_with_delay_warning(submission.dataset_location,
                           [&] { checksum = read_local_checksum(submission.dataset_location); });
  }
  if (!checksum.empty()) {
    body["dataset_checksum"] = checksum;
    body["requires_latest_dataset"] = !submission.accepts_outdated_dataset && !submission.replay;
  }
  if (submission.replay) {
    body["partition_maps"] =
        select_replay_maps(submission.replay->partition_maps, /*first_step=*/0, kMaxSubmittedMapCount);
  } else if (submission.checkpoint) {
    if (nlohmann::json maps = list_remaining_replay_maps(*submission.checkpoint); !maps.empty()) {
      body["partition_maps"] = std::move(maps);
    }
  }
  if (submission.checkpoint) {
    require_valid_continuation(*submission.checkpoint, submission.config);
    warn_of_missing_history(*submission.checkpoint);
    body["initial_state_upload"] = upload_checkpoint(client, *submission.checkpoint);
  } else if (!submission.initial_model_state.empty()) {
    body["initial_state_upload"] = upload_initial_state(client, submission);
  }
  return body;
}

// Removes the members that are equal in all `objects`, also within `config`, and returns them.
nlohmann::json extract_shared_members(const std::vector<nlohmann::json*>& objects) {
  nlohmann::json shared = nlohmann::json::object();
  const nlohmann::json first = *objects.front();
  for (const auto& member : first.items()) {
    const std::string& key = member.key();
    if (key == "config") {
      std::vector<nlohmann::json*> configs;
      std::ranges::transform(objects, std::back_inserter(configs),
                             [&](auto* object) { return &object->at(key); });
      shared[key] = extract_shared_members(configs);
    } else if (std::ranges::all_of(objects, [&](const auto* object) {
                 return object->contains(key) && object->at(key) == member.value();
               })) {
      shared[key] = member.value();
      std::ranges::for_each(objects, [&](auto* object) { object->erase(key); });
    }
  }
  return shared;
}

// Passes the body of each submission to `make_request_body`. Repeats only the uploads that are lost, because
// a failover may have left some jobs of a sweep, which the idempotency key then finds.
nlohmann::json post_submission(
    ApiClient& client, const std::string& path, std::span<const Submission> submissions,
    const std::function<nlohmann::json(std::vector<nlohmann::json>)>& make_request_body) {
  constexpr int kMaxUploadCount = 5;
  const HttpHeaders headers = {{"Idempotency-Key", encode_hex(generate_random_bytes(16))}};
  std::vector<nlohmann::json> bodies(submissions.size());
  for (int upload_count = 1;; ++upload_count) {
    try {
      for (size_t index = 0; index < bodies.size(); ++index) {
        if (bodies[index].is_null()) {
          bodies[index] = make_submission_body(client, submissions[index]);
        }
      }
      nlohmann::json reply = client.send_json("POST", path, make_request_body(bodies), headers);
      for (const std::string& note : reply.value("notes", std::vector<std::string>())) {
        print_notice("{}", note);
      }
      return reply;
    } catch (const ApiConditionError& error) {
      if (error.get_condition() != kUploadLostCondition) {
        throw;
      }
      if (upload_count == kMaxUploadCount) {
        throw CommandExit(kExitUnavailable, error.what());
      }
      for (nlohmann::json& body : bodies) {
        if (body.contains("initial_state_upload") &&
            error.get_upload_ids().contains(body.at("initial_state_upload").get<std::string>())) {
          body = nullptr;
        }
      }
      print_notice("a worker failed during the upload, which starts again");
    }
  }
}

}  // namespace

void run_with_delay_warning(const std::string& dataset_location, const std::function<void()>& read_dataset) {
  constexpr std::chrono::seconds kWarningDelay{10};
  std::future<void> result = std::async(std::launch::async, read_dataset);
  if (result.wait_for(kWarningDelay) == std::future_status::timeout) {
    print_notice("warning: this host is still reading dataset {} after {} s; check its mount or server",
                 dataset_location, kWarningDelay.count());
  }
  result.get();
}

std::string submit_job(ApiClient& client, const Submission& submission) {
  return post_submission(client, "/v1/jobs", {&submission, 1}, [](auto bodies) { return bodies.front(); })
      .at("job_id");
}

std::string submit_sweep(ApiClient& client, const std::vector<Submission>& submissions) {
  const auto make_body = [](std::vector<nlohmann::json> jobs) {
    std::vector<nlohmann::json*> pointers;
    std::ranges::transform(jobs, std::back_inserter(pointers), [](nlohmann::json& job) { return &job; });
    nlohmann::json body = extract_shared_members(pointers);
    body["jobs"] = jobs;
    return body;
  };
  return post_submission(client, "/v1/sweeps", submissions, make_body).at("sweep_id");
}

void check_job_dataset(ApiClient& client, const std::string& job_id, const std::string& expected_checksum) {
  const nlohmann::json description = client.get_json(get_job_path(job_id));
  const std::string checksum = description.at("dataset_info").at("checksum");
  if (checksum != expected_checksum) {
    throw_error(ErrorCode::kConflict, "dataset {} was replaced: it has checksum {}, expected {}",
                description.at("dataset").get<std::string>(), checksum, expected_checksum);
  }
}

}  // namespace halograph
