#include "coordinator/api/job_submission.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <tuple>

#include "checkpoint/manifest.h"
#include "checkpoint/piece_file.h"
#include "common/api_condition.h"
#include "common/checksum.h"
#include "common/cluster_config.h"
#include "common/exchange_scheme.h"
#include "common/sweep.h"
#include "coordinator/api/continuation_facts.h"
#include "coordinator/api/job_admission.h"
#include "coordinator/api/job_views.h"
#include "coordinator/api/layout_cache.h"
#include "coordinator/api/planning_task.h"
#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_replay.h"
#include "coordinator/leader/memory_accounting.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/replay_segments.h"
#include "coordinator/leader/rollback_guard.h"
#include "coordinator/leader/scheduling_state.h"
#include "coordinator/leader/state_persistence.h"
#include "coordinator/leader/worker_pool.h"
#include "coordinator/policy/replica_policy.h"
#include "dataset/byte_source.h"
#include "dataset/input_description.h"
#include "model/architecture.h"
#include "model/automatic_modes.h"
#include "model/metrics.h"
#include "program/program.h"
#include "training/automatic_blocks.h"
#include "training/initial_architecture.h"
#include "training/job_map.h"
#include "training/trainer.h"

namespace halograph {
namespace {

using nlohmann::json;

constexpr size_t kMaxNameBytes = 1000;
constexpr size_t kMaxIdempotencyKeyBytes = 256;
// The job's record holds this.
constexpr size_t kMaxConfigBytes = (size_t{64} << 10) + program::kMaxProgramBytes;

struct Submission {
  std::string dataset_location;
  std::string expected_dataset_checksum;  // empty for any
  bool requires_latest_dataset = false;
  uint32_t worker_count = 0;
  std::string name;
  json settings;  // only those of the request
  JobConfig config;
  SchedulingSettings scheduling;
  std::string upload_id;
  json partition_maps;
  std::string error_prefix;  // names a job of a sweep
  uint32_t sweep_index = 0;

  // From the state.
  JobConfig predicted_config;
  proto::JobRecord upload;
  std::optional<ClusterCapacity> capacity;

  // From the dataset.
  std::string dataset_checksum;
  double dataset_modification_time = 0;
  std::shared_ptr<const std::string> dataset_info_json;  // the same for all jobs of a sweep
  SelectionMetric selection_metric;
  proto::Layout layout;
  bool has_custom_map = false;
  Step first_segment_step = 0;
  std::vector<proto::ReplaySegment> later_segments;
  std::vector<std::string> notes;

