#include "tests/simulation/simulation.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/fault_injector.h"
#include "tests/simulation/observed_trainer.h"
#include "tests/simulation/outcome.h"

namespace halograph::simulation {
namespace {

// From the end of the faults: enough for the longest job on a worker that stays slow, several times over.
constexpr Duration kCompletionTimeout = 1h;
// Without a step.
constexpr Duration kStallTimeout = 5min;

class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit VirtualTimeSink(const Scheduler& scheduler)
      : scheduler_(scheduler), start_time_(scheduler.get_time()) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const Process* process = scheduler_.get_running_process();
    fmt::print("{:9.4f} {:13} {}\n", convert_to_seconds(scheduler_.get_time() - start_time_),
               process != nullptr ? process->get_name() : "-", message.payload);
  }

  void flush_() override {}

  const Scheduler& scheduler_;
  Instant start_time_;
};

// The jobs finish, and their lost replicas are re-created, once the faults have stopped.
void check_completion(Scheduler& scheduler, const Workload& workload) {
  const Instant start_time = scheduler.get_time();
  spdlog::warn("ALL FAULTS HAVE ENDED");
  scheduler.run_until([&] {
    const Instant now = scheduler.get_time();
    if (now > start_time + kCompletionTimeout ||
        now > std::max(start_time, workload.get_last_progress_time()) + kStallTimeout) {
      report_violation("completion", "not complete {:.0f} s after the last fault: {}",
                       convert_to_seconds(now - start_time), workload.describe_jobs());
    }
    return workload.is_complete_since(start_time);
  });
}

// Waits until `find_file` returns an empty string.
void wait_for_files(Scheduler& scheduler, const std::function<std::string()>& find_file,
                    const std::string& checker, std::string_view expected_change,
                    Duration timeout = kStallTimeout) {
  const Instant deadline = scheduler.get_time() + timeout;
  for (std::string file; !(file = find_file()).empty();) {
    if (scheduler.get_time() > deadline) {
      report_violation(checker, "{} is never {}", file, expected_change);
    }
    scheduler.run_until([&, time = scheduler.get_time() + 500ms] { return scheduler.get_time() >= time; });
  }
}

void check_cleanup(Scheduler& scheduler, Workload& workload) {
  wait_for_files(scheduler, [&] { return workload.find_surplus_file(); }, "cleanup", "deleted");
}

}  // namespace

void run_simulation(const Scenario& scenario) {
  Scheduler scheduler(scenario.seed, scenario.preemption_probability);
  const Instant start_time = scheduler.get_time();
  spdlog::default_logger()->sinks() = {std::make_shared<VirtualTimeSink>(scheduler)};
  spdlog::info("{}", describe_scenario(scenario));

  SimulatedCluster cluster(scenario, scheduler);
  StalenessChecker staleness_checker;
  UpdateChecker update_checker(scenario.failure_timeout);
  CacheChecker cache_checker(scheduler, cluster);
  DurabilityChecker durability_checker(cluster, scenario.may_lose_caches);
  RetentionChecker retention_checker(cluster, durability_checker);
  Workload workload(scenario, durability_checker, retention_checker);
  const FaultInjector fault_injector(scenario, scheduler, cluster, workload, durability_checker);
  cluster.start_all_nodes(
      {.prepare_worker =
           [&](Node& node, WorkerEnvironment& environment) {
             observe_training({scenario, staleness_checker, update_checker, durability_checker, cache_checker,
                               cluster.get_etcd()},
                              node, environment);
           },
       .run_client = [&](Process& process,
                         Coordinator& coordinator) { workload.run_client(process, coordinator); },
       // The first confirmed change removes the marker of `cluster init`.
       .may_bootstrap =
           [&] { return !workload.has_submitted_job() || scenario.defect == Defect::kLostManifests; }});

  try {
    scheduler.run_until([&] { return fault_injector.is_finished(); });
    check_completion(scheduler, workload);
    workload.check_results(update_checker);
    check_cleanup(scheduler, workload);
    wait_for_files(
        scheduler, [&] { return retention_checker.find_unrepaired_piece(); }, "retention", "repaired");
    workload.watch_exclusions();
    wait_for_files(
        scheduler, [&] { return retention_checker.find_unspread_piece(workload.get_excluded_machines()); },
        "retention", "spread over the machines that are not excluded");
    // A worker gets such a copy only after its exclusion, which can last for 43 minutes.
    wait_for_files(
        scheduler, [&] { return retention_checker.find_unspread_piece(); }, "retention", "spread",
        kCompletionTimeout);
    retention_checker.handle_job_deletion();
    workload.delete_jobs();
    check_cleanup(scheduler, workload);
  } catch (const std::exception& error) {
    report_violation("runtime", "{}", error.what());
  }
  get_outcome().trace_hash = scheduler.get_trace_hash();
  get_outcome().simulated_seconds = convert_to_seconds(scheduler.get_time() - start_time);
  exit_with_outcome();
}

}  // namespace halograph::simulation
