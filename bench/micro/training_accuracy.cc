// Runs one job on the real trainer, with one thread per partition, and prints its outcome as a JSON line.
// bench/accuracy/run_matrix.py calls it for every cell of the accuracy matrix.
#include <CLI/CLI.hpp>
#include <chrono>
#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>

#include "dataset/partition_map.h"
#include "model/metrics.h"
#include "net/memory_transport.h"
#include "training/trainer.h"

namespace halograph {
namespace {

struct JobOutcome {
  proto::ModelState state;
  TrafficCounts sent_bytes = {};
  double training_seconds = 0;
};

JobOutcome run_job(const Dataset& dataset, const TrainerOptions& options) {
  JobOutcome outcome;
  std::mutex mutex;
  run_partitions_in_memory(options.partition_map.partition_count, [&](Transport& transport) {
    ThreadPool pool(static_cast<int>(options.config.threads));
    const std::vector<ShardId> shards =
        get_partition_shards(options.partition_map, transport.get_partition());
    const auto trainer =
        make_trainer(options, dataset.get_info(), dataset.read_shards(shards, pool), transport, pool);
    trainer->start_generation(transport, 1, {}, {});
    const auto start_time = std::chrono::steady_clock::now();
    while (!trainer->is_finished()) {
      trainer->run_step({});
    }
    trainer->compute_results();
    const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;

    const std::scoped_lock lock(mutex);
    std::ranges::transform(outcome.sent_bytes, transport.get_sent_byte_counts(), outcome.sent_bytes.begin(),
                           std::plus());
    if (transport.get_partition() == 0) {
      outcome.state = trainer->get_model_state();
      outcome.training_seconds = duration.count();
    }
  });
  return outcome;
}

nlohmann::json describe_outcome(const JobOutcome& outcome) {
  const auto get_bytes = [&](TrafficClass traffic) {
    return outcome.sent_bytes[static_cast<size_t>(traffic)];
  };
  nlohmann::json description = {
      {"metrics", Metrics(outcome.state.final_metrics().begin(), outcome.state.final_metrics().end())},
      {"fresh_step_count", std::ranges::count_if(outcome.state.history(), &proto::StepRecord::is_fresh)},
      {"discarded_step_count", outcome.state.discarded_step_count()},
      {"boundary_bytes", get_bytes(TrafficClass::kBoundary)},
      {"evaluation_bytes", get_bytes(TrafficClass::kEvaluation)},
      {"training_seconds", outcome.training_seconds},
      {"guard_decisions", nlohmann::json::array()}};
  for (const proto::StepRecord& record : outcome.state.history()) {
    description["loss"].push_back(record.loss());
    description["err"].push_back(record.cache_error_after_correction());
    if (!record.guard_decision().empty()) {
      description["guard_decisions"].push_back({record.step(), record.guard_decision()});
    }
    if (!record.metrics().empty()) {
      description["evaluations"].push_back(
          {{"step", record.step()},
           {"metrics", Metrics(record.metrics().begin(), record.metrics().end())},
           {"error_before", record.cache_error_before_correction()},
           {"error_after", record.cache_error_after_correction()}});
    }
  }
  return description;
}

}  // namespace
}  // namespace halograph

int main(int argument_count, char** arguments) {
  using namespace halograph;
  std::string location;
  uint32_t partition_count = 0;
  std::string config = "{}";
  CLI::App application("Trains one job in this process and prints its metrics as JSON.");
  application.add_option("dataset", location, "A prepared dataset")->required();
  application.add_option("--workers", partition_count, "Number of partitions")->required();
  application.add_option("--config", config, "Job settings as a JSON object");
  CLI11_PARSE(application, argument_count, arguments);
  try {
    const auto dataset = open_dataset(location);
    const TrainerOptions options = {
        resolve_job_config(parse_job_config(nlohmann::json::parse(config)), has_native_bf16(), 1),
        compute_partition_map(*dataset, partition_count)};
    std::cout << describe_outcome(run_job(*dataset, options)) << '\n';
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