  std::string archive_marker_id;
};

// Errors of derived types select a retry or a failover, so they pass unchanged.
void prefix_errors(const std::string& prefix, const std::function<void()>& run_checks) {
  try {
    run_checks();
  } catch (const Error& error) {
    if (typeid(error) != typeid(Error)) {
      throw;
    }
    throw Error(error.get_code(), prefix + error.what());
  }
}

Submission parse_submission(const ApiCall& call, json body) {
  const std::optional<std::string> dataset = get_json_string(body, "dataset", kMaxLocationBytes);
  const std::optional<int64_t> worker_count = get_json_integer(body, "workers", 1, kMaxWorkerCount);
  json config = body.value("config", json::object());
  const SchedulingSettings scheduling =
      extract_scheduling_settings(body, extract_scheduling_settings(config));
  if (!dataset || !worker_count) {
    throw_error(ErrorCode::kInvalidArgument, "a submission needs the keys dataset and workers");
  }
  if (call.get_request().idempotency_key.size() > kMaxIdempotencyKeyBytes ||
      config.dump().size() > kMaxConfigBytes) {
    throw_error(ErrorCode::kInvalidArgument, "Idempotency-Key may have {} bytes at most, and config {}",
                kMaxIdempotencyKeyBytes, kMaxConfigBytes);
  }
  return {.dataset_location = *dataset,
          .expected_dataset_checksum = get_json_string(body, "dataset_checksum", kMaxNameBytes).value_or(""),
          .requires_latest_dataset = get_json_boolean(body, "requires_latest_dataset").value_or(false),
          .worker_count = static_cast<uint32_t>(*worker_count),
          .name = get_json_string(body, "name", kMaxNameBytes).value_or(""),
          .settings = config,
          .config = parse_job_config(config),
          .scheduling = scheduling,
          .upload_id = get_json_string(body, "initial_state_upload", kMaxNameBytes).value_or(""),
          .partition_maps = body.value("partition_maps", json::array())};
}

std::vector<Submission> parse_submissions(const ApiCall& call, const SubmissionRequest& request) {
  std::vector<Submission> submissions;
  std::set<std::string> upload_ids;
  for (uint32_t index = 0; index < request.bodies.size(); ++index) {
    const json& body = request.bodies[index];
    const std::string name = get_json_string(body, "name", kMaxNameBytes).value_or("");
    const std::string prefix =
        request.is_sweep ? fmt::format("job {} of the sweep ({}): ", index + 1, name) : "";
    prefix_errors(prefix, [&] { submissions.push_back(parse_submission(call, body)); });
    Submission& submission = submissions.back();
    submission.error_prefix = prefix;
    submission.sweep_index = index;
    if (!submission.upload_id.empty() && !upload_ids.insert(submission.upload_id).second) {
      throw_error(ErrorCode::kInvalidArgument, "{}each job needs its own initial_state_upload", prefix);
    }
  }
  return submissions;
}

// Adds the jobs that an earlier request with the caller's idempotency key made to `result`, and removes them
// from `submissions`. A sweep takes several transactions, so a failover may have left only some of its jobs.
void take_repeated_submissions(const ClusterState& state, const ApiCall& call, const std::string& checksum,
                               std::vector<Submission>& submissions, SubmissionResult& result) {
  const std::string& key = call.get_request().idempotency_key;
  if (key.empty()) {
    return;
  }
  // `record` is a JobRecord or a Tombstone. A job has the ID of its upload.
  const auto take_job = [&](const std::string& job_id, const auto& record) {
    const auto submission = std::ranges::find(submissions, record.sweep_index(), &Submission::sweep_index);
    if (record.request_checksum() != checksum ||
        (submission != submissions.end() && !submission->upload_id.empty() &&
         submission->upload_id != job_id)) {
      throw_error(ErrorCode::kConflict, "job {} was submitted with the same Idempotency-Key and another body",
                  job_id);
    }
    result.job_ids.at(record.sweep_index()) = job_id;
    result.sweep_id = record.sweep_id();
  };
  for (const auto& [job_id, job] : state.jobs) {
    if (job.record.idempotency_key() == key && job.record.owner() == call.get_caller().name()) {
      take_job(job_id, job.record);
    }
  }
  const std::string key_hash = hash_idempotency_key(call.get_caller().name(), key);
  const std::string note = "a job of this Idempotency-Key has been deleted; use a new key to run it again";
  for (const auto& [job_id, tombstone] : state.tombstones) {
    if (tombstone.idempotency_key_hash() == key_hash) {
      take_job(job_id, tombstone);
      if (std::ranges::count(result.notes, note) == 0) {
        result.notes.push_back(note);
      }
    }
  }
  std::erase_if(submissions, [&](const Submission& submission) {
    return !result.job_ids[submission.sweep_index].empty();
  });
}

bool is_checkpoint_upload(const Submission& submission) {
  return submission.upload.upload_manifest().generation() > 0;
}

void apply_uploaded_architecture(const DatasetInfo& dataset, Submission& submission) {
  const std::string& architecture = submission.upload.upload_architecture_json();
  const auto [config, conflict] = match_architecture(
      architecture.empty() ? json::object() : json::parse(architecture), submission.settings, dataset);
  if (!conflict.empty()) {
    throw Error(ErrorCode::kConflict, conflict);
  }
  submission.config = config;
  submission.predicted_config =
      resolve_job_config(config, static_cast<int>(submission.predicted_config.threads));
}

// Returns whether the job gets several blocks per worker, and then sets its layout. It keeps one each unless
// the cluster has the memory for several without recomputing activations.
bool plan_automatic_blocks(const Dataset& dataset, Submission& submission, LayoutCache& layouts) {
  JobConfig& config = submission.predicted_config;
  config.blocks =
      choose_automatic_blocks(dataset.get_info(), config, submission.worker_count,
                              [&](uint32_t count) { return layouts.get_halo_row_count(config, count); });
  if (config.blocks == 0) {
    return false;
  }
  submission.layout = layouts.plan_layout(config, layouts.get_default_map(config, submission.worker_count));
  const ClusterCapacity& capacity = submission.capacity.value();
  if (capacity.count_fitting_workers(get_memory_demand(submission.layout, /*recomputes_activations=*/false)) <
      std::min<size_t>(submission.worker_count, capacity.get_worker_count())) {
    config.blocks = 0;
  }
  submission.config.blocks = config.blocks;
  return config.blocks > 0;
}

void plan_submission(const Dataset& dataset, Submission& submission, LayoutCache& layouts) {
  const DatasetInfo& info = dataset.get_info();
  if (submission.upload_id.empty()) {
    if (!submission.config.program.empty()) {
      throw_error(ErrorCode::kInvalidArgument,
                  "a captured model needs its initial weights; pass --model DIR, or initial_state_upload");
    }
    submission.config = add_default_layers(make_model_spec(submission.config, info));
    submission.predicted_config = add_default_layers(make_model_spec(submission.predicted_config, info));
  } else if (!is_checkpoint_upload(submission)) {
    apply_uploaded_architecture(info, submission);
  }
  // A continuation and a replay have the settings of a job that was admitted.
  if (!is_checkpoint_upload(submission) && submission.partition_maps.empty()) {
    validate_exchange_settings(submission.config);
  }
  const bool requests_int16 = submission.config.precision == "int16";
  submission.config = resolve_automatic_modes(make_model_spec(submission.config, info));
  submission.predicted_config = resolve_automatic_modes(make_model_spec(submission.predicted_config, info));
  validate_job_for_dataset(submission.config, info);
  const proto::Manifest& manifest = submission.upload.upload_manifest();
  if (is_checkpoint_upload(submission)) {
    require_accepted(plan_continuation(submission.config, {.step = manifest.step()}));
  } else if (!submission.upload_id.empty()) {
    const uint64_t byte_count = get_weight_count(make_model_spec(submission.config, info)) * sizeof(float);
    if (submission.upload.upload_weight_bytes() != byte_count) {
      throw_error(ErrorCode::kInvalidArgument, "the uploaded weights have {} bytes, but the model needs {}",
                  submission.upload.upload_weight_bytes(), byte_count);
    }
  }
  if (submission.config.node_embeddings == 0 && std::ranges::any_of(manifest.pieces(), is_embeddings_piece)) {
    throw_error(ErrorCode::kInvalidArgument, "the upload has node embeddings, but node_embeddings is 0");
  }
  if (submission.config.steps > 0) {
    submission.notes = describe_unused_settings(make_model_spec(submission.config, info));
    std::ranges::move(describe_unused_exchange_settings(submission.config),
                      std::back_inserter(submission.notes));
    if (requests_int16 && submission.config.precision != "int16") {
      submission.notes.emplace_back(
          "--precision int16 has no effect, because this job is small and therefore exact; "
          "--exchange exact applies it, without the promise of accuracy.");
    }
  }
  submission.dataset_checksum = info.checksum;
  submission.selection_metric = get_selection_metric(make_model_spec(submission.config, info));
  // A continuation or a replay may be of a job that has outgrown its blocks, and an inference inherits them.
  if (!is_checkpoint_upload(submission) && submission.partition_maps.empty() && submission.config.steps > 0) {
    require_block_per_worker(submission.config, submission.worker_count);
    if (submission.config.blocks == 0 && plan_automatic_blocks(dataset, submission, layouts)) {
      return;
    }
  }
  const PartitionMap& default_map =
      layouts.get_default_map(submission.predicted_config, submission.worker_count);
  const proto::Piece* model_piece = find_piece(manifest, kModelPieceName);
  if (const auto segments = plan_replay_segments(
          submission.partition_maps, dataset, submission.predicted_config, submission.worker_count,
          manifest.step(), model_piece != nullptr ? model_piece->byte_count() : 0);
      !segments.empty()) {
    submission.layout = segments.front().layout();
    submission.first_segment_step = segments.front().first_step();
    submission.later_segments.assign(segments.begin() + 1, segments.end());
  } else {
    const PartitionMap saved_map = get_block_map(decode_partition_map(manifest.partition_map()));
    const bool keeps_map = saved_map.partition_count == get_block_count(default_map) &&
                           saved_map.shard_partitions.size() + 1 == info.shard_offsets.size();
    submission.layout = layouts.plan_layout(
        submission.predicted_config,
        keeps_map ? place_block_map(dataset, submission.predicted_config, saved_map, submission.worker_count)
                  : default_map);
  }
  submission.has_custom_map =
      !is_same_block_map(submission.layout.partition_map(), encode_partition_map(default_map));
}

std::shared_ptr<const std::string> serialize_dataset_info(const DatasetInfo& info) {
  std::string text = format_dataset_info(info).dump(-1, ' ', false, json::error_handler_t::replace);
  if (text.size() > kMaxDatasetInfoBytes) {
    throw_error(ErrorCode::kInvalidArgument,
                "with its label names, the dataset's description has more than {} bytes; number the labels",
                kMaxDatasetInfoBytes);
  }
  return std::make_shared<const std::string>(std::move(text));
}

void complete_from_state(ClusterState& state, const ApiCall& call, Submission& submission) {
  if (!submission.upload_id.empty()) {
    submission.upload = get_upload(state, submission.upload_id, call.get_caller().name()).record;
  }
  if (is_checkpoint_upload(submission)) {
    const JobConfig saved_config =
        parse_job_config(json::parse(submission.upload.upload_manifest().config_json()));
    submission.config = merge_checkpoint_config(submission.config, saved_config);
  }
  submission.capacity.emplace(state);
  submission.predicted_config = predict_resolved_config(state, submission.config, submission.worker_count);
}

const std::string& get_expected_checksum(const Submission& submission) {
  const std::string& upload_checksum = submission.upload.upload_manifest().dataset_checksum();
  return upload_checksum.empty() ? submission.expected_dataset_checksum : upload_checksum;
}

// The dataset is read by a task, between two visits to the state.
std::vector<Submission> examine_locations(ApiCall& call, const std::vector<Submission>& requests) {
  const Submission& first = requests.front();
  const std::string& checksum = get_expected_checksum(first);
  if (std::ranges::count(requests, checksum, get_expected_checksum) != std::ssize(requests)) {
    throw_error(ErrorCode::kConflict, "the jobs of the sweep expect different values of dataset_checksum");
  }
  return std::any_cast<std::vector<Submission>>(run_planning_task(
      call, first.dataset_location, checksum, first.config.archive_directory,
      [submissions = std::vector(requests), location = std::string(first.dataset_location), checksum,
       &environment = call.get_environment(),
       roots = call.get_options().cluster.dataset_roots](DatasetTasks::Controls& controls) mutable {
        read_dataset(environment, location, {.expected_checksum = checksum, .roots = roots}, controls,
                     [&](const Dataset& dataset) {
                       const auto info_json = serialize_dataset_info(dataset.get_info());
                       const double modification_time = dataset.read_modification_time();
                       LayoutCache layouts(dataset);
                       for (Submission& submission : submissions) {
                         submission.dataset_info_json = info_json;
                         submission.dataset_modification_time = modification_time;
                         ++controls.read_block_count;  // Restarts the inactivity timeout.
                         controls.wait_for_turn();
                         prefix_errors(submission.error_prefix,
                                       [&] { plan_submission(dataset, submission, layouts); });
                       }
                     });
        std::map<std::string, std::pair<std::string, std::string>> archives;  // by the unresolved directory
        for (Submission& submission : submissions) {
          std::string& directory = submission.config.archive_directory;
          const auto [entry, is_new] = archives.try_emplace(directory, directory, "");
          if (is_new) {
            entry->second.second = mark_archive(environment, entry->second.first, roots, controls);
          }
          std::tie(directory, submission.archive_marker_id) = entry->second;
          submission.dataset_location = location;
        }
        return std::any(std::move(submissions));
      }));
}

// A checkpoint determines the version, and all machines read the same copy of a URL.
bool needs_dataset_comparison(const Submission& submission) {
  return (submission.expected_dataset_checksum.empty() || submission.requires_latest_dataset) &&
         !is_checkpoint_upload(submission) && !is_http_url(submission.dataset_location);
}

bool is_dataset_version_assumed(const Submission& submission) {
  return needs_dataset_comparison(submission) && submission.expected_dataset_checksum.empty();
}

// The coordinators' part of coordinator/leader/dataset_comparison.h.
void require_unambiguous_dataset(const ApiCall& call, const Submission& submission) {
  const bool counts_older_copies = is_dataset_version_assumed(submission);
  if (needs_dataset_comparison(submission) &&
      call.get_environment().has_other_dataset_version(
          submission.dataset_location, submission.dataset_checksum,
          counts_older_copies ? -std::numeric_limits<double>::infinity()
                              : submission.dataset_modification_time)) {
    throw_error(ErrorCode::kConflict,
                "the machines have different versions of dataset {}: it has checksum {} on {}, but another "
                "coordinator's copy differs{}; update every copy, or give each version its own path",
                submission.dataset_location, submission.dataset_checksum, call.get_options().name,
                counts_older_copies ? "" : " and is not older");
  }
}

bool is_upload_replicated(const ClusterState& state, const proto::JobRecord& upload) {
  return std::ranges::all_of(upload.upload_manifest().pieces(), [&](const proto::Piece& piece) {
    return spans_machines(state.replicas.get_piece_holders(upload.job_id(), piece), kSavedMachineCount);
  });
}

void require_acceptable(ClusterState& state, const ApiCall& call, const Submission& submission) {
  require_initialized_store(state);
  require_priority_permission(call.get_caller(), submission.scheduling);
  require_memory_for_layout(state, submission.layout);
  require_write_quorum(state);
  if (!submission.upload_id.empty()) {
    get_upload(state, submission.upload_id, call.get_caller().name());
  }
}

// Throws kUploadLostCondition with the IDs of the uploads that have expired or were lost.
void require_undeleted_uploads(const ClusterState& state, const std::vector<Submission>& submissions,
                               ErrorCode code) {
  std::set<std::string> upload_ids;
  for (const Submission& submission : submissions) {
    if (state.tombstones.contains(submission.upload_id)) {
      upload_ids.insert(submission.upload_id);
    }
  }
  if (!upload_ids.empty()) {
    throw ApiConditionError(code, kUploadLostCondition,
                            fmt::format("upload {} has expired, or not every piece of it is on two live "
                                        "machines; upload it again",
                                        *upload_ids.begin()),
                            upload_ids);
  }
}

Job& accept_submission(ClusterState& state, const ApiCall& call, const Submission& submission,
                       Instant request_time) {
  const std::string& owner = call.get_caller().name();
  Job& job = submission.upload_id.empty() ? create_job(state, owner, call.get_environment().runtime)
                                          : get_upload(state, submission.upload_id, owner);
  proto::JobRecord& record = change_record(state, job);
  record.set_name(submission.name);
  record.set_idempotency_key(call.get_request().idempotency_key);
  record.set_submission_time(state.wall_time);
  record.set_archive_marker_id(submission.archive_marker_id);
  record.set_dataset_location(submission.dataset_location);
  record.set_dataset_checksum(submission.dataset_checksum);
  record.set_is_dataset_version_assumed(is_dataset_version_assumed(submission));
  record.set_awaits_dataset_comparison(needs_dataset_comparison(submission));
  if (record.awaits_dataset_comparison() && !record.is_dataset_version_assumed()) {
    record.set_dataset_modification_time(submission.dataset_modification_time);
  }
  set_dataset_info(state, job, *submission.dataset_info_json);
  record.set_selection_metric(submission.selection_metric.key);
  record.set_is_higher_metric_better(submission.selection_metric.is_higher_better);
  record.set_requested_worker_count(submission.worker_count);
  *record.mutable_layout() = submission.layout;
  record.mutable_totals()->set_has_numerical_change(submission.has_custom_map);
  record.set_is_replay(!submission.partition_maps.empty());
  record.set_cache_rebuild_step(submission.first_segment_step);
  record.mutable_replay_segments()->Add(submission.later_segments.begin(), submission.later_segments.end());
  set_job_config(state, job, submission.config);
  record.set_accepts_fewer_workers(is_short_job(job));
  enqueue_job(state, job, request_time);
  apply_scheduling_settings(state, job, submission.scheduling);
  add_job_event(state, job, fmt::format("submitted by {} for {} workers", owner, submission.worker_count));
  for (const std::string& note : submission.notes) {
    add_job_event(state, job, note);
  }
  if (record.has_upload_manifest()) {
    proto::Manifest manifest = record.upload_manifest();
    manifest.set_dataset_checksum(submission.dataset_checksum);
    if (is_checkpoint_upload(submission)) {
      *record.mutable_upload_settings() = make_applied_settings(replace_automatic_numbers(
          parse_job_config(json::parse(manifest.config_json())), submission.config));
    }
    record.clear_upload_manifest();
    record.clear_upload_architecture_json();
    commit_uploaded_manifest(state, job, std::move(manifest));
  }
  return job;
}

void accept_all_or_none(ClusterState& state, const ApiCall& call, const SubmissionRequest& request,
                        const std::vector<Submission>& submissions, Instant request_time,
                        SubmissionResult& result) {
  for (const Submission& submission : submissions) {
    prefix_errors(submission.error_prefix, [&] { require_acceptable(state, call, submission); });
  }
  // Their replacements must fit in the user's limit.
  for (const Submission& submission : submissions) {
    if (!is_upload_replicated(state, submission.upload)) {
      delete_job(state, submission.upload_id);
    }
  }
  require_undeleted_uploads(state, submissions, ErrorCode::kConflict);
  require_unfinished_job_capacity(state, call.get_caller().name(), submissions.size());
  require_job_capacity(state, call.get_caller().name(),
                       std::ranges::count(submissions, std::string(), &Submission::upload_id));
  if (request.is_sweep && result.sweep_id.empty()) {
    result.sweep_id =
        fmt::format("{}{:016x}", kSweepIdPrefix, call.get_environment().runtime.generate_random_number());
  }
  for (const Submission& submission : submissions) {
    proto::JobRecord& record = change_record(state, accept_submission(state, call, submission, request_time));
    record.set_request_checksum(request.checksum);
    record.set_sweep_id(result.sweep_id);
    record.set_sweep_index(submission.sweep_index);
    result.job_ids[submission.sweep_index] = record.job_id();
  }
}

}  // namespace

SubmissionResult submit_jobs(ApiCall& call, const SubmissionRequest& request) {
  Runtime& runtime = call.get_environment().runtime;
  const Instant request_time = runtime.get_time();
  std::vector<Submission> submissions = parse_submissions(call, request);
  SubmissionResult result{.job_ids = std::vector<std::string>(submissions.size())};
  call.access_state(
      [&](ClusterState& state) {
        take_repeated_submissions(state, call, request.checksum, submissions, result);
        require_undeleted_uploads(state, submissions, ErrorCode::kNotFound);
        for (Submission& submission : submissions) {
          prefix_errors(submission.error_prefix, [&] { complete_from_state(state, call, submission); });
        }
      },
      std::not_fn(is_new_store_awaiting_workers), kNoDeadline);
  if (!submissions.empty()) {
    submissions = examine_locations(call, submissions);
    require_unambiguous_dataset(call, submissions.front());
    for (const Submission& submission : submissions) {
      std::ranges::copy_if(submission.notes, std::back_inserter(result.notes), [&](const std::string& note) {
        return std::ranges::count(result.notes, note) == 0;
      });
    }
    // The inventories that show an upload's last piece may still be on their way.
    call.access_state(
        [&](ClusterState& state) {
          take_repeated_submissions(state, call, request.checksum, submissions, result);
          accept_all_or_none(state, call, request, submissions, request_time, result);
        },
        [&](const ClusterState& state) {
          return std::ranges::all_of(submissions, [&](const Submission& submission) {
            return is_upload_replicated(state, submission.upload);
          });
        },
        runtime.get_time() + convert_to_duration(call.get_options().cluster.failure_timeout_seconds / 2));
  }
  call.wait_for_confirmation();
  return result;
}

}  // namespace halograph
