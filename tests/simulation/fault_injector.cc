// When faults are injected. fault_kinds.cc has what they do.
#include "tests/simulation/fault_injector.h"

#include <spdlog/spdlog.h>

#include "tests/simulation/outcome.h"

namespace halograph::simulation {
namespace {

const std::vector<std::string> kTriggerEvents = {
    "assignment",     "graph load",  "restore",        "step",     "snapshot",        "file sync",
    "directory sync", "commit sent", "commit applied", "election", "caches restored", "results"};

const std::string kMovePreparationEvent = "shard read";
constexpr int kStragglerOnsetStep = 10;
constexpr Duration kSlowLinkDelay = 200ms;

constexpr int kMaxDrawCount = 10;
constexpr Duration kLastingFaultTimeout = 10min;

Duration get_max_brief_duration(const Scenario& scenario) { return scenario.failure_timeout * 7 / 10; }

std::string get_fault_event(const char* name) { return fmt::format("fault: {}", name); }

}  // namespace

FaultInjector::FaultInjector(const Scenario& scenario, Scheduler& scheduler, SimulatedCluster& cluster,
                             Workload& workload, DurabilityChecker& durability_checker)
    : scenario_(scenario),
      scheduler_(scheduler),
      random_(scheduler.get_random()),
      cluster_(cluster),
      workload_(workload),
      durability_checker_(durability_checker),
      remaining_fault_count_(scenario.fault_count) {
  const double enabled_share = random_.draw_element<double>({0.15, 0.4, 1});
  while (enabled_kinds_.empty()) {
    for (const FaultKind& kind : get_fault_kinds()) {
      const bool is_in_mix =
          scenario.seed >= kind.first_seed &&
          (scenario.fault_mix == FaultMix::kAny || std::ranges::count(kind.mixes, scenario.fault_mix) > 0);
      if (scenario.fault_kind.empty() ? is_in_mix && random_.draw_chance(enabled_share)
                                      : scenario.fault_kind == kind.name) {
        enabled_kinds_.insert(enabled_kinds_.end(), kind.weight, &kind);
      }
    }
  }
  set_event_listener([this](const std::string& name) { handle_event(name); });
  if (scenario.link_open_time > 0s) {
    impair_worker_links();
  }
  for (Node* worker : scenario.delays_reports ? cluster.get_workers() : Nodes{}) {
    delay_reports(*worker);
  }
  if (scenario.straggler == Straggler::kNone && scenario.fault_count > 0) {
    schedule_next_fault();
  }
}

void FaultInjector::impair_worker_links() {
  std::vector<std::string> hosts;
  std::ranges::transform(cluster_.get_workers(), std::back_inserter(hosts), &Node::name);
  Fabric& fabric = cluster_.get_fabric();
  fabric.open_links_on_demand(hosts, scenario_.link_open_time);
  const int index = scenario_.partly_connected_worker;
  for (size_t offset = 1; index >= 0 && offset < hosts.size(); offset += 2) {
    const std::string& peer = hosts[(index + offset) % hosts.size()];
    fabric.cut_link(hosts[index], peer);
    fabric.cut_link(peer, hosts[index]);
  }
}

void FaultInjector::delay_reports(Node& worker) {
  const auto change_links = [this, &worker](auto change_link) {
    for (const Node* coordinator : cluster_.select_nodes(&Node::is_coordinator)) {
      (cluster_.get_fabric().*change_link)(worker.name, coordinator->name);
    }
  };
  const Duration timeout = scenario_.failure_timeout;
  const Duration start_delay = random_.draw_duration(timeout / 20, timeout / 4);
  scheduler_.schedule_action(start_delay, nullptr, [=] { change_links(&Fabric::cut_link); });
  scheduler_.schedule_action(start_delay + random_.draw_duration(timeout / 20, timeout / 3), nullptr,
                             [=, this, &worker] {
                               change_links(&Fabric::heal_link);
                               if (!workload_.have_all_jobs_succeeded()) {
                                 delay_reports(worker);
                               }
                             });
}

std::vector<std::string> FaultInjector::list_fault_events() {
  std::vector<std::string> names;
  for (const FaultKind& kind : get_fault_kinds()) {
    if (kind.first_seed == 0) {
      names.push_back(get_fault_event(kind.name));
    }
  }
  return names;
}

void FaultInjector::schedule_next_fault() {
  const Duration interval =
      random_.draw_duration(scenario_.max_fault_interval / 50, scenario_.max_fault_interval);
  scheduler_.schedule_action(interval, nullptr, [this] {
    if (scenario_.trigger_event != kEvaluationEvent && random_.draw_chance(0.4)) {
      inject_fault(nullptr);
      return;
    }
    awaited_event_ =
        scenario_.trigger_event.empty() ? random_.draw_element(kTriggerEvents) : scenario_.trigger_event;
    scheduler_.schedule_action(
        scenario_.failure_timeout, nullptr, [this, fault_count = remaining_fault_count_] {
          if (fault_count == remaining_fault_count_ && !std::exchange(awaited_event_, "").empty()) {
            inject_fault(nullptr);
          }
        });
  });
}

void FaultInjector::start_straggler() {
  Node& worker = *cluster_.find_node(scheduler_.get_running_process()->get_name());
  const auto set_slowdown = [this, &worker](bool is_slow) {
    if (scenario_.straggler == Straggler::kCompute) {
      worker.slowdown = is_slow ? 4 : 1;
    } else {
      cluster_.get_fabric().slow_down_link(worker.name, is_slow ? kSlowLinkDelay : 0ms);
    }
  };
  spdlog::warn("{} BECOMES A STRAGGLER", worker.name);
  set_slowdown(true);
  scheduler_.schedule_action(random_.draw_duration(30s, 120s), nullptr, [=] { set_slowdown(false); });
  awaited_event_ = kMovePreparationEvent;
}

void FaultInjector::inject_survivor_fault() {
  const auto& kinds = get_fault_kinds();
  const auto kind = std::ranges::find(kinds, scenario_.survivor_fault_kind, &FaultKind::name);
  if (!is_finished() && (this->*kind->inject)(*random_.draw_element(cluster_.get_workers()))) {
    spdlog::warn("FAULT DURING A SURVIVOR CHECKPOINT: {}", kind->name);
    record_event(fmt::format("{} during a {}", kind->name, kSurvivorCheckpointEvent));
  }
}

void FaultInjector::handle_event(const std::string& name) {
  if (name == kSurvivorCheckpointEvent && !scenario_.survivor_fault_kind.empty() &&
      get_outcome().event_counts[name] <= 2) {
    // The pieces, their replicas, the commit and the manifests follow each other.
    const Duration save_time =
        4 * (scenario_.max_sync_time + scenario_.max_network_latency) + scenario_.max_store_latency;
    scheduler_.schedule_action(random_.draw_duration(1us, save_time), nullptr,
                               [this] { inject_survivor_fault(); });
  }
  if (name == "step" && scenario_.straggler != Straggler::kNone &&
      ++step_count_ == kStragglerOnsetStep * scenario_.jobs[0].worker_count) {
    start_straggler();
  }
  // A job may end without a move.
  if (name == awaited_event_ || (name == "results" && awaited_event_ == kMovePreparationEvent)) {
    awaited_event_.clear();
    Node* node = cluster_.find_node(scheduler_.get_running_process()->get_name());
    // The later delays reach the move's checkpoint and its commit.
    const Duration delay = name == kMovePreparationEvent ? random_.draw_duration(100ms, 5s)
                                                         : random_.draw_duration(1us, kMaxTriggerDelay);
    scheduler_.schedule_action(delay, nullptr, [this, node] { inject_fault(node); });
  }
}

void FaultInjector::inject_fault(Node* suggested_node) {
  if (scenario_.delays_faults_until_saved && !workload_.have_all_jobs_saved()) {
    scheduler_.schedule_action(100ms, nullptr, [=, this] { inject_fault(suggested_node); });
    return;
  }
  const Nodes workers = cluster_.get_workers();
  for (Node* worker : workers) {
    if (random_.draw_chance(0.3)) {
      backups_[worker->name].copy_from(worker->disk.get_files());
    }
  }
  if (pending_undo_count_ == 0 && scheduler_.get_time() >= last_fault_time_ + (kMaxTimeoutsUntilRestart + 2) *
                                                                                  scenario_.failure_timeout) {
    recently_drained_machines_.clear();
  }
  for (int draw = 0; draw < kMaxDrawCount; ++draw) {
    const bool follows_suggestion =
        suggested_node != nullptr && !suggested_node->is_coordinator && random_.draw_chance(0.6);
    Node& worker = follows_suggestion ? *suggested_node : *random_.draw_element(workers);
    const FaultKind& kind = *random_.draw_element(enabled_kinds_);
    if ((this->*kind.inject)(worker)) {
      spdlog::warn("FAULT {}: {} (worker: {} on {})", remaining_fault_count_, kind.name, worker.name,
                   worker.machine);
      record_event(get_fault_event(kind.name));
      break;
    }
  }
  last_fault_time_ = scheduler_.get_time();
  // A few faults also follow the end of the jobs, whose results must survive them.
  remaining_fault_count_ =
      std::min(remaining_fault_count_ - 1, workload_.have_all_jobs_succeeded() ? 2 : INT_MAX);
  if (remaining_fault_count_ > 0) {
    const Duration delay =
        scenario_.fault_mix == FaultMix::kBrief ? 2 * get_max_brief_duration(scenario_) : 0s;
    scheduler_.schedule_action(delay, nullptr, [this] { schedule_next_fault(); });
  }
}

Duration FaultInjector::draw_fault_duration(bool silences_member) {
  const Duration timeout = scenario_.failure_timeout;
  if (scenario_.fault_duration > 0s) {
    return scenario_.fault_duration;
  }
  if (scenario_.fault_mix == FaultMix::kBrief) {
    if (silences_member && scenario_.jobs[0].worker_count < scenario_.worker_count) {
      return random_.draw_duration(timeout / 20, 2s);
    }
    return random_.draw_duration(timeout / 20, get_max_brief_duration(scenario_));
  }
  return random_.draw_chance(0.5) ? random_.draw_duration(10ms, timeout)
                                  : random_.draw_duration(timeout / 2, kMaxFaultTimeouts * timeout);
}

bool FaultInjector::may_separate_members(const Nodes& nodes, const Nodes& other_nodes) const {
  const auto may_be_member = [&](const Node* node) {
    return !node->is_coordinator && workload_.may_be_member(node->name);
  };
  return std::ranges::any_of(nodes, may_be_member) && std::ranges::any_of(other_nodes, may_be_member);
}

bool FaultInjector::can_finish_without_faulty_machines() const {
  const int workers_per_machine =
      (scenario_.worker_count + scenario_.machine_count - 1) / scenario_.machine_count;
  const JobScenario& job = scenario_.jobs[0];
  return scenario_.machine_count - faulty_machine_count_ >= 2 &&
         (job.worker_count + faulty_machine_count_ * workers_per_machine <= scenario_.worker_count ||
          (job.config.rebalance && workload_.have_all_jobs_started()));
}

bool FaultInjector::can_two_machines_store_job() {
  Fabric& fabric = cluster_.get_fabric();
  std::set<std::string> machines;
  for (const Node* worker : cluster_.get_workers()) {
    const Nodes reached_coordinators = cluster_.select_nodes([&](const Node& node) {
      return node.is_coordinator && fabric.can_deliver(worker->name, node.name) &&
             fabric.can_deliver(node.name, worker->name);
    });
    if (!unwritable_nodes_.contains(worker) && reached_coordinators.size() >= 2) {
      machines.insert(worker->machine);
    }
  }
  return machines.size() >= 2;
}

void FaultInjector::undo_later(std::function<void()> undo, bool silences_member) {
  ++pending_undo_count_;
  const auto end_fault = [this, undo = std::move(undo), fault_number = remaining_fault_count_] {
    last_fault_time_ = scheduler_.get_time();
    spdlog::warn("END OF FAULT {}", fault_number);
    undo();
    --pending_undo_count_;
  };
  if (scenario_.fault_mix == FaultMix::kLasting) {
    end_lasting_fault_if_checked(scheduler_.get_time(), end_fault);
  } else {
    scheduler_.schedule_action(draw_fault_duration(silences_member), nullptr, end_fault);
  }
}

void FaultInjector::end_lasting_fault_if_checked(Instant start_time, const std::function<void()>& undo) {
  scheduler_.schedule_action(10 * scenario_.failure_timeout, nullptr, [=, this] {
    if (workload_.have_all_jobs_succeeded() ||
        (!can_finish_without_faulty_machines() && workload_.is_any_job_stalled())) {
      record_event(workload_.have_all_jobs_succeeded() ? "success despite a lasting fault"
                                                       : "stall during a lasting fault");
      undo();
    } else if (workload_.take_machine_refusal() && !can_two_machines_store_job()) {
      record_event("refusal during a lasting fault");
      undo();
    } else if (scheduler_.get_time() > start_time + kLastingFaultTimeout) {
      report_violation("completion", "no success or justified stall during a lasting fault: {}",
                       workload_.describe_jobs());
    } else {
      end_lasting_fault_if_checked(start_time, undo);
    }
  });
}

}  // namespace halograph::simulation
