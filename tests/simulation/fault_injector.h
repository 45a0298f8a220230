// Injects a seeded sequence of overlapping faults, at random times and at the events that matter most.
#pragma once

#include <set>

#include "tests/simulation/workload.h"

namespace halograph::simulation {

class FaultInjector {
 public:
  // Schedules the first fault. The arguments must outlive the injector.
  FaultInjector(const Scenario& scenario, Scheduler& scheduler, SimulatedCluster& cluster, Workload& workload,
                DurabilityChecker& durability_checker);

  // Whether the last fault has been injected and every temporary one undone.
  bool is_finished() const { return remaining_fault_count_ == 0 && pending_undo_count_ == 0; }

  // The names of the events that count each kind of fault that all seeds share.
  static std::vector<std::string> list_fault_events();

 private:
  using Nodes = std::vector<Node*>;
  // Returns false if the fault is impossible now, or would exceed what the promises cover.
  using Injection = bool (FaultInjector::*)(Node& worker);

  struct FaultKind {
    const char* name;
    Injection inject;
    int weight;
    // Besides FaultMix::kAny.
    std::vector<FaultMix> mixes = {};
    uint64_t first_seed = 0;
  };

  // The longest duration of a fault that is not lasting.
  static constexpr int kMaxFaultTimeouts = 8;

  static const std::vector<FaultKind>& get_fault_kinds();

  void schedule_next_fault();
  void start_straggler();
  void inject_survivor_fault();
  void impair_worker_links();
  void delay_reports(Node& worker);
  void handle_event(const std::string& name);
  void inject_fault(Node* suggested_node);
  // Runs `undo` after a time that may be far below or above the failure timeout. With `silences_member`,
  // the leader and a peer may both miss a member of the first job, which a spare then soon replaces.
  void undo_later(std::function<void()> undo, bool silences_member = false);
  Duration draw_fault_duration(bool silences_member);
  // Whether the first job may have members in both sets.
  bool may_separate_members(const Nodes& nodes, const Nodes& other_nodes) const;
  // Whether the job would finish if the machines with the lasting fault were dead.
  bool can_finish_without_faulty_machines() const;
  // Whether the lasting fault leaves workers on two machines that can store a file and reach two
  // coordinators.
  bool can_two_machines_store_job();
  void end_lasting_fault_if_checked(Instant start_time, const std::function<void()>& undo);

  Nodes get_machine_nodes(const std::string& machine);
  Nodes get_other_nodes(const Nodes& nodes);
  Node& draw_coordinator();
  void stop_temporarily(const Nodes& nodes, bool loses_power);
  void restart_worker(Node& worker);
  void impair_dataset_temporarily(Node& worker, int Node::* fault_count);
  void crash_repeatedly(Node& worker, Duration uptime, const std::shared_ptr<bool>& is_repaired);
  bool pause_temporarily(Node& node);
  void cut_temporarily(const Nodes& sources, const Nodes& destinations, bool is_two_way);
  bool permit_loss_of_directories(const Nodes& workers);
  bool damage_piece(const Nodes& workers, const StoredPiece& stored);

  bool kill_worker(Node& worker);
  bool kill_coordinator(Node& worker);
  bool cut_machine_power(Node& worker);
  bool cut_all_power(Node& worker);
  bool destroy_machine(Node& worker);
  bool may_other_disk_be_lost(const Nodes& destroyed_nodes);
  bool may_be_one_of_two_holders(const Nodes& destroyed_nodes);
  void request_shutdown(const Nodes& workers);
  bool terminate_worker(Node& worker);
  bool terminate_all_workers(Node& worker);
  bool pause_worker(Node& worker);
  bool pause_coordinator(Node& worker);
  bool slow_down_worker(Node& worker);
  bool hang_training_thread(Node& worker);
  bool isolate_machine(Node& worker);
  bool isolate_minority(Node& worker);
  bool cut_one_direction(Node& worker);
  bool cut_single_link(Node& worker);
  bool block_coordinator_port(Node& worker);
  bool reset_connections(Node& worker);
  bool empty_directory(Node& worker);
  bool restore_old_directory(Node& worker);
  bool damage_replica(Node& worker);
  bool damage_all_cache_replicas(Node& worker);
  bool fill_disk(Node& worker);
  bool fill_several_disks(Node& worker);
  bool block_disk(Node& worker);
  bool damage_dataset_copy(Node& worker);
  bool block_dataset_reads(Node& worker);
  bool flap_worker(Node& worker);
  bool fail_syncs(Node& worker);
  bool slow_down_disk(Node& worker);
  bool interrupt_store(Node& worker);
  bool make_commit_ambiguous(Node& worker);
  bool roll_back_store(Node& worker);
  bool shift_clock(Node& worker);
  bool drain_machine(Node& worker);
  bool request_checkpoint(Node& worker);
  bool cancel_job(Node& worker);
  bool fail_reads(Node& worker);
  bool corrupt_one_read(Node& worker);
  bool make_files_unreadable(Node& worker);
  bool drain_stopped_machine(Node& worker);
  void destroy_last_metadata_copy(const Nodes& holders);
  bool roll_back_shared_disk(Node& worker);
  bool interrupt_metadata_holders(Node& worker);
  bool lose_every_metadata_copy(Node& worker);
  bool damage_every_cache(Node& worker);
  Nodes draw_cache_holders(Node& worker);
  bool interrupt_cache_holders(Node& worker);
  bool terminate_blocked_cache_holders(Node& worker);
  bool lose_unsaved_commit(Node& worker);
  std::optional<StoredPiece> find_unsaved_model();

  const Scenario& scenario_;
  Scheduler& scheduler_;
  Random& random_;
  SimulatedCluster& cluster_;
  Workload& workload_;
  DurabilityChecker& durability_checker_;

  // A seed uses only some kinds, each repeated by its weight, so that rare combinations are frequent in it.
  std::vector<const FaultKind*> enabled_kinds_;
  int remaining_fault_count_;
  int pending_undo_count_ = 0;
  // The event at which the next fault is injected, if it happens soon enough.
  std::string awaited_event_;
  // Of all workers together.
  int step_count_ = 0;
  Instant last_fault_time_ = Instant::min();  // of its start or end
  // Since the cluster last had the time to recover from all faults.
  std::set<std::string> recently_drained_machines_;
  bool has_destroyed_machine_ = false;
  std::string damaged_dataset_machine_;
  // How many machines the lasting fault makes useless.
  int faulty_machine_count_ = 1;
  // Those that a fault has stopped or paused, or whose disk it has impaired. Only a lasting fault reads it.
  std::set<const Node*> unwritable_nodes_;
  std::map<std::string, MemoryFileSystem> backups_;  // by worker
};

}  // namespace halograph::simulation
