// Measures for how long a cache piece had no usable replica, which alone justifies a rebuild of the caches.
#pragma once

#include "tests/simulation/simulated_cluster.h"

namespace halograph::simulation {

// Observes the workers' disks, and samples which workers are unreachable. The arguments must outlive it.
class CacheChecker {
 public:
  CacheChecker(Scheduler& scheduler, SimulatedCluster& cluster);

  // The longest time so far for which all intact replicas of one cache piece of `step` were unreachable at
  // once, or Duration::max() if one has none. Pieces of generations before `first_generation` are ignored.
  Duration measure_longest_outage(const std::string& job_id, Step step, Generation first_generation);

 private:
  struct CachePiece {
    StoredPiece stored;
    Instant first_stored_time;
    std::map<Node*, Instant> stored_times;
  };

  void sample_workers();
  bool is_unreachable(const Node& worker);
  void handle_new_file(Node& worker, const StoredPiece& stored);
  Duration measure_piece_outage(const CachePiece& piece) const;

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  // By job and step, then by file name.
  std::map<std::pair<std::string, Step>, std::map<std::string, CachePiece>> pieces_;
  // The unreachable workers by the time of the sample.
  std::map<Instant, std::set<const Node*>> samples_;
};

}  // namespace halograph::simulation
