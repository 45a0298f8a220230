// A leader's state with scripted workers, and no thread, socket or dataset.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "checkpoint/piece_file.h"
#include "common/build_info.h"
#include "coordinator/api/job_views.h"
#include "coordinator/leader/directive_builder.h"
#include "coordinator/leader/holder_selection.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/reconciler.h"
#include "coordinator/leader/rollback_guard.h"
#include "coordinator/leader/state_persistence.h"
#include "coordinator/leader/worker_registry.h"

namespace halograph {

// Worker "a" is alone on machine "a", and so on. The failure timeout is 10 s.
class LeaderTest : public testing::Test {
 protected:
  static constexpr const char* kJobId = "job";
  static constexpr uint64_t kHostMemoryBytes = uint64_t{8} << 30;

  LeaderTest() { start_term(); }

  // The new leader has no heartbeat yet.
  void start_term(bool is_store_continuous = true) {
    const Instant now = state_.now + std::chrono::seconds(1);
    state_ = ClusterState();
    state_.now = state_.rollback_guard.start_time = now;
    state_.wall_time = convert_to_seconds(now.time_since_epoch());
    state_.rollback_guard.is_store_continuous = is_store_continuous;
    state_.config.cluster_id = "test";
    state_.config.is_simulated = true;  // A new store then names its holders at once.
    load_cluster_state(store_, state_);
    change_record(state_).set_leader_term(state_.record.leader_term() + 1);
    commit_changes();
  }

  // The live workers then store what the leader sends them of the metadata.
  void commit_changes() {
    for (bool has_new_report = true; has_new_report;) {
      reconcile_cluster(state_);
      commit_transactions(take_pending_writes(state_));
      has_new_report = false;
      const Holders holders = list_metadata_recipients(state_);
      for (auto& [name, worker] : state_.workers) {
        has_new_report |= !state_.rollback_guard.is_active && worker.metadata &&
                          !blocked_holders_.contains(name) && store_metadata(worker, holders.contains(name));
      }
    }
  }

  // Returns whether the worker lacked anything.
  bool store_metadata(Worker& worker, bool is_holder) {
    proto::MetadataStatus& status = *heartbeats_[worker.info.name()].mutable_metadata_status();
    if (const auto list = make_missing_holder_list(state_, worker)) {
      *status.mutable_holder_list() = *list;
    } else if (const auto update = is_holder ? make_metadata_update(state_, status) : std::nullopt) {
      std::map<std::string, Bytes>& copy = metadata_copies_[worker.info.name()];
      if (!update->has_start_position()) {
        copy.clear();
      }
      for (const proto::MetadataEntry& entry : update->entries()) {
        copy[entry.key()] = entry.value();
        if (entry.is_deleted()) {
          copy.erase(entry.key());
        }
      }
      replicated_byte_count_ += update->ByteSizeLong();
      *status.mutable_position() = update->end_position();
      if (update->has_header()) {
        *status.mutable_copy_header() = update->header();
        status.set_is_continuous(true);
      }
    } else {
      return false;
    }
    proto::Heartbeat report;
    report.set_highest_leader_term(state_.record.leader_term());
    *report.mutable_metadata_status() = status;
    apply_metadata_report(state_, worker, report);
    return true;
  }

  void commit_transactions(const std::vector<std::vector<MetadataWrite>>& transactions) {
    for (const std::vector<MetadataWrite>& transaction : transactions) {
      EXPECT_LE(transaction.size(), 100);
      for (const MetadataWrite& write : transaction) {
        written_byte_count_ += write.key.size() + write.value.value_or("").size();
        store_.erase(write.key);
        if (write.value) {
          store_[write.key] = *write.value;
        }
      }
    }
  }

