// The blocks of one job that a worker keeps between generations, and what they were built from.
#pragma once

#include <memory>
#include <string>

#include "control.pb.h"
#include "training/block_store.h"
#include "training/trainer.h"

namespace halograph {

JobConfig get_job_config(const proto::Assignment& assignment);
int get_thread_count(const proto::Assignment& assignment, const JobConfig& config);

struct LoadedGraph {
  // It has no blocks.
  explicit LoadedGraph(const proto::Assignment& assignment);

  // Whether its blocks can run in the generation of `assignment`.
  bool can_run_assignment(const proto::Assignment& assignment) const;

  const std::string dataset_checksum;
  const JobConfig config;
  PartitionMap partition_map;
  const bool recomputes_activations;
  ThreadPool pool;
  BlockStore store;
  DatasetInfo dataset;               // once it has read shards
  std::unique_ptr<Trainer> trainer;  // of the latest generation, once it is set up
};

}  // namespace halograph
