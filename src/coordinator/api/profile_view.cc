#include "coordinator/api/profile_view.h"

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

namespace halograph {
namespace {

using nlohmann::json;
using proto::Round;

constexpr std::array<const char*, Round::Phase_ARRAYSIZE> kPhaseNames = {
    "loading",     "setup",       "restore",     "exact_passes", "cached_passes",
    "all_reduces", "evaluations", "checkpoints", "results"};
constexpr std::array<const char*, Round::Activity_ARRAYSIZE> kActivityNames = {
    "computing", "sending", "disk", "waiting_for_rows", "waiting_for_workers", "host"};
// By the activity that took longer. Waiting for a collective that the others have left is the network's too.
constexpr std::array<const char*, Round::Activity_ARRAYSIZE> kReasonNames = {
    "slower_processor", "sending", "disk", "network", "network", "host"};
constexpr size_t kMaxListedWorkerCount = 5;

// The delays for which workers were responsible, by their names.
class DelayTable {
 public:
  void add_phase(const proto::PhaseProfile& phase, double scale) {
    for (const proto::LastWorker& worker : phase.last_workers()) {
      Delay& delay = delays_[worker.worker()];
      delay.machine = worker.machine();
      delay.round_count += worker.round_count();
      for (int index = 0; index < std::min(worker.excess_seconds_size(), Round::Activity_ARRAYSIZE);
           ++index) {
        delay.reason_seconds[kReasonNames[index]] += scale * worker.excess_seconds(index);
        delay.seconds += scale * worker.excess_seconds(index);
      }
      delay.reason_seconds[kReasonNames[Round::COMPUTING]] -= scale * worker.extra_work_seconds();
      delay.reason_seconds["more_work"] += scale * worker.extra_work_seconds();
    }
  }

  // The longest delays first.
  json format_workers() const {
    std::vector<std::pair<std::string, Delay>> delays(delays_.begin(), delays_.end());
    std::ranges::stable_sort(delays, std::greater(), [](const auto& entry) { return entry.second.seconds; });
    delays.resize(std::min(delays.size(), kMaxListedWorkerCount));
    json workers = json::array();
    for (const auto& [name, delay] : delays) {
      const auto main_reason =
          std::ranges::max_element(delay.reason_seconds, {}, [](const auto& entry) { return entry.second; });
      workers.push_back({{"worker", name},
                         {"machine", delay.machine},
                         {"round_count", delay.round_count},
                         {"delay_seconds", delay.seconds},
                         {"reason", main_reason->first},
                         {"reason_seconds", delay.reason_seconds}});
    }
    return workers;
  }

 private:
  struct Delay {
    std::string machine;
    uint64_t round_count = 0;
    double seconds = 0;
    std::map<std::string, double> reason_seconds;
  };

  std::map<std::string, Delay> delays_;
};

double get_scale(const proto::PhaseProfile& phase) {
  return 1 + static_cast<double>(phase.skipped_round_count()) /
                 static_cast<double>(std::max<uint64_t>(phase.measured_round_count(), 1));
}

json format_phase(const char* name, const proto::PhaseProfile& phase) {
  const double scale = get_scale(phase);
  json shares;
  for (int index = 0; index < Round::Activity_ARRAYSIZE; ++index) {
    const bool has_share = index < phase.activity_seconds_size() && phase.p90_seconds() > 0;
    shares[kActivityNames[index]] = has_share ? phase.activity_seconds(index) / phase.p90_seconds() : 0;
  }
  DelayTable delays;
  delays.add_phase(phase, scale);
  return {{"phase", name},
          {"round_count", phase.measured_round_count() + phase.skipped_round_count()},
          {"measured_round_count", phase.measured_round_count()},
          {"limit_seconds", scale * phase.arithmetic_seconds()},
          {"multiply_add_count", scale * phase.multiply_add_count()},
          {"sent_bytes_per_worker", scale * phase.sent_bytes_per_worker()},
          {"half_seconds", scale * phase.half_seconds()},
          {"p90_seconds", scale * phase.p90_seconds()},
          {"last_seconds", scale * phase.last_seconds()},
          {"long_tail_seconds", scale * (phase.last_seconds() - phase.p90_seconds())},
          {"shares", std::move(shares)},
          {"last_worker_count", phase.last_worker_count()},
          {"last_workers", delays.format_workers()}};
}

}  // namespace

json format_profile(const proto::JobProfile& profile, const proto::RunStatistics& statistics,
                    double job_seconds) {
  json phases = json::array();
  DelayTable delays;
  for (int index = 0; index < std::min(profile.phases_size(), Round::Phase_ARRAYSIZE); ++index) {
    const proto::PhaseProfile& phase = profile.phases(index);
    if (phase.measured_round_count() + phase.skipped_round_count() > 0) {
      phases.push_back(format_phase(kPhaseNames[index], phase));
      delays.add_phase(phase, get_scale(phase));
    }
  }
  const auto sum_over_phases = [&](const char* key) {
    return std::accumulate(phases.begin(), phases.end(), 0.0,
                           [&](double sum, const json& phase) { return sum + phase.at(key).get<double>(); });
  };
  return {{"job_seconds", job_seconds},
          {"limit_seconds", sum_over_phases("limit_seconds")},
          {"long_tail_seconds", sum_over_phases("long_tail_seconds")},
          {"no_phase_seconds", std::max(job_seconds - sum_over_phases("last_seconds"), 0.0)},
          {"step_seconds_median", statistics.step_seconds_median()},
          {"step_seconds_p99", statistics.step_seconds_p99()},
          {"phases", phases},
          {"last_workers", delays.format_workers()}};
}

}  // namespace halograph
