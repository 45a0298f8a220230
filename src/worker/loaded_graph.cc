#include "worker/loaded_graph.h"

#include <nlohmann/json.hpp>

#include "dataset/partition/block_map.h"
#include "model/automatic_modes.h"
#include "worker/shard_loader.h"

namespace halograph {

JobConfig get_job_config(const proto::Assignment& assignment) {
  return resolve_stored_modes(parse_job_config(nlohmann::json::parse(assignment.config_json())));
}

int get_thread_count(const proto::Assignment& assignment, const JobConfig& config) {
  return static_cast<int>(assignment.thread_count() > 0 ? assignment.thread_count()
                                                        : std::max<int64_t>(config.threads, 1));
}

LoadedGraph::LoadedGraph(const proto::Assignment& assignment)
    : dataset_checksum(assignment.dataset_checksum()),
      config(get_job_config(assignment)),
      partition_map(get_partition_map(assignment)),
      recomputes_activations(assignment.recomputes_activations()),
      pool(get_thread_count(assignment, config)) {}

bool LoadedGraph::can_run_assignment(const proto::Assignment& assignment) const {
  return assignment.generation() > 1 && config == get_job_config(assignment) &&
         pool.get_thread_count() == get_thread_count(assignment, config) &&
         recomputes_activations == assignment.recomputes_activations() &&
         dataset_checksum == assignment.dataset_checksum() &&
         get_block_map(partition_map) == get_block_map(get_partition_map(assignment));
}

}  // namespace halograph
