#include "cli/export/run_directory.h"

#include <fcntl.h>

#include <set>

#include "checkpoint/checkpoint_directory.h"
#include "checkpoint/manifest.h"
#include "checkpoint/piece_reader.h"
#include "checkpoint/piece_writer.h"
#include "cli/client/piece_transfer.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/exit_status.h"
#include "cli/export/best_model.h"
#include "cli/export/inference.h"
#include "cli/export/job_report.h"
#include "cli/export/node_embedding_files.h"
#include "cli/export/node_results.h"
#include "cli/export/staged_results.h"
#include "cli/json_files.h"
#include "cli/notice.h"
#include "cli/terminal_text.h"
#include "common/api_condition.h"
#include "dataset/byte_source.h"
#include "dataset/input_description.h"
#include "model/architecture.h"
#include "model/export.h"
#include "training/model_state.h"

namespace halograph {
namespace {

// A replica may be damaged, and a lease expires while this process is paused.
constexpr int kMaxAttemptCount = 3;

// The data_state of each piece of the job's manifest that no live worker holds, by the piece's name.
std::map<std::string, std::string> fetch_missing_pieces(ApiClient& client, const SavedJob& job) {
  const nlohmann::json checkpoint = client.get_json(get_job_path(job.job_id, "/checkpoint"));
  std::map<std::string, std::string> data_states;
  for (const nlohmann::json& piece : checkpoint.at("pieces")) {
    if (piece.at("step") == job.manifest.step() && piece.at("generation") == job.manifest.generation() &&
        piece.at("data_state") != "available") {
      data_states[piece.at("name")] = piece.at("data_state");
    }
  }
  return data_states;
}

// A generation restores either all caches or none.
std::vector<proto::Piece> select_checkpoint_pieces(const SavedJob& job,
                                                   std::map<std::string, std::string> data_states) {
  std::vector<proto::Piece> pieces = get_restorable_pieces(job.manifest);
  const auto lost_cache = std::ranges::find_if(pieces, [&](const proto::Piece& piece) {
    return is_cache_piece(piece) && data_states[piece.name()] == "lost";
  });
  if (lost_cache != pieces.end()) {
    print_notice(
        "warning: piece {} is lost, so the checkpoint has no caches; a job that resumes from it rebuilds "
        "them",
        lost_cache->name());
    std::erase_if(pieces, is_cache_piece);
  }
  return pieces;
}

// A backup gets the job's current settings, so its model state must name those that computed it, which one of
// release 0.3.0 or earlier does not. Returns nothing if they are the same.
std::optional<EncodedPiece> complete_model_piece(ApiClient& client, const SavedJob& job) {
  if (job.manifest.config_json().empty() ||
      nlohmann::json::parse(job.manifest.config_json()) == job.description.at("config")) {
    return std::nullopt;
  }
  const proto::Piece& piece = *find_piece(job.manifest, kModelPieceName);
  Bytes payload = download_payload(client, job.job_id, piece);
  add_missing_applied_settings(make_applied_settings(job.spec.config), payload);
  return encode_piece(piece.name(), piece.step(), piece.generation(), std::move(payload));
}

// After a rollback of the cluster, an earlier export may have the only copy of a later step.
void check_no_later_step(const SavedJob& job, const ExportOptions& options) {
  const std::filesystem::path& directory = options.output_directory;
  if (options.overwrites || !find_result_files(directory).belongs_to_job(job.job_id)) {
    return;
  }
  Step step = read_json_file(directory / kSummaryFileName).value("steps", Step{0});
  if (options.has_checkpoint && is_result_file(directory / kExportedCheckpointName)) {
    for (const proto::Piece& piece :
         list_piece_files(get_system_file_system(), directory / kExportedCheckpointName)) {
      step = std::max(step, piece.step());
    }
  }
  if (step > job.manifest.step()) {
    throw_error(
        ErrorCode::kConflict,
        "{} has step {}, but the job's saved step is {}; choose another --output, or pass --overwrite",
        directory.native(), step, job.manifest.step());
  }
}

// The result replaces `earlier_directory`, which may have the last copy of a cache or history piece.
void download_checkpoint(ApiClient& client, const SavedJob& job, const std::filesystem::path& directory,
                         const std::filesystem::path& earlier_directory) {
  FileSystem& file_system = get_system_file_system();
  file_system.create_directory(directory);
  std::map<std::string, std::string> data_states = fetch_missing_pieces(client, job);
  std::set<std::string> kept_names;
  for (const proto::Piece& piece : job.manifest.pieces()) {
    if ((is_history_piece(piece) || (is_cache_piece(piece) && data_states.contains(piece.name()))) &&
        is_piece_file_intact(file_system, earlier_directory, piece)) {
      kept_names.insert(piece.name());
      data_states.erase(piece.name());
    }
  }
  std::vector<proto::Piece> pieces = select_checkpoint_pieces(job, std::move(data_states));
  const std::optional<EncodedPiece> model = complete_model_piece(client, job);
  if (model) {
    *std::ranges::find(pieces, kModelPieceName, &proto::Piece::name) = model->piece;
  }
  transfer_pieces(pieces, "exporting", [&](const proto::Piece& piece, const ReportBytes& report_bytes) {
    if (const std::string file_name = get_piece_file_name(piece); kept_names.contains(piece.name())) {
      std::filesystem::copy_file(earlier_directory / file_name, directory / file_name);
      File(directory / file_name, O_RDONLY).sync_to_disk();
      report_bytes(piece.byte_count());
      return;
    }
    PieceWriter writer(file_system, directory, piece);
    if (model && piece.name() == kModelPieceName) {
      writer.write_encoded_piece(*model);
      report_bytes(piece.byte_count());
      return;
    }
    PieceDownload download(client, job.job_id, piece, report_bytes);
    while (download.get_remaining_size() > 0) {
      writer.append_bytes(download.read_bytes(std::min(kTransferChunkBytes, download.get_remaining_size())));
    }
    writer.commit_file();
  });
  proto::Manifest manifest = job.manifest;
  manifest.mutable_pieces()->Assign(pieces.begin(), pieces.end());
  manifest.set_is_final(false);  // It has no results pieces.
  // A resumption may have changed the settings since the checkpoint.
  manifest.set_config_json(job.description.at("config").dump());
  write_checkpoint_manifest(file_system, directory, manifest);
}

std::vector<float> select_weights(const SavedJob& job, const ResultSelection& selection) {
  if (selection.model == "best" && job.state.best_weights().empty()) {
    throw_error(ErrorCode::kConflict, "job {} has no best model: no step up to {} was validated", job.job_id,
                job.state.step());
  }
  return selection.model == "best" ? decode_weights(job.spec, job.state.best_weights())
                                   : load_result_weights(job.spec, job.state);
}

// The client's copy may be one that no worker can read, so the job's location comes first. A URL comes
// second, because the leader accepts one whose data files are missing.
SavedJob run_inference_on_either_dataset(ApiClient& client, InferenceRequest request,
                                         const ExportOptions& options,
                                         const std::filesystem::path& directory) {
  const std::string job_location = request.dataset_location;
  const std::string copy_location =
      options.dataset_location.empty() ? job_location : resolve_location(options.dataset_location);
  if (copy_location == job_location) {
    return run_inference(client, request, directory);
  }
  const bool prefers_copy = is_http_url(job_location);
  InferenceRequest first_request = request;
  first_request.abandons_stalled_dataset = prefers_copy;
  (prefers_copy ? first_request : request).dataset_location = copy_location;
  try {
    return run_inference(client, first_request, directory);
  } catch (const ApiConditionError& error) {
    print_notice("using the dataset at {}: {}", escape_for_terminal(request.dataset_location), error.what());
  }
  return run_inference(client, request, directory);
}

int count_workers(ApiClient& client, const std::set<std::string>& states) {
  const nlohmann::json workers = client.get_json("/v1/workers").at("workers");
  return static_cast<int>(std::count_if(workers.begin(), workers.end(), [&](const nlohmann::json& worker) {
    return states.contains(worker.at("state").get<std::string>());
  }));
}

// A new job waits for all of its workers, and the cluster may have lost some since `job` ran.
int select_inference_worker_count(ApiClient& client, const SavedJob& job) {
  const int usable_count = count_workers(client, {"idle", "busy"});
  const auto partition_count = static_cast<int>(job.manifest.partition_map().partition_count());
  return usable_count == 0 ? partition_count : std::min(usable_count, partition_count);
}

// Empty if a live worker holds each results piece.
std::string describe_missing_results(ApiClient& client, const SavedJob& job) {
  for (const auto& [name, data_state] : fetch_missing_pieces(client, job)) {
    if (!is_restorable_piece(*find_piece(job.manifest, name))) {
      return fmt::format("piece {} is {}", name, data_state);
    }
  }
  return "";
}

// Returns the error if a piece is lost or has no holder within the retry timeout.
std::optional<std::string> try_download(const std::function<void()>& download_pieces) {
  try {
    download_pieces();
    return std::nullopt;
  } catch (const ApiConditionError& error) {
    if (error.get_condition() != kPieceLostCondition) {
      throw;
    }
    return error.what();
  } catch (const CommandExit& error) {
    if (error.get_exit_status() != kExitUnavailable) {
      throw;
    }
    return error.what();
  }
}

std::optional<std::string> try_download_node_results(ApiClient& client, const SavedJob& job,
                                                     const std::filesystem::path& directory) {
  return try_download([&] { download_node_results(client, job, directory); });
}

// For --recent-history. Keeps the pieces of an earlier export and, for a backup, those of the cluster.
void omit_history_pieces(ApiClient& client, SavedJob& job, const ExportOptions& options) {
  const nlohmann::json checkpoint = client.get_json(get_job_path(job.job_id, "/checkpoint"));
  const auto is_downloadable = [&](const proto::Piece& piece) {
    const auto is_available = [&](const nlohmann::json& other) {
      return other.at("name") == piece.name() && other.at("data_state") == "available";
    };
    return std::ranges::any_of(checkpoint.at("history_pieces"), is_available) &&
           !try_download([&] { download_payload(client, job.job_id, piece); });
  };
  const auto is_omitted = [&](const proto::Piece& piece) {
    return is_history_piece(piece) &&
           !is_piece_file_intact(get_system_file_system(), options.output_directory / kExportedCheckpointName,
                                 piece) &&
           !(options.has_checkpoint && is_downloadable(piece));
  };
  auto& pieces = *job.manifest.mutable_pieces();
  pieces.erase(std::remove_if(pieces.begin(), pieces.end(), is_omitted), pieces.end());
}

// Waits for the holders of missing results only if the job of `compute_results` would be queued, or is
// refused, as without the dataset.
void download_or_compute_results(ApiClient& client, const SavedJob& job,
                                 const std::filesystem::path& directory,
                                 const std::function<void()>& compute_results) {
  const auto recompute_results = [&](std::string_view cause) {
    print_notice("warning: the saved predictions are computed again, because {}", cause);
    compute_results();
  };
  const std::string cause = describe_missing_results(client, job);
  if (cause.empty() || count_workers(client, {"idle"}) < select_inference_worker_count(client, job)) {
    if (!cause.empty()) {
      print_notice("warning: {}, and too few workers are idle to compute it now", cause);
    }
    if (const std::optional<std::string> error = try_download_node_results(client, job, directory)) {
      recompute_results(*error);
    }
    return;
  }
  try {
    recompute_results(cause);
  } catch (const ApiConditionError& error) {
    print_notice("warning: trying the saved predictions again, because {}", error.what());
    if (try_download_node_results(client, job, directory).has_value()) {
      throw;
    }
  }
}

// ModelState::release cannot tell, because it is also empty for a later release's job of no steps.
bool was_saved_by_first_release(const SavedJob& job) {
  return !nlohmann::json::parse(job.manifest.config_json()).contains("optimizer");
}

// Writes the files with one row per node, and returns the metrics of `weights` if it had to compute them.
nlohmann::json write_node_files(ApiClient& client, SavedJob job, const std::vector<float>& weights,
                                const ExportOptions& options, const std::filesystem::path& directory) {
  ResultSelection selection = options.selection;
  if (!job.manifest.is_final() && !selection.has_scores && !selection.has_embeddings) {
    if (job.spec.config.node_embeddings > 0) {
      job.dataset_location =
          options.dataset_location.empty() ? job.dataset_location : options.dataset_location;
      try_write_id_files(job, directory, options.id_directory);
    }
    return nlohmann::json::object();
  }
  nlohmann::json metrics = nlohmann::json::object();
  // With a linear head, release 0.1.0 saved another layer's output as the embeddings.
  const bool has_outdated_embeddings = job.manifest.is_final() && job.spec.config.output_embeddings &&
                                       has_linear_head(job.spec) && was_saved_by_first_release(job);
  const bool has_saved_results = job.manifest.is_final() &&
                                 weights == load_result_weights(job.spec, job.state) &&
                                 (job.spec.config.output_scores || !selection.has_scores) &&
                                 (job.spec.config.output_embeddings || !selection.has_embeddings);
  selection.has_scores |= job.spec.config.output_scores;
  selection.has_embeddings |= job.spec.config.output_embeddings;
  const auto compute_results = [&] {
    InferenceRequest request{job.dataset_location,
                             job.dataset.checksum,
                             select_inference_worker_count(client, job),
                             fmt::format("export of job {}", job.job_id),
                             job.spec,
                             weights,
                             selection};
    request.node_embeddings =
        copy_initial_embeddings(job.spec, directory / kNodeEmbeddingsFileName, directory.parent_path());
    metrics = get_saved_metrics(run_inference_on_either_dataset(client, request, options, directory).state);
  };
  if (has_saved_results && !has_outdated_embeddings) {
    download_or_compute_results(client, job, directory, compute_results);
  } else {
    compute_results();
  }
  if (!options.dataset_location.empty()) {
    job.dataset_location = options.dataset_location;
  }
  write_named_results(job, job.dataset.label_names, directory, options.id_directory);
  return metrics;
}

nlohmann::json write_run_directory(ApiClient& client, const SavedJob& job, const ExportOptions& options) {
  const std::vector<float> weights = select_weights(job, options.selection);
  const StagedResults staging(options.output_directory, job.job_id, options.overwrites);
  const std::filesystem::path& directory = staging.get_path();
  check_archive_is_kept(options.output_directory, job.spec.config.archive_directory, options.has_checkpoint);
  check_no_later_step(job, options);
  if (options.has_checkpoint) {
    download_checkpoint(client, job, directory / kExportedCheckpointName,
                        options.output_directory / kExportedCheckpointName);
  }
  const std::string input_description = format_input_description(job.dataset);
  write_file_atomically(directory / kModelFileName, encode_safetensors(job.spec, weights, input_description));
  if (!job.state.best_weights().empty()) {
    write_file_atomically(
        directory / kBestModelFileName,
        encode_safetensors(job.spec, decode_weights(job.spec, job.state.best_weights()), input_description));
  }
  if (job.spec.config.node_embeddings > 0) {
    download_node_embeddings(client, job, /*selects_best=*/options.selection.model == "best", directory);
  }
  write_json_file(directory / kModelDescriptionFileName, describe_model(job.spec));
  write_history(client, job, directory / kHistoryFileName, options.output_directory);

  nlohmann::json summary = make_summary(job);
  if (options.selection.model == "best" && job.state.result_model() != proto::BEST_MODEL) {
    describe_best_model(weights, summary);
  }
  summary.update(write_node_files(client, job, weights, options, directory));
  staging.publish_files(summary);
  print_model_warnings(summary);
  return summary;
}

}  // namespace

nlohmann::json export_job(ApiClient& client, const std::string& job_id, const ExportOptions& options) {
  restore_interrupted_results(options.output_directory);
  check_dataset_is_kept(options.output_directory);
  if (!options.overwrites) {
    check_no_other_results(options.output_directory, job_id, options.has_checkpoint);
  }
  for (int attempt = 1;; ++attempt) {
    try {
      const CheckpointLease lease(client, job_id);
      SavedJob job = download_saved_job(client, lease);
      if (options.has_only_recent_history) {
        omit_history_pieces(client, job, options);
      }
      return write_run_directory(client, job, options);
    } catch (const Error& error) {
      const ErrorCode code = error.get_code();
      if (attempt == kMaxAttemptCount || (code != ErrorCode::kNotFound && code != ErrorCode::kCorruption)) {
        throw;
      }
    }
  }
}

}  // namespace halograph
