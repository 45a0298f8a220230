#include "net/round_trip.h"

#include <map>

#include "common/median.h"

namespace halograph {

Duration compute_typical_round_trip(std::span<const RoundTripSample> samples) {
  std::map<PartitionId, std::vector<double>> peer_seconds;
  for (const RoundTripSample& sample : samples) {
    peer_seconds[sample.peer].push_back(convert_to_seconds(sample.time));
  }
  return convert_to_duration(std::max(
      0.0, compute_median_of(peer_seconds, [](const auto& item) { return compute_median(item.second); })));
}

}  // namespace halograph