  // Also restarts a worker, with its files.
  void start_workers(std::initializer_list<std::string> names) {
    for (const std::string& name : names) {
      proto::Heartbeat& heartbeat = heartbeats_[name];
      heartbeat.clear_run();
      heartbeat.mutable_metadata_status()->set_is_continuous(false);
      proto::WorkerInfo& info = *heartbeat.mutable_worker();
      info.set_name(name);
      info.set_machine(name);
      info.set_host_id(name);
      info.set_incarnation(info.incarnation() + 1);
      info.set_core_count(1);
      info.set_memory_bytes(kHostMemoryBytes);
      send_heartbeat(name);
    }
    if (!state_.rollback_guard.is_active) {
      plan_holder_change(state_);
      commit_changes();
    }
  }

  void send_heartbeat(const std::string& name) {
    proto::Heartbeat& heartbeat = heartbeats_.at(name);
    heartbeat.set_highest_leader_term(state_.record.leader_term());
    heartbeat.set_has_inventory(true);
    apply_heartbeat(state_, heartbeat);
    commit_changes();
  }

  void lose_worker(const std::string& name) {
    mark_worker_lost(state_, state_.workers.at(name), "the test says so");
    commit_changes();
  }

  // The live workers keep sending heartbeats.
  void advance_seconds(int second_count) {
    for (int second = 0; second < second_count; ++second) {
      state_.now += std::chrono::seconds(1);
      ++state_.wall_time;
      for (const auto& [name, worker] : state_.workers) {
        if (worker.status == WorkerStatus::kLive) {
          send_heartbeat(name);
        }
      }
      run_periodic_checks(state_);
      commit_changes();
    }
  }

  static proto::Layout make_test_layout(uint32_t partition_count, uint64_t worker_memory_bytes = 1) {
    proto::Layout layout;
    layout.set_version(std::string(get_version()));
    layout.mutable_partition_map()->set_partition_count(partition_count);
    for (PartitionId partition = 0; partition < partition_count; ++partition) {
      layout.mutable_partition_map()->add_shard_partitions(partition);
    }
    layout.mutable_expected_seconds()->Resize(static_cast<int>(partition_count), 1);
    layout.mutable_relative_speeds()->Resize(static_cast<int>(partition_count), 1);
    layout.set_worker_memory_bytes(worker_memory_bytes);
    layout.set_thread_count(1);
    return layout;
  }

