#include "tests/simulation/cache_checker.h"

#include "checkpoint/manifest.h"
#include "checkpoint/piece_file.h"

namespace halograph::simulation {
namespace {

constexpr Duration kSampleInterval = 100ms;

}  // namespace

CacheChecker::CacheChecker(Scheduler& scheduler, SimulatedCluster& cluster)
    : scheduler_(scheduler), cluster_(cluster) {
  for (Node* worker : cluster.get_workers()) {
    worker->disk.add_observers(
        [this, worker](const StoredPiece& stored) { handle_new_file(*worker, stored); },
        [](const StoredPiece& /*stored*/) {});
  }
  sample_workers();
}

void CacheChecker::sample_workers() {
  std::set<const Node*>& workers = samples_[scheduler_.get_time()];
  for (const Node* worker : cluster_.get_workers()) {
    if (is_unreachable(*worker)) {
      workers.insert(worker);
    }
  }
  scheduler_.schedule_action(kSampleInterval, nullptr, [this] { sample_workers(); });
}

bool CacheChecker::is_unreachable(const Node& worker) {
  const Fabric& fabric = cluster_.get_fabric();
  const std::string leader = cluster_.get_etcd().get_leader_name();
  return worker.process == nullptr || worker.is_exiting || worker.process->is_paused() ||
         !worker.disk.can_read() || !fabric.can_deliver(worker.name, leader) ||
         !fabric.can_deliver(leader, worker.name);
}

void CacheChecker::handle_new_file(Node& worker, const StoredPiece& stored) {
  if (is_cache_piece(stored.piece)) {
    const Instant now = scheduler_.get_time();
    auto& pieces = pieces_[{stored.job_id, stored.piece.step()}];
    pieces.try_emplace(get_piece_file_name(stored.piece), stored, now).first->second.stored_times[&worker] =
        now;
  }
}

Duration CacheChecker::measure_piece_outage(const CachePiece& piece) const {
  std::map<Node*, Instant> replicas = piece.stored_times;
  std::erase_if(replicas,
                [&](const auto& entry) { return !entry.first->disk.has_durable_piece(piece.stored); });
  if (replicas.empty()) {
    return Duration::max();
  }
  Duration longest_outage{};
  Duration outage{};
  for (auto sample = samples_.upper_bound(piece.first_stored_time); sample != samples_.end(); ++sample) {
    const bool is_available = std::ranges::any_of(replicas, [&](const auto& entry) {
      return entry.second <= sample->first && !sample->second.contains(entry.first);
    });
    outage = is_available ? Duration{} : outage + kSampleInterval;
    longest_outage = std::max(longest_outage, outage);
  }
  return longest_outage;
}

Duration CacheChecker::measure_longest_outage(const std::string& job_id, Step step,
                                              Generation first_generation) {
  const AtomicSection atomic_section;
  Duration outage{};
  for (const auto& [name, piece] : pieces_[{job_id, step}]) {
    if (piece.stored.piece.generation() >= first_generation) {
      outage = std::max(outage, measure_piece_outage(piece));
    }
  }
  return outage;
}

}  // namespace halograph::simulation
