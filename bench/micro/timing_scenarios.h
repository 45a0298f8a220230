// The machine speeds from which training_accuracy emulates a quorum.
#pragma once

#include <fstream>
#include <iterator>
#include <map>
#include <numeric>
#include <sstream>

#include "common/median.h"
#include "common/random.h"
#include "dataset/dataset.h"
#include "dataset/partition/partition_map.h"
#include "tests/support/timing_model.h"

namespace halograph {

struct PartitionCounts {
  QuorumWeights weights;
  // The training nodes of each class, by partition. Empty unless the task is multiclass.
  std::map<int32_t, std::vector<double>> class_counts;
};

inline PartitionCounts count_partition_nodes(const Dataset& dataset, const PartitionMap& map) {
  ThreadPool pool(1);
  PartitionCounts counts;
  for (PartitionId partition = 0; partition < map.partition_count; ++partition) {
    const NodeTargets targets = dataset.read_shards(get_partition_shards(map, partition), pool).targets;
    counts.weights.node_counts.push_back(static_cast<double>(targets.splits.size()));
    counts.weights.training_node_counts.push_back(
        static_cast<double>(std::ranges::count(targets.splits, Split::kTrain)));
    for (size_t row = 0; row < targets.classes.size(); ++row) {
      if (targets.splits[row] == Split::kTrain) {
        ++counts.class_counts.try_emplace(targets.classes[row], map.partition_count).first->second[partition];
      }
    }
  }
  return counts;
}

// In each period of 40 passes, a quarter of the machines are up to three times slower.
inline GetFinishTime make_random_timing(const PartitionCounts& /*counts*/, uint64_t seed) {
  return [seed](PartitionId partition, double start_time) {
    const auto draw_fraction = [&](double period) {
      return convert_to_unit_interval(hash_keys(seed, partition, static_cast<uint64_t>(start_time / period)));
    };
    const double load = std::max(4 * draw_fraction(40) - 3.0, 0.0);
    return start_time + (1 + 2 * load * load) * (0.85 + 0.3 * draw_fraction(0.01));
  };
}

// Repeats the busy times that 64 shared machines had in the main job. `seed` rotates the machines.
inline GetFinishTime make_measured_timing(const PartitionCounts& /*counts*/, uint64_t seed) {
  constexpr size_t kMachineCount = 64;
  constexpr size_t kFirstBusyColumn = 3;
  constexpr size_t kMachinesPerSeed = 16;
  std::vector<std::vector<double>> pass_times;
  std::ifstream file(HALOGRAPH_SOURCE_DIRECTORY "/tests/coordinator/traces/undisturbed.txt");
  for (std::string line; std::getline(file, line);) {
    std::istringstream columns(line);
    std::vector<double>& times = pass_times.emplace_back(kMachineCount);
    std::copy_n(std::next(std::istream_iterator<double>(columns), kFirstBusyColumn), kMachineCount,
                times.begin());
    std::ranges::for_each(times, [median = compute_median(times)](double& time) { time /= median; });
  }
  check_invariant(!pass_times.empty(), "the source directory has the trace of machine speeds");
  return [pass_times, seed](PartitionId partition, double start_time) {
    return start_time + pass_times[static_cast<size_t>(start_time) % pass_times.size()]
                                  [(partition + kMachinesPerSeed * seed) % kMachineCount];
  };
}

// The quarter of the partitions that have the largest `counts`.
inline std::vector<PartitionId> find_top_quartile(const std::vector<double>& counts) {
  std::vector<PartitionId> partitions(counts.size());
  std::iota(partitions.begin(), partitions.end(), 0);
  std::ranges::stable_sort(partitions, std::greater(), [&](PartitionId index) { return counts[index]; });
  partitions.resize(divide_rounding_up(partitions.size(), 4));
  return partitions;
}

// `partitions` are always three times slower.
inline GetFinishTime make_constant_timing(std::vector<PartitionId> partitions) {
  return [partitions = std::move(partitions)](PartitionId partition, double start_time) {
    return start_time + (std::ranges::count(partitions, partition) > 0 ? 3 : 1);
  };
}

inline GetFinishTime slow_every_fourth_partition(const PartitionCounts& counts, uint64_t seed) {
  std::vector<PartitionId> partitions;
  for (PartitionId partition = seed % 4; partition < counts.weights.node_counts.size(); partition += 4) {
    partitions.push_back(partition);
  }
  return make_constant_timing(std::move(partitions));
}

inline GetFinishTime slow_label_owners(const PartitionCounts& counts, uint64_t /*seed*/) {
  return make_constant_timing(find_top_quartile(counts.weights.training_node_counts));
}

// Chooses the class of which a quarter of the partitions own the largest share.
inline GetFinishTime slow_class_owners(const PartitionCounts& counts, uint64_t /*seed*/) {
  if (counts.class_counts.empty()) {
    throw_error(ErrorCode::kInvalidArgument, "--timing class needs a multiclass dataset");
  }
  const auto compute_owned_share = [](const auto& entry) {
    const std::vector<double>& node_counts = entry.second;
    double owned_count = 0;
    for (const PartitionId partition : find_top_quartile(node_counts)) {
      owned_count += node_counts[partition];
    }
    return owned_count / std::reduce(node_counts.begin(), node_counts.end());
  };
  return make_constant_timing(
      find_top_quartile(std::ranges::max_element(counts.class_counts, {}, compute_owned_share)->second));
}

using TimingScenario = GetFinishTime (*)(const PartitionCounts& counts, uint64_t seed);

inline std::map<std::string, TimingScenario> list_timing_scenarios() {
  return {{"random", make_random_timing},
          {"measured", make_measured_timing},
          {"fixed", slow_every_fourth_partition},
          {"labels", slow_label_owners},
          {"class", slow_class_owners}};
}

}  // namespace halograph