  void submit_job(uint32_t partition_count, const JobConfig& config = {.steps = 100'000},
                  const std::string& job_id = kJobId) {
    Job& job = state_.jobs[job_id];
    change_record_in_memory(job).set_job_id(job_id);
    change_record_in_memory(job).set_selection_metric("validation_accuracy");
    change_record_in_memory(job).set_requested_worker_count(partition_count);
    *change_record_in_memory(job).mutable_layout() = make_test_layout(partition_count);
    set_job_config(state_, job, config);
    enqueue_job(state_, job, state_.now);
    commit_changes();
  }

  Job& get_job() { return state_.jobs.at(kJobId); }
  nlohmann::json get_progress() {
    nlohmann::json progress = report_job_progress(state_, get_job());
    commit_changes();
    return progress;
  }
  proto::Directive get_directive(const std::string& name) {
    return build_directive(state_, state_.workers.at(name));
  }

  // The worker's next heartbeat shows this report of the generation that it was given.
  proto::RunReport& edit_run(const std::string& name) {
    proto::RunReport& run = *heartbeats_.at(name).mutable_run();
    if (const proto::Directive directive = get_directive(name); directive.has_assignment()) {
      run.Clear();
      run.set_job_id(directive.job_id());
      run.set_generation(directive.generation());
      run.set_partition(directive.assignment().partition());
      run.set_phase(proto::RunReport::TRAINING);
    }
    return run;
  }

  void report_step(const std::string& name, Step step) {
    edit_run(name).set_step(step);
    send_heartbeat(name);
  }

  // The worker's next heartbeat shows `step` as its only recent one.
  proto::StepTiming& set_step_timing(const std::string& name, Step step, float busy_seconds) {
    proto::RunReport& run = edit_run(name);
    run.set_step(step);
    run.clear_recent_steps();
    proto::StepTiming& timing = *run.add_recent_steps();
    timing.set_step(step);
    timing.set_busy_seconds(busy_seconds);
    return timing;
  }

  proto::StoredJob& edit_stored_job(const std::string& name) {
    auto& stored_jobs = *heartbeats_.at(name).mutable_stored_jobs();
    if (stored_jobs.empty()) {
      stored_jobs.Add()->set_job_id(kJobId);
      stored_jobs[0].set_manifest_step(-1);
    }
    return stored_jobs[0];
  }

  // Sends the receipt of `name`, which stores its pieces. Returns the cache piece, which has no replica yet.
  proto::Piece take_checkpoint(const std::string& name, Step step, uint64_t added_cache_bytes = 0) {
    proto::RunReport& run = edit_run(name);
    run.set_step(step);
    run.clear_receipt();
    run.mutable_receipt()->set_step(step);
    proto::Piece piece;
    for (const std::string& piece_name :
         {std::string(kModelPieceName), get_cache_piece_name(run.partition())}) {
      piece = encode_piece(piece_name, step, run.generation(), "payload").piece;
      piece.set_byte_count(piece.byte_count() + (is_cache_piece(piece) ? added_cache_bytes : 0));
      *run.mutable_receipt()->add_pieces() = piece;
      *edit_stored_job(name).add_pieces() = piece;
    }
    send_heartbeat(name);
    copy_pending_models();
    return piece;
  }

  void store_piece(const std::string& name, const proto::Piece& piece) {
    *edit_stored_job(name).add_pieces() = piece;
    send_heartbeat(name);
    copy_pending_models();
  }

  // The live workers execute the orders for the further replicas for which a commit waits.
  void copy_pending_models() {
    for (const auto& [name, worker] : state_.workers) {
      if (!copies_pending_models_ || worker.status != WorkerStatus::kLive) {
        continue;
      }
      const proto::Directive directive = get_directive(name);
      for (const proto::CopyOrder& order : directive.copy_orders()) {
        const proto::Piece& piece = order.piece();
        if (order.job_id() == kJobId && piece.name() == kModelPieceName &&
            get_job().record.is_generation_running() &&
            (!get_job().manifest ||
             std::pair(piece.generation(), piece.step()) >
                 std::pair(get_job().manifest->generation(), get_job().manifest->step()))) {
          *edit_stored_job(name).add_pieces() = piece;
          send_heartbeat(name);
        }
      }
    }
  }

  void store_ordered_manifest(const std::string& name) {
    const proto::Manifest manifest = get_directive(name).manifests().at(0);
    proto::StoredJob& stored_job = edit_stored_job(name);
    stored_job.set_manifest_step(manifest.step());
    stored_job.set_manifest_generation(manifest.generation());
    stored_job.set_manifest_revision(manifest.revision());
    send_heartbeat(name);
  }

  // Of a job on workers "a" and "b", which replicate to each other.
  void save_checkpoint(Step step) {
    store_piece("b", take_checkpoint("a", step));
    store_piece("a", take_checkpoint("b", step));
    store_ordered_manifest("a");
    store_ordered_manifest("b");
  }

  ClusterState state_;
  std::map<std::string, Bytes> store_;
  size_t written_byte_count_ = 0;
  std::map<std::string, proto::Heartbeat> heartbeats_;
  std::map<std::string, std::map<std::string, Bytes>> metadata_copies_;  // by worker
  std::set<std::string> blocked_holders_;                                // They store no metadata.
  size_t replicated_byte_count_ = 0;
  bool copies_pending_models_ = true;
};

// A job at step 0 on workers "a" and "b".
class RunningJobTest : public LeaderTest {
 protected:
  RunningJobTest() {
    start_workers({"a", "b"});
    submit_job(2);
    report_step("a", 0);
    report_step("b", 0);
  }

  std::string get_reason() { return get_progress()["reason"]; }
};

}  // namespace halograph
